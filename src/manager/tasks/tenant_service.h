#pragma once

#include "manager/tasks/admin_task.h"

namespace steadydisk {

// Changes the tenants, and keeps their used_bytes current. `context` outlives it.
class TenantService {
 public:
  explicit TenantService(const LeaderContext& context)
      : context_(context), refresh_timer_(context.runtime.loop) {}

  void load_tenants(const std::vector<proto::TenantRecord>& records);
  Result<> change_tenant(const proto::AdminRequest& admin_request);

 private:
  Result<> delete_tenant(const proto::ChangeTenant& request);
  void refresh_next_volumes();

  const LeaderContext& context_;
  std::map<std::string, proto::RequestStamp> stamps_;  // By tenant.
  std::string last_refreshed_name_;
  Timer refresh_timer_;
};

Result<AdminTasks> plan_tenant_listing(const AdminContext& context, const std::string& name);

}  // namespace steadydisk
