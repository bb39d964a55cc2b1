#include "manager/volume/attachment.h"

#include <gmock/gmock.h>
#include <google/protobuf/text_format.h>

#include <algorithm>
#include <array>
#include <functional>
#include <optional>
#include <set>
#include <vector>

#include "manager/volume/stored_migration.h"

namespace steadydisk {
namespace {

namespace event = attachment_event;
using Events = std::vector<AttachmentEvent>;
using Migration = proto::MigrationRecord;
using Record = proto::VolumeRecord;
using enum AttachmentState;

constexpr std::nullopt_t kRefused = std::nullopt;
const event::Attach kAttach{"source"};
const event::RequestMigration kRequest{7, "destination"};
constexpr event::StartMigration kStart;
constexpr event::AbortMigration kAbort;
constexpr event::FinishMigration kFinish;
constexpr event::CommitFence kCommit;
constexpr event::CommitFence kDisplacedCommit{.displaced_grant = 1000};
constexpr event::StartRenewal kRenew;
constexpr event::Detach kDetach;

Record apply_events(const Events& events) {
  Record record;
  for (const AttachmentEvent& next : events) {
    record = step_attachment(record, next).value().record;
  }
  return record;
}

std::optional<Migration::Outcome> find_outcome(const Record& record) {
  return record.has_migration() ? std::optional(record.migration().outcome()) : std::nullopt;
}

struct Transitions {
  AttachmentEvent event;
  std::array<std::optional<AttachmentState>, 6> next_states;  // By AttachmentState.
};

std::vector<Transitions> list_transitions() {
  return {
      {kAttach, {kAttached, kRefused, kRefused, kRefused, kRefused, kRefused}},
      {kDetach, {kRefused, kRefused, kFencing, kFencing, kFencing, kFencing}},
      {event::DetachMissing{}, {kRefused, kRefused, kDetached, kDetached, kDetached, kDetached}},
      {event::StartFence{}, {kFencing, kFencing, kRefused, kRefused, kRefused, kRefused}},
      {kRenew, {kRefused, kRefused, kRenewing, kRenewing, kRenewing, kHandingOver}},
      {event::ExcludeGateway{"other"},
       {kFencing, kFencing, kRenewing, kRenewing, kRefused, kHandingOver}},
      {event::ChangeSnapshotClock{"group", 9},
       {kDetached, kRefused, kRenewing, kRenewing, kRefused, kRefused}},
      {kCommit, {kRefused, kDetached, kRefused, kAttached, kRefused, kAttached}},
      {kDisplacedCommit, {kRefused, kDetached, kRefused, kAttached, kRefused, kAttached}},
      {event::CommitFence{.next_grant = 50},
       {kRefused, kFencing, kRefused, kRenewing, kRefused, kRenewing}},
      {kRequest, {kRefused, kRefused, kAttached, kRenewing, kRefused, kRefused}},
      {event::RequestMigration{8, "source"},
       {kRefused, kRefused, kRefused, kRefused, kRefused, kHandingOver}},
      {event::CancelMigration{}, {kRefused, kRefused, kAttached, kRenewing, kRefused, kRefused}},
      {kStart, {kRefused, kRefused, kMigrating, kRefused, kRefused, kRefused}},
      {kAbort, {kRefused, kRefused, kRenewing, kRenewing, kRenewing, kRefused}},
      {kFinish, {kRefused, kRefused, kRefused, kRefused, kHandingOver, kRefused}},
      // Each record either lacks this grant, or has a pending fence.
      {event::RecordHandover{2}, {kRefused, kRefused, kRefused, kRefused, kRefused, kRefused}},
  };
}

TEST(AttachmentStepTest, FollowsTheTransitionTable) {
  const std::array records = {
      apply_events({}),
      apply_events({kAttach, kDetach}),
      apply_events({kAttach, kRequest}),
      apply_events({kAttach, kRequest, kRenew}),
      apply_events({kAttach, kRequest, kStart}),
      apply_events({kAttach, kRequest, kStart, kFinish}),
  };
  std::set<size_t> event_indexes;
  for (const Transitions& row : list_transitions()) {
    event_indexes.insert(row.event.index());
    for (size_t index = 0; index < records.size(); ++index) {
      ASSERT_EQ(get_attachment_state(records[index]), static_cast<AttachmentState>(index));
      const Result<VolumeEdit> edit = step_attachment(records[index], row.event);
      EXPECT_EQ(edit ? std::optional(get_attachment_state(edit->record)) : kRefused,
                row.next_states[index])
          << "event_index=" << row.event.index() << " state=" << index;
    }
  }
  EXPECT_EQ(event_indexes.size(), std::variant_size_v<AttachmentEvent>);
}

TEST(AttachmentStepTest, RecordsTheHandoverOfALateAbortOnce) {
  const proto::VolumeRecord record =
      apply_events({kAttach, kRequest, kStart, kAbort, kDisplacedCommit});
  const event::RecordHandover handover{record.last_standby_grant()};
  const Result<VolumeEdit> edit = step_attachment(record, handover);
  ASSERT_TRUE(edit);
  EXPECT_EQ(edit->record.handover_grant(), handover.handover_grant);
  EXPECT_TRUE(has_migration_outcome(edit->record, Migration::ABORTED_LATE));
  EXPECT_FALSE(step_attachment(edit->record, handover));
}

struct OutcomeCase {
  Events events;
  std::optional<Migration::Outcome> outcome;
  std::optional<Migration::Outcome> version_2_outcome;  // From the fields of release 0.2.1 alone.
};

std::vector<OutcomeCase> list_outcome_cases() {
  const auto start_and = [](Events events) {
    events.insert(events.begin(), {kAttach, kRequest, kStart});
    return events;
  };
  const event::RequestMigration return_request{8, "source"};
  return {
      {{kAttach}, {}, {}},
      {{kAttach, kRequest}, Migration::PENDING, {}},
      {{kAttach, kRequest, event::CancelMigration{}}, Migration::CANCELLED, {}},
      {{kAttach, kRequest, kDetach}, Migration::CANCELLED, {}},
      {{kAttach, kAbort, kDisplacedCommit}, Migration::ABORTED_LATE, Migration::ABORTED_LATE},
      {start_and({}), Migration::STARTED, Migration::STARTED},
      {start_and({kFinish, kCommit}), Migration::HANDED_OVER, Migration::HANDED_OVER},
      {start_and({kFinish, kCommit, kRenew, kCommit}), Migration::HANDED_OVER, Migration::UNKNOWN},
      {start_and({kFinish, return_request, event::CancelMigration{}}), Migration::CANCELLED,
       Migration::UNKNOWN},
      {start_and({kAbort}), Migration::ABORTING, Migration::ABORTING},
      {start_and({kRenew}), Migration::ABORTING, Migration::ABORTING},
      {start_and({kAbort, kCommit}), Migration::ABORTED, Migration::ABORTED},
      {start_and({kAbort, kCommit, kRenew, kDisplacedCommit}), Migration::ABORTED,
       Migration::ABORTED},
      {start_and({kAbort, kDisplacedCommit, kRenew, kCommit}), Migration::ABORTED_LATE,
       Migration::ABORTED_LATE},
      {start_and({kAbort, event::CommitFence{.next_grant = 50}, kDisplacedCommit}),
       Migration::ABORTED_LATE, Migration::ABORTED_LATE},
      {start_and({kAbort, event::CommitFence{.next_grant = 50, .displaced_grant = 3}, kCommit}),
       Migration::ABORTED_LATE, Migration::ABORTED_LATE},
      // The source still reports the displacement by the previous migration.
      {start_and({kAbort, event::CommitFence{.displaced_grant = 3}, kRequest, kStart, kAbort,
                  event::CommitFence{.displaced_grant = 4}}),
       Migration::ABORTED, Migration::ABORTED},
      {start_and({kAbort, kDisplacedCommit, kDetach}), Migration::ABORTED_LATE, {}},
      {start_and({kAbort, kDetach, kCommit}), Migration::UNKNOWN, {}},
      {start_and({kDetach}), Migration::UNKNOWN, {}},
      {start_and({event::DetachMissing{}}), Migration::UNKNOWN, {}},
      {start_and({kFinish, kDetach, kCommit, kAttach}), {}, {}},
  };
}

TEST(AttachmentStepTest, RecordsTheOutcomeOfAMigration) {
  for (const OutcomeCase& row : list_outcome_cases()) {
    const Record record = apply_events(row.events);
    EXPECT_EQ(find_outcome(record), row.outcome) << record.ShortDebugString();
  }
}

TEST(AttachmentStepTest, NoRequestReplacesAnUndecidedMigration) {
  const event::RequestMigration request{8, "other"};
  EXPECT_FALSE(step_attachment(apply_events({kAttach, kRequest}), request));
  EXPECT_FALSE(step_attachment(apply_events({kAttach, kRequest, kStart, kAbort}), request));
}

uint64_t get_highest_grant(const Record& record) {
  return record.standby_gateway().empty() ? record.grant() : get_standby_grant(record);
}

// `history` holds the records before `edit`, the latest last.
void check_invariants(const std::vector<Record>& history, const VolumeEdit& edit) {
  const Record& before = history.back();
  const Record& after = edit.record;
  ASSERT_GE(get_highest_grant(after), get_highest_grant(before));
  ASSERT_EQ(find_outcome(after) == Migration::STARTED, get_attachment_state(after) == kMigrating);
  ASSERT_TRUE(find_outcome(after) != Migration::ABORTING ||
              get_attachment_state(after) == kRenewing);
  const bool have_gateways_changed =
      before.gateway() != after.gateway() || before.standby_gateway() != after.standby_gateway();
  ASSERT_TRUE(edit.changes_assignments ||
              (!have_gateways_changed && before.grant() == after.grant()));
  ASSERT_TRUE(edit.starts_fence || !after.is_fence_pending() ||
              (before.is_fence_pending() && before.grant() == after.grant()));
  if (have_gateways_changed && !after.gateway().empty()) {
    ASSERT_EQ(std::ranges::count(history, compute_attachment_id(after), compute_attachment_id), 0);
  }
}

TEST(AttachmentStepTest, EverySequenceOfSevenEventsKeepsTheInvariants) {
  const std::vector<Transitions> transitions = list_transitions();
  std::vector<Record> history(1);
  const std::function<void()> extend_history = [&] {
    for (const Transitions& row : transitions) {
      const Result<VolumeEdit> edit = step_attachment(history.back(), row.event);
      if (edit && !HasFailure()) {
        ASSERT_NO_FATAL_FAILURE(check_invariants(history, *edit))
            << history.back().ShortDebugString() << " event_index=" << row.event.index();
        if (history.size() < 7) {
          history.push_back(edit->record);
          extend_history();
          history.pop_back();
        }
      }
    }
  };
  extend_history();
}

TEST(StoredMigrationTest, NextLeaderLoadsEachOutcomeAndCancelsAPendingOne) {
  for (const FormatVersion version : {kRelease02Version, kNewestVersion}) {
    for (const OutcomeCase& row : list_outcome_cases()) {
      Record record = apply_events(row.events);
      store_migration(record, version);
      load_migration(record);
      EXPECT_EQ(find_outcome(record),
                row.outcome == Migration::PENDING ? Migration::CANCELLED : row.outcome)
          << record.ShortDebugString();
    }
  }
}

TEST(StoredMigrationTest, FieldsOfVersion2NeverContradictTheOutcome) {
  for (const OutcomeCase& row : list_outcome_cases()) {
    Record record = apply_events(row.events);
    const uint64_t attachment_id = compute_attachment_id(record);
    store_migration(record, kRelease02Version);
    record.clear_migration();
    record.clear_last_standby_grant();
    record.clear_attachment_digest();
    load_migration(record);
    EXPECT_EQ(find_outcome(record), row.version_2_outcome) << record.ShortDebugString();
    EXPECT_EQ(compute_attachment_id(record), attachment_id) << record.ShortDebugString();
  }
}

TEST(StoredMigrationTest, ChangeByThePreviousReleaseReplacesAStoredHandover) {
  const std::vector<std::pair<std::string, std::optional<Migration::Outcome>>> changes = {
      {"size_bytes: 4096", Migration::HANDED_OVER},
      {"grant_without_handover: 2", Migration::UNKNOWN},
      {"standby_gateway: 'source'", Migration::STARTED},
      {"grant: 4 grant_without_handover: 4", Migration::UNKNOWN},
      {"grant: 4 grant_without_handover: 4 abort_grant: 4", Migration::ABORTED},
      {"grant: 6 grant_without_handover: 6 abort_grant: 4 late_abort_grant: 4",
       Migration::ABORTED_LATE},
      {"grant: 5 grant_without_handover: 5 first_grant: 5", std::nullopt},
  };
  for (const auto& [change, expected_outcome] : changes) {
    Record record = apply_events({kAttach, kRequest, kStart, kFinish, kCommit});
    store_migration(record, kRelease02Version);
    ASSERT_TRUE(google::protobuf::TextFormat::MergeFromString(change, &record));
    load_migration(record);
    EXPECT_EQ(find_outcome(record), expected_outcome) << change;
  }
}

}  // namespace
}  // namespace steadydisk
