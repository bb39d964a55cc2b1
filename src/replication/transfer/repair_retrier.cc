#include "replication/transfer/repair_retrier.h"

#include <algorithm>
#include <limits>

#include "base/rare_path.h"
#include "replication/member/log_reader.h"

namespace steadydisk {
namespace {

using Permit = BackgroundScheduler::Permit;

constexpr Duration kMinPassDelay = 20ms;
constexpr Duration kMaxPassDelay = 2s;

bool is_previous_version(const GroupHead& head, LogIndex index) {
  return std::ranges::any_of(head.doubtful_writes, [&](const DoubtfulWrite& write) {
    return std::ranges::count(write.doubt.previous_indexes, index) > 0;
  });
}

}  // namespace

RepairRetrier::RepairRetrier(MemberContext& context)
    : context_(context),
      transfer_(context),
      pass_delay_(kMinPassDelay),
      timer_(context.node.runtime.loop) {
  timer_.start(pass_delay_, [this] { start_pass(); });
}

bool RepairRetrier::is_needed(const MemberContext& context) {
  return !context.unrepaired.get_blocks().empty() ||
         context.log.get_applied_state().head.has_previous_indexes();
}

void RepairRetrier::record_lost_member(MemberId member_id) {
  if (std::ranges::any_of(list_sources(),
                          [&](const Source& source) { return source.member.id == member_id; })) {
    lost_member_ids_.insert(member_id);
  }
}

std::vector<RepairRetrier::Source> RepairRetrier::list_sources() const {
  std::vector<Source> sources;
  for (const Member& member : context_.list_version_sources()) {
    sources.push_back({member});
  }
  for (const Member& spare : context_.list_awaited_spares()) {
    sources.push_back({.member = spare, .is_spare = true});
  }
  return sources;
}

void RepairRetrier::start_pass() {
  context_.unrepaired.start_pass();
  blocks_ = context_.unrepaired.get_blocks();
  cursor_ = {};
  start_time_ = context_.node.get_time();
  nonce_ = context_.node.runtime.get_random("repair_retrier").draw_bits() | 1;
  probed_index_ = context_.log.get_applied_index();
  membership_version_ = context_.log.get_head().membership.get_version();
  for (const DoubtfulWrite& write : context_.log.get_applied_state().head.doubtful_writes) {
    if (!write.doubt.previous_indexes.empty() &&
        !context_.get_metadata().gaps.contains(write.position.index)) {
      resolved_indexes_.insert(write.position.index);
    }
  }
  sources_ = list_sources();
  for (const Source& source : sources_) {
    context_.send_fill_query(source.member, nonce_);
  }
  timer_.start(pass_delay_, [this] { scan_next_step(); });
}

void RepairRetrier::handle_probe_reply(const FillReply& reply) {
  const auto source = std::ranges::find(sources_, reply.header.sender, &Source::member);
  if (nonce_ == 0 || reply.nonce != nonce_ || source == sources_.end()) {
    return;
  }
  lost_member_ids_.erase(source->member.id);
  source->state = context_.log.contradicts_commit(reply.commit_position)
                      ? Source::State::kDiverged
                      : Source::State::kAnswering;
  if (std::ranges::count(sources_, Source::State::kSilent, &Source::state) == 0) {
    timer_.start(0s, [this] { scan_next_step(); });
  }
}

void RepairRetrier::scan_next_step() {
  nonce_ = 0;
  blocks_.erase({0, cursor_.block});
  if (blocks_.empty()) {
    // It can destroy this object, so it must not run inside the transfer's callback.
    timer_.start(0s, [this] { finish_pass(); });
    return;
  }
  const Interval blocks = blocks_.get_intervals().front();
  read_versions({.indexes = {{1, std::numeric_limits<LogIndex>::max()}},
                 .start = std::max(cursor_, {static_cast<BlockNumber>(blocks.begin), 0}),
                 .end_block = static_cast<BlockNumber>(blocks.end)},
                [this](const VersionData& versions) {
                  cursor_ = versions.batch.next;
                  corrupt_versions_.assign(versions.corrupt_versions.rbegin(),
                                           versions.corrupt_versions.rend());
                  start_next_version();
                });
}

void RepairRetrier::read_versions(VersionQuery query, Callback<VersionData> on_done) {
  BackgroundScheduler& scheduler = context_.node.scheduler;
  scheduler.submit_step(
      WorkClass::kRebuild, scheduler.get_step_bytes(),
      lifetime_.bind([this, query = std::move(query),
                      on_done = std::move(on_done)](const std::shared_ptr<Permit>& permit) mutable {
        permit->set_cost(context_.stored.read_versions(
            query, lifetime_.bind([permit, on_done = std::move(on_done)](VersionData data) mutable {
              on_done(std::move(data));
            })));
      }));
}

void RepairRetrier::start_next_version() {
  if (corrupt_versions_.empty()) {
    scan_next_step();
    return;
  }
  source_index_ = 0;
  answers_ = {.may_have_intact_copy = corrupt_versions_.back().index > probed_index_};
  fetch_from_next_source();
}

void RepairRetrier::fetch_from_next_source() {
  const BlockVersion& version = corrupt_versions_.back();
  const Doubt* doubt = context_.log.get_head().find_doubt(version.index);
  for (; source_index_ < sources_.size(); ++source_index_) {
    const Source& source = sources_[source_index_];
    // The probe has verified the terms of a spare's entries only at doubtful positions.
    if (source.is_spare && (doubt == nullptr || doubt->silent_spare != source.member)) {
      continue;
    }
    if (source.state == Source::State::kAnswering) {
      transfer_.start_step(
          {.source = source.member,
           .query = VersionQuery::make_single({version.blocks.first, version.index}),
           .is_repair = true},
          [this](const auto& outcome) { record_fetch(outcome); });
      return;
    }
    if (source.state == Source::State::kSilent) {
      const bool is_lost = lost_member_ids_.contains(source.member.id);
      answers_.may_have_intact_copy |= !is_lost;
      answers_.may_lack_doubt |= !source.is_spare;
      answers_.may_undo_write |= !source.is_spare && is_lost;
    }
  }
  verify_own_copy();
}

void RepairRetrier::record_fetch(const std::optional<VersionTransfer::Outcome>& outcome) {
  if (outcome && outcome->data_bytes > 0) {
    count_rare_path<"replication.repair_retry_succeeded">();
    ++context_.node.statistics.repaired_block_count;
    corrupt_versions_.pop_back();
    start_next_version();
    return;
  }
  Source& source = sources_[source_index_++];
  if (!outcome) {
    source.state = Source::State::kSilent;
  } else if (outcome->is_former_holder) {
    answers_.former_holder_ids.insert(source.member.id);
  }
  const LogIndex index = corrupt_versions_.back().index;
  const bool is_voter = contains_member(context_.list_other_voters(), source.member.id);
  // A voter that lacks the index is catching up, and may already have fetched the version.
  const bool lacks_copy = outcome && (outcome->is_corrupt || (outcome->is_missing && !is_voter));
  const bool has_skipped_index =
      outcome && outcome->is_missing && outcome->source_applied_index >= index;
  const bool is_released = outcome && !outcome->is_corrupt && !outcome->is_missing &&
                           is_previous_version(context_.log.get_applied_state().head, index);
  answers_.may_have_intact_copy |= !lacks_copy && !is_released;
  answers_.is_released |= is_released;
  answers_.may_lack_doubt |= !source.is_spare && !lacks_copy && !has_skipped_index;
  answers_.may_undo_write |= outcome && outcome->may_undo_write;
  answers_.is_lost |= outcome && outcome->is_lost;
  fetch_from_next_source();
}

// A failed device read marks all its blocks as corrupt, so the version is read again by itself.
void RepairRetrier::verify_own_copy() {
  const BlockVersion version = corrupt_versions_.back();
  corrupt_versions_.pop_back();
  read_versions(VersionQuery::make_single({version.blocks.first, version.index}),
                [this, version](const VersionData& versions) {
                  if (versions.corrupt_versions.empty()) {
                    start_next_version();
                  } else {
                    judge_version(version);
                  }
                });
}

void RepairRetrier::judge_version(const BlockVersion& version) {
  const GroupHead& head = context_.log.get_head();
  const bool has_asked_all = membership_version_ == head.membership.get_version();
  // A member of version 2 does not report its doubt. The busy answers alone delay its undo.
  bool needs_own_denial = true;
  if (context_.node.runtime.versions.get_cluster_version() >= 4) {
    if (answers_.may_undo_write) {
      context_.partial_copies.record_possible_undo(version.index);
    }
    needs_own_denial = has_asked_all && context_.log.is_membership_committed() &&
                       !answers_.may_lack_doubt && !answers_.may_undo_write;
  }
  if (Buffer block = context_.partial_copies.find_original_block(version, needs_own_denial);
      !block.empty()) {
    count_rare_path<"replication.block_restored_from_partial_copy">();
    restore_block(version, std::move(block));
    return;
  }
  const bool has_original = context_.partial_copies.has_intact_original(version.index);
  const bool has_no_copy = has_asked_all && !answers_.may_have_intact_copy && !has_original;
  const Doubt* doubt = head.find_doubt(version.index);
  if (has_no_copy && !answers_.is_released && doubt != nullptr &&
      have_silent_voters_answered(*doubt)) {
    if (doubt->has_previous_data) {
      restore_previous_data(version);
      return;
    }
    if (const auto index = head.find_previous_index(version.index, version.blocks.first);
        index && !context_.unrepaired.is_lost({version.blocks, *index})) {
      restore_previous_version(version, *index);
      return;
    }
  }
  // A source's verdict undoes no write. It is adopted only for a version that is not in doubt,
  // because a silent member's denial could still restore such a block.
  record_unrepaired_version(version,
                            has_no_copy || (answers_.is_lost && doubt == nullptr && !has_original));
  start_next_version();
}

// A loss report is no answer: the lost voter may have committed the write. So may a voter whose
// copy is unreadable too.
bool RepairRetrier::have_silent_voters_answered(const Doubt& doubt) const {
  const auto has_answered = [&](MemberId member_id) {
    return member_id == context_.self.id ||
           std::ranges::any_of(sources_, [&](const Source& source) {
             return source.member.id == member_id && source.state == Source::State::kAnswering &&
                    !answers_.former_holder_ids.contains(member_id);
           });
  };
  return !doubt.has_lost_copy() && std::ranges::all_of(doubt.silent_voter_ids, has_answered) &&
         (doubt.silent_spare.id == 0 || has_answered(doubt.silent_spare.id));
}

void RepairRetrier::restore_block(const BlockVersion& version, Buffer block) {
  context_.node.scheduler.submit_step(
      WorkClass::kRebuild, kBlockSize + 2 * BackgroundScheduler::kOperationCostBytes,
      lifetime_.bind(
          [this, version, block = std::move(block)](const std::shared_ptr<Permit>& permit) {
            merge_block(version, block, permit);
          }));
}

// No voter has the write, so it never committed. A member that received the version by a fill has
// only a placeholder, and is repaired from another member in a later pass.
void RepairRetrier::restore_previous_data(const BlockVersion& version) {
  const auto merge_data = [this, version](BlockData stored, const std::shared_ptr<Permit>& permit) {
    if (stored.data.empty() || !is_previous_data(context_, version, stored.data.get_bytes())) {
      finish_restoration(version, /*is_restored=*/false);
      return;
    }
    count_rare_path<"replication.doubtful_write_undone">();
    merge_block(version, std::move(stored.data), permit);
  };
  context_.node.scheduler.submit_step(
      WorkClass::kRebuild, 2 * (kBlockSize + BackgroundScheduler::kOperationCostBytes),
      lifetime_.bind([this, version, merge_data](const std::shared_ptr<Permit>& permit) {
        context_.stored.read_blocks_in_background(
            version.blocks, version.index, lifetime_.bind([merge_data, permit](BlockData stored) {
              merge_data(std::move(stored), permit);
            }));
      }));
}

// A member that lacks the version with `previous_index` is repaired from another in a later pass.
void RepairRetrier::restore_previous_version(const BlockVersion& version, LogIndex previous_index) {
  if (previous_index == 0) {
    restore_block(version, Buffer::allocate_zeroed(kBlockSize));
    return;
  }
  read_versions(VersionQuery::make_single({version.blocks.first, previous_index}),
                [this, version](const VersionData& previous) {
                  if (previous.batch.data.empty()) {
                    finish_restoration(version, /*is_restored=*/false);
                  } else {
                    restore_block(version, previous.batch.data);
                  }
                });
}

void RepairRetrier::merge_block(const BlockVersion& version, Buffer block,
                                const std::shared_ptr<Permit>& permit) {
  const Checksum checksum = compute_checksum(block.get_bytes());
  context_.stored.merge_versions(
      {.versions = {{version.blocks, version.index, false, checksum}}, .data = std::move(block)},
      /*is_repair=*/true, lifetime_.bind([this, version, permit](const Result<>& result) {
        finish_restoration(version, result.has_value());
      }));
}

void RepairRetrier::finish_restoration(const BlockVersion& version, bool is_restored) {
  if (!is_restored) {
    record_unrepaired_version(version, /*is_lost=*/false);
  }
  start_next_version();
}

void RepairRetrier::record_unrepaired_version(const BlockVersion& version, bool is_lost) {
  resolved_indexes_.erase(version.index);
  context_.unrepaired.record_unrepaired_version(
      version, is_lost,
      /*is_doubtful=*/context_.log.get_head().find_doubt(version.index) != nullptr);
}

void RepairRetrier::finish_pass() {
  for (const LogIndex index : std::exchange(resolved_indexes_, {})) {
    context_.log.release_previous_versions(index);
  }
  std::vector<MemberId> awaited_member_ids;
  for (const Source& source : sources_) {
    if (source.state == Source::State::kSilent && !lost_member_ids_.contains(source.member.id)) {
      awaited_member_ids.push_back(source.member.id);
    }
  }
  context_.unrepaired.finish_pass(std::move(awaited_member_ids));
  if (context_.node.runtime.versions.get_cluster_version() > kRelease03Version) {
    context_.unrepaired.save_lost_versions();
  }
  // Passes over many lost versions take at most half of the time.
  timer_.start(std::max(pass_delay_, context_.node.get_time() - start_time_),
               [this] { start_pass(); });
  pass_delay_ = std::min(2 * pass_delay_, kMaxPassDelay);
  context_.on_change();
}

}  // namespace steadydisk
