#include "replication/group_fixture.h"

namespace steadydisk {
namespace {

// Member 5 is the spare.
class SpareTest : public GroupFixture {
 protected:
  Member get_spare() const override { return {5, 5}; }
  // On a smaller device, the space credit is the tighter bound on uncommitted entries.
  uint64_t get_device_size(NodeId) const override { return 1 << 30; }

  void SetUp() override {
    GroupFixture::SetUp();
    ASSERT_TRUE(write_block(1, 0, 1));
    world.run_for(3s);
  }

  void set_hanging(std::initializer_list<NodeId> ids, bool is_hanging = true) {
    for (const NodeId id : ids) {
      get_member(id).get_disk().set_hanging(is_hanging);
    }
  }
  void restart_members(std::initializer_list<NodeId> ids) {
    for (const NodeId id : ids) {
      get_member(id).restart();
    }
  }
  // Member `id` is in the rack that character `id - 1` of `racks` names.
  void set_racks(std::string_view racks) {
    for (const NodeId id : {1, 2, 3, 4}) {
      get_member(id).get_context().get_rack = [racks](NodeId node_id) {
        return racks.substr(node_id - 1, 1);
      };
    }
  }
  size_t count_spare_entries() { return get_member(5).get_stored().get_log_tail().size(); }

  // Afterwards only the disks of `durable_id` and the spare have seed 2, which was acknowledged.
  void secure_write_and_lose_power(NodeId durable_id) {
    set_hanging({durable_id % 3 + 1, (durable_id + 1) % 3 + 1});
    ASSERT_TRUE(write_block(1, 0, 2));
    ASSERT_GT(secured_position, watermark);
    lose_all_power();
  }
  void lose_all_power() {
    for (const NodeId id : {1, 2, 3, 5}) {
      discard_pending_writes(id);
    }
    deliver_all_messages();
  }
  bool elect_any_primary(std::initializer_list<NodeId> ids) {
    return std::ranges::any_of(ids, [&](NodeId id) { return elect_primary(id); });
  }
  void expect_seed_on_members(uint64_t seed, std::initializer_list<NodeId> ids) {
    world.run_for(10s);
    for (const NodeId id : ids) {
      EXPECT_TRUE(has_data(id, 0, seed)) << "member_id=" << id;
    }
  }
};

TEST_F(SpareTest, TimelyWritesAndIdleGroupsSendTheSpareNothing) {
  size_t message_count = 0;
  is_dropped = [&](NodeId source, NodeId destination, const Message&) {
    message_count += source == 5 || destination == 5 ? 1 : 0;
    return false;
  };
  ASSERT_TRUE(write_block(1, 0, 2));
  world.run_for(60s);
  EXPECT_EQ(message_count, 0);
}

TEST_F(SpareTest, AcknowledgesAndServesAWriteWhileAnyTwoDevicesHang) {
  for (NodeId id = 1; id <= 3; ++id) {
    set_hanging({id % 3 + 1, (id + 1) % 3 + 1});
    ASSERT_TRUE(write_block(1, 0, 10 + id));
    EXPECT_GT(secured_position, watermark);
    EXPECT_TRUE(has_data(id, 0, 10 + id));
    // The read has not committed the entry, which could then be skipped.
    EXPECT_EQ(get_member(id).get_stored().get_log_tail().size(), 1);
    EXPECT_EQ(count_spare_entries(), 1);
    set_hanging({1, 2, 3}, false);
    world.run_for(100ms);
    EXPECT_EQ(count_spare_entries(), 0);
  }
  world.run_for(1s);
  EXPECT_EQ(get_member(5).get_store().get_statistics().used_bytes, 0);
  EXPECT_EQ(get_member(5).get_context().spare_log_bytes, 0);
  EXPECT_TRUE(get_member(5).get_store().check_consistency());
}

TEST_F(SpareTest, MemberThatLacksASecuredWriteServesNoRead) {
  isolated_ids = {3};
  set_hanging({2});
  ASSERT_TRUE(write_block(1, 0, 2));
  EXPECT_EQ(get_reason(read_block(3, 0)), Reason::kBehind);
}

TEST_F(SpareTest, AcknowledgesNothingWithTwoVotersUnreachable) {
  isolated_ids = {2, 3};
  EXPECT_FALSE(write_block(1, 0, 2));
  EXPECT_EQ(count_spare_entries(), 1);
}

TEST_F(SpareTest, PrimaryWithoutADurablePromiseLosesNoSecuredWrite) {
  set_hanging({2});
  ASSERT_TRUE(elect_primary(2));
  ASSERT_TRUE(write_block(2, 1, 7));
  world.run_for(300ms);
  isolated_ids = {3};
  const bool is_acknowledged = write_block(2, 0, 2);
  discard_pending_writes(2);
  get_member(1).lose_power();
  deliver_all_messages();
  isolated_ids = {};
  watermark = secured_position = {};  // The gateway restarts too.
  isolated_ids = {5};
  restart_members({2});
  world.run_for(2s);
  const bool is_elected = elect_any_primary({3, 2});
  isolated_ids = {};
  restart_members({1});
  world.run_for(2s);
  ASSERT_TRUE(is_elected || elect_any_primary({1, 2, 3}));
  if (is_acknowledged) {
    expect_seed_on_members(2, {1, 2, 3});
  }
}

TEST_F(SpareTest, AcknowledgesNothingOnOneDurableCopy) {
  set_hanging({1, 2, 3});
  EXPECT_FALSE(write_block(1, 0, 2));
  set_hanging({1}, false);
  set_hanging({5});
  EXPECT_FALSE(write_block(1, 1, 3));
}

TEST_F(SpareTest, VoterInTheRackOfTheSpareIsNoSecondCopyIfTheVotersHaveThreeRacks) {
  const std::map<std::string_view, NodeId> excluded_ids = {
      {"abc-a", 1}, {"abc-b", 2}, {"abc-c", 3}, {"abc-d", 0}, {"aab-b", 0}, {"aaa-a", 0}};
  for (const auto& [racks, excluded_id] : excluded_ids) {
    set_racks(racks);
    for (NodeId id = 1; id <= 3; ++id) {
      set_hanging({id % 3 + 1, (id + 1) % 3 + 1});
      EXPECT_EQ(write_block(1, 0, 2), id != excluded_id) << racks << " durable_id=" << id;
      set_hanging({1, 2, 3}, false);
      world.run_for(3s);
    }
  }
}

TEST_F(SpareTest, ChangeToVotersInTwoRacksKeepsTheRackRuleUntilItCommits) {
  set_racks("abcba");
  set_hanging({2, 3});
  Membership membership = make_membership_replacing_member_3();
  membership.spare = get_spare();
  send_operation(1, membership);
  world.run_for(10ms);
  EXPECT_FALSE(write_block(1, 0, 2));
}

TEST_F(SpareTest, ControlOperationWaitsForItsCommitButDelaysNoWrite) {
  set_hanging({2, 3});
  const uint64_t request_id = send_operation(1, SnapshotUpdate{1, {{1, 2}}});
  ASSERT_TRUE(write_block(1, 0, 2));
  EXPECT_EQ(count_spare_entries(), 2);
  EXPECT_FALSE(wait_for_commit(request_id));
  set_hanging({2}, false);
  ASSERT_TRUE(wait_for_commit(request_id));
  EXPECT_TRUE(has_data(1, 0, 1, /*snapshot_epoch=*/1));
}

TEST_F(SpareTest, SpareCountsOnlyWithEveryUncommittedPredecessor) {
  set_hanging({2, 3});
  isolated_ids = {5};
  EXPECT_FALSE(write_block(1, 0, 2));
  isolated_ids.clear();
  EXPECT_FALSE(write_block(1, 1, 3));
  // The refusal has made the primary start over.
  EXPECT_TRUE(write_block(1, 2, 4));
  EXPECT_EQ(count_spare_entries(), 3);
}

TEST_F(SpareTest, SecuredWritesDoNotRaiseTheHedgeDelay) {
  for (int count = 0; count < 64; ++count) {
    ASSERT_TRUE(write_block(1, 0, 2));
  }
  // A write behind an uncommitted hedge has no delay, so each one commits before the next.
  for (int count = 0; count < 128; ++count) {
    set_hanging({2, 3});
    ASSERT_TRUE(wait_for_commit(send_operation(1, make_next_write({0, 1}, 3)), 3ms))
        << "count=" << count;
    set_hanging({2, 3}, false);
    world.run_for(10ms);
  }
}

TEST_F(SpareTest, WritesStallAtTheBoundOfTheBacklog) {
  isolated_ids = {3};
  set_hanging({2});
  size_t write_count = 0;
  while (write_count < 1000 && write_block(1, 0, 2 + write_count)) {
    ++write_count;
  }
  EXPECT_EQ(write_count, HedgePolicy::kMinEntryCount);
}

TEST_F(SpareTest, SpareAsksTheVotersAfterALostRelease) {
  set_hanging({2, 3});
  ASSERT_TRUE(write_block(1, 0, 2));
  drop_messages<SpareAppend>();
  world.run_for(5s);
  EXPECT_EQ(count_spare_entries(), 1);
  set_hanging({2, 3}, false);
  world.run_for(30s);
  EXPECT_EQ(count_spare_entries(), 0);
}

TEST_F(SpareTest, TakeoverNeedsNoSpareWhileTheBackupHasTheWriteInMemory) {
  isolated_ids = {3};
  set_hanging({2});
  ASSERT_TRUE(write_block(1, 0, 2));
  isolated_ids = {1, 5};
  set_hanging({2}, false);
  EXPECT_FALSE(elect_primary(3));
  ASSERT_TRUE(elect_primary(2));
  expect_seed_on_members(2, {2, 3});
}

TEST_F(SpareTest, SpareSuppliesTheWriteWhenThePrimaryIsMissingAfterAPowerLoss) {
  secure_write_and_lose_power(1);
  restart_members({2, 3});
  world.run_for(20s);
  EXPECT_FALSE(elect_any_primary({2, 3}));
  restart_members({5});
  world.run_for(2s);
  ASSERT_TRUE(elect_any_primary({2, 3}));
  expect_seed_on_members(2, {2, 3});
}

TEST_F(SpareTest, VotersKeepTheWriteWhenTheSpareIsMissingAfterAPowerLoss) {
  secure_write_and_lose_power(3);
  restart_members({1, 2, 3});
  world.run_for(1s);
  EXPECT_FALSE(elect_any_primary({1, 2}));
  ASSERT_TRUE(elect_primary(3));
  expect_seed_on_members(2, {1, 2, 3});
}

TEST_F(SpareTest, SpareSuppliesTheWriteWhenItsVoterIsRolledBack) {
  const SimulatedDisk::Image old_image = get_member(1).get_disk().get_image();
  secure_write_and_lose_power(1);
  get_member(1).get_disk().restore_image(old_image);
  restart_members({1, 2, 3});
  world.run_for(20s);
  EXPECT_FALSE(elect_any_primary({1, 2, 3}));
  restart_members({5});
  world.run_for(3s);
  ASSERT_TRUE(elect_any_primary({1, 2, 3}));
  expect_seed_on_members(2, {1, 2, 3});
}

TEST_F(SpareTest, RolledBackSpareNeitherVouchesNorStores) {
  const SimulatedDisk::Image old_image = get_member(5).get_disk().get_image();
  secure_write_and_lose_power(1);
  get_member(5).get_disk().restore_image(old_image);
  restart_members({2, 3, 5});
  world.run_for(20s);
  EXPECT_FALSE(elect_any_primary({2, 3}));
  restart_members({1});
  world.run_for(2s);
  ASSERT_TRUE(commit_operation(1, Barrier{}, get_status(2).term));
  expect_seed_on_members(2, {1, 2, 3});
  set_hanging({2, 3});
  EXPECT_FALSE(write_block(1, 0, 3));
}

TEST_F(SpareTest, VoterThatNeverRestartedAdoptsForOneThatLacksThePredecessor) {
  set_hanging({2});
  ASSERT_TRUE(write_block(1, 1, 9));
  isolated_ids = {3};
  ASSERT_TRUE(write_block(1, 0, 2));
  isolated_ids = {1};
  discard_pending_writes(2);
  restart_members({2});
  world.run_for(2s);
  ASSERT_TRUE(commit_operation(3, Barrier{}, get_status(2).term));
  expect_seed_on_members(2, {2, 3});
}

TEST_F(SpareTest, SealStopsAPrimaryThatCountsAForgottenConfirmation) {
  std::vector<Message> delayed_messages;
  is_dropped = [&](NodeId, NodeId destination, const Message& message) {
    if (destination == 5) {
      delayed_messages.push_back(message);
    }
    return destination == 5 || destination == 3;
  };
  set_hanging({2});
  const uint64_t request_id = send_operation(1, make_next_write({0, 1}, 2));
  world.run_for(20ms);
  ASSERT_EQ(delayed_messages.size(), 1);
  is_dropped = [](NodeId source, NodeId destination, const Message&) {
    return source == 1 || (destination == 1 && source != 5);
  };
  discard_pending_writes(2);
  restart_members({2});
  world.run_for(1s);
  ASSERT_TRUE(elect_primary(2));
  get_member(5).deliver_message(1, delayed_messages.front());
  EXPECT_EQ(get_reason(wait_for_reply(request_id)), Reason::kNotPrimary);
}

TEST_F(SpareTest, RestartProbeDiscardsTheConfirmation) {
  isolated_ids = {3};
  set_hanging({2, 5});
  const uint64_t request_id = send_operation(1, make_next_write({0, 1}, 2));
  world.run_for(20ms);
  drop_messages<AppendRequest>();
  discard_pending_writes(2);
  restart_members({2});
  world.run_for(20ms);
  set_hanging({5}, false);
  EXPECT_FALSE(wait_for_commit(request_id));
}

TEST_F(SpareTest, BackupConfirmsNothingBeforeItsMembershipIsDurable) {
  set_hanging({2});
  ASSERT_TRUE(commit_operation(
      1, Membership{.generation = 2, .voters = {{1, 1}, {2, 2}, {3, 3}}, .spare = get_spare()}));
  isolated_ids = {3};
  EXPECT_FALSE(write_block(1, 0, 2));
  EXPECT_EQ(count_spare_entries(), 1);
}

TEST_F(SpareTest, BackupConfirmsNothingBeforeItsPromiseIsDurable) {
  set_hanging({2});
  ASSERT_TRUE(commit_operation(3, Barrier{}, get_reserved_term(2)));
  isolated_ids = {1};
  EXPECT_FALSE(write_block(3, 0, 2));
  EXPECT_EQ(count_spare_entries(), 1);
}

TEST_F(SpareTest, DelayedOfferRemovesNoEntryOfANewerTerm) {
  const LogPosition previous = watermark;
  const LogEntry entry{{previous.term, previous.index + 1}, make_next_write({0, 1}, 2)};
  // Member 3 stores the barrier, and does not learn that it has committed.
  is_dropped = [](NodeId, NodeId, const Message& message) {
    const auto* append = std::get_if<AppendRequest>(&message);
    return append != nullptr && !append->entry;
  };
  ASSERT_TRUE(elect_primary(2));
  get_member(3).deliver_message(5, SpareOffer{{}, entry.position, previous, entry});
  world.run_for(1ms);
  ASSERT_FALSE(get_member(3).get_stored().get_log_tail().empty());
  EXPECT_EQ(get_member(3).get_stored().get_log_tail().back().position, watermark);
}

TEST_F(SpareTest, OfferIsIgnoredIfItsPredecessorHasAnotherTerm) {
  const LogPosition previous{watermark.term + 1, watermark.index};
  const LogEntry entry{{previous.term, previous.index + 1}, make_next_write({0, 1}, 2)};
  get_member(3).deliver_message(5, SpareOffer{{}, entry.position, previous, entry});
  world.run_for(1ms);
  EXPECT_TRUE(get_member(3).get_stored().get_log_tail().empty());
}

TEST_F(SpareTest, OldUncommittedWriteNeverFollowsANewerTerm) {
  isolated_ids = {2, 3};
  EXPECT_FALSE(write_block(1, 0, 2));
  isolated_ids = {1, 5};
  ASSERT_TRUE(elect_primary(2));
  lose_all_power();
  restart_members({2, 3, 5});
  world.run_for(2s);
  ASSERT_TRUE(elect_any_primary({2, 3}));
  expect_seed_on_members(1, {2, 3});
}

TEST_F(SpareTest, SpareDropsAnUnreadableEntryThatHasCommitted) {
  secure_write_and_lose_power(1);
  corrupt_write(5, 2);
  restart_members({1, 2, 3, 5});
  const LogPosition position = secured_position;
  world.run_for(2s);
  ASSERT_TRUE(commit_operation(1, Barrier{}, get_status(2).term));
  get_member(5).deliver_message(1, SpareAppend{.commit_position = position});
  world.run_for(1ms);
  EXPECT_EQ(count_spare_entries(), 0);
  expect_seed_on_members(2, {1, 2, 3});
}

TEST_F(SpareTest, JointConfigurationRestartsWithoutItsSpareAndIncomingVoter) {
  isolated_ids = {4};
  drop_messages<AppendReply>();
  ASSERT_FALSE(commit_operation(1, make_membership_replacing_member_3()));
  lose_all_power();
  isolated_ids = {4};
  restart_members({1, 2, 3});
  world.run_for(1s);
  EXPECT_TRUE(elect_any_primary({1, 2}));
}

TEST_F(SpareTest, VoterThatMissedItsSparesDeletionRestartsInALaterJointConfiguration) {
  get_member(3).lose_power();
  ASSERT_TRUE(commit_operation(1, Membership{.generation = 2, .voters = {{1, 1}, {2, 2}, {3, 3}}}));
  get_member(5).lose_power();
  ASSERT_TRUE(write_block(1, 0, 2));
  drop_messages<AppendReply>();
  Membership membership = make_membership_replacing_member_3();
  membership.generation = 3;
  ASSERT_FALSE(commit_operation(1, membership));
  get_member(1).lose_power();
  deliver_all_messages();
  restart_members({3});
  world.run_for(1s);
  ASSERT_TRUE(commit_operation(2, Barrier{}, get_status(3).term));
  expect_seed_on_members(2, {2, 4});
}

TEST_F(SpareTest, JointConfigurationOfADeposedPrimaryGivesNoHedgeFloor) {
  const std::vector<Member> voters{{1, 1}, {2, 2}, {3, 3}};
  ASSERT_TRUE(commit_operation(1, Membership{.generation = 2, .voters = voters}));
  isolated_ids = {1};
  ASSERT_FALSE(commit_operation(1, Membership{.generation = 4, .voters = voters}));
  ASSERT_TRUE(elect_primary(2));
  ASSERT_TRUE(commit_operation(2, Membership{.generation = 3, .voters = voters, .spare = {5, 5}}));
  world.run_for(100ms);
  set_hanging({3});
  ASSERT_TRUE(write_block(2, 0, 2));
  ASSERT_GT(secured_position, watermark);
  discard_pending_writes(3);
  isolated_ids = {2, 5};
  restart_members({3});
  world.run_for(2s);
  EXPECT_FALSE(get_status(3).can_vote);
}

TEST_F(SpareTest, WriteBehindAnUncommittedJointConfigurationIsSecuredAndRecovered) {
  isolated_ids = {3, 4};
  set_hanging({2});
  send_operation(1, make_membership_replacing_member_3());
  ASSERT_TRUE(write_block(1, 0, 2));
  lose_all_power();
  restart_members({2, 3, 5});
  world.run_for(2s);
  ASSERT_TRUE(elect_primary(2));
  expect_seed_on_members(2, {2, 4});
}

TEST_F(SpareTest, OutgoingVoterAdoptsForOneThatLacksThePredecessor) {
  set_hanging({2});
  ASSERT_TRUE(write_block(1, 1, 9));
  isolated_ids = {3, 4};
  send_operation(1, make_membership_replacing_member_3());
  ASSERT_TRUE(write_block(1, 0, 2));
  lose_all_power();
  restart_members({2, 3, 5});
  world.run_for(2s);
  ASSERT_TRUE(elect_primary(3));
  expect_seed_on_members(2, {2, 4});
}

TEST_F(SpareTest, IncomingVoterConfirmsNoWrite) {
  isolated_ids = {2, 3};
  send_operation(1, make_membership_replacing_member_3());
  world.run_for(100ms);
  EXPECT_FALSE(write_block(1, 0, 2));
  EXPECT_EQ(count_spare_entries(), 2);
}

TEST_F(SpareTest, FinalConfigurationWaitsForTheCommitOfAHedgedWrite) {
  isolated_ids = {3};
  set_hanging({2});
  const LogIndex joint_index = watermark.index + 1;
  send_operation(1, make_membership_replacing_member_3());
  world.run_for(1ms);
  ASSERT_TRUE(write_block(1, 0, 2));
  is_dropped = [&](NodeId, NodeId, const Message& message) {
    const auto* reply = std::get_if<AppendReply>(&message);
    return reply != nullptr && reply->index > joint_index;
  };
  set_hanging({2}, false);
  world.run_for(100ms);
  const StoredReplica& stored = get_member(1).get_stored();
  ASSERT_EQ(stored.get_applied_state().head.position.index, joint_index);
  EXPECT_EQ(stored.get_log_tail().size(), 1);
  deliver_all_messages();
  world.run_for(1s);
  EXPECT_EQ(get_status(1).membership_version, Membership::get_final_version(2));
}

TEST_F(SpareTest, SealOfALaggingVoterMakesTheSpareOfferANewerTerm) {
  isolated_ids = {3};
  ASSERT_TRUE(commit_operation(2, Barrier{}, get_reserved_term(3)));
  isolated_ids = {1, 3};
  ASSERT_FALSE(write_block(2, 0, 2));
  isolated_ids = {2};
  discard_pending_writes(3);
  restart_members({3});
  world.run_for(2s);
  ASSERT_TRUE(elect_primary(1));
  expect_seed_on_members(2, {1, 3});
}

TEST_F(SpareTest, DoubtNamesASealedSpareWhoseOffersAreLost) {
  secure_write_and_lose_power(1);
  corrupt_write(1, 2);
  drop_messages<SpareOffer, PartialEntry>();
  restart_members({1, 2, 3, 5});
  world.run_for(20s);
  ASSERT_TRUE(elect_primary(1));
  expect_seed_on_members(2, {1, 2, 3});
}

// The parameter is the member whose copy is unreadable. Its counterpart is missing for a while.
class SpareDoubtTest : public SpareTest, public testing::WithParamInterface<NodeId> {
 protected:
  NodeId get_missing_id() const { return GetParam() == 5 ? 1 : 5; }

  void expect_doubt_to_end_with_seed(uint64_t seed) {
    corrupt_write(GetParam(), 2);
    restart_members({2, 3, GetParam()});
    world.run_for(20s);
    ASSERT_TRUE(elect_any_primary({2, 3}) || elect_primary(1));
    world.run_for(40s);
    EXPECT_EQ(get_reason(read_block(2, 0)), Reason::kIncomplete);
    // The spare's probes reach the voters before they ask it for the write.
    drop_messages<FetchRequest>();
    restart_members({get_missing_id()});
    world.run_for(5s);
    deliver_all_messages();
    world.run_for(10s);
    expect_seed_on_members(seed, {1, 2, 3});
  }
};

TEST_P(SpareDoubtTest, AcknowledgedWriteIsRepairedWhenTheOtherCopyReturns) {
  secure_write_and_lose_power(1);
  expect_doubt_to_end_with_seed(2);
}

TEST_P(SpareDoubtTest, TornWriteIsUndoneWhenTheMissingMemberLacksIt) {
  set_hanging({2, 3, get_missing_id()});
  ASSERT_FALSE(write_block(1, 0, 2));
  lose_all_power();
  expect_doubt_to_end_with_seed(1);
}

INSTANTIATE_TEST_SUITE_P(UnreadableMember, SpareDoubtTest, testing::Values(1, 5));

}  // namespace
}  // namespace steadydisk
