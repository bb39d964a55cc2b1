#include "catalog/record_checker.h"

#include <algorithm>
#include <limits>

#include "group/layout.h"

namespace steadydisk {

const char* RecordChecker::find_invalid_field(const proto::ClusterRecord& record) {
  // An interrupted merge has written some records, but not yet their next_id.
  needs_merge_ = record.is_restoring();
  id_limit_ = record.is_restoring() ? std::numeric_limits<uint64_t>::max() : record.next_id();
  return record.next_id() > std::numeric_limits<int64_t>::max() ? "next_id" : nullptr;
}

const char* RecordChecker::find_invalid_field(const proto::GatewayRecord& record) {
  gateway_names_.insert(record.name());
  return nullptr;
}

const char* RecordChecker::find_invalid_field(const proto::Schedule& record) {
  return static_cast<int64_t>(record.interval_seconds()) <= 0 ? "interval_seconds" : nullptr;
}

const char* RecordChecker::find_invalid_field(const proto::SnapshotRecord& record) {
  uint64_t& max_size = max_snapshot_sizes_[record.volume_id()];
  max_size = std::max(max_size, record.size_bytes());
  const auto is_unknown = [this](const std::string& name) { return is_unknown_gateway(name); };
  return std::ranges::any_of(record.gateways(), is_unknown) ? "gateways" : nullptr;
}

const char* RecordChecker::find_invalid_field(const proto::StripeRecord& record) {
  for (const proto::GroupRecord& group : record.groups()) {
    if (is_unissued_id(group.id()) || !group_ids_.insert(group.id()).second) {
      return "groups.id";
    }
  }
  return nullptr;
}

const char* RecordChecker::find_invalid_field(const proto::VolumeRecord& record) {
  if (is_unissued_id(record.id())) {
    return "id";
  }
  const bool is_size_final = !needs_merge_ && !record.has_incomplete_merge();
  if (record.size_bytes() == 0 || record.size_bytes() > kMaxVolumeSize ||
      (is_size_final && max_snapshot_sizes_[record.id()] > record.size_bytes())) {
    return "size_bytes";
  }
  if (!get_layout(record).is_valid()) {
    return "stripe_size_bytes";
  }
  if (record.key().ciphertext().empty() == get_layout(record).is_encrypted()) {
    return "key";
  }
  if (record.target_size_bytes() > kMaxVolumeSize ||
      (record.target_size_bytes() != 0 && record.target_size_bytes() < record.size_bytes())) {
    return "target_size_bytes";
  }
  if (record.has_origin() && record.origin().volume_id() == 0) {
    return "origin";
  }
  if (record.has_revert() && record.revert().volume_id() != record.id()) {
    return "revert";
  }
  const bool needs_gateway = !record.gateway().empty() || !record.standby_gateway().empty();
  if (needs_gateway && is_unknown_gateway(record.gateway())) {
    return "gateway";
  }
  if (!record.standby_gateway().empty() && is_unknown_gateway(record.standby_gateway())) {
    return "standby_gateway";
  }
  needs_merge_ |= record.name().empty() || !volume_names_.insert(record.name()).second;
  needs_merge_ |= !record.consistency_group().empty() &&
                  ++consistency_group_sizes_[record.consistency_group()] > kMaxConsistencyGroupSize;
  return nullptr;
}

}  // namespace steadydisk
