#include "gateway/gateway_fixture.h"
#include "reload/participants.h"
#include "reload/reload.pb.h"

namespace steadydisk {
namespace {

// The fixture's gateway is the predecessor.
class ReloadTest : public GatewayTest {
 protected:
  void start_successor() {
    get_old_core().suspend_control();
    ASSERT_TRUE(world.run_until([&] { return get_old_core().poll_state_saved().value(); }));
    reload::Offer offer;
    get_old_core().fill_offer(offer);
    successor_file.set_contents(state_file.get_contents());
    successor = start_gateway(successor_process.get_runtime(), successor_file,
                              {.name = "gateway",
                               .manager_addresses = {"manager:1"},
                               .predecessor_session_id = offer.session_id()},
                              [](const Error& error) { ADD_FAILURE() << error.message; });
    ASSERT_TRUE(world.run_until([&] {
      return get_new_core().are_groups_loaded() && get_new_core().poll_nodes_connected();
    }));
  }
  void move_volumes(const reload::VolumeIds& volume_ids) {
    volume.reset();
    reload::Transfer transfer;
    get_old_core().export_volumes(volume_ids, transfer);
    get_new_core().import_volumes(transfer, [&] { volume = successor->open_volume("v1").value(); });
  }
  void TearDown() override { volume.reset(); }

  reload::Core& get_old_core() { return *gateway->get_reload_core(); }
  reload::Core& get_new_core() { return *successor->get_reload_core(); }

  SimulatedProcess successor_process{world, "successor"};
  SimulatedStateFile successor_file{successor_process};
  std::unique_ptr<Gateway> successor;
};

TEST_F(ReloadTest, SuccessorContinuesWithoutAFenceABarrierOrATakeover) {
  group.primary = {3, 3};
  ++group.position.term;
  ASSERT_TRUE(write_bytes(0, kBlockSize, 'a'));
  start_successor();
  ASSERT_TRUE(write_bytes(0, kBlockSize, 'b'));
  move_volumes({1});

  const LogPosition watermark = group.position;
  size_t commit_count = 0;
  nodes.find_refusal = [&](NodeId, const Message& message) {
    commit_count += std::holds_alternative<CommitRequest>(message) ? 1 : 0;
    if (const auto* read = std::get_if<ReadRequest>(&message)) {
      EXPECT_EQ(read->header.watermark, watermark);
    }
    return std::nullopt;
  };
  EXPECT_EQ(read_sectors(0, kSectorSize), "b");
  ASSERT_TRUE(write_bytes(0, kBlockSize, 'c'));
  EXPECT_EQ(commit_count, 1);
  EXPECT_EQ(group.last_sequence, 3);
}

TEST_F(ReloadTest, SuccessorRequiresTheSecuredPosition) {
  constexpr LogPosition kSecuredPosition{1000, 1000};
  nodes.filter_reply = [&](NodeId, Message& reply) {
    if (auto* commit = std::get_if<CommitReply>(&reply)) {
      commit->secured_position = kSecuredPosition;
    }
    return true;
  };
  ASSERT_TRUE(write_bytes(0, kBlockSize, 'a'));
  start_successor();
  move_volumes({1});
  LogPosition required_position;
  refuse_requests<CommitRequest>(Reason::kBusy, [&](NodeId, const CommitRequest& request) {
    required_position = request.header.watermark;
    return true;
  });
  start_write(*volume, 0, kBlockSize, 'b');
  world.run_for(10ms);
  EXPECT_EQ(required_position, kSecuredPosition);
}

TEST_F(ReloadTest, PendingWriteOfAClosedConnectionMakesTheSuccessorFence) {
  start_successor();
  nodes.filter_reply = [](NodeId, Message& reply) {
    return !std::holds_alternative<CommitReply>(reply);
  };
  start_write(*volume, 0, kBlockSize, 'a');
  volume.reset();
  world.run_for(5ms);
  EXPECT_FALSE(get_old_core().is_volume_drained(1));
  const AttachmentEpoch old_attachment = group.fence.attachment;
  move_volumes({1});
  nodes.filter_reply = nullptr;
  ASSERT_TRUE(write_bytes(0, kBlockSize, 'b'));
  EXPECT_GT(group.fence.attachment, old_attachment);
  EXPECT_EQ(read_sectors(0, kSectorSize), "b");
}

TEST_F(ReloadTest, VolumeWhoseAssignmentIsIncompleteDoesNotMove) {
  proto::FromManager message;
  proto::GroupChange& change = *message.mutable_assignment_update()->add_group_changes();
  change.set_volume_id(2);
  *change.mutable_placement() = assignments.volumes(0).groups(0);
  change.mutable_placement()->set_group_id(2000);
  send_from_manager(message);
  world.run_for(50ms);
  start_successor();
  EXPECT_EQ(get_old_core().list_consistency_groups(), std::vector<reload::VolumeIds>{{1}});
}

TEST_F(ReloadTest, SnapshotClockMovesWithItsConsistencyGroup) {
  add_volume(2).set_consistency_group_id(1);
  add_volume(3);
  publish_assignments();
  start_successor();
  EXPECT_EQ(get_old_core().list_consistency_groups(),
            (std::vector<reload::VolumeIds>{{1, 2}, {3}}));
  nodes.groups[2000].snapshot_epoch = 7;
  ASSERT_TRUE(wait_for(start_write(*open_volume("v2"), 0, kBlockSize, 'a')));
  move_volumes({1, 2});
  ASSERT_TRUE(write_bytes(0, kBlockSize, 'b'));
  EXPECT_EQ(group.mutations.back().snapshot_epoch, 7);
}

TEST_F(ReloadTest, OnlyAResumedProcessSavesOrFencesTheOthersVolumes) {
  start_successor();
  const AttachmentEpoch old_attachment = group.fence.attachment;
  state_file.set_contents("");
  successor_file.set_contents("");
  world.run_for(10s);
  move_volumes({1});
  ASSERT_TRUE(write_bytes(0, kBlockSize, 'a'));
  world.run_for(10s);
  EXPECT_EQ(group.fence.attachment, old_attachment);
  EXPECT_EQ(state_file.get_contents() + successor_file.get_contents(), "");

  successor_process.crash();
  get_old_core().resume_control();
  volume = open_volume("v1");
  ASSERT_TRUE(write_bytes(kBlockSize, kBlockSize, 'b'));
  EXPECT_GT(group.fence.attachment, old_attachment);
  EXPECT_EQ(read_sectors(kBlockSize - kSectorSize, 2 * kSectorSize), "ab");
  world.run_for(1s);
  EXPECT_NE(state_file.get_contents(), "");
}

TEST_F(ReloadTest, ReleasedVolumeStaysClosed) {
  volume.reset();
  proto::FromManager message;
  message.mutable_release_request()->set_volume_id(1);
  message.mutable_release_request()->set_grant(1);
  send_from_manager(message);
  ASSERT_TRUE(world.run_until([&] { return release_reply.is_released(); }));
  start_successor();
  move_volumes({1});
  EXPECT_FALSE(successor->open_volume("v1"));
}

}  // namespace
}  // namespace steadydisk
