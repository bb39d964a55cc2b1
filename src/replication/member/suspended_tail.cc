#include "replication/member/suspended_tail.h"

#include <algorithm>
#include <ranges>
#include <utility>
#include <vector>

#include "base/rare_path.h"
#include "replication/member/log_reader.h"

namespace steadydisk {
namespace {

// A doubtful write may be undone, so the blocks of its original must not become versions. The
// member's own versions take the role of the previous contents that the first substitute carries.
std::vector<LogEntry> make_substitutes(const MemberContext& context, const GroupState& state) {
  const std::vector<DoubtfulWrite>& writes = state.head.doubtful_writes;
  std::vector<LogEntry> substitutes;
  for (const LogEntry& entry : context.log.get_suspended_entries()) {
    const auto write = std::ranges::find(writes, entry.position, &DoubtfulWrite::position);
    const Mutation* mutation = entry.get_mutation();
    if (write == writes.end() || mutation == nullptr || mutation->kind != Mutation::Kind::kWrite ||
        (entry.is_doubtful() && entry.is_readable())) {
      continue;
    }
    Doubt doubt = write->doubt;
    if (doubt.has_previous_data) {
      doubt.previous_indexes = list_previous_indexes(context, entry, context.get_metadata().gaps);
    }
    substitutes.push_back(make_doubtful_write(entry, std::move(doubt), std::nullopt));
  }
  return substitutes;
}

// Each replacement returns its readable successors to the log, so the last one comes first.
void store_substitutes(ReplicaLog& log, std::vector<LogEntry> substitutes) {
  for (LogEntry& substitute : std::views::reverse(substitutes)) {
    if (!log.replace_entry(std::move(substitute))) {
      return;
    }
    count_rare_path<"replication.substitute_before_install">();
  }
}

}  // namespace

LogEntry make_doubtful_write(LogEntry entry, Doubt doubt, std::optional<Buffer> previous_data) {
  auto& mutation = std::get<Mutation>(entry.operation);
  doubt.has_previous_data = previous_data.has_value();
  mutation.doubt = std::move(doubt);
  mutation.data = previous_data
                      ? std::move(*previous_data)
                      : Buffer::allocate_zeroed(size_t{mutation.blocks.count} * kBlockSize);
  mutation.checksums = compute_block_checksums(mutation.data);
  mutation.uncorrectable_mask = static_cast<uint32_t>((uint64_t{1} << mutation.blocks.count) - 1);
  return entry;
}

bool prepare_tail_for_install(MemberContext& context, const GroupState& state) {
  ReplicaLog& log = context.log;
  if (log.has_unsynced_predecessor()) {
    return false;
  }
  if (log.get_suspended_entries().empty()) {
    return true;
  }
  std::vector<LogEntry> substitutes = make_substitutes(context, state);
  if (!substitutes.empty()) {
    if (context.partial_copies.save_copies([&](LogPosition position) {
          return std::ranges::count(substitutes, position, &LogEntry::position) > 0;
        })) {
      store_substitutes(log, std::move(substitutes));
      log.learn_commit(state.head.position);
    }
    return false;
  }
  // The intact blocks of a committed entry that the install skips may be their only copies.
  const LogIndex first_index = log.find_first_skipped_index(state);
  const std::vector<LogPosition> terms = state.list_known_terms();
  return context.partial_copies.save_copies([&](LogPosition position) {
    return position.index >= first_index && position.index <= state.head.position.index &&
           find_term(terms, position.index) == position.term;
  });
}

}  // namespace steadydisk
