#include "replication/recovery/restart_policy.h"

#include <gtest/gtest.h>

#include <string>

#include "store/block_store.h"

namespace steadydisk {
namespace {

constexpr Member kSelf{1, 1};
constexpr Member kSecond{2, 2};
constexpr Member kThird{3, 3};
constexpr Member kSpare{4, 4};
constexpr LogPosition kCommitted{1, 10};  // Every log has it.
constexpr LogPosition kWrite{1, 11};      // The member's log lacks it.

constexpr RestartRecord kCorruptWrite{.damaged_position = kWrite};
constexpr RestartRecord kDamagedJournal{.damaged_position = kUnknownPosition};
constexpr RestartRecord kRolledBack{.is_rolled_back = true};

struct Voter {
  bool answers = true;
  bool is_reported_lost = false;
  bool can_vote = true;
  bool is_rolled_back = false;
  LogPosition last_position = kCommitted;
  LogPosition reported_floor;
};

constexpr Voter kSilent{.answers = false};
constexpr Voter kLost{.answers = false, .is_reported_lost = true};
constexpr Voter kHoldsWrite{.last_position = kWrite};
constexpr Voter kHoldsCorruptWrite{.reported_floor = kWrite};
constexpr Voter kRestarting{.can_vote = false};
constexpr Voter kHasDamagedJournal{.can_vote = false, .reported_floor = kUnknownPosition};
constexpr Voter kHasOldDisk{
    .can_vote = false, .is_rolled_back = true, .reported_floor = kUnknownPosition};

struct RestartCase {
  std::string name;
  RestartRecord record;
  bool has_manager = true;
  Voter second;
  Voter third;
  RestartInputs::Spare spare{.hedge_floor = LogPosition{}};
  Duration elapsed = 1min;

  std::optional<LogPosition> expected_floor;  // Absent if the member waits.
  // The voters that the doubt names. Absent if the member substitutes no entry.
  std::optional<std::vector<MemberId>> expected_doubt;
  bool expects_no_return = false;  // UnrecoverableTail::are_silent_members_lost
};

void add_answer(Member member, const Voter& voter, Instant now, RestartAnswers& answers) {
  if (voter.answers) {
    answers.add_answer({.header = {.sender = member},
                        .promised_term = 1,
                        .can_vote = voter.can_vote,
                        .is_rolled_back = voter.is_rolled_back,
                        .last_position = voter.last_position,
                        .commit_position = kCommitted,
                        .vote_floor = voter.reported_floor,
                        .membership = answers.best_membership,
                        .hedged_position = LogPosition{}},
                       now);
  }
  if (voter.is_reported_lost) {
    answers.loss_report_times[member.id] = now;
  }
}

// A member after both rounds of probes.
struct RestartedMember {
  explicit RestartedMember(const RestartCase& row)
      : now(Instant{} + row.elapsed),
        inputs{
            .self = kSelf,
            .store = {.record = row.record,
                      .comparison_time = row.has_manager ? std::optional(Instant{}) : std::nullopt,
                      .last_position = kCommitted,
                      .has_suspended_entries = row.record.damaged_position == kWrite},
            .spare = row.spare,
            .answers = answers} {
    add_answer(kSecond, row.second, now, answers);
    add_answer(kThird, row.third, now, answers);
    answers.last_return_time = {};
  }

  Instant now;
  RestartAnswers answers{.is_second_round = true,
                         .best_membership = {.generation = 1, .voters = {kSelf, kSecond, kThird}},
                         .best_position = kCommitted};
  RestartInputs inputs;
};

class RestartTableTest : public testing::TestWithParam<RestartCase> {};

TEST_P(RestartTableTest, GivesTheDocumentedResult) {
  const RestartCase& row = GetParam();
  RestartedMember member(row);
  member.inputs.floors = decide_restart(member.inputs, member.now).floors;
  EXPECT_EQ(member.inputs.floors.vote_floor, row.expected_floor);

  const std::optional<UnrecoverableTail> tail = find_unrecoverable_tail(member.inputs, member.now);
  ASSERT_EQ(tail.has_value(), row.expected_doubt.has_value());
  if (tail) {
    EXPECT_EQ(tail->doubt.silent_voter_ids, row.expected_doubt);
    EXPECT_EQ(tail->doubt.silent_spare, row.spare.may_hold_next_entry ? kSpare : Member{});
    EXPECT_EQ(tail->are_silent_members_lost, row.expects_no_return);
  }
}

std::string get_case_name(const testing::TestParamInfo<RestartCase>& info) {
  return info.param.name;
}

std::vector<RestartCase> list_single_faults() {
  return {
      {.name = "IntactStore", .second = kHoldsWrite, .elapsed = 0s, .expected_floor = kCommitted},
      {.name = "SilentVoterBeforeItsTimeout", .third = kSilent, .elapsed = 199ms},
      {.name = "SilentVoter", .third = kSilent, .elapsed = 200ms, .expected_floor = kCommitted},
      {.name = "LostVoter", .third = kLost, .elapsed = 0s, .expected_floor = kCommitted},
      {.name = "NoManager", .has_manager = false, .second = kHoldsWrite, .expected_floor = kWrite},
      {.name = "TwoRestartsBeforeTheManagerTimeout",
       .has_manager = false,
       .second = kRestarting,
       .elapsed = 4s},
      {.name = "TwoRestartsWithoutManager",
       .has_manager = false,
       .second = kRestarting,
       .elapsed = 5s,
       .expected_floor = kCommitted},
      {.name = "OldDisk", .record = kRolledBack, .third = kHoldsWrite, .expected_floor = kWrite},
      {.name = "DamagedJournal",
       .record = kDamagedJournal,
       .third = kHoldsWrite,
       .expected_floor = kWrite},
      {.name = "CorruptWriteWithAnotherHolder",
       .record = kCorruptWrite,
       .third = kHoldsWrite,
       .expected_floor = kWrite},
      {.name = "CorruptWriteThatNoOtherVoterStored",
       .record = kCorruptWrite,
       .expected_floor = kCommitted},
  };
}

INSTANTIATE_TEST_SUITE_P(SingleFaults, RestartTableTest, testing::ValuesIn(list_single_faults()),
                         get_case_name);

// The rows of "Limits of recovery" in docs/guarantees.md that a restart decides.
std::vector<RestartCase> list_limits_of_recovery() {
  const std::vector<MemberId> third_voter{kThird.id};
  return {
      {.name = "CorruptWriteAndSilentVoterBeforeTheTimeout",
       .record = kCorruptWrite,
       .third = kSilent,
       .elapsed = 14s,
       .expected_floor = kWrite},
      {.name = "CorruptWriteAndSilentVoter",
       .record = kCorruptWrite,
       .third = kSilent,
       .elapsed = 15s,
       .expected_floor = kWrite,
       .expected_doubt = third_voter},
      {.name = "CorruptWriteAndLostVoter",
       .record = kCorruptWrite,
       .third = kLost,
       .expected_floor = kWrite,
       .expected_doubt = third_voter,
       .expects_no_return = true},
      {.name = "CorruptWriteAndTwoSilentVoters",
       .record = kCorruptWrite,
       .second = kSilent,
       .third = kSilent,
       .expected_floor = kWrite},
      {.name = "BothCopiesCorrupt",
       .record = kCorruptWrite,
       .third = kHoldsCorruptWrite,
       .expected_floor = kWrite,
       .expected_doubt = third_voter,
       .expects_no_return = true},
      {.name = "OldDiskBesideCorruptCopy",
       .record = kRolledBack,
       .third = kHoldsCorruptWrite,
       .expected_floor = kWrite},
      {.name = "SilentVoterWithoutManager", .has_manager = false, .third = kSilent},
      {.name = "SilentVoterAndSilentSpare", .third = kSilent, .spare = {.member = kSpare}},
      {.name = "LostVoterAndSilentSpare", .third = kLost, .spare = {.member = kSpare}},
      {.name = "SecuredWriteOnSilentSpare",
       .spare = {.member = kSpare, .hedge_floor = kWrite, .may_hold_next_entry = true},
       .expected_floor = kWrite,
       .expected_doubt = std::vector<MemberId>{}},
      {.name = "DamagedJournalWithoutManager",
       .record = kDamagedJournal,
       .has_manager = false,
       .second = kRestarting},
      {.name = "BesideDamagedJournalWithoutManager",
       .has_manager = false,
       .second = kHasDamagedJournal},
      {.name = "CorruptWriteWithoutManager",
       .record = kCorruptWrite,
       .has_manager = false,
       .second = kRestarting,
       .expected_floor = kWrite},
      {.name = "SilentSpareWithoutManager",
       .has_manager = false,
       .second = kRestarting,
       .spare = {.member = kSpare}},
      {.name = "TwoDamagedJournals", .record = kDamagedJournal, .third = kHasDamagedJournal},
      {.name = "DamagedJournalAndLostVoter", .record = kDamagedJournal, .third = kLost},
      {.name = "DamagedJournalAndOldDisk", .record = kDamagedJournal, .third = kHasOldDisk},
      {.name = "UndetectedRollbackAndSilentVoter", .third = kSilent, .expected_floor = kCommitted},
      {.name = "OldDiskAndSilentVoter", .record = kRolledBack, .third = kSilent},
      {.name = "OldDiskAndLostVoter", .record = kRolledBack, .third = kLost},
      {.name = "TwoOldDisks", .record = kRolledBack, .third = kHasOldDisk},
      {.name = "ThreeOldDisks", .record = kRolledBack, .second = kHasOldDisk, .third = kHasOldDisk},
  };
}

INSTANTIATE_TEST_SUITE_P(LimitsOfRecovery, RestartTableTest,
                         testing::ValuesIn(list_limits_of_recovery()), get_case_name);

TEST(RestartPolicyTest, OnlyAnIntactStoreSkipsTheSecondRound) {
  for (const RestartCase& row :
       {RestartCase{.name = "intact"}, RestartCase{.record = kRolledBack},
        RestartCase{.record = kCorruptWrite}, RestartCase{.has_manager = false}}) {
    RestartedMember member(row);
    member.answers.is_second_round = false;
    const RestartDecision decision = decide_restart(member.inputs, member.now);
    EXPECT_EQ(decision.needs_second_round, row.name != "intact");
    EXPECT_EQ(decision.floors.vote_floor.has_value(), row.name == "intact");
  }
}

TEST(RestartPolicyTest, OldDiskSupersedesTheFormerOneOnlyWhenItCouldVote) {
  RestartedMember member({.record = kRolledBack, .third = kHasOldDisk});
  member.inputs.store.is_former_disk_valid = true;
  EXPECT_FALSE(decide_restart(member.inputs, member.now).needs_rollback_record);
  add_answer(kThird, {}, member.now, member.answers);
  const RestartDecision decision = decide_restart(member.inputs, member.now);
  EXPECT_TRUE(decision.needs_rollback_record);
  EXPECT_EQ(decision.floors.vote_floor, std::nullopt);
}

TEST(RestartPolicyTest, LaterAnswersNeverRaiseTheVoteFloor) {
  RestartedMember member({.record = kRolledBack});
  member.inputs.floors = decide_restart(member.inputs, member.now).floors;
  add_answer(kThird, kHoldsWrite, member.now, member.answers);
  EXPECT_EQ(decide_restart(member.inputs, member.now).floors.vote_floor, kCommitted);
}

TEST(RestartPolicyTest, CheckWithoutManagerEndsOnlyOnceEveryVoterHasAFloor) {
  RestartedMember member({.has_manager = false, .second = kRestarting});
  EXPECT_EQ(decide_restart(member.inputs, member.now).end_position, std::nullopt);
  add_answer(kSecond, {}, member.now, member.answers);
  EXPECT_EQ(decide_restart(member.inputs, member.now).end_position, kCommitted);
}

TEST(RestartPolicyTest, ReportedFloorOmitsATearOnlyWithTheManagersRecord) {
  RestartedMember member({.record = kCorruptWrite});
  EXPECT_EQ(compute_reported_floor(member.inputs), kWrite);
  member.inputs.store.position_before_tear = kCommitted;
  EXPECT_EQ(compute_reported_floor(member.inputs), kCommitted);
  member.inputs.store.comparison_time.reset();
  EXPECT_EQ(compute_reported_floor(member.inputs), kWrite);
}

}  // namespace
}  // namespace steadydisk
