#include "catalog/packed_fields.h"

#include <algorithm>

#include "catalog/grant_margin.h"

namespace steadydisk {
namespace {

// From the lowest bit up, an import_version has is_import_unfinished, the low bits of the pending
// grant, the hash of its gateway, and a counter.
constexpr int kGrantShift = 1;
constexpr int kGatewayShift = 16;
constexpr int kCounterShift = 32;
constexpr uint64_t kGrantModulus = uint64_t{1} << (kGatewayShift - kGrantShift);
constexpr uint16_t kNoGateway = 0;
constexpr uint16_t kAnyGateway = 0xffff;

// A prepared grant is a nonzero multiple of kPreparedGrantStep, plus an id times kRevertIdUnit.
constexpr uint64_t kRevertIdUnit = uint64_t{1} << 20;
constexpr uint64_t kPreparedGrantStep = kRevertIdUnit * kRevertIdUnit;
static_assert(kJointRevertMargin == kRevertIdUnit / 2);

}  // namespace

proto::CatalogMark unpack_catalog_mark(uint64_t import_version, uint64_t volume_grant) {
  proto::CatalogMark mark;
  mark.set_revision(import_version);
  mark.set_is_import_unfinished(import_version % 2 == 1);
  if (const auto gateway = static_cast<uint16_t>(import_version >> kGatewayShift);
      gateway != kNoGateway) {
    const uint64_t min_grant = volume_grant - std::min(volume_grant, kGrantModulus / 2);
    mark.mutable_pending_grant()->set_grant(
        min_grant + ((import_version >> kGrantShift) - min_grant) % kGrantModulus);
    mark.mutable_pending_grant()->set_gateway_hash(gateway == kAnyGateway ? 0 : gateway);
  }
  return mark;
}

uint64_t pack_catalog_mark(const proto::CatalogMark& mark, uint64_t previous_revision) {
  uint64_t import_version = ((previous_revision >> kCounterShift) + 1) << kCounterShift;
  if (mark.has_pending_grant()) {
    const uint64_t gateway_hash = mark.pending_grant().gateway_hash();
    import_version |= (gateway_hash == 0 ? kAnyGateway : gateway_hash) << kGatewayShift;
    import_version |= mark.pending_grant().grant() % kGrantModulus << kGrantShift;
  }
  return import_version | (mark.is_import_unfinished() ? 1 : 0);
}

proto::RevertIntent unpack_revert_intent(uint64_t grant) {
  proto::RevertIntent intent;
  const uint64_t offset = grant % kRevertIdUnit;
  if (grant >= kPreparedGrantStep && (offset == 0 || offset == kJointRevertMargin)) {
    intent.set_revert_id(grant - offset);
    intent.set_phase(offset == 0 ? proto::RevertIntent::PREPARED : proto::RevertIntent::STARTED);
    intent.set_grant(grant);
  }
  return intent;
}

uint64_t pack_prepared_grant(uint64_t highest_grant, uint64_t hash) {
  return (highest_grant / kPreparedGrantStep + 1) * kPreparedGrantStep +
         hash % kRevertIdUnit * kRevertIdUnit;
}

bool has_packed_hash(uint64_t prepared_grant, uint64_t hash) {
  return prepared_grant / kRevertIdUnit % kRevertIdUnit == hash % kRevertIdUnit;
}

}  // namespace steadydisk
