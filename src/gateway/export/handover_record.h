#pragma once

#include <cstdint>

#include "group/types.h"

// A fence replaces the previous one, which is the only evidence of another writer. So the upper
// bits of its restart count carry the volume's handover grant: the last with which its writer has
// changed. A client may continue only if it was served with at least that grant.
namespace steadydisk {

// The lowest restart count of a fence with `grant` that carries `handover_grant`. It rises with
// `handover_grant`, and is 1 if that is zero. One that is 2^23 below `grant` is rounded up.
uint64_t encode_handover_grant(uint64_t volume_id, uint64_t grant, uint64_t handover_grant);
// The handover grant that the fence `found` shows to a gateway that holds `own_grant`.
uint64_t decode_handover_grant(uint64_t volume_id, AttachmentEpoch found, uint64_t own_grant);

}  // namespace steadydisk
