#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "control/admin.pb.h"

// What each kind of administrative request names, and who may send it. Authorization, auditing and
// the ordering of requests are all derived from this description.
namespace steadydisk {

// Objects that a request names. They need not exist.
struct RequestSubject {
  enum class Scope : uint8_t {
    kVolume,
    kVolumeAndPeers,  // The volume and the others of its consistency group.
    kConsistencyGroup,
    kAllVolumes,
    kGateway,
    kNode,
    kSchedule,
    kTenant,
  };
  enum class Access : uint8_t {
    kName,  // Depends only on the name, and not on which object has it.
    kUse,
    kCreate,
    kDelete,
    // Also a revert, an import or a change of the consistency group. For a gateway, its fence.
    kChangeAttachment,
    kChangeSize,
    kChangeLabels,
    kChangeSettings,  // A volume's limits, a snapshot's protection or sharing, a node's mode.
  };

  Scope scope;
  Access access;
  std::string name;
  std::optional<std::string> snapshot;  // Selects this snapshot of each volume in `scope`.
  bool may_be_shared = false;           // Any tenant may name it while that snapshot is shared.
};

// The least privileged role that may send a request.
enum class RequiredRole : uint8_t { kReadOnly, kBackup, kAdmin };

struct RequestDescriptor {
  RequiredRole required_role = RequiredRole::kAdmin;
  bool is_open_to_tenants = false;  // A provisioner may send it if its tenant owns all `subjects`.
  std::vector<RequestSubject> subjects;

  // Such a request changes nothing and returns no volume data. Any other needs an issue_clock, and
  // goes to the audit log.
  bool is_read_only() const { return required_role == RequiredRole::kReadOnly; }
};

RequestDescriptor describe_request(const proto::AdminRequest& request);

}  // namespace steadydisk
