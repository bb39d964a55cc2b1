#include <gmock/gmock.h>

#include "gateway/export/gateway_state.pb.h"
#include "gateway/gateway_fixture.h"
#include "reload/participants.h"

namespace steadydisk {
namespace {

using AttachmentTest = GatewayTest;
using testing::ElementsAre;

TEST_F(AttachmentTest, RestartsWithoutAManager) {
  ASSERT_TRUE(write_bytes(0, 512, 'a'));
  manager.get_process().crash();
  restart_gateway();
  volume = open_volume("v1");
  EXPECT_EQ(read_sectors(0, 1024), "a.");
  EXPECT_EQ(group.fence.attachment, (AttachmentEpoch{1, 2}));
}

TEST_F(AttachmentTest, NeitherFencesNorOpensBelowTheServingVersion) {
  proto::GatewayState state;
  ASSERT_TRUE(state.ParseFromString(state_file.get_contents()));
  state.set_version(kRelease03Version);
  state_file.set_contents(state.SerializeAsString());
  cluster_version = kRelease03Version;
  restart_gateway();
  world.run_for(1s);
  EXPECT_THAT(gateway->open_volume("v1").error().message, testing::HasSubstr("upgrade finalize"));
  EXPECT_THAT(gateway->list_names(), testing::IsEmpty());
  EXPECT_FALSE(gateway->get_reload_core()->check_reload_possible());
  EXPECT_EQ(group.fence.attachment, (AttachmentEpoch{1, 1}));

  proto::FromManager message;
  message.set_cluster_version(kMinServingVersion);
  send_from_manager(message);
  world.run_for(1s);
  volume = open_volume("v1");
  EXPECT_TRUE(write_bytes(0, 512, 'a'));
}

TEST_F(AttachmentTest, StoredLedgerRefusesAPlainNameUntilAManagerSendsItsMarks) {
  proto::GatewayState state;
  ASSERT_TRUE(state.ParseFromString(state_file.get_contents()));
  proto::ExportClient& client = *state.mutable_clients()->add_clients();
  client.set_export_name("v1");
  client.set_has_export_ended(true);
  state_file.set_contents(state.SerializeAsString());
  // The second start reads the file that the first has saved.
  for (int start_count = 0; start_count < 2; ++start_count) {
    restart_gateway();
    world.run_for(1s);
    EXPECT_FALSE(open_volume("v1")->admit_client());
  }
  assignments.mutable_export_marks();
  publish_assignments();
  EXPECT_TRUE(open_volume("v1")->admit_client());
  ASSERT_TRUE(state.ParseFromString(state_file.get_contents()));
  EXPECT_THAT(state.clients().clients(), testing::IsEmpty());
}

TEST_F(AttachmentTest, NeverRepeatsAFenceThatItCouldNotRecord) {
  state_file.get_options().save_error_probability = 1;
  for (const uint64_t restart_count : {2, 3}) {
    restart_gateway();
    world.run_for(1s);
    EXPECT_EQ(group.fence.attachment, (AttachmentEpoch{1, restart_count}));
    EXPECT_EQ(heartbeat.fencing_volume_ids_size(), 0);
  }
}

TEST_F(AttachmentTest, RenewsOnlyAfterTheGrantIsDurable) {
  // The first grant determines the export's token, so it must precede the client.
  assignments.mutable_volumes(0)->set_first_grant(1);
  publish_assignments();
  volume = open_volume("v1");
  const AttachmentEpoch first_attachment = group.fence.attachment;
  ASSERT_EQ(first_attachment.grant, 1);
  state_file.get_options().save_error_probability = 1;
  assignments.mutable_volumes(0)->set_grant(2);
  publish_assignments();
  world.run_for(1s);
  EXPECT_TRUE(write_bytes(0, 512, 'a'));
  EXPECT_EQ(group.fence.attachment, first_attachment);
  EXPECT_THAT(heartbeat.fencing_volume_ids(), ElementsAre(1));
  EXPECT_EQ(heartbeat.typed_alarms_size(), 1);

  state_file.get_options().save_error_probability = 0;
  world.run_for(1s);
  EXPECT_EQ(heartbeat.applied_revision(), assignments.revision());
  EXPECT_EQ(heartbeat.fencing_volume_ids_size() + heartbeat.typed_alarms_size(), 0);
}

TEST_F(AttachmentTest, RaisesTheRestartCountAfterLosingTheStateFile) {
  nodes.groups[1001].fence.attachment.restart_count = 7;
  state_file.corrupt_contents();
  restart_gateway();
  world.run_for(100ms);
  volume = open_volume("v1");
  EXPECT_TRUE(write_bytes(0, 512, 'a'));
  EXPECT_EQ(group.fence.attachment, (AttachmentEpoch{1, 8}));
}

TEST_F(AttachmentTest, RestoresALargeVolumeFromTheStateFile) {
  constexpr uint64_t kSize = 25 * kSegmentSize;
  add_volume(2, kSize);
  publish_assignments();
  // The groups of a resize have arrived, and its new size has not.
  proto::FromManager message;
  message.mutable_assignment_update()->set_revision(assignments.revision() + 1);
  proto::GroupChange& change = *message.mutable_assignment_update()->add_group_changes();
  change.set_volume_id(2);
  change.set_index(VolumeLayout{}.get_group_count(kSize));
  change.mutable_placement()->set_group_id(9000);
  send_from_manager(message);
  world.run_for(50ms);
  proto::GatewayState state;
  ASSERT_TRUE(state.ParseFromString(state_file.get_contents()));
  state.mutable_volumes(1)->clear_access_tickets();
  EXPECT_EQ(state.volumes(1).SerializeAsString(), assignments.volumes(1).SerializeAsString());

  manager.get_process().crash();
  restart_gateway();
  volume = open_volume("v2");
  EXPECT_TRUE(write_bytes(kSize - 512, 512, 'a'));
  for (const proto::GroupPlacement& placement : assignments.volumes(1).groups()) {
    EXPECT_EQ(nodes.groups[placement.group_id()].fence.attachment, (AttachmentEpoch{1, 2}));
  }
}

TEST_F(AttachmentTest, ReportsFailingRequestsAndAnInvalidAssignment) {
  refuse_requests<CommitRequest>(Reason::kNoSpace, [](NodeId, const CommitRequest& request) {
    return std::get<Mutation>(request.operation).kind == Mutation::Kind::kWrite;
  });
  ASSERT_FALSE(write_bytes(0, 4096, 'a'));
  add_volume(2).clear_groups();
  publish_assignments();
  world.run_for(1s);
  ASSERT_EQ(heartbeat.volume_faults_size(), 2);
  EXPECT_EQ(heartbeat.volume_faults(0).reason(), "requests_failing");
  world.run_for(3s);
  ASSERT_EQ(heartbeat.volume_faults_size(), 1);
  EXPECT_EQ(heartbeat.volume_faults(0).reason(), "export_missing");
}

TEST_F(AttachmentTest, RefusesAnotherGatewaysStateFile) {
  restart_gateway("other");
  world.run_for(10ms);
  EXPECT_EQ(fatal_error.value().code, ErrorCode::kFailedPrecondition);
}

TEST_F(AttachmentTest, NeverOutbidsAHigherGrant) {
  group.fence = {{2, 0}, 0};
  restart_gateway();
  volume = open_volume("v1");
  EXPECT_EQ(write_bytes(0, 512, 'a').error().code, ErrorCode::kFenced);
  EXPECT_FALSE(gateway->open_volume("v1"));
  world.run_for(1s);
  EXPECT_FALSE(fatal_error);
}

TEST_F(AttachmentTest, NeverRaisesTheRestartCountAfterServing) {
  group.fence = {{1, 5}, 9};
  EXPECT_EQ(write_bytes(0, 4096, 'a').error().code, ErrorCode::kFenced);
  publish_assignments();
  EXPECT_EQ(read_sectors(kExtentSize, 512).error().code, ErrorCode::kFenced);
  EXPECT_EQ(group.fence.attachment, (AttachmentEpoch{1, 5}));
  world.run_for(1s);
  EXPECT_EQ(fatal_error.value().code, ErrorCode::kAlreadyExists);
}

TEST_F(AttachmentTest, ARepeatedGrantFencesAgainAndLeavesOldHandlesFailed) {
  ASSERT_TRUE(write_bytes(0, 4096, 'a'));
  assignments.clear_volumes();
  publish_assignments();
  add_volume(1);
  publish_assignments();
  EXPECT_EQ(write_bytes(0, 4096, 'x').error().code, ErrorCode::kFenced);
  volume = open_volume("v1");
  ASSERT_TRUE(write_bytes(0, 4096, 'b'));
  EXPECT_EQ(read_sectors(0, 512), "b");
}

TEST_F(AttachmentTest, ReleasesOnlyAVolumeWithoutClients) {
  proto::FromManager message;
  message.mutable_release_request()->set_volume_id(1);
  message.mutable_release_request()->set_grant(1);
  for (const bool is_open : {true, false}) {
    send_from_manager(message);
    world.run_for(10ms);
    EXPECT_EQ(release_reply.is_released(), !is_open);
    EXPECT_EQ(gateway->open_volume("v1").has_value(), is_open);
    volume.reset();
  }
  for (const bool is_release_pending : {true, false}) {
    assignments.mutable_volumes(0)->set_is_release_pending(is_release_pending);
    publish_assignments();
    EXPECT_EQ(gateway->open_volume("v1").has_value(), !is_release_pending);
  }
}

TEST_F(AttachmentTest, AnswersAReleaseRequestOnlyAfterTheRevisionThatItHasOvertaken) {
  proto::VolumeAssignment& assignment = add_volume(2);
  assignment.set_is_standby(true);
  publish_assignments();
  volume = open_volume("v2");
  proto::FromManager message;
  proto::ReleaseRequest& request = *message.mutable_release_request();
  request.set_volume_id(2);
  request.set_grant(1);
  request.set_revision(assignments.revision() + 1);
  send_from_manager(message);
  world.run_for(50ms);
  assignment.set_is_standby(false);
  assignment.set_is_release_pending(true);
  publish_assignments();
  EXPECT_EQ(release_reply.volume_id(), 2);
  EXPECT_FALSE(release_reply.is_released());
}

TEST_F(AttachmentTest, SharesTheSnapshotClockInAConsistencyGroup) {
  add_volume(2).set_consistency_group_id(1);
  publish_assignments();
  nodes.groups[2001].snapshot_epoch = 4;
  refuse_requests<CommitRequest>(
      Reason::kBusy, [](NodeId, const auto& request) { return request.header.group_id == 2001; });
  restart_gateway();
  volume = open_volume("v1");
  const auto write = start_write(*volume, 0, 4096, 'a');
  world.run_for(1s);
  EXPECT_FALSE(write->has_value());
  nodes.find_refusal = nullptr;
  ASSERT_TRUE(wait_for(write));
  EXPECT_EQ(group.mutations.back().snapshot_epoch, 4);

  nodes.groups[2000].snapshot_epoch = 5;
  const auto sibling = open_volume("v2");
  ASSERT_TRUE(wait_for(start_write(*sibling, 0, 4096, 'b')));
  ASSERT_TRUE(write_bytes(0, 4096, 'c'));
  EXPECT_EQ(group.mutations.back().snapshot_epoch, 5);
}

TEST_F(AttachmentTest, MergesAndSplitsSnapshotClocksWithoutClosingHandles) {
  proto::VolumeAssignment& assignment = add_volume(2);
  assignment.set_first_grant(1);
  publish_assignments();
  const auto sibling = open_volume("v2");
  const auto regroup_and_cut = [&](uint64_t consistency_group_id, SnapshotEpoch epoch) {
    assignment.set_consistency_group_id(consistency_group_id);
    assignment.set_grant(assignment.grant() + 1);
    publish_assignments();
    nodes.groups[2000].snapshot_epoch = epoch;
    EXPECT_TRUE(wait_for(start_write(*sibling, 0, 4096, 'a')));
    EXPECT_TRUE(write_bytes(0, 4096, 'b'));
  };
  regroup_and_cut(1, 5);
  EXPECT_EQ(group.mutations.back().snapshot_epoch, 5);
  regroup_and_cut(3, 6);
  EXPECT_EQ(group.mutations.back().snapshot_epoch, 5);
}

TEST_F(AttachmentTest, ExportsSnapshotsWithoutAGrant) {
  proto::VolumeAssignment& assignment = add_volume(2);
  assignment.set_grant(0);
  proto::SnapshotExport& snapshot = *assignment.add_snapshots();
  snapshot.set_name("s");
  snapshot.set_epoch(1);
  snapshot.set_size_bytes(kExtentSize);
  publish_assignments();
  EXPECT_THAT(gateway->list_names(), ElementsAre("v1", "v2@s"));

  // Only a member that the placement does not list has the snapshot.
  nodes.groups[2000].membership = {.generation = 2, .voters = {{2, 2}, {3, 3}, {4, 4}}};
  refuse_requests<ReadRequest>(Reason::kIncomplete, [](NodeId id, const auto&) { return id != 4; });
  volume = open_volume("v2@s");
  EXPECT_TRUE(volume->is_read_only());
  EXPECT_EQ(read_sectors(0, 512), ".");
  EXPECT_EQ(nodes.groups[2000].fence.attachment, AttachmentEpoch{});

  refuse_requests<ReadRequest>(Reason::kNoSnapshot, [](NodeId, const auto&) { return true; });
  EXPECT_EQ(read_sectors(0, 512).error().code, ErrorCode::kNotFound);
}

}  // namespace
}  // namespace steadydisk
