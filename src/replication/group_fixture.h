#pragma once

#include <gtest/gtest.h>

#include <cstdlib>
#include <map>
#include <set>

#include "replication/test_member.h"
#include "store/test_corruption.h"

namespace steadydisk {

// A fenced group with voters 1 to 3 and primary 1, and the empty replacement member 4. The test is
// its client, and decides which messages between members are lost.
class GroupFixture : public testing::Test {
 protected:
  using Reason = Rejection::Reason;
  using Reply = std::optional<Message>;  // None after a timeout.
  static constexpr NodeId kClientId = 100;
  static constexpr Fence kFence{{1, 1}, 7};

  void SetUp() override {
    const Membership membership{
        .generation = 1, .voters = {{1, 1}, {2, 2}, {3, 3}}, .spare = get_spare()};
    for (NodeId id = 1; id <= std::max(4U, get_spare().node_id); ++id) {
      members_.try_emplace(
          id, world, id, get_device_size(id), get_cluster_version(),
          id <= 3 ? GroupState::make_initial(membership, 0, get_base_state()) : GroupState{},
          [this, id](NodeId destination, const Message& message) {
            return route_message(id, destination, message);
          },
          /*is_spare=*/id == get_spare().id);
    }
    world.run_for(10ms);
    ASSERT_TRUE(commit_operation(1, kFence, /*replaced_term=*/1));
    world.run_for(100ms);
  }

  // CTest runs all tests a second time with this variable.
  virtual FormatVersion get_cluster_version() const {
    return std::getenv("STEADYDISK_TEST_UNFINALIZED") != nullptr ? kRelease02Version
                                                                 : kNewestVersion;
  }
  virtual Member get_spare() const { return {}; }  // None, or member 5.
  virtual BaseState get_base_state() const { return BaseState::kNone; }
  virtual uint64_t get_device_size(NodeId) const { return 64 << 20; }

  TestMember& get_member(NodeId id) { return members_.at(id); }
  const ReplicaStatus& get_status(NodeId id) { return get_member(id).get_status(); }
  // A takeover of this term needs the member's device.
  Term get_reserved_term(NodeId id) {
    return std::max(get_status(id).term, get_member(id).get_stored().get_metadata().reserved_term);
  }
  const IntervalSet& get_gaps(NodeId id) { return get_member(id).get_stored().get_metadata().gaps; }
  bool wait_until_complete(NodeId id) {
    return world.run_until([&] { return get_status(id).is_complete; }, 20s);
  }
  template <typename... Types>
  void drop_messages() {
    is_dropped = [](NodeId, NodeId, const Message& message) {
      return is_any_of<Types...>(message);
    };
  }
  void deliver_all_messages() {
    isolated_ids.clear();
    is_dropped = nullptr;
  }

  // Flips a bit in the stored copy of the write of `seed` to block 0.
  void corrupt_write(NodeId id, uint64_t seed) {
    ASSERT_EQ(corrupt_test_data(get_member(id).get_disk(), 0, seed), 1);
  }

  // Cuts the power of a member whose disk hangs. None of its pending writes takes effect.
  void discard_pending_writes(NodeId id) {
    SimulatedDisk& disk = get_member(id).get_disk();
    const SimulatedDisk::Image image = disk.get_image();
    get_member(id).lose_power();
    disk.restore_image(image);
    disk.set_hanging(false);
  }

  template <typename Request>
  uint64_t send_request(NodeId id, Request request) {
    request.header = {TestMember::kGroupId, id, ++last_request_id_, watermark};
    get_member(id).deliver_message(kClientId, std::move(request));
    return last_request_id_;
  }
  uint64_t send_operation(NodeId id, Operation operation, Term replaced_term = 0) {
    return send_request(id, CommitRequest{.replaced_term = replaced_term,
                                          .attachment = kFence.attachment,
                                          .operation = std::move(operation)});
  }
  Reply wait_for_reply(uint64_t request_id, Duration timeout = 2s) {
    if (!world.run_until([&] { return replies_.contains(request_id); }, timeout)) {
      return std::nullopt;
    }
    return replies_.at(request_id);
  }
  static std::optional<Reason> get_reason(const Reply& reply) {
    const auto* rejection = reply ? std::get_if<Rejection>(&*reply) : nullptr;
    return rejection != nullptr ? std::optional(rejection->reason) : std::nullopt;
  }

  // Raises the watermark if the request commits.
  bool wait_for_commit(uint64_t request_id, Duration timeout = 2s) {
    const Reply reply = wait_for_reply(request_id, timeout);
    const auto* commit = reply ? std::get_if<CommitReply>(&*reply) : nullptr;
    if (commit != nullptr) {
      watermark = std::max(watermark, commit->position);
      secured_position = std::max(secured_position, commit->secured_position);
    }
    return commit != nullptr;
  }
  bool commit_operation(NodeId id, Operation operation, Term replaced_term = 0) {
    return wait_for_commit(send_operation(id, std::move(operation), replaced_term));
  }
  bool elect_primary(NodeId id) { return commit_operation(id, Barrier{}, get_status(id).term); }
  Mutation make_next_write(BlockRange blocks, uint64_t seed) {
    Mutation write = make_write(blocks, seed);
    write.sequence = ++last_sequence;
    return write;
  }
  bool write_block(NodeId id, BlockNumber block, uint64_t seed) {
    return commit_operation(id, make_next_write({block, 1}, seed));
  }
  static Membership make_membership_replacing_member_3() {
    return {.generation = 2, .voters = {{1, 1}, {2, 2}, {4, 4}}, .retired = {{3, 3}}};
  }

  Reply read_block(NodeId id, BlockNumber block, SnapshotEpoch snapshot_epoch = 0) {
    return wait_for_reply(
        send_request(id, ReadRequest{.blocks = {block, 1},
                                     .snapshot_epoch = snapshot_epoch,
                                     .attachment = kFence.attachment,
                                     .membership_version = get_status(id).membership_version,
                                     .secured_position = secured_position}));
  }
  bool has_data(NodeId id, BlockNumber block, uint64_t seed, SnapshotEpoch snapshot_epoch = 0) {
    const Reply reply = read_block(id, block, snapshot_epoch);
    const auto* read = reply ? std::get_if<ReadReply>(&*reply) : nullptr;
    return read != nullptr &&
           std::ranges::equal(read->data.get_bytes(), make_test_data({block, 1}, seed).get_bytes());
  }

  SimulatedWorld world;
  std::set<NodeId> isolated_ids;  // They still reach the client.
  std::function<bool(NodeId source, NodeId destination, const Message&)> is_dropped;
  uint64_t peer_message_count = 0;
  LogPosition watermark;
  LogPosition secured_position;
  uint64_t last_sequence = 0;

 private:
  bool route_message(NodeId source, NodeId destination, const Message& message) {
    if (destination == kClientId) {
      std::visit(
          [&](const auto& body) {
            if constexpr (requires { body.request_id; }) {
              replies_.emplace(body.request_id, message);
            }
          },
          message);
      return true;
    }
    ++peer_message_count;
    if (isolated_ids.contains(source) || isolated_ids.contains(destination) ||
        (is_dropped && is_dropped(source, destination, message))) {
      return false;
    }
    get_member(destination).deliver_message(source, message);
    return true;
  }

  std::map<NodeId, TestMember> members_;
  std::map<uint64_t, Message> replies_;
  uint64_t last_request_id_ = 0;
};

// For the tests of a rule that holds at only one cluster version.
template <FormatVersion kVersion, typename Fixture>
class AtClusterVersion : public Fixture {
 protected:
  FormatVersion get_cluster_version() const override { return kVersion; }
};

}  // namespace steadydisk
