#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <string>

#include "catalog/record_limits.h"

namespace steadydisk {

// Checks what the manager assumes of the catalog, which a restore or a manual edit can break. It
// must get the records in the order of their keys.
class RecordChecker {
 public:
  // These return the name of a field whose value the manager cannot use, or null.
  const char* find_invalid_field(const proto::ClusterRecord& record);
  const char* find_invalid_field(const proto::DeletionRecord& /*record*/) { return nullptr; }
  const char* find_invalid_field(const proto::GatewayRecord& record);
  const char* find_invalid_field(const proto::JobBatch& /*record*/) { return nullptr; }
  const char* find_invalid_field(const proto::JobRecord& /*record*/) { return nullptr; }
  const char* find_invalid_field(const proto::LineageRecord& /*record*/) { return nullptr; }
  const char* find_invalid_field(const proto::Repository& /*record*/) { return nullptr; }
  const char* find_invalid_field(const proto::NodeRecord& /*record*/) { return nullptr; }
  const char* find_invalid_field(const proto::RequestRecord& /*record*/) { return nullptr; }
  const char* find_invalid_field(const proto::ReservedName& /*record*/) { return nullptr; }
  const char* find_invalid_field(const proto::Schedule& record);
  const char* find_invalid_field(const proto::SnapshotRecord& record);
  const char* find_invalid_field(const proto::Standby& record) {
    return record.members().empty() ? "members" : nullptr;
  }
  const char* find_invalid_field(const proto::StripeRecord& record);
  const char* find_invalid_field(const proto::TenantRecord& /*record*/) { return nullptr; }
  const char* find_invalid_field(const proto::VolumeRecord& record);

  // True if two volumes share a name or a consistency group is too large. A merge repairs both.
  bool needs_merge() const { return needs_merge_; }

 private:
  bool is_unknown_gateway(const std::string& name) const { return !gateway_names_.contains(name); }
  bool is_unissued_id(uint64_t id) const { return id == 0 || id >= id_limit_; }

  uint64_t id_limit_ = 0;
  absl::flat_hash_set<std::string> gateway_names_;
  absl::flat_hash_set<std::string> volume_names_;
  absl::flat_hash_set<uint64_t> group_ids_;
  absl::flat_hash_map<std::string, size_t> consistency_group_sizes_;
  absl::flat_hash_map<uint64_t, uint64_t> max_snapshot_sizes_;  // By volume id.
  bool needs_merge_ = false;
};

}  // namespace steadydisk
