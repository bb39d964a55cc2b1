#include "replication/block_repairer.h"

#include <spdlog/spdlog.h>

#include "base/rare_path.h"

namespace steadydisk {
namespace {

constexpr size_t kMaxQueuedVersionCount = 4096;
constexpr Duration kFetchTimeout = 500ms;

}  // namespace

void BlockRepairer::repair_versions(std::span<const BlockVersion> versions) {
  const bool was_idle = corrupt_versions_.empty();
  for (const BlockVersion& version : versions) {
    if (corrupt_versions_.size() < kMaxQueuedVersionCount &&
        corrupt_versions_.insert({version.blocks.first, version.index}).second) {
      ++context_.node.statistics.corrupt_block_count;
    }
  }
  if (was_idle && !corrupt_versions_.empty()) {
    spdlog::warn("corrupt block found, repairing from another copy (group_id={} block={} index={})",
                 context_.group_id, versions.front().blocks.first, versions.front().index);
    repair_next_version();
  }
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
  transfer_.start_step({.source = sources[source_index_ % sources.size()],
                        .query = {.indexes = {{version.index, version.index + 1}},
                                  .start = version,
                                  .end_block = version.block + 1},
                        .work_class = WorkClass::kCriticalRebuild,
                        .is_repair = true,
                        .timeout = kFetchTimeout},
                       [this, version, source_count = sources.size()](auto outcome) {
                         // An empty batch means that the source has replaced the version, as this
                         // member soon will.
                         if (outcome && outcome->data_bytes > 0) {
                           count_rare_path<"replication.block_repaired">();
                           ++context_.node.statistics.repaired_block_count;
                         }
                         if (!outcome) {
                           ++source_index_;
                           ++failure_count_;
                         }
                         if (outcome || failure_count_ >= source_count) {
                           failure_count_ = 0;
                           corrupt_versions_.erase(version);
                         }
                         repair_next_version();
                       });
}

}  // namespace steadydisk
