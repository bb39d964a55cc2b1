#include "replication/group_fixture.h"
#include "simio/expected_failure.h"

namespace steadydisk {
namespace {

// Block 0 has seed 1. Member 2 then stores seed 2 in block 0 and seed 3 in block 1, and restarts
// with the first of these unreadable. Member 3 has neither, and the primary, member 1, is down.
class DoubtTest : public GroupFixture {
 protected:
  void SetUp() override {
    GroupFixture::SetUp();
    ASSERT_TRUE(write_block(1, 0, 1));
    world.run_for(1s);
  }

  void lose_power(bool is_committed, Duration idle_duration = {}) {
    isolated_ids = {3};
    get_member(1).get_disk().set_hanging(!is_committed);
    unreadable_write = make_next_write({0, 1}, 2);
    send_operation(1, unreadable_write);
    ASSERT_EQ(write_block(1, 1, 3), is_committed);
    world.run_for(idle_duration);
    discard_pending_writes(1);
    get_member(2).lose_power();
    corrupt_write(2, 2);
    isolated_ids.clear();
    get_member(2).restart();
  }
  void elect_survivor() {
    world.run_for(20s);
    ASSERT_TRUE(elect_primary(2));
    world.run_for(5s);
  }
  void expect_reads_refused(Reason reason) {
    for (NodeId id = 2; id <= 3; ++id) {
      EXPECT_EQ(get_reason(read_block(id, 0)), reason) << "member_id=" << id;
      EXPECT_TRUE(has_data(id, 1, 3)) << "member_id=" << id;
      EXPECT_EQ(get_status(id).repair.doubtful_version_count, 1);
    }
  }
  void expect_seed_once_member_1_returns(uint64_t seed) {
    deliver_all_messages();
    get_member(1).restart();
    world.run_for(20s);
    for (NodeId id = 1; id <= 3; ++id) {
      EXPECT_TRUE(has_data(id, 0, seed)) << "member_id=" << id;
    }
  }

  // No repair or fill runs, so only the log can give another member the data.
  void expect_two_copies_after_resend(NodeId primary_id) {
    ASSERT_TRUE(commit_operation(primary_id, unreadable_write, get_status(primary_id).term));
    EXPECT_GE(
        std::ranges::count_if(std::array{1, 2, 3}, [&](NodeId id) { return has_data(id, 0, 2); }),
        2);
  }
  // No member learns of a commit, and the copies of members 2 and 3 are unreadable.
  void tear_both_survivors(bool has_primary_stored) {
    get_member(1).get_disk().set_hanging(!has_primary_stored);
    drop_messages<AppendReply>();
    send_operation(1, make_next_write({0, 1}, 2));
    ASSERT_FALSE(write_block(1, 1, 3));
    discard_pending_writes(1);
    deliver_all_messages();
    for (NodeId id = 2; id <= 3; ++id) {
      get_member(id).lose_power();
      corrupt_write(id, 2);
      get_member(id).restart();
    }
  }
  // Repeats the report, as the manager does.
  void report_loss_of_member_1(Duration duration) {
    for (Duration elapsed{}; elapsed < duration; elapsed += 250ms) {
      get_member(2).report_loss(1);
      get_member(3).report_loss(1);
      world.run_for(250ms);
    }
  }
  void expect_lost_block_after_early_loss_report() {
    watermark = {};
    report_loss_of_member_1(16s);
    ASSERT_TRUE(elect_primary(2) || elect_primary(3));
    report_loss_of_member_1(10s);
    expect_reads_refused(Reason::kCorrupt);
    ASSERT_TRUE(write_block(get_status(2).is_primary ? 2 : 3, 0, 4));
    EXPECT_TRUE(has_data(3, 0, 4));
  }

  Mutation unreadable_write;
};

TEST_F(DoubtTest, CommittedWriteIsRepairedFromTheSilentVoter) {
  lose_power(/*is_committed=*/true);
  elect_survivor();
  expect_reads_refused(Reason::kIncomplete);
  EXPECT_TRUE(write_block(2, 2, 4));
  expect_seed_once_member_1_returns(2);
}

TEST_F(DoubtTest, EntryThatBecomesReadableIsNotSubstituted) {
  lose_power(/*is_committed=*/true);
  SimulatedDisk& disk = get_member(2).get_disk();
  SimulatedDisk::Image image = disk.get_image();
  for (auto& [slot, contents] : image) {
    // Only one bit is flipped, so one half of the corrupt slot is intact.
    const auto has_equal_half = [&](size_t offset) {
      return std::ranges::equal(contents.get_bytes().subspan(offset, kBlockSize / 2),
                                unreadable_write.data.get_bytes().first(kBlockSize / 2));
    };
    if (has_equal_half(0) || has_equal_half(kBlockSize / 2)) {
      contents = unreadable_write.data;
    }
  }
  disk.restore_image(std::move(image));
  elect_survivor();
  EXPECT_TRUE(has_data(3, 0, 2));
}

TEST_F(DoubtTest, CommittedWriteOutlastsTheTermHistory) {
  lose_power(/*is_committed=*/true);
  elect_survivor();
  for (size_t count = 0; count <= GroupState::kMaxTermStarts; ++count) {
    ASSERT_TRUE(elect_primary(3 - count % 2));
    world.run_for(100ms);
  }
  // As on full stores, which retain no terms for a silent member.
  for (const NodeId id : {2, 3}) {
    StoredReplica& stored = get_member(id).get_stored();
    while (stored.get_applied_state().term_starts.size() > GroupState::kMaxTermStarts) {
      stored.drop_term(stored.get_applied_state().term_starts.front().index);
    }
  }
  expect_seed_once_member_1_returns(2);
}

TEST_F(DoubtTest, UncommittedWriteIsUndoneAlsoInASnapshot) {
  lose_power(/*is_committed=*/false);
  elect_survivor();
  expect_reads_refused(Reason::kIncomplete);
  ASSERT_TRUE(commit_operation(2, SnapshotUpdate{1, {{1, 2}}}));
  ASSERT_TRUE(write_block(2, 0, 4));
  expect_seed_once_member_1_returns(4);
  EXPECT_TRUE(has_data(3, 0, 1, /*snapshot_epoch=*/1));
}

TEST_F(DoubtTest, CorruptPreviousDataIsRepairedBeforeTheSubstituteReplacesIt) {
  lose_power(/*is_committed=*/false);
  corrupt_write(2, 1);
  elect_survivor();
  expect_seed_once_member_1_returns(1);
}

// Its substitute cannot name the previous version instead.
using UnfinalizedRepairTest = AtClusterVersion<2, DoubtTest>;

TEST_F(UnfinalizedRepairTest, RepairOfThePreviousDataLetsTheGroupServe) {
  lose_power(/*is_committed=*/false);
  corrupt_write(2, 1);
  ASSERT_NO_FATAL_FAILURE(elect_survivor());
  expect_reads_refused(Reason::kIncomplete);
}

// Member 2 cannot read two writes to block 0. Members 1 and 3 have acknowledged the first.
class OverlappingDoubtTest : public DoubtTest {
 protected:
  void SetUp() override {
    DoubtTest::SetUp();
    is_dropped = [](NodeId, NodeId, const Message& message) {
      const auto* append = std::get_if<AppendRequest>(&message);
      return append != nullptr && !append->entry;
    };
    ASSERT_TRUE(write_block(1, 0, 2));
    const LogEntry entry{{watermark.term, watermark.index + 1}, make_next_write({0, 1}, 3)};
    get_member(1).lose_power();
    get_member(2).deliver_message(
        1, AppendRequest{.term = watermark.term, .previous = watermark, .entry = entry});
    world.run_for(5ms);
    get_member(2).lose_power();
    corrupt_write(2, 2);
    corrupt_write(2, 3);
    deliver_all_messages();
    get_member(2).restart();
    world.run_for(20s);
  }
};

// The second substitute names the first write as its previous version.
class PreviousVersionTest : public AtClusterVersion<4, OverlappingDoubtTest> {
 protected:
  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(AtClusterVersion::SetUp());
    ASSERT_NO_FATAL_FAILURE(elect_survivor());
  }
  void expect_previous_versions_released(const std::vector<NodeId>& ids) {
    for (const NodeId id : ids) {
      EXPECT_EQ(get_member(id).get_stored().get_retained_bytes(), 0) << "member_id=" << id;
      EXPECT_EQ(get_status(id).repair.version_count, 0) << "member_id=" << id;
      EXPECT_TRUE(get_member(id).get_store().check_consistency()) << "member_id=" << id;
    }
  }
};

TEST_F(PreviousVersionTest, GroupServesAndTheUndoRestoresTheAcknowledgedWrite) {
  ASSERT_TRUE(write_block(2, 1, 4));
  EXPECT_TRUE(has_data(3, 1, 4));
  EXPECT_EQ(get_reason(read_block(3, 0)), Reason::kIncomplete);
  expect_seed_once_member_1_returns(2);
  expect_previous_versions_released({1, 2, 3});
}

TEST_F(PreviousVersionTest, UndoInASnapshotFollowsAnOverwriteAndRestarts) {
  ASSERT_TRUE(commit_operation(2, SnapshotUpdate{1, {{1, 2}}}));
  ASSERT_TRUE(write_block(2, 0, 4));
  for (const NodeId id : {2U, 3U}) {
    get_member(id).lose_power();
    get_member(id).restart();
  }
  elect_survivor();
  EXPECT_EQ(get_reason(read_block(3, 0, /*snapshot_epoch=*/1)), Reason::kIncomplete);
  expect_seed_once_member_1_returns(4);
  for (NodeId id = 1; id <= 3; ++id) {
    EXPECT_TRUE(has_data(id, 0, 2, /*snapshot_epoch=*/1)) << "member_id=" << id;
  }
}

TEST_F(PreviousVersionTest, OverwriteReleasesThePreviousVersionWithoutTheSilentVoter) {
  EXPECT_EQ(get_member(3).get_stored().get_retained_bytes(), kBlockSize);
  ASSERT_TRUE(write_block(2, 0, 4));
  world.run_for(10s);
  expect_previous_versions_released({2, 3});
}

TEST_F(PreviousVersionTest, ReplacementReceivesThePreviousVersion) {
  ASSERT_TRUE(commit_operation(2, make_membership_replacing_member_3()));
  ASSERT_TRUE(wait_until_complete(4));
  EXPECT_EQ(get_member(4).get_stored().get_retained_bytes(), kBlockSize);
}

TEST_F(PreviousVersionTest, LossOfTheSilentVoterYieldsNoPreviousData) {
  report_loss_of_member_1(10s);
  EXPECT_EQ(get_reason(read_block(3, 0)), Reason::kCorrupt);
}

// The parameter is whether member 1, which is silent, has the previous contents intact.
class CorruptPreviousVersionTest : public AtClusterVersion<4, DoubtTest>,
                                   public testing::WithParamInterface<bool> {};

TEST_P(CorruptPreviousVersionTest, OnlyTheBlocksOfTheWriteWaitForTheRetiredVoter) {
  lose_power(/*is_committed=*/false);
  for (NodeId id = GetParam() ? 2 : 1; id <= 3; ++id) {
    corrupt_write(id, 1);
  }
  ASSERT_NO_FATAL_FAILURE(elect_survivor());
  expect_reads_refused(Reason::kIncomplete);
  ASSERT_TRUE(commit_operation(
      2, Membership{.generation = 2, .voters = {{2, 2}, {3, 3}, {4, 4}}, .retired = {{1, 1}}}));
  get_member(1).restart();
  world.run_for(20s);
  for (NodeId id = 2; id <= 4; ++id) {
    EXPECT_TRUE(GetParam() ? has_data(id, 0, 1) : get_reason(read_block(id, 0)) == Reason::kCorrupt)
        << "member_id=" << id;
  }
}

INSTANTIATE_TEST_SUITE_P(IsIntact, CorruptPreviousVersionTest, testing::Bool());

// Members 1 and 2 commit seeds 5 and 2 to block 0. The doubt of member 2 names seed 5, which is
// corrupt there. Member 3 installs that doubt, but fills its gap from member 1, which has applied
// the original and has freed seed 5. The parameter is whether that original is intact.
class FreedPreviousVersionTest : public AtClusterVersion<4, DoubtTest>,
                                 public testing::WithParamInterface<bool> {
 protected:
  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(AtClusterVersion::SetUp());
    isolated_ids = {3};
    ASSERT_TRUE(write_block(1, 0, 5));
    world.run_for(2s);
    ASSERT_TRUE(write_block(1, 0, 2));
    isolated_ids = {2, 3};
    world.run_for(2s);
    get_member(1).lose_power();
    get_member(2).lose_power();
    corrupt_write(2, 5);
    corrupt_write(2, 2);
    if (!GetParam()) {
      corrupt_write(1, 2);
    }
    isolated_ids.clear();
    is_dropped = [](NodeId source, NodeId destination, const Message& message) {
      return source == 3 && destination == 2 && is_any_of<FetchRequest, FillQuery>(message);
    };
    get_member(2).restart();
    ASSERT_NO_FATAL_FAILURE(elect_survivor());
    ASSERT_TRUE(has_previous_indexes(3));
    get_member(1).restart();
    ASSERT_TRUE(world.run_until([&] { return get_gaps(3).empty(); }, 60s));
    deliver_all_messages();
    world.run_for(20s);
  }
  bool has_previous_indexes(NodeId id) {
    return get_member(id).get_stored().get_applied_state().head.has_previous_indexes();
  }
  uint64_t get_retained_bytes(NodeId id) {
    return get_member(id).get_stored().get_retained_bytes();
  }
};

TEST_P(FreedPreviousVersionTest, ReadsAgreeAndAnOverwriteReleasesTheVersion) {
  for (NodeId id = 1; id <= 3; ++id) {
    EXPECT_TRUE(GetParam() ? has_data(id, 0, 2) : get_reason(read_block(id, 0)) == Reason::kCorrupt)
        << "member_id=" << id;
  }
  ASSERT_TRUE(write_block(2, 0, 4));
  world.run_for(10s);
  for (NodeId id = 1; id <= 3; ++id) {
    EXPECT_TRUE(has_data(id, 0, 4)) << "member_id=" << id;
    EXPECT_EQ(get_retained_bytes(id), 0) << "member_id=" << id;
    EXPECT_EQ(get_status(id).repair.version_count, 0) << "member_id=" << id;
  }
}

TEST_P(FreedPreviousVersionTest, MembersWithTheSameDoubtRetainTheSameVersions) {
  ASSERT_EQ(has_previous_indexes(2), has_previous_indexes(3));
  const auto compare_members = [&] { EXPECT_EQ(get_retained_bytes(2), get_retained_bytes(3)); };
  if (GetParam()) {
    compare_members();
  } else {
    run_expected_failure(compare_members);
  }
}

INSTANTIATE_TEST_SUITE_P(IsIntact, FreedPreviousVersionTest, testing::Bool());

using UnfinalizedOverlappingDoubtTest = AtClusterVersion<2, OverlappingDoubtTest>;

TEST_F(UnfinalizedOverlappingDoubtTest, GroupServesAndKeepsTheAcknowledgedWrite) {
  run_expected_failure([&] { EXPECT_TRUE(elect_primary(2)); });
  get_member(1).restart();
  world.run_for(2s);
  EXPECT_TRUE(elect_primary(3));
  world.run_for(20s);
  for (NodeId id = 1; id <= 3; ++id) {
    EXPECT_TRUE(has_data(id, 0, 2)) << "member_id=" << id;
  }
}

TEST_F(OverlappingDoubtTest, GroupServesAfterALossReport) {
  report_loss_of_member_1(2s);
  ASSERT_TRUE(elect_primary(2));
  EXPECT_TRUE(write_block(2, 0, 4));
}

TEST_F(DoubtTest, LossOfTheSilentVoterNeverYieldsThePreviousData) {
  lose_power(/*is_committed=*/true);
  elect_survivor();
  get_member(2).report_loss(1);
  get_member(3).report_loss(1);
  world.run_for(10s);
  expect_reads_refused(Reason::kCorrupt);
}

TEST_F(DoubtTest, LossReportBeforeTheSubstitutionNeverYieldsThePreviousData) {
  lose_power(/*is_committed=*/true);
  expect_lost_block_after_early_loss_report();
}

TEST_F(DoubtTest, TwoTornSurvivorsServeAfterALossReport) {
  tear_both_survivors(/*has_primary_stored=*/true);
  expect_lost_block_after_early_loss_report();
}

TEST_F(DoubtTest, TwoTornSurvivorsAreRepairedFromTheSilentVoter) {
  tear_both_survivors(/*has_primary_stored=*/true);
  elect_survivor();
  expect_reads_refused(Reason::kIncomplete);
  expect_seed_once_member_1_returns(2);
}

// The survivors cannot tell this from a write that they have committed.
TEST_F(DoubtTest, TwoTornSurvivorsLoseAWriteThatTheSilentVoterLacks) {
  tear_both_survivors(/*has_primary_stored=*/false);
  elect_survivor();
  expect_reads_refused(Reason::kIncomplete);
  get_member(1).restart();
  world.run_for(20s);
  expect_reads_refused(Reason::kCorrupt);
}

TEST_F(DoubtTest, SalvageReturnsThePreviousDataAndListsItAsUncertain) {
  lose_power(/*is_committed=*/false);
  elect_survivor();
  const auto salvage_blocks = [&](ReadRequest::Kind kind, uint32_t count) {
    const ReadRequest request{.kind = kind, .blocks = {0, count}};
    return std::get<ReadReply>(wait_for_reply(send_request(3, request)).value());
  };
  EXPECT_EQ(salvage_blocks(ReadRequest::Kind::kSalvageGaps, 2).allocated_blocks,
            IntervalSet({{0, 1}}));
  EXPECT_EQ(salvage_blocks(ReadRequest::Kind::kSalvageData, 1).checksums,
            make_write({0, 1}, 1).checksums);
}

TEST_F(DoubtTest, ResentWriteRestoresTheEntryWithoutDelay) {
  lose_power(/*is_committed=*/false);
  world.run_for(1s);
  ASSERT_TRUE(commit_operation(2, unreadable_write, get_status(2).term));
  EXPECT_TRUE(has_data(3, 0, 2));
  EXPECT_TRUE(has_data(3, 1, 3));
}

TEST_F(DoubtTest, ResentWriteIsNoDuplicateOfItsSubstituteUntilItIsStored) {
  lose_power(/*is_committed=*/false);
  elect_survivor();
  ASSERT_TRUE(commit_operation(3, unreadable_write, get_status(3).term));
  EXPECT_TRUE(has_data(2, 0, 2));
  ASSERT_TRUE(write_block(3, 0, 4));
  ASSERT_TRUE(commit_operation(3, unreadable_write));
  EXPECT_TRUE(has_data(2, 0, 4));
}

TEST_F(DoubtTest, OriginalWriteDoesNotCommitWithASubstituteAsItsSecondCopy) {
  lose_power(/*is_committed=*/true);
  world.run_for(20s);
  get_member(1).restart();
  world.run_for(1s);
  isolated_ids = {3};
  drop_messages<FetchRequest>();
  ASSERT_TRUE(elect_primary(1));
  EXPECT_TRUE(has_data(2, 0, 2));
}

TEST_F(DoubtTest, ReturnedPrimaryStoresAResendThatItHadApplied) {
  lose_power(/*is_committed=*/true, /*idle_duration=*/2s);
  world.run_for(20s);
  drop_messages<FetchRequest>();
  get_member(1).restart();
  ASSERT_TRUE(get_member(1).get_stored().get_log_tail().empty());
  world.run_for(1s);
  expect_two_copies_after_resend(1);
}

TEST_F(DoubtTest, MemberWithTheOriginalLearnsThatItsResendIsNoDuplicate) {
  drop_messages<AppendReply>();
  isolated_ids = {3};
  unreadable_write = make_next_write({0, 1}, 2);
  ASSERT_FALSE(commit_operation(1, unreadable_write));
  get_member(1).lose_power();
  get_member(2).lose_power();
  corrupt_write(2, 2);
  isolated_ids.clear();
  drop_messages<FetchRequest>();
  get_member(2).restart();
  world.run_for(20s);

  // The position commits with one substitute and one original.
  get_member(1).restart();
  world.run_for(1s);
  isolated_ids = {3};
  ASSERT_TRUE(elect_primary(2));
  world.run_for(1s);
  // Member 3 installs the state of member 1, and has a gap at that position.
  isolated_ids = {2};
  ASSERT_TRUE(elect_primary(1));
  world.run_for(1s);
  ASSERT_FALSE(get_gaps(3).empty());
  expect_two_copies_after_resend(3);
}

TEST_F(DoubtTest, DelayedResendToANewPrimaryDoesNotReplaceALaterWrite) {
  const Mutation write = make_next_write({0, 2}, 2);
  ASSERT_TRUE(commit_operation(1, write));
  world.run_for(1s);
  const Mutation later_write = make_next_write({1, 1}, 3);
  send_operation(2, later_write, get_status(2).term);
  // The later write is in the tail of member 2, and then applied on member 3.
  for (NodeId id = 2; id <= 3; ++id) {
    ASSERT_TRUE(commit_operation(id, write, get_status(id).term));
    EXPECT_TRUE(has_data(id, 1, 3));
    world.run_for(1s);
  }
}

TEST_F(DoubtTest, PowerLossesBeforeTheElectionKeepTheSuspendedEntries) {
  lose_power(/*is_committed=*/true);
  for (int count = 0; count < 20; ++count) {
    // The substitute is appended, but not yet durable.
    ASSERT_TRUE(world.run_until(
        [&] { return get_member(2).get_stored().get_log_tail().front().is_readable(); }, 20s));
    world.run_for(count * 10us);
    get_member(2).lose_power();
    get_member(2).restart();
  }
  elect_survivor();
  expect_reads_refused(Reason::kIncomplete);
  expect_seed_once_member_1_returns(2);
}

TEST_F(DoubtTest, SurvivorWithAGapRestoresThePreviousDataThatItHadSkipped) {
  isolated_ids = {2};
  ASSERT_TRUE(write_block(1, 0, 5));
  world.run_for(2s);
  isolated_ids.clear();
  drop_messages<FetchRequest>();
  world.run_for(2s);
  ASSERT_FALSE(get_gaps(2).empty());
  // The fill of the whole group makes no progress.
  is_dropped = [](NodeId, NodeId, const Message& message) {
    const auto* fetch = std::get_if<FetchRequest>(&message);
    return fetch != nullptr && fetch->query.end_block > 1;
  };
  lose_power(/*is_committed=*/false);
  elect_survivor();
  expect_seed_once_member_1_returns(5);
}

using UnfinalizedDoubtTest = AtClusterVersion<2, GroupFixture>;

TEST_F(UnfinalizedDoubtTest, MessagesWithADoubtOfVersion4AreRefused) {
  Mutation write = make_next_write({0, 1}, 1);
  write.uncorrectable_mask = 1;
  write.doubt = Doubt{.silent_voter_ids = {3}, .previous_indexes = {1}};
  EXPECT_EQ(get_reason(wait_for_reply(send_operation(1, write))), Reason::kInvalid);

  const PeerHeader header{TestMember::kGroupId, 2, {1, 1}};
  const LogEntry entry{{watermark.term, watermark.index + 1}, write};
  GroupState state = get_member(2).get_stored().get_applied_state();
  state.apply_entry(entry);
  get_member(2).deliver_message(
      1, AppendRequest{
             .header = header, .term = watermark.term, .previous = watermark, .entry = entry});
  get_member(2).deliver_message(1, InstallRequest{header, watermark.term, 0, state});
  world.run_for(1s);
  EXPECT_TRUE(get_member(2).get_stored().get_log_tail().empty());
  EXPECT_EQ(get_member(2).get_stored().get_applied_state().head.position, watermark);
}

}  // namespace
}  // namespace steadydisk
