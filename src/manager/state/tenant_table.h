#pragma once

#include <map>
#include <optional>

#include "base/result.h"
#include "manager/state/cluster_model.h"

namespace steadydisk {

struct TenantUsage {
  uint64_t provisioned_bytes = 0;
  uint64_t volume_count = 0;
  uint64_t snapshot_count = 0;
  uint64_t used_bytes = 0;
  uint64_t unreported_group_count = 0;  // Ready groups without the report of a complete copy.

  void replace_part(const TenantUsage& old_part, const TenantUsage& new_part);
};

// The tenants' quotas and usage. Unfinished volumes, resizes and snapshots count, so concurrent
// requests cannot exceed a quota together.
class TenantTable {
 public:
  // Null unless the tenant exists.
  const proto::TenantQuota* find_quota(std::string_view tenant) const;
  void set_quota(const std::string& tenant, std::optional<proto::TenantQuota> quota);

  // Call after each change of the volume's size or snapshots. It also refreshes used_bytes.
  void account_volume(const VolumeState& volume);
  bool has_unreported_groups(const VolumeState& volume) const;
  void remove_volume(const VolumeState& volume);
  // Fails with kNoSpace if `added` exceeds a quota of the tenant of `volume_name`.
  Result<> check_quota(std::string_view volume_name, const TenantUsage& added) const;

  bool has_tenants() const { return !tenants_.empty(); }
  TenantUsage get_usage(std::string_view tenant) const;
  // Of all volumes, also those of no tenant.
  uint64_t get_provisioned_bytes() const { return total_usage_.provisioned_bytes; }
  // An empty `name` selects all.
  void list_tenants(std::string_view name,
                    google::protobuf::RepeatedPtrField<proto::TenantInfo>& infos) const;

 private:
  struct Tenant {
    // Absent if a catalog restore has recovered volumes of a tenant, but not its record.
    std::optional<proto::TenantQuota> quota;
    TenantUsage usage;
  };

  void set_volume_usage(const VolumeState& volume, const TenantUsage& usage);

  std::map<std::string, Tenant, std::less<>> tenants_;
  absl::flat_hash_map<VolumeId, TenantUsage> volume_usages_;
  TenantUsage total_usage_;
};

}  // namespace steadydisk
