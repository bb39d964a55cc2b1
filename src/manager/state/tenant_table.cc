#include "manager/state/tenant_table.h"

#include "base/tenant_name.h"

namespace steadydisk {

void TenantUsage::replace_part(const TenantUsage& old_part, const TenantUsage& new_part) {
  provisioned_bytes += new_part.provisioned_bytes - old_part.provisioned_bytes;
  volume_count += new_part.volume_count - old_part.volume_count;
  snapshot_count += new_part.snapshot_count - old_part.snapshot_count;
  used_bytes += new_part.used_bytes - old_part.used_bytes;
  unreported_group_count += new_part.unreported_group_count - old_part.unreported_group_count;
}

const proto::TenantQuota* TenantTable::find_quota(std::string_view tenant) const {
  const auto entry = tenants_.find(tenant);
  if (entry == tenants_.end()) {
    return nullptr;
  }
  const std::optional<proto::TenantQuota>& quota = entry->second.quota;
  return quota ? &*quota : nullptr;
}

void TenantTable::set_quota(const std::string& tenant, std::optional<proto::TenantQuota> quota) {
  tenants_[tenant].quota = std::move(quota);
}

void TenantTable::account_volume(const VolumeState& volume) {
  TenantUsage usage{volume.get_planned_size(), 1, volume.snapshots.size()};
  if (!get_tenant(volume.record.name()).empty()) {
    for (const GroupEntry& group : volume.groups) {
      const auto* largest = std::ranges::max_element(group.reports, {}, &MemberReport::used_bytes);
      usage.used_bytes += largest != group.reports.end() ? largest->used_bytes : 0;
      usage.unreported_group_count +=
          group.is_ready() && std::ranges::none_of(group.reports, &MemberReport::is_complete) ? 1
                                                                                              : 0;
    }
  }
  set_volume_usage(volume, usage);
}

bool TenantTable::has_unreported_groups(const VolumeState& volume) const {
  const auto entry = volume_usages_.find(volume.record.id());
  return entry != volume_usages_.end() && entry->second.unreported_group_count != 0;
}

void TenantTable::remove_volume(const VolumeState& volume) {
  set_volume_usage(volume, {});
  volume_usages_.erase(volume.record.id());
}

void TenantTable::set_volume_usage(const VolumeState& volume, const TenantUsage& usage) {
  const TenantUsage old_usage = std::exchange(volume_usages_[volume.record.id()], usage);
  total_usage_.replace_part(old_usage, usage);
  if (const std::string_view tenant = get_tenant(volume.record.name()); !tenant.empty()) {
    tenants_[std::string(tenant)].usage.replace_part(old_usage, usage);
  }
}

Result<> TenantTable::check_quota(std::string_view volume_name, const TenantUsage& added) const {
  const std::string_view tenant = get_tenant(volume_name);
  if (tenant.empty()) {
    return {};
  }
  const proto::TenantQuota* quota = find_quota(tenant);
  if (quota == nullptr) {
    return make_error(ErrorCode::kNotFound, "invalid volume name '{}': tenant '{}' does not exist",
                      volume_name, tenant);
  }
  const TenantUsage usage = get_usage(tenant);
  for (const auto& [name, field, limit] :
       {std::tuple("provisioned_bytes", &TenantUsage::provisioned_bytes,
                   quota->provisioned_bytes()),
        std::tuple("volume_count", &TenantUsage::volume_count, quota->volume_count()),
        std::tuple("snapshot_count", &TenantUsage::snapshot_count, quota->snapshot_count())}) {
    if (limit != 0 && added.*field != 0 && usage.*field + added.*field > limit) {
      return make_error(ErrorCode::kNoSpace, "tenant '{}' would have {}={}, above its quota of {}",
                        tenant, name, usage.*field + added.*field, limit);
    }
  }
  return {};
}

TenantUsage TenantTable::get_usage(std::string_view tenant) const {
  const auto entry = tenants_.find(tenant);
  return entry != tenants_.end() ? entry->second.usage : TenantUsage();
}

void TenantTable::list_tenants(std::string_view name,
                               google::protobuf::RepeatedPtrField<proto::TenantInfo>& infos) const {
  for (const auto& [tenant_name, tenant] : tenants_) {
    if ((!name.empty() && name != tenant_name) ||
        (!tenant.quota && tenant.usage.volume_count == 0)) {
      continue;
    }
    proto::TenantInfo& info = *infos.Add();
    info.set_name(tenant_name);
    info.set_provisioned_bytes(tenant.usage.provisioned_bytes);
    info.set_used_bytes(tenant.usage.used_bytes);
    info.set_is_used_bytes_incomplete(tenant.usage.unreported_group_count != 0);
    info.set_volume_count(tenant.usage.volume_count);
    info.set_snapshot_count(tenant.usage.snapshot_count);
    *info.mutable_quota() = tenant.quota.value_or(proto::TenantQuota());
  }
}

}  // namespace steadydisk
