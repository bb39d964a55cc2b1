#include "replication/transfer/tail_restorer.h"

#include <spdlog/spdlog.h>

#include "base/rare_path.h"
#include "replication/member/doubt_evidence.h"
#include "replication/member/log_reader.h"
#include "replication/member/suspended_tail.h"

namespace steadydisk {

bool TailRestorer::may_record_previous_indexes() const {
  return context_.node.runtime.versions.get_cluster_version() >= 4;
}

const LogEntry* TailRestorer::find_unreadable_entry() const {
  if (has_suspended_entries()) {
    return &context_.log.get_suspended_entries().front();
  }
  return spare_offer_ && spare_offer_->previous == context_.log.get_last_position()
             ? &spare_offer_->entry
             : nullptr;
}

void TailRestorer::restore_from_request(AttachmentEpoch attachment, const Mutation& mutation) {
  if (!has_suspended_entries()) {
    return;
  }
  AttachmentEpoch entry_attachment = context_.log.get_head().fence.attachment;
  for (const LogEntry& entry : context_.log.get_suspended_entries()) {
    if (const auto* fence = std::get_if<Fence>(&entry.operation)) {
      entry_attachment = fence->attachment;
    }
    // Different data can have the same checksums, and a substitute has other data than its request.
    const Mutation* write = entry.get_mutation();
    if (!entry.is_readable() && !entry.is_doubtful() && entry_attachment == attachment &&
        write->sequence == mutation.sequence && write->blocks == mutation.blocks &&
        write->checksums == mutation.checksums) {
      count_rare_path<"replication.entry_restored_from_request">();
      LogEntry restored = entry;
      std::get<Mutation>(restored.operation).data = mutation.data;
      // After kNoSpace, the gateway's next attempt repeats this.
      std::ignore = context_.log.replace_entry(std::move(restored));
    }
  }
}

void TailRestorer::restore_from_partial_copies() {
  if (!has_suspended_entries()) {
    return;
  }
  for (const LogEntry& entry : context_.log.get_suspended_entries()) {
    if (entry.is_readable() || entry.is_doubtful()) {
      continue;
    }
    LogEntry restored = entry;
    std::get<Mutation>(restored.operation).data =
        context_.partial_copies.assemble_data(entry.position);
    if (is_valid_operation(restored.operation)) {
      count_rare_path<"replication.entry_restored_from_partial_copies">();
      // After kNoSpace, the next probe's copies repeat this.
      std::ignore = context_.log.replace_entry(std::move(restored));
    }
  }
}

void TailRestorer::substitute_entries(LogPosition vote_floor, Doubt doubt,
                                      std::vector<Member> answering_voters,
                                      bool are_silent_members_lost) {
  are_silent_members_lost_ = are_silent_members_lost;
  answering_voters_ = std::move(answering_voters);
  vote_floor_ = vote_floor;
  doubt_ = std::move(doubt);
  substitute_next_entry();
}

void TailRestorer::substitute_next_entry() {
  if (find_unreadable_entry() == nullptr || context_.log.get_last_position() >= vote_floor_ ||
      std::exchange(is_reading_, true)) {
    return;
  }
  const LogEntry& entry = *find_unreadable_entry();
  if (!has_suspended_entries()) {
    start_substitution(entry);  // It is the spare's.
    return;
  }
  // A read error may have outlasted the recovery, and the substitute would free the intact data.
  context_.stored.read_entry_data(entry.position.index, entry.get_mutation()->blocks,
                                  lifetime_.bind([this, restored = entry](Buffer data) mutable {
                                    if (data.empty()) {
                                      start_substitution(restored);
                                      return;
                                    }
                                    count_rare_path<"replication.entry_restored_from_device">();
                                    std::get<Mutation>(restored.operation).data = std::move(data);
                                    finish_entry(std::move(restored));
                                  }));
}

void TailRestorer::start_substitution(const LogEntry& entry) {
  if (!context_.partial_copies.save_copies(
          [&](LogPosition position) { return position == entry.position; })) {
    is_reading_ = false;
    return;
  }
  const ReplicaLog& log = context_.log;
  if (const std::optional<SnapshotEpoch> epoch = log.get_head().fence.revert_epoch) {
    read_reverted_blocks(
        entry, log.get_applied_state().find_snapshot(*epoch).value_or(log.get_applied_index()));
    return;
  }
  fill_blocks(entry, 0, {.block = entry.get_mutation()->blocks.first});
}

// The previous contents may lie in a gap, and the fill of the whole group can take minutes.
void TailRestorer::fill_blocks(const LogEntry& entry, size_t source_index, VersionCursor cursor) {
  const IntervalSet& gaps = context_.get_metadata().gaps;
  const BlockNumber end_block = entry.get_mutation()->blocks.get_end();
  const bool are_gaps_filled = gaps.empty() || cursor.block >= end_block;
  if (are_gaps_filled || source_index >= answering_voters_.size()) {
    context_.stored.read_blocks(entry.get_mutation()->blocks, context_.log.get_applied_index(),
                                lifetime_.bind([=, this](const BlockData& stored) {
                                  repair_blocks(entry, are_gaps_filled, stored.corrupt_versions, 0);
                                }));
    return;
  }
  transfer_.start_step({.source = answering_voters_[source_index],
                        .query = {.indexes = gaps, .start = cursor, .end_block = end_block},
                        .work_class = WorkClass::kCriticalRebuild,
                        .accepts_placeholders = may_record_previous_indexes()},
                       [=, this](const std::optional<VersionTransfer::Outcome>& outcome) {
                         fill_blocks(entry, outcome ? source_index : source_index + 1,
                                     outcome ? outcome->next : cursor);
                       });
}

// The substitute replaces the previous contents on every voter, also where they are intact.
void TailRestorer::repair_blocks(const LogEntry& entry, bool are_gaps_filled,
                                 const std::vector<BlockVersion>& corrupt_versions,
                                 size_t step_index) {
  const size_t source_count = answering_voters_.size();
  if (step_index >= corrupt_versions.size() * source_count) {
    read_previous_data(entry, are_gaps_filled);
    return;
  }
  count_rare_path<"replication.repair_before_doubtful_write">();
  const BlockVersion& version = corrupt_versions[step_index / source_count];
  transfer_.start_step({.source = answering_voters_[step_index % source_count],
                        .query = VersionQuery::make_single({version.blocks.first, version.index}),
                        .work_class = WorkClass::kCriticalRebuild,
                        .is_repair = true},
                       [=, this](const std::optional<VersionTransfer::Outcome>&) {
                         repair_blocks(entry, are_gaps_filled, corrupt_versions, step_index + 1);
                       });
}

void TailRestorer::read_previous_data(const LogEntry& entry, bool are_gaps_filled) {
  const BlockRange blocks = entry.get_mutation()->blocks;
  const IntervalSet gaps = are_gaps_filled ? IntervalSet{} : context_.get_metadata().gaps;
  const bool is_certain = list_uncertain_log_blocks(context_, blocks, gaps).empty();
  const std::vector<LogIndex> indexes = list_previous_indexes(context_, entry, gaps);
  read_log_blocks(context_, blocks, lifetime_,
                  [this, entry, is_certain, indexes](std::optional<Buffer> data) {
                    if (is_certain && data) {
                      finish_entry(make_substitute(entry, std::move(data), {}));
                    } else if (indexes.empty() && !are_silent_members_lost_) {
                      // Such a substitute could not be undone, and would destroy acknowledged data.
                      count_rare_path<"replication.doubtful_write_withheld">();
                      is_reading_ = false;
                    } else {
                      finish_entry(make_substitute(entry, std::nullopt, indexes));
                    }
                  });
}

// A revert's write copies the snapshot, so the member usually has its data a second time. The
// previous contents are of no use, since the revert does not visit these blocks again.
void TailRestorer::read_reverted_blocks(const LogEntry& entry, LogIndex snapshot_index) {
  const BlockRange blocks = entry.get_mutation()->blocks;
  // A gap can hide the snapshot's version behind an older one with the same checksum.
  const bool is_complete = !context_.get_metadata().gaps.intersects(
      {context_.stored.get_oldest_version_index(blocks, snapshot_index) + 1, snapshot_index + 1});
  context_.stored.read_blocks(
      blocks, snapshot_index,
      lifetime_.bind([this, is_complete, restored = entry](BlockData snapshot) mutable {
        auto& mutation = std::get<Mutation>(restored.operation);
        if (is_complete && compute_block_checksums(snapshot.data) == mutation.checksums) {
          mutation.data = std::move(snapshot.data);
          finish_entry(std::move(restored));
        } else {
          finish_entry(make_substitute(std::move(restored), std::nullopt, {}));
        }
      }));
}

LogEntry TailRestorer::make_substitute(LogEntry entry, std::optional<Buffer> previous_data,
                                       std::vector<LogIndex> previous_indexes) const {
  // The unreadable entry may itself be a substitute, whose silent voters must answer too.
  Doubt doubt = entry.get_mutation()->doubt.value_or(Doubt{});
  for (const MemberId member_id : doubt_.silent_voter_ids) {
    if (!doubt.names_voter(member_id)) {
      doubt.silent_voter_ids.push_back(member_id);
    }
  }
  // The spare's entry is the first copy, so this member's answer counts like that of any other.
  // A holder denies the write only if an older release may have torn its entry.
  const bool denies_write =
      find_write_evidence(context_, entry.position) == WriteEvidence::kNeverStored &&
      !entry.is_doubtful();
  if (denies_write) {
    doubt.silent_voter_ids.push_back(context_.self.id);
  }
  if (doubt_.has_lost_copy() || !(denies_write || has_suspended_entries())) {
    doubt.record_lost_copy(context_.node.runtime.versions.get_cluster_version());
  }
  // A doubt names only possible second copies. It could never be undone if it named the first.
  const bool is_spare_first_copy =
      !has_suspended_entries() && spare_offer_->header.sender == doubt_.silent_spare;
  if (doubt.silent_spare.id == 0 && !is_spare_first_copy) {
    doubt.silent_spare = doubt_.silent_spare;
  }
  doubt.previous_indexes = std::move(previous_indexes);
  return make_doubtful_write(std::move(entry), std::move(doubt), std::move(previous_data));
}

void TailRestorer::finish_entry(LogEntry entry) {
  is_reading_ = false;
  const LogEntry* unreadable_entry = find_unreadable_entry();
  if (unreadable_entry == nullptr || unreadable_entry->position != entry.position) {
    return;  // A primary or a gateway has replaced it during the read.
  }
  if (!context_.log.append_entry(entry)) {
    return;
  }
  if (entry.is_doubtful()) {
    count_rare_path<"replication.doubtful_write">();
    spdlog::warn(
        "a write is unreadable, and its blocks are in doubt until the other members have answered "
        "(group_id={} index={} first_block={} block_count={})",
        context_.group_id, entry.position.index, entry.get_mutation()->blocks.first,
        entry.get_mutation()->blocks.count);
  }
  substitute_next_entry();
  context_.on_change();
}

}  // namespace steadydisk
