#include "manager/tasks/tenant_service.h"

#include "manager/registry/cluster_version.h"
#include "manager/state/names.h"
#include "manager/tasks/request_order.h"

namespace steadydisk {
namespace {

// A pass over 400,000 groups takes 40 s.
constexpr size_t kGroupsPerRefresh = 1024;
constexpr Duration kRefreshInterval = 100ms;

// Like every task, it starts once each node has reported to this leader or counts as down.
class ListTenantsTask final : public AdminTask {
 public:
  using AdminTask::AdminTask;

  Outcome advance_task(bool /*is_expired*/) override {
    TenantTable& tenants = state_.get_tenants();
    for (const auto& [name, volume] : state_.get_volumes()) {
      if (tenants.has_unreported_groups(*volume)) {
        tenants.account_volume(*volume);
      }
    }
    return Result<>{};
  }

  void fill_reply(proto::AdminReply& reply) const override {
    state_.get_tenants().list_tenants(get_subject(), *reply.mutable_tenants());
  }
};

}  // namespace

Result<AdminTasks> plan_tenant_listing(const AdminContext& context, const std::string& name) {
  AdminTasks tasks;
  tasks.push_back(std::make_unique<ListTenantsTask>(context, name));
  return tasks;
}

void TenantService::load_tenants(const std::vector<proto::TenantRecord>& records) {
  for (const proto::TenantRecord& record : records) {
    context_.state.get_tenants().set_quota(record.name(), record.quota());
    stamps_[record.name()] = record.stamp();
  }
  refresh_next_volumes();
}

Result<> TenantService::change_tenant(const proto::AdminRequest& admin_request) {
  const proto::ChangeTenant& request = admin_request.change_tenant();
  if (Result<> allowed = validate_name("tenant", request.name()).and_then([&] {
        return require_cluster_version(context_, 2, "a tenant");
      });
      !allowed) {
    return allowed;
  }
  const auto known = stamps_.find(request.name());
  const proto::RequestStamp stamp = known != stamps_.end() ? known->second : proto::RequestStamp();
  if (Result<> ordered = check_stamp(admin_request, stamp, "tenant", request.name()); !ordered) {
    return ordered;
  }
  if (request.is_deletion()) {
    return delete_tenant(request);
  }
  TenantTable& tenants = context_.state.get_tenants();
  proto::TenantRecord record;
  record.set_name(request.name());
  if (const proto::TenantQuota* quota = tenants.find_quota(request.name())) {
    *record.mutable_quota() = *quota;
  }
  record.mutable_quota()->MergeFrom(request.quota());
  *record.mutable_stamp() = make_stamp(context_.state, admin_request, stamp);
  context_.state.get_writer().put_record(record);
  load_tenants({record});
  return {};
}

Result<> TenantService::delete_tenant(const proto::ChangeTenant& request) {
  TenantTable& tenants = context_.state.get_tenants();
  if (const uint64_t count = tenants.get_usage(request.name()).volume_count; count > 0) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "tenant '{}' has {} volumes; delete them first", request.name(), count);
  }
  if (tenants.find_quota(request.name()) == nullptr && !request.if_exists()) {
    return make_error(ErrorCode::kNotFound, "tenant '{}' does not exist", request.name());
  }
  proto::TenantRecord record;
  record.set_name(request.name());
  context_.state.get_writer().erase_record(record);
  tenants.set_quota(request.name(), std::nullopt);
  stamps_.erase(request.name());
  return {};
}

void TenantService::refresh_next_volumes() {
  TenantTable& tenants = context_.state.get_tenants();
  if (!tenants.has_tenants()) {
    return;
  }
  const auto& volumes = context_.state.get_volumes();
  auto next = volumes.upper_bound(last_refreshed_name_);
  for (size_t count = 0; count < kGroupsPerRefresh && next != volumes.end(); ++next) {
    tenants.account_volume(*next->second);
    count += next->second->groups.size();
  }
  last_refreshed_name_ = next == volumes.end() ? "" : std::prev(next)->first;
  refresh_timer_.start(kRefreshInterval, [this] { refresh_next_volumes(); });
}

}  // namespace steadydisk
