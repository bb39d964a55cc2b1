#include "replication/member/doubt_evidence.h"

#include <algorithm>

#include "base/rare_path.h"
#include "replication/member/restart_record.h"

namespace steadydisk {
namespace {

WriteEvidence find_evidence(const MemberContext& context, LogIndex index, bool is_in_log) {
  if (is_in_log) {
    const Doubt* doubt = context.log.get_head().find_doubt(index);
    return doubt != nullptr && doubt->names_voter(context.self.id) ? WriteEvidence::kNeverStored
                                                                   : WriteEvidence::kMaybeStored;
  }
  // The record stays until the log has every entry that another voter may have stored too.
  const std::optional<RestartRecord>& restart = context.get_metadata().restart;
  if (restart && (may_have_lost_records(*restart) ||
                  (index <= restart->damaged_position.index &&
                   !context.node.store.may_be_torn(context.self.id, index)))) {
    return WriteEvidence::kMaybeStored;
  }
  return restart && restart->mark != StoreMark{} ? WriteEvidence::kUnverified
                                                 : WriteEvidence::kNeverStored;
}

// The member's doubtful write at `index`, if that is suspended.
const LogEntry* find_suspended_substitute(const ReplicaLog& log, LogIndex index) {
  for (const LogEntry& entry : log.get_suspended_entries()) {
    if (entry.position.index == index && entry.is_doubtful()) {
      return &entry;
    }
  }
  return nullptr;
}

}  // namespace

WriteEvidence find_write_evidence(const MemberContext& context, LogPosition position) {
  return find_evidence(context, position.index, context.log.contains_position(position));
}

WriteEvidence find_committed_write_evidence(const MemberContext& context, LogIndex index) {
  return find_evidence(context, index, context.log.may_have_committed_entry(index));
}

bool may_undo_without_denial(const MemberContext& context, LogIndex index, MemberId member_id) {
  const LogEntry* entry = find_suspended_substitute(context.log, index);
  const Doubt* doubt =
      entry != nullptr ? &*entry->get_mutation()->doubt : context.log.get_head().find_doubt(index);
  return doubt != nullptr && !doubt->has_lost_copy() && !doubt->names_voter(member_id);
}

bool add_write_evidence(const MemberContext& context, LogPosition position, Doubt& doubt) {
  // Two voters can substitute one write with different doubts, each of which is sufficient.
  if (const Doubt* own_doubt = context.log.get_head().find_doubt(position.index);
      own_doubt != nullptr && context.log.contains_position(position)) {
    doubt = *own_doubt;
    return true;
  }
  if (const LogEntry* entry = find_suspended_substitute(context.log, position.index);
      entry != nullptr && entry->position == position) {
    doubt = *entry->get_mutation()->doubt;
    return true;
  }
  if (!doubt.names_voter(context.self.id)) {
    return true;
  }
  const WriteEvidence evidence = find_write_evidence(context, position);
  if (evidence == WriteEvidence::kMaybeStored) {
    count_rare_path<"replication.doubtful_write_has_second_holder">();
    std::erase(doubt.silent_voter_ids, context.self.id);
    doubt.record_lost_copy(context.node.runtime.versions.get_cluster_version());
  }
  return evidence != WriteEvidence::kUnverified;
}

}  // namespace steadydisk
