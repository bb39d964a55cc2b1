#pragma once

#include <optional>
#include <span>
#include <vector>

#include "base/result.h"
#include "client/node_pool.h"
#include "uring/uring_event_loop.h"

namespace steadydisk {

// Sends salvage reads to one member at a time, and runs the event loop until they are answered.
class MemberReader final : Exchange::Observer {
 public:
  MemberReader(UringEventLoop& loop, NodePool& pool) : loop_(loop), exchange_(pool, *this) {}

  // Returns one reply for each range, or none for a range whose data is corrupt, or that the member
  // lacks of the snapshot `snapshot_epoch`. Fails if the member does not answer them all.
  Result<std::vector<std::optional<ReadReply>>> read_ranges(GroupId group_id, Member member,
                                                            ReadRequest::Kind kind,
                                                            std::span<const BlockRange> ranges,
                                                            SnapshotEpoch snapshot_epoch = 0);

 private:
  void handle_reply(uint16_t tag, Message&& message) override;
  void handle_suspicion(bool is_connection_lost) override;
  void finish_batch(std::string failure);

  UringEventLoop& loop_;
  Exchange exchange_;
  std::vector<std::optional<ReadReply>> replies_;
  size_t pending_count_ = 0;
  bool is_snapshot_ = false;
  std::string failure_;
};

}  // namespace steadydisk
