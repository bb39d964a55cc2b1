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

  // Moves the current charge to the nodes of `backups`.
  void set_backups(std::vector<Member> backups);
  bool has_credit(NodeId node_id, size_t size) const;
  void charge_bytes(size_t size) { set_charged_bytes(charged_bytes_ + size); }
  void release_bytes(size_t size) { set_charged_bytes(charged_bytes_ - size); }

 private:
  void set_charged_bytes(size_t size);

  NodeContext& node_;
  const size_t limit_bytes_;
  std::vector<Member> backups_;
  size_t charged_bytes_ = 0;
};

}  // namespace steadydisk
