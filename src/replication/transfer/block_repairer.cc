#include "replication/transfer/block_repairer.h"

#include <spdlog/spdlog.h>

#include <array>

#include "base/rare_path.h"

namespace steadydisk {
namespace {

constexpr size_t kMaxQueuedVersionCount = 4096;
constexpr Duration kFetchTimeout = 500ms;

}  // namespace

void BlockRepairer::repair_versions(std::span<const BlockVersion> versions) {
  const bool was_idle = corrupt_versions_.empty();
  for (const BlockVersion& version : versions) {
    const BlockNumber block = version.blocks.first;
    // A block that was listed may have held a placeholder, which is no fault of this device.
    if (!context_.unrepaired.get_blocks().contains(block) &&
        corrupt_versions_.size() < kMaxQueuedVersionCount &&
        corrupt_versions_.insert({block, version.index}).second &&
        !context_.unrepaired.was_listed(block)) {
      ++context_.node.statistics.corrupt_block_count;
    }
  }
  if (was_idle && !corrupt_versions_.empty()) {
    spdlog::warn("corrupt block found, repairing from another copy (group_id={} block={} index={})",
                 context_.group_id, versions.front().blocks.first, versions.front().index);
    repair_next_version();
  }
}

void BlockRepairer::refetch_versions(std::span<const BlockVersion> versions) {
  const bool was_idle = corrupt_versions_.empty();
  for (const BlockVersion& version : versions) {
    if (!is_backlogged()) {
      corrupt_versions_.insert({version.blocks.first, version.index});
    }
  }
  if (was_idle) {
    repair_next_version();
  }
}

bool BlockRepairer::is_backlogged() const {
  return corrupt_versions_.size() >= kMaxQueuedVersionCount / 2;
}

void BlockRepairer::repair_next_version() {
  const std::vector<Member> sources = context_.list_version_sources();
  if (sources.empty()) {
    corrupt_versions_.clear();
  }
  if (corrupt_versions_.empty()) {
    return;
  }
  const VersionCursor version = *corrupt_versions_.begin();
  VersionQuery query = VersionQuery::make_single(version);
  while (single_fetch_count_ == 0 && query.end_block - version.block < kMaxTransferBlocks &&
         corrupt_versions_.contains({query.end_block, version.index})) {
    ++query.end_block;
  }
  transfer_.start_step({.source = sources[source_index_ % sources.size()],
                        .query = query,
                        .work_class = WorkClass::kCriticalRebuild,
                        .is_repair = true,
                        .timeout = kFetchTimeout},
                       [this, query](const auto& outcome) {
                         query.end_block - query.start.block > 1
                             ? record_run(query, outcome)
                             : record_fetch(query.start, outcome);
                       });
}

void BlockRepairer::record_run(const VersionQuery& query,
                               const std::optional<VersionTransfer::Outcome>& outcome) {
  VersionCursor version = query.start;
  if (outcome && !outcome->is_corrupt && !outcome->is_missing) {
    for (; version.block < query.end_block && version < outcome->next; ++version.block) {
      corrupt_versions_.erase(version);
    }
    failure_count_ = 0;
    count_repaired_blocks(outcome->data_bytes);
  } else {
    single_fetch_count_ = query.end_block - version.block;
  }
  repair_next_version();
}

void BlockRepairer::count_repaired_blocks(size_t data_bytes) {
  if (data_bytes > 0) {
    count_rare_path<"replication.block_repaired">();
    context_.node.statistics.repaired_block_count += data_bytes / kBlockSize;
  }
}

void BlockRepairer::record_fetch(VersionCursor version,
                                 const std::optional<VersionTransfer::Outcome>& outcome) {
  // An empty batch means that the source has replaced the version, as this member soon will.
  const bool has_failed = !outcome || outcome->is_corrupt || outcome->is_missing;
  if (has_failed) {
    ++source_index_;
    if (++failure_count_ < context_.list_version_sources().size()) {
      repair_next_version();
      return;
    }
    context_.unrepaired.add_versions(std::array{BlockVersion{{version.block, 1}, version.index}});
  } else {
    count_repaired_blocks(outcome->data_bytes);
  }
  single_fetch_count_ -= std::min<size_t>(single_fetch_count_, 1);
  failure_count_ = 0;
  corrupt_versions_.erase(version);
  repair_next_version();
  if (has_failed) {
    context_.on_change();
  }
}

}  // namespace steadydisk
