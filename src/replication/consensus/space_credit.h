#pragma once

#include <cstddef>
#include <vector>

#include "replication/member/node_context.h"

namespace steadydisk {

// Charges one primary's uncommitted data to the nodes of its backups. All primaries of a node share
// one limit for each peer, so that the entries which wait for a full peer fit that peer's reserve.
class SpaceCredit {
 public:
  explicit SpaceCredit(NodeContext& node);
  SpaceCredit(const SpaceCredit&) = delete;
  SpaceCredit& operator=(const SpaceCredit&) = delete;
  ~SpaceCredit() { set_backups({}); }

  // Releases the former backups, and charges all uncommitted data to the new ones.
  void set_backups(const std::vector<Member>& backups);
  bool has_credit(NodeId node_id, size_t size) const;
  void charge_bytes(size_t size);
  // Releases the oldest `size` bytes.
  void release_bytes(size_t size);
  // Call when `backup` has stored the whole log, so that no entry waits for it.
  void release_backup(const Member& backup);
  void list_state(PrefetchList& list) const { list.add_elements(charges_); }

 private:
  struct Charge {
    Member backup;
    size_t bytes = 0;  // The newest part of `charged_bytes_`.
  };

  void set_charge(Charge& charge, size_t size);

  NodeContext& node_;
  const size_t limit_bytes_;
  std::vector<Charge> charges_;
  size_t charged_bytes_ = 0;
};

}  // namespace steadydisk
