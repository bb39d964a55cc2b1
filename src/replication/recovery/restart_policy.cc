#include "replication/recovery/restart_policy.h"

#include <algorithm>

#include "base/rare_path.h"
#include "replication/member/restart_record.h"

namespace steadydisk {
namespace {

// A removed disk can return. The manager repeats a loss report several times within this period.
constexpr Duration kLossReportLifetime = 1s;

bool is_reported_lost(const RestartInputs& inputs, MemberId member_id, Instant now) {
  const auto report = inputs.answers.loss_report_times.find(member_id);
  return report != inputs.answers.loss_report_times.end() &&
         now - report->second < kLossReportLifetime;
}

// The lost voter may have committed an entry that this member cannot read.
bool is_excluded_as_lost(const RestartInputs& inputs, MemberId member_id, Instant now) {
  const RestartInputs::Store& store = inputs.store;
  return is_reported_lost(inputs, member_id, now) && store.matches_recorded_mark() &&
         !store.has_suspended_entries && store.record.damaged_position != kUnknownPosition;
}

// True if each other voter is excluded as lost, or has given an answer that `is_sufficient`.
template <typename Predicate>
bool are_all_answers_sufficient(const RestartInputs& inputs, Instant now, Predicate is_sufficient) {
  const RestartAnswers& answers = inputs.answers;
  return std::ranges::all_of(answers.best_membership.list_all_voters(), [&](const Member& voter) {
    const auto answer = answers.round_answers.find(voter.id);
    return voter == inputs.self || is_excluded_as_lost(inputs, voter.id, now) ||
           (answer != answers.round_answers.end() && is_sufficient(answer->second));
  });
}

bool can_all_voters_vote(const RestartInputs& inputs, Instant now) {
  return are_all_answers_sufficient(inputs, now,
                                    [](const RestartReply& answer) { return answer.can_vote; });
}

bool have_all_voters_answered(const RestartInputs& inputs, Instant now) {
  const bool awaits_manager =
      !inputs.store.comparison_time && now - inputs.start_time < kManagerRecordTimeout;
  const bool needs_verified_answers = awaits_manager || inputs.store.record.is_rolled_back;
  return inputs.answers.best_membership.generation > 0 &&
         are_all_answers_sufficient(inputs, now, [&](const RestartReply& answer) {
           return !needs_verified_answers || (answer.can_vote && !answer.is_rolled_back);
         });
}

// Another voter has acknowledged each committed entry that this member may have lost. That copy may
// be unreadable or rolled back too, but the voter's own floor then covers the entry.
std::optional<LogPosition> compute_floor_from_all_answers(const RestartInputs& inputs,
                                                          Instant now) {
  const RestartAnswers& answers = inputs.answers;
  const std::vector<Member> voters = answers.best_membership.list_all_voters();
  LogPosition answered_position =
      std::max(inputs.store.last_position, answers.best_commit_position);
  for (const auto& [member_id, answer] : answers.round_answers) {
    // A voter can answer with an uncommitted entry that only it holds, and be lost afterwards.
    if (is_excluded_as_lost(inputs, member_id, now)) {
      continue;
    }
    answered_position = std::max(answered_position, answer.last_position);
    if (contains_member(voters, member_id)) {
      answered_position = std::max(answered_position, answer.vote_floor);
    }
  }
  const LogPosition damaged_position =
      std::min(inputs.store.record.damaged_position,
               can_all_voters_vote(inputs, now) ? answered_position : kUnknownPosition);
  // A store without the manager's record may be rolled back, so it covers every reported floor.
  const LogPosition floor =
      inputs.store.matches_recorded_mark()
          ? std::max(damaged_position, inputs.answers.best_commit_position)
          : std::max({damaged_position, answers.best_position, answered_position});
  return floor == kUnknownPosition ? std::nullopt : std::optional(floor);
}

std::optional<LogPosition> compute_floor_without_silent_voters(const RestartInputs& inputs,
                                                               Instant now) {
  const LogPosition damaged_position = inputs.store.record.damaged_position;
  if (!inputs.store.matches_recorded_mark() || damaged_position == kUnknownPosition ||
      now - inputs.start_time < kSilentVoterTimeout) {
    return std::nullopt;
  }
  count_rare_path<"replication.silent_voter_waived">();
  // A committed position never blocks an election among intact logs, and still protects against a
  // rollback that is newer than the manager's record.
  return std::max(inputs.answers.best_commit_position, damaged_position);
}

void lower_floor(std::optional<LogPosition>& floor, LogPosition position) {
  floor = std::min(floor.value_or(position), position);
}

// Only the restart record keeps a rolled-back store from denying a doubtful write. A secured write
// can be missing from its own floor, once the spare has dropped it, but not from all the others.
std::optional<LogPosition> compute_end_position(const RestartInputs::Store& store,
                                                const RestartFloors& floors) {
  if (store.matches_recorded_mark() || !floors.vote_floor) {
    return floors.vote_floor;
  }
  return floors.complete_commit_floor ? std::max(floors.vote_floor, floors.complete_commit_floor)
                                      : std::nullopt;
}

}  // namespace

void RestartAnswers::add_answer(const RestartReply& reply, Instant now) {
  const MemberId member_id = reply.header.sender.id;
  highest_term = std::max(highest_term, reply.promised_term);
  best_commit_position = std::max(best_commit_position, reply.commit_position);
  if (reply.last_position > best_position) {
    best_position = reply.last_position;
    best_membership = reply.membership;
  }
  loss_report_times.erase(member_id);
  round_answers[member_id] = reply;
  if (reply.can_vote) {
    last_return_time = is_silent(member_id, now) ? now : last_return_time;
    last_answers[member_id] = {now, reply.last_position, reply.vote_floor,
                               reply.hedged_position.value_or(kUnknownPosition)};
  }
}

bool RestartAnswers::is_silent(MemberId member_id, Instant now) const {
  const auto answer = last_answers.find(member_id);
  return answer == last_answers.end() || now - answer->second.time >= kSubstitutionTimeout;
}

bool RestartInputs::Store::is_intact() const {
  return comparison_time && !may_have_lost_records(record);
}

RestartDecision decide_restart(const RestartInputs& inputs, Instant now) {
  const RestartInputs::Store& store = inputs.store;
  const bool has_all_answers = have_all_voters_answered(inputs, now);
  const bool may_have_lost_entries =
      !store.matches_recorded_mark() || store.record.damaged_position != LogPosition{};
  RestartFloors floors = inputs.floors;
  // Until a probe reaches it, a primary can count an acknowledgement from before the restart, and
  // so commit an entry that the first answers lack. Later answers include every such entry.
  if (has_all_answers && may_have_lost_entries && !inputs.answers.is_second_round) {
    return {.needs_second_round = true, .floors = floors};
  }
  const std::optional<LogPosition> floor = has_all_answers
                                               ? compute_floor_from_all_answers(inputs, now)
                                               : compute_floor_without_silent_voters(inputs, now);
  if (floor) {
    lower_floor(floors.commit_floor, *floor);
    if (can_all_voters_vote(inputs, now)) {
      lower_floor(floors.complete_commit_floor, *floor);
    }
  }
  const bool has_both_floors = inputs.spare.hedge_floor && floors.commit_floor;
  const bool needs_rollback_record =
      has_both_floors && store.record.is_rolled_back && store.is_former_disk_valid;
  if (has_both_floors && (floors.vote_floor || !needs_rollback_record)) {
    floors.vote_floor = std::max(floors.commit_floor, inputs.spare.hedge_floor);
  }
  return {.can_update_hedge_floor = store.is_intact() || has_all_answers,
          .needs_rollback_record = needs_rollback_record,
          .floors = floors,
          .end_position = compute_end_position(store, floors)};
}

std::optional<UnrecoverableTail> find_unrecoverable_tail(const RestartInputs& inputs, Instant now) {
  const RestartInputs::Store& store = inputs.store;
  const RestartAnswers& answers = inputs.answers;
  const auto is_answering = [&](const Member& voter) {
    return voter == inputs.self || !answers.is_silent(voter.id, now);
  };
  if (!inputs.floors.vote_floor || !store.matches_recorded_mark() ||
      now - *store.comparison_time < kSubstitutionTimeout ||
      !answers.best_membership.has_quorum(is_answering)) {
    return std::nullopt;
  }
  UnrecoverableTail tail{.are_silent_members_lost =
                             now - answers.last_return_time >= kSubstitutionTimeout};
  for (const Member& voter : answers.best_membership.list_all_voters()) {
    if (!is_answering(voter)) {
      tail.doubt.silent_voter_ids.push_back(voter.id);
      tail.are_silent_members_lost &= is_reported_lost(inputs, voter.id, now);
    } else if (voter != inputs.self) {
      const RestartAnswers::LastAnswer& answer = answers.last_answers.at(voter.id);
      if (answer.last_position >= *inputs.floors.vote_floor) {
        return std::nullopt;
      }
      // Every restarted voter's floor covers the spare's entries, but a holder has also hedged
      // them.
      const LogPosition lost_position =
          store.has_suspended_entries ? answer.vote_floor : answer.hedged_position;
      if (std::max(answer.last_position, lost_position) > store.last_position) {
        tail.doubt.silent_voter_ids.push_back(voter.id);
      }
      tail.answering_voters.push_back(voter);
    }
  }
  if (inputs.spare.may_hold_next_entry) {
    tail.doubt.silent_spare = inputs.spare.member;
    tail.are_silent_members_lost &=
        inputs.spare.has_verified_seal || is_reported_lost(inputs, inputs.spare.member.id, now);
  }
  if (inputs.spare.may_have_lost_second_copy) {
    tail.doubt.has_lost_copy_flag = true;
  }
  return tail.doubt == Doubt{} ? std::nullopt : std::optional(tail);
}

LogPosition compute_reported_floor(const RestartInputs& inputs) {
  const RestartInputs::Store& store = inputs.store;
  const LogPosition floor = inputs.floors.vote_floor.value_or(
      store.record.is_rolled_back ? kUnknownPosition : store.record.damaged_position);
  // A power loss alone leaves such a tear on two voters, which must not keep each other's floors
  // up.
  if (store.position_before_tear && store.matches_recorded_mark()) {
    return std::max(std::min(floor, *store.position_before_tear),
                    inputs.spare.hedge_floor.value_or(LogPosition{}));
  }
  return floor;
}

}  // namespace steadydisk
