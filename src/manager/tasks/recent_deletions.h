#pragma once

#include <deque>
#include <optional>
#include <set>
#include <string>

#include "access/request_descriptor.h"
#include "manager/state/cluster_state.h"

namespace steadydisk {

// Keeps a delayed creation from undoing a later deletion of its name, which leaves no record to
// stamp. Memory suffices for a first attempt, which expires after kMaxRequestDelay and with its
// leader. A resent request is also checked against the catalog.
class RecentDeletions {
 public:
  // Records a deletion, whether or not it will find anything. Fails for an overtaken creation.
  Result<> order_request(ClusterState& state, const proto::AdminRequest& request,
                         const RequestDescriptor& descriptor, bool is_from_tenant, Instant now);

 private:
  struct Name {
    std::string kind;
    std::string name;
    std::string volume;  // Of a snapshot. Empty stands for any.

    auto operator<=>(const Name&) const = default;
  };
  struct Deletion {
    Instant time;
    uint64_t id = 0;  // From the catalog's allocator, which all leaders share.
    bool is_from_tenant = false;
    std::set<Name> names;
  };

  static std::set<Name> collect_names(ClusterState& state, const RequestDescriptor& descriptor,
                                      RequestSubject::Access access);
  static bool has_overlap(const std::set<Name>& names, const Name& name);

  std::deque<Deletion> deletions_;               // Oldest first.
  std::optional<uint64_t> first_remembered_id_;  // `deletions_` has every one from this id on.
};

}  // namespace steadydisk
