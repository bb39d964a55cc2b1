#include "replication/member/replica_log.h"

#include <algorithm>

#include "base/check.h"
#include "base/rare_path.h"
#include "wire/microseconds.h"

namespace steadydisk {
namespace {

size_t estimate_entry_bytes(const LogEntry& entry) {
  const Mutation* mutation = entry.get_mutation();
  return sizeof(entry) + (mutation != nullptr ? mutation->data.size() : 0);
}

// Any block of an unreadable write may be the corrupt one.
std::vector<BlockVersion> list_corrupt_versions(const LogEntry& entry) {
  const Mutation& mutation = *entry.get_mutation();
  std::vector<BlockVersion> versions;
  for (uint32_t offset = 0; offset < mutation.blocks.count; ++offset) {
    if (!entry.is_readable() || mutation.is_uncorrectable(offset)) {
      versions.push_back({{mutation.blocks.first + offset, 1}, entry.position.index});
    }
  }
  return versions;
}

}  // namespace

ReplicaLog::ReplicaLog(NodeContext& node, StoredReplica& stored, UnrepairedBlocks& unrepaired,
                       Callback<> on_durable)
    : node_(node),
      stored_(stored),
      unrepaired_(unrepaired),
      on_durable_(std::move(on_durable)),
      commit_index_(get_applied_index()) {
  rebuild_head();
  durable_index_ = get_last_index();
}

ReplicaLog::~ReplicaLog() { clear_cache(); }

const LogEntry& ReplicaLog::get_entry(LogIndex index) const {
  const LogIndex applied_index = get_applied_index();
  return index > applied_index ? stored_.get_log_tail().at(index - applied_index - 1)
                               : cache_.at(index - get_base_index() - 1);
}

LogPosition ReplicaLog::get_position(LogIndex index) const {
  if (index != get_base_index()) {
    return get_entry(index).position;
  }
  return cache_.empty() ? get_applied_state().head.position : LogPosition{base_term_, index};
}

bool ReplicaLog::contains_position(LogPosition position) const {
  if (position.index > get_last_index()) {
    return false;
  }
  if (position.index >= get_base_index()) {
    return get_position(position.index) == position;
  }
  return get_applied_state().find_term(position.index).value_or(position.term) == position.term;
}

bool ReplicaLog::contradicts_commit(LogPosition position) const {
  return position.index <= commit_index_ ? position.index > 0 && !contains_position(position)
                                         : position.term < get_position(commit_index_).term;
}

bool ReplicaLog::may_have_committed_entry(LogIndex index) const {
  const bool is_contradicted =
      contradicted_position_ && contradicted_position_->index > commit_index_ &&
      contradicted_position_->index <= index && contains_position(*contradicted_position_);
  return index <= get_last_index() && !is_contradicted;
}

std::optional<LogIndex> ReplicaLog::find_applied_mutation(uint64_t sequence) const {
  const auto& [attachment, sequences, first_index] = mutation_run_;
  if (attachment != head_.fence.attachment || sequence < sequences.begin ||
      sequence >= sequences.end) {
    return std::nullopt;
  }
  return first_index + (sequence - sequences.begin);
}

void ReplicaLog::record_applied_mutation(uint64_t sequence, LogIndex index) {
  const AttachmentEpoch attachment = get_applied_state().head.fence.attachment;
  auto& [run_attachment, sequences, first_index] = mutation_run_;
  if (attachment == run_attachment && sequence == sequences.end &&
      index == first_index + (sequences.end - sequences.begin)) {
    ++sequences.end;
  } else if (sequence > get_applied_state().head.last_sequence) {
    mutation_run_ = {attachment, {sequence, sequence + 1}, index};
  }
}

const Membership& ReplicaLog::get_committed_membership() const {
  if (is_membership_committed()) {
    return head_.membership;
  }
  for (LogIndex index = commit_index_; index > get_applied_index(); --index) {
    if (const auto* membership = std::get_if<Membership>(&get_entry(index).operation)) {
      return *membership;
    }
  }
  return get_applied_state().head.membership;
}

Result<> ReplicaLog::append_entry(LogEntry entry) {
  const LogIndex index = entry.position.index;
  STEADYDISK_CHECK(index > commit_index_, "index={} commit_index={}", index, commit_index_);
  if (index <= get_last_index()) {
    count_rare_path<"replication.log_truncated">();
    stored_.truncate_log(index);
    rewritten_index_ = index;
    durable_index_ = std::min(durable_index_, index - 1);
    sync_lifetime_.reset();
    rebuild_head();
  }
  STEADYDISK_CHECK(index == get_last_index() + 1 && entry.position.term >= head_.position.term,
                   "entry_position={}.{} last_position={}.{}", entry.position.term, index,
                   head_.position.term, get_last_index());
  if (const auto suspended = get_suspended_entries();
      !suspended.empty() && suspended.front().position == entry.position) {
    return replace_entry(std::move(entry));
  }
  drop_suspended_entries();
  Result<> result = stored_.append_entry(std::move(entry));
  if (result) {
    advance_head(stored_.get_log_tail().back());
  }
  request_sync();
  return result;
}

Result<> ReplicaLog::replace_entry(LogEntry entry) {
  const LogIndex index = entry.position.index;
  STEADYDISK_CHECK(index > commit_index_, "index={} commit_index={}", index, commit_index_);
  return stored_.replace_entry(std::move(entry)).map([&] {
    count_rare_path<"replication.entry_replaced">();
    has_unsynced_predecessor_ = true;
    durable_index_ = std::min(durable_index_, index - 1);
    sync_lifetime_.reset();
    rebuild_head();
    request_sync();
  });
}

std::vector<BlockVersion> ReplicaLog::list_unreadable_versions() const {
  std::vector<BlockVersion> versions;
  for (const LogEntry& entry : get_suspended_entries()) {
    if (!entry.is_readable()) {
      std::ranges::copy(list_corrupt_versions(entry), std::back_inserter(versions));
    }
  }
  return versions;
}

void ReplicaLog::drop_suspended_entries() {
  if (!get_suspended_entries().empty()) {
    stored_.truncate_log(get_last_index() + 1);
  }
}

void ReplicaLog::commit_through(LogIndex index) {
  STEADYDISK_CHECK(index <= get_last_index(), "index={} last_index={}", index, get_last_index());
  commit_index_ = std::max(commit_index_, index);
  apply_entries();
}

void ReplicaLog::learn_commit(LogPosition position) {
  if (position.index > commit_index_ && contains_position(position)) {
    commit_through(position.index);
  }
}

void ReplicaLog::learn_history(std::span<const LogPosition> term_starts, LogIndex last_index) {
  for (LogIndex index = std::min(durable_index_, last_index); index > commit_index_; --index) {
    const Term term = find_term(term_starts, index).value_or(0);
    if (term == get_position(index).term) {
      count_rare_path<"replication.commit_learned_from_history">();
      commit_through(index);
      return;
    }
    if (term != 0) {
      contradicted_position_ = get_position(index);
    }
  }
}

void ReplicaLog::install_state(GroupState state) {
  STEADYDISK_CHECK(state.head.position.index > commit_index_, "state_index={} commit_index={}",
                   state.head.position.index, commit_index_);
  // An acknowledged entry may be one of only two copies, so it is applied, not skipped. If its term
  // was dropped, two other members have applied its index: see HistoryTrimmer.
  learn_history(state.list_known_terms(), state.head.position.index);
  // A gap does not name its blocks, so it would suspend all reads if no running member could fill
  // it. A corrupt version suspends only its own.
  for (const LogIndex end_index = find_first_skipped_index(state);
       get_applied_index() + 1 < end_index;) {
    count_rare_path<"replication.suspended_entry_applied">();
    apply_next_entry();
  }

  ReplicaMetadata metadata = stored_.get_metadata();
  metadata.gaps.insert({get_applied_index() + 1, state.head.position.index + 1});
  clear_cache();
  durable_index_ = std::min(durable_index_, get_applied_index());
  commit_index_ = state.head.position.index;
  stored_.install_state(std::move(state), std::move(metadata));
  has_unsynced_predecessor_ = !stored_.get_log_tail().empty();
  sync_lifetime_.reset();
  rebuild_head();
  request_sync();
}

LogIndex ReplicaLog::find_first_skipped_index(const GroupState& state) const {
  // A doubtful write may be undone, so the blocks of its original must not become versions. A full
  // list may have dropped its record.
  const auto may_be_undone = [&](const LogEntry& entry) {
    return !entry.is_doubtful() &&
           state.head.doubtful_writes.size() >= GroupHead::kMaxDoubtfulWriteCount;
  };
  const std::vector<LogPosition> terms = state.list_known_terms();
  LogIndex end_index = get_applied_index() + 1;
  for (const LogEntry& entry : stored_.get_log_tail()) {
    const LogIndex index = entry.position.index;
    const bool is_committed =
        index <= state.head.position.index && find_term(terms, index) == entry.position.term;
    if (index <= get_last_index() ? index > durable_index_
                                  : index != end_index || may_be_undone(entry)) {
      break;
    }
    end_index = is_committed ? index + 1 : end_index;
  }
  return end_index;
}

void ReplicaLog::release_previous_versions(LogIndex index) {
  GroupState state = get_applied_state();
  for (DoubtfulWrite& write : state.head.doubtful_writes) {
    if (write.position.index == index) {
      write.doubt.previous_indexes.clear();
    }
  }
  stored_.install_state(std::move(state), stored_.get_metadata());
  rebuild_head();
}

void ReplicaLog::release_through(LogIndex index) {
  release_index_ = index;
  while (!cache_.empty() && (cache_.front().position.index <= release_index_ ||
                             node_.log_cache_used_bytes > node_.options.log_cache_bytes)) {
    evict_oldest_entry();
  }
}

void ReplicaLog::check_invariants() const {
  const LogIndex applied_index = get_applied_index();
  const LogIndex last_index = get_last_index();
  STEADYDISK_CHECK(cache_.size() <= applied_index && applied_index <= commit_index_ &&
                       commit_index_ <= last_index && durable_index_ <= last_index &&
                       applied_index >= std::min(commit_index_, durable_index_),
                   "cache_size={} applied_index={} commit_index={} durable_index={} last_index={}",
                   cache_.size(), applied_index, commit_index_, durable_index_, last_index);
  STEADYDISK_CHECK(last_index <= applied_index + stored_.get_log_tail().size(),
                   "last_index={} applied_index={} tail_size={}", last_index, applied_index,
                   stored_.get_log_tail().size());
  STEADYDISK_CHECK(cache_.empty() || cache_.back().position.index == applied_index,
                   "last_cached_index={} applied_index={}", cache_.back().position.index,
                   applied_index);
  const std::vector<Interval>& gaps = stored_.get_metadata().gaps.get_intervals();
  STEADYDISK_CHECK(gaps.empty() || gaps.back().end <= applied_index + 1,
                   "gap_end={} applied_index={}", gaps.back().end, applied_index);
}

void ReplicaLog::advance_head(const LogEntry& entry) {
  head_.apply_entry(entry);
  if (const auto* membership = std::get_if<Membership>(&entry.operation)) {
    membership_index_ = entry.position.index;
    final_membership_index_ = membership->is_joint() ? final_membership_index_ : membership_index_;
  }
}

void ReplicaLog::rebuild_head() {
  head_ = get_applied_state().head;
  membership_index_ = final_membership_index_ = 0;
  for (const LogEntry& entry :
       std::views::take_while(stored_.get_log_tail(), &LogEntry::is_readable)) {
    advance_head(entry);
  }
}

void ReplicaLog::request_sync() {
  node_.store.sync(
      sync_lifetime_.bind([this, index = get_last_index(), start_time = node_.get_time()] {
        const Duration latency = node_.get_time() - start_time;
        node_.statistics.device_latency.record(latency);
        device_us_ = count_microseconds(latency);
        durable_index_ = index;
        has_unsynced_predecessor_ = false;
        apply_entries();
        on_durable_();
      }));
}

void ReplicaLog::apply_entries() {
  while (get_applied_index() < std::min(commit_index_, durable_index_)) {
    apply_next_entry();
  }
  release_through(release_index_);
}

void ReplicaLog::apply_next_entry() {
  if (cache_.empty()) {
    base_term_ = get_applied_state().head.position.term;
  }
  const LogEntry& entry = stored_.get_log_tail().front();
  if (const Mutation* mutation = entry.get_mutation()) {
    record_applied_mutation(mutation->sequence, get_applied_index() + 1);
    if (mutation->uncorrectable_mask != 0 || !entry.is_readable()) {
      unrepaired_.add_versions(list_corrupt_versions(entry));
    }
  }
  LogEntry applied = stored_.apply_next_entry();
  if (has_live_snapshot(applied.operation)) {
    sync_applied_update();
  }
  if (!cache_.empty() || applied.position.index > release_index_) {
    node_.log_cache_used_bytes += estimate_entry_bytes(applied);
    cache_.push_back(std::move(applied));
  }
}

void ReplicaLog::sync_applied_update() {
  unsynced_update_indexes_.push_back(get_applied_index());
  node_.store.sync(lifetime_.bind([this, index = get_applied_index()] {
    std::erase(unsynced_update_indexes_, index);
    synced_update_index_ = index;
    on_durable_();
  }));
}

void ReplicaLog::evict_oldest_entry() {
  base_term_ = cache_.front().position.term;
  const size_t entry_bytes = estimate_entry_bytes(cache_.front());
  STEADYDISK_CHECK(entry_bytes <= node_.log_cache_used_bytes,
                   "entry_bytes={} log_cache_used_bytes={}", entry_bytes,
                   node_.log_cache_used_bytes);
  node_.log_cache_used_bytes -= entry_bytes;
  cache_.pop_front();
}

void ReplicaLog::clear_cache() {
  while (!cache_.empty()) {
    evict_oldest_entry();
  }
}

}  // namespace steadydisk
