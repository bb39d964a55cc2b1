#include "access/tenant_policy.h"

#include <algorithm>

#include "base/export_name.h"
#include "base/tenant_name.h"

namespace steadydisk {

bool is_tenant_request(const std::string& tenant, const proto::AdminRequest& request) {
  const auto is_owned = [&](const std::string& name) {
    return get_tenant(split_export_name(name).volume) == tenant;
  };
  const auto is_owned_or_empty = [&](const std::string& name) {
    return name.empty() || is_owned(name);
  };
  const auto are_owned = [&](const auto& body) {
    return std::ranges::all_of(body.names(), is_owned);
  };
  // With no name and no consistency group, a selection covers every volume.
  const auto is_selection_owned = [&](const proto::SnapshotSelection& body) {
    return (body.names().empty() ? is_owned(body.consistency_group())
                                 : body.consistency_group().empty()) &&
           std::ranges::all_of(body.names(), is_owned, &proto::SnapshotName::volume) &&
           body.schedule().empty() && body.import_grant() == 0;
  };
  const auto is_page_owned = [&](const auto& body) {
    return body.page().tenant().empty() || body.page().tenant() == tenant;
  };
  switch (request.body_case()) {
    case proto::AdminRequest::kCreateVolumes: {
      const proto::CreateVolumes& body = request.create_volumes();
      return are_owned(body) && is_owned_or_empty(body.consistency_group()) &&
             (!body.has_origin() || is_owned(body.origin().volume()));
    }
    case proto::AdminRequest::kAttachVolumes:
      return are_owned(request.attach_volumes());
    case proto::AdminRequest::kDetachVolumes:
      return are_owned(request.detach_volumes());
    case proto::AdminRequest::kMigrateVolumes:
      return are_owned(request.migrate_volumes());
    case proto::AdminRequest::kDeleteVolumes:
      return are_owned(request.delete_volumes()) && !request.delete_volumes().force();
    case proto::AdminRequest::kResizeVolume:
      return is_owned(request.resize_volume().name());
    case proto::AdminRequest::kSetConsistencyGroup:
      return are_owned(request.set_consistency_group()) &&
             is_owned_or_empty(request.set_consistency_group().consistency_group());
    case proto::AdminRequest::kCreateSnapshots:
      return is_selection_owned(request.create_snapshots());
    case proto::AdminRequest::kDeleteSnapshots:
      // `force` would end the export of a backup.
      return is_selection_owned(request.delete_snapshots()) && !request.delete_snapshots().force();
    case proto::AdminRequest::kRevertVolumes:
      return is_selection_owned(request.revert_volumes());
    case proto::AdminRequest::kAbortReverts:
      return is_selection_owned(request.abort_reverts());
    case proto::AdminRequest::kListVolumes:
      return is_owned_or_empty(request.list_volumes().name()) &&
             is_page_owned(request.list_volumes());
    case proto::AdminRequest::kListSnapshots:
      return is_owned_or_empty(request.list_snapshots().volume()) &&
             is_page_owned(request.list_snapshots());
    case proto::AdminRequest::kListLateWrites:
      return is_owned(request.list_late_writes().volume());
    case proto::AdminRequest::kListTenants:
    case proto::AdminRequest::kGetCatalogClock:
      return true;
    default:
      return false;
  }
}

void restrict_listing(const std::string& tenant, proto::AdminRequest& request) {
  if (request.has_list_volumes()) {
    request.mutable_list_volumes()->mutable_page()->set_tenant(tenant);
  } else if (request.has_list_snapshots()) {
    request.mutable_list_snapshots()->mutable_page()->set_tenant(tenant);
  } else if (request.has_list_tenants()) {
    request.mutable_list_tenants()->set_name(tenant);
  }
}

}  // namespace steadydisk
