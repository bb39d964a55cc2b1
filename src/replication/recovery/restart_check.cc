#include "replication/recovery/restart_check.h"

#include <algorithm>
#include <utility>

#include "replication/member/restart_record.h"
#include "replication/spare/hedged_position.h"

namespace steadydisk {
namespace {

constexpr Duration kMinProbeInterval = 20ms;
constexpr Duration kMaxProbeInterval = 500ms;
constexpr size_t kMaxContactCount = 32;

// The position before the first entry that a release up to 0.2.0 may have torn without proof.
// 0.1.0 also removes such entries, and keeps only their damaged position. This release removes a
// suspended entry above its log only if that cannot have been acknowledged.
std::optional<LogPosition> find_position_before_tear(const MemberContext& context) {
  const LogPosition damaged_position =
      context.get_metadata().restart.value_or(RestartRecord{}).damaged_position;
  LogPosition position = context.log.get_last_position();
  if (damaged_position == kUnknownPosition || damaged_position <= position) {
    return std::nullopt;
  }
  for (const LogEntry& entry : context.log.get_suspended_entries()) {
    if (context.node.store.may_be_torn(context.self.id, entry.position.index)) {
      return position;
    }
    position = entry.position;
  }
  return context.log.get_suspended_entries().empty() ? std::optional(position) : std::nullopt;
}

}  // namespace

RestartCheck::RestartCheck(MemberContext& context, StoreMark mark)
    : context_(context),
      nonce_(context.node.runtime.get_random("restart_check").draw_bits()),
      start_time_(context.node.get_time()),
      position_before_tear_(find_position_before_tear(context)),
      answers_{.best_membership = context.log.get_head().membership,
               .best_position = context.log.get_last_position()},
      probe_timer_(context.node.runtime.loop) {
  context_.update_metadata([&](ReplicaMetadata& metadata) { record_restart(metadata, mark); });
  for (const Member& voter : context_.list_other_voters()) {
    add_contact(voter);
  }
  send_probes();
}

void RestartCheck::compare_with_record(StoreMark recorded_mark) {
  if (std::exchange(has_manager_record_, true)) {
    return;
  }
  context_.update_metadata(
      [&](ReplicaMetadata& metadata) { compare_restart_mark(*metadata.restart, recorded_mark); });
  if (const RestartRecord& record = *context_.get_metadata().restart;
      record.is_rolled_back || !record.is_former_disk) {
    comparison_time_ = context_.node.get_time();
  }
  update_decision();
}

// Below version 5 the member keeps its old mark instead, so its next start counts as a rollback.
void RestartCheck::record_former_disk() {
  if (!std::exchange(has_manager_record_, true) &&
      context_.node.runtime.versions.get_cluster_version() > kRelease03Version) {
    context_.update_metadata([](ReplicaMetadata& metadata) {
      metadata.restart->is_former_disk = true;
      metadata.restart->mark = {};
    });
  }
}

void RestartCheck::confirm_rollback_record() {
  is_rollback_recorded_ = true;
  update_decision();
}

void RestartCheck::add_contact(const Member& member) {
  if (member != context_.self && contacts_.size() < kMaxContactCount) {
    contacts_.emplace(member.id, member);
  }
}

void RestartCheck::record_lost_member(MemberId member_id) {
  answers_.loss_report_times[member_id] = context_.node.get_time();
  update_decision();
}

void RestartCheck::handle_probe_reply(const RestartReply& reply) {
  if (reply.nonce != nonce_ || !contacts_.contains(reply.header.sender.id)) {
    return;
  }
  answers_.add_answer(reply, context_.node.get_time());
  for (const Member& voter : answers_.best_membership.list_all_voters()) {
    add_contact(voter);
  }
  has_primary_answered_probe_ |= reply.is_primary;
  if (have_all_witnesses_answered()) {
    reserved_term_ = 0;
  }
  update_decision();
}

// A damaged tail can hide the membership that names the witness. A witness that cannot vote may
// have forgotten the promise too.
bool RestartCheck::have_all_witnesses_answered() const {
  return context_.get_metadata().restart->damaged_position == LogPosition{} &&
         std::ranges::all_of(witnesses_, [&](const Member& witness) {
           return answers_.last_answers.contains(witness.id);
         });
}

void RestartCheck::handle_seal_reply(const SealReply& reply) {
  if (!hedge_floor_.has_verified_seal()) {
    answers_.last_return_time = context_.node.get_time();
  }
  hedge_floor_.handle_seal_reply(reply);
  // The next primary can then use the spare.
  answers_.highest_term = std::max(answers_.highest_term, hedge_floor_.get_sealed_term());
  update_decision();
}

LogPosition RestartCheck::find_reported_floor() const {
  return compute_reported_floor(collect_inputs());
}

// The vote floor replaces a hedged position that the store may have lost.
std::optional<LogPosition> RestartCheck::find_hedged_position() const {
  const LogPosition position = get_hedged_position(context_);
  if (collect_inputs().store.is_intact()) {
    return position;
  }
  const std::optional<LogPosition> vote_floor = get_vote_floor();
  return vote_floor ? std::optional(std::max(position, *vote_floor)) : std::nullopt;
}

std::optional<UnrecoverableTail> RestartCheck::find_unrecoverable_tail() const {
  return steadydisk::find_unrecoverable_tail(collect_inputs(), context_.node.get_time());
}

void RestartCheck::clear_record() {
  // A group without a spare needs no hedged position.
  const bool has_spare = context_.log.get_head().membership.get_active_spare().id != 0;
  const auto hedged_position = has_spare ? find_hedged_position() : std::nullopt;
  context_.log.drop_suspended_entries();
  context_.update_metadata([&](ReplicaMetadata& metadata) {
    metadata.restart.reset();
    metadata.hedged_position = hedged_position.value_or(LogPosition{});
  });
}

RestartInputs RestartCheck::collect_inputs() const {
  return {.self = context_.self,
          .start_time = start_time_,
          .store = {.record = *context_.get_metadata().restart,
                    .comparison_time = comparison_time_,
                    .is_former_disk_valid =
                        context_.node.may_have_former_disk && !is_rollback_recorded_,
                    .last_position = context_.log.get_last_position(),
                    .has_suspended_entries = !context_.log.get_suspended_entries().empty(),
                    .position_before_tear = position_before_tear_},
          .spare = {.member = hedge_floor_.get_spare(),
                    .hedge_floor = hedge_floor_.get_floor(),
                    .has_verified_seal = hedge_floor_.has_verified_seal(),
                    .may_hold_next_entry = hedge_floor_.may_spare_hold_next_entry(),
                    .may_have_lost_second_copy = hedge_floor_.may_spare_have_lost_second_copy()},
          .answers = answers_,
          .floors = decision_.floors};
}

void RestartCheck::send_probes() {
  for (const auto& [member_id, member] : contacts_) {
    context_.node.transport.send_to_peer(member.node_id,
                                         RestartQuery{.header = context_.make_header(member_id),
                                                      .nonce = nonce_,
                                                      .minimum_term = minimum_term_});
  }
  const Duration age = context_.node.get_time() - start_time_;
  // A seal ends the primary's term, and a primary brings the log to its floor without one.
  const bool follows_primary =
      std::exchange(has_primary_answered_probe_, false) && hedge_floor_.get_floor();
  if (!follows_primary && age >= kSilentVoterTimeout) {
    hedge_floor_.request_seal();
  }
  probe_timer_.start(std::clamp(age / 4, kMinProbeInterval, kMaxProbeInterval), [this] {
    update_decision();
    // Further answers can still lower the floor, if the only log that meets it is lost or
    // shortened.
    send_probes();
    context_.on_change();
  });
}

// A primary that no probe has reached, because no answer names it, is stopped by a higher term.
void RestartCheck::start_second_round() {
  const bool has_primary_answered =
      std::ranges::any_of(answers_.round_answers, [&](const auto& answer) {
        return answer.second.is_primary && answer.second.promised_term == answers_.highest_term;
      });
  minimum_term_ = has_primary_answered ? 0 : answers_.highest_term + 1;
  answers_.is_second_round = true;
  repeat_round();
}

void RestartCheck::repeat_round() {
  ++nonce_;
  answers_.round_answers.clear();
  send_probes();
}

// A catalog restore can lose the record. Answers from after it show that no other voter was waiting
// for its own record then, so no backup exempts the former disks of two voters that have voted.
void RestartCheck::discard_answers_from_before_rollback_record() {
  const RestartInputs::Store store = collect_inputs().store;
  const bool awaits_record = store.record.is_rolled_back && store.is_former_disk_valid;
  if (std::exchange(awaits_rollback_record_, awaits_record) && !awaits_record &&
      !get_vote_floor()) {
    decision_.floors = {};
    repeat_round();
  }
}

void RestartCheck::update_decision() {
  discard_answers_from_before_rollback_record();
  const Instant now = context_.node.get_time();
  decision_ = decide_restart(collect_inputs(), now);
  if (decision_.needs_second_round) {
    start_second_round();
    decision_ = decide_restart(collect_inputs(), now);
  }
  if (decision_.can_update_hedge_floor) {
    const RestartInputs::Store store = collect_inputs().store;
    hedge_floor_.update_floor({.is_intact = store.is_intact(),
                               .is_rolled_back = store.record.is_rolled_back,
                               .awaits_manager = now - start_time_ < kManagerRecordTimeout,
                               .best_membership = answers_.best_membership,
                               .highest_term = answers_.highest_term,
                               .answers = answers_.round_answers});
    decision_ = decide_restart(collect_inputs(), now);
  }
}

}  // namespace steadydisk
