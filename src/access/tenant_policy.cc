#include "access/tenant_policy.h"

#include "base/tenant_name.h"

namespace steadydisk {
namespace {

bool may_name_subject(const std::string& tenant, const RequestSubject& subject) {
  using Scope = RequestSubject::Scope;
  switch (subject.scope) {
    case Scope::kVolume:
    case Scope::kVolumeAndPeers:
    case Scope::kConsistencyGroup:
      return get_tenant(subject.name) == tenant;
    case Scope::kTenant:
      return subject.name == tenant;
    case Scope::kGateway:
      return subject.access == RequestSubject::Access::kUse;
    case Scope::kAllVolumes:
    case Scope::kNode:
    case Scope::kSchedule:
      break;
  }
  return false;
}

}  // namespace

std::optional<std::string> find_foreign_subject(const std::string& tenant,
                                                const RequestDescriptor& descriptor,
                                                const SharingQuery& is_shared) {
  for (const RequestSubject& subject : descriptor.subjects) {
    if (!may_name_subject(tenant, subject) &&
        !(subject.may_be_shared && is_shared &&
          is_shared(subject.name, subject.snapshot.value_or("")))) {
      return subject.name;
    }
  }
  return std::nullopt;
}

bool is_tenant_request(const std::string& tenant, const RequestDescriptor& descriptor,
                       const SharingQuery& is_shared) {
  return descriptor.is_open_to_tenants && !find_foreign_subject(tenant, descriptor, is_shared);
}

void restrict_listing(const std::string& tenant, proto::AdminRequest& request) {
  if (request.has_list_volumes()) {
    request.mutable_list_volumes()->mutable_page()->set_tenant(tenant);
  } else if (request.has_list_snapshots()) {
    request.mutable_list_snapshots()->mutable_page()->set_tenant(tenant);
  } else if (request.has_list_volume_counters()) {
    request.mutable_list_volume_counters()->mutable_page()->set_tenant(tenant);
  } else if (request.has_list_tenants()) {
    request.mutable_list_tenants()->set_name(tenant);
  } else if (request.has_get_capacity()) {
    request.mutable_get_capacity()->set_tenant(tenant);
  }
}

}  // namespace steadydisk
