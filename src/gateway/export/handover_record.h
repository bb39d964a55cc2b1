#pragma once

#include <cstdint>

#include "group/log_entry.h"

// A fence replaces the previous one, which is the only evidence of another writer. So it carries
// the volume's handover grant: the last with which its writer has changed. A client may continue
// only if it was served with at least that grant. A fence from below cluster version 4 has it in
// the upper bits of its restart count.
namespace steadydisk {

// Records `handover_grant`, unless it is zero, and raises the restart count as its format requires.
void store_handover_grant(Fence& fence, uint64_t handover_grant);

// The lowest restart count of a fence with `grant` that carries `handover_grant`. It rises with
// `handover_grant`, and is 1 if that is zero. One that is 2^23 below `grant` is rounded up.
uint64_t encode_handover_grant(uint64_t volume_id, uint64_t grant, uint64_t handover_grant);
// For a fence `found` without Fence::handover_grant: the handover grant that it shows to a gateway
// that holds `own_grant`.
uint64_t decode_handover_grant(uint64_t volume_id, AttachmentEpoch found, uint64_t own_grant);

}  // namespace steadydisk
