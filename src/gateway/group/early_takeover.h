#pragma once

#include <list>
#include <set>

#include "client/node_pool.h"

namespace steadydisk {

class GroupClient;

// Starts the takeovers of a suspect's idle groups before their next write, but only where the
// election has to wait for a slow node. That write would otherwise wait for the node twice.
// Other groups are left alone, so that a false suspicion moves few primaries.
// See journal/failover.md.
class EarlyTakeover {
 public:
  // A group's entry in the list, for its lifetime.
  class Registration {
   public:
    Registration(EarlyTakeover& owner, GroupClient& group)
        : groups_(owner.groups_), position_(groups_.insert(groups_.end(), &group)) {}
    Registration(const Registration&) = delete;
    Registration& operator=(const Registration&) = delete;
    ~Registration() { groups_.erase(position_); }

   private:
    std::list<GroupClient*>& groups_;
    std::list<GroupClient*>::iterator position_;
  };

  explicit EarlyTakeover(NodePool& pool);

 private:
  void request_takeovers();
  bool has_slow_survivor(GroupClient& group);

  NodePool& pool_;
  std::list<GroupClient*> groups_;
  std::set<NodeId> suspect_ids_;  // Of the current scan.
  size_t unscanned_count_ = 0;
  Timer timer_;
};

}  // namespace steadydisk
