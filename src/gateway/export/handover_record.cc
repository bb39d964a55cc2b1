#include "gateway/export/handover_record.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/checksum.h"

namespace steadydisk {
namespace {

// From the highest bit down, a restart count has the handover grant's offset from get_base_grant(),
// a checksum and the counter.
constexpr int kCounterBits = 24;
constexpr int kHandoverGrantShift = 40;
constexpr uint64_t kHandoverGrantLimit = uint64_t{1} << 23;
// Exceeds every packed count, so that a predecessor's delayed fence stays below its successor's.
constexpr uint64_t kFirstUnpackedCount = kHandoverGrantLimit << kHandoverGrantShift;

uint64_t get_base_grant(uint64_t grant) { return grant - std::min(grant, kHandoverGrantLimit - 1); }

}  // namespace

void store_handover_grant(Fence& fence, uint64_t handover_grant) {
  uint64_t min_restart_count = 1;
  if (handover_grant != 0) {
    fence.handover_grant = handover_grant;
    min_restart_count = kFirstUnpackedCount;
  }
  fence.attachment.restart_count = std::max(fence.attachment.restart_count, min_restart_count);
}

// Release 0.1.0 copies the highest restart count that it has found to all its volumes and grants.
// The checksum invalidates such a copy.
uint64_t encode_handover_grant(uint64_t volume_id, uint64_t grant, uint64_t handover_grant) {
  if (handover_grant == 0) {
    return 1;
  }
  const uint64_t base = get_base_grant(grant);
  const uint64_t offset =
      std::clamp(handover_grant, base + 1, base + kHandoverGrantLimit - 1) - base;
  const std::string text = fmt::format("{} {}", volume_id, grant);
  const uint64_t checksum = static_cast<uint16_t>(compute_hash(std::as_bytes(std::span(text))));
  return offset << kHandoverGrantShift | checksum << kCounterBits | 1;
}

uint64_t decode_handover_grant(uint64_t volume_id, AttachmentEpoch found, uint64_t own_grant) {
  const uint64_t offset = found.restart_count >> kHandoverGrantShift;
  const uint64_t handover_grant = get_base_grant(found.grant) + offset;
  if (offset != 0 && handover_grant <= found.grant &&
      found.restart_count >> kCounterBits ==
          encode_handover_grant(volume_id, found.grant, handover_grant) >> kCounterBits) {
    return handover_grant;
  }
  // An earlier release records nothing, so its fence may be another writer's. The manager's fence
  // has no restart count, and also starts the groups that a resize adds.
  return found.grant == own_grant || found.restart_count == 0 ? 0 : found.grant;
}

}  // namespace steadydisk
