#include "replication/member/unrepaired_blocks.h"

#include <algorithm>

#include "base/rare_path.h"

namespace steadydisk {
namespace {

// Bounds the metadata record.
constexpr size_t kMaxIntervalCount = 64;
// Further versions stay pending, which is safe.
constexpr size_t kMaxLostVersionCount = 65536;
// Bounds the metadata record. Further versions are pending after a restart.
constexpr size_t kMaxSavedRunCount = 64;
constexpr size_t kMaxReportedBlockCount = 4;

// Merges the two closest intervals if there are too many.
void insert_bounded(IntervalSet& blocks, Interval interval) {
  blocks.insert(interval);
  const std::vector<Interval>& intervals = blocks.get_intervals();
  if (intervals.size() <= kMaxIntervalCount) {
    return;
  }
  Interval shortest{0, kBlocksPerGroup};
  for (size_t index = 1; index < intervals.size(); ++index) {
    const Interval gap{intervals[index - 1].end, intervals[index].begin};
    if (gap.end - gap.begin < shortest.end - shortest.begin) {
      shortest = gap;
    }
  }
  blocks.insert(shortest);
}

Interval get_interval(const BlockVersion& version) {
  return {version.blocks.first, version.blocks.get_end()};
}

}  // namespace

UnrepairedBlocks::UnrepairedBlocks(StoredReplica& stored)
    : stored_(stored), all_blocks_(get_blocks()) {
  for (const LostVersionRun& run : stored.get_metadata().lost_versions) {
    for (BlockNumber block = run.blocks.first; block < run.blocks.get_end(); ++block) {
      lost_versions_[{block, run.index}] = pass_number_;
    }
  }
}

UnrepairedBlocks::Pin UnrepairedBlocks::add_versions(std::span<const BlockVersion> versions) {
  IntervalSet blocks = get_blocks();
  for (const BlockVersion& version : versions) {
    insert_bounded(blocks, get_interval(version));
    insert_bounded(added_blocks_, get_interval(version));
    highest_index_ = std::max(highest_index_, version.index);
  }
  save_blocks(std::move(blocks));
  if (!pin_) {
    pin_ = std::make_shared<char>();
  }
  return pin_;
}

bool UnrepairedBlocks::is_lost(const BlockVersion& version) const {
  return lost_versions_.contains({version.blocks.first, version.index});
}

bool UnrepairedBlocks::are_all_lost(std::span<const BlockVersion> versions) const {
  return std::ranges::all_of(versions,
                             [&](const BlockVersion& version) { return is_lost(version); });
}

bool UnrepairedBlocks::may_await_repair(std::span<const BlockVersion> corrupt_versions) const {
  bool is_listed = false;
  for (const BlockVersion& version : corrupt_versions) {
    if (is_lost(version)) {
      return false;
    }
    is_listed |= get_blocks().contains(version.blocks.first);
  }
  return is_listed;
}

RepairStatus UnrepairedBlocks::get_status() const {
  if (get_blocks().empty()) {
    return {};
  }
  RepairStatus status = status_;
  status.is_pending |= !added_blocks_.empty();
  return status;
}

LogIndex UnrepairedBlocks::get_highest_pending_index() const {
  if (!get_status().is_pending) {
    return 0;
  }
  return has_unknown_versions_ ? stored_.get_applied_state().head.position.index : highest_index_;
}

void UnrepairedBlocks::start_pass() {
  ++pass_number_;
  found_blocks_ = {};
  pass_status_ = {};
  if (pin_.use_count() <= 1) {
    status_.is_pending |= !std::exchange(added_blocks_, {}).empty();
  }
}

void UnrepairedBlocks::record_unrepaired_version(const BlockVersion& version, bool is_lost_now,
                                                 bool is_doubtful) {
  highest_index_ = std::max(highest_index_, version.index);
  if (is_lost(version) || (is_lost_now && lost_versions_.size() < kMaxLostVersionCount)) {
    count_rare_path<"replication.version_lost">();
    lost_versions_[{version.blocks.first, version.index}] = pass_number_;
  } else {
    count_rare_path<"replication.repair_pending">();
    pass_status_.is_pending = true;
  }
  ++pass_status_.version_count;
  pass_status_.doubtful_version_count += is_doubtful ? 1 : 0;
  if (pass_status_.first_blocks.size() < kMaxReportedBlockCount &&
      !found_blocks_.contains(version.blocks.first)) {
    pass_status_.first_blocks.push_back(version.blocks.first);
  }
  insert_bounded(found_blocks_, get_interval(version));
}

void UnrepairedBlocks::finish_pass(std::vector<MemberId> awaited_member_ids) {
  has_unknown_versions_ = false;
  std::erase_if(lost_versions_, [&](const auto& entry) { return entry.second != pass_number_; });
  status_ = pass_status_;
  if (status_.is_pending) {
    status_.awaited_member_ids = std::move(awaited_member_ids);
  }
  for (const Interval interval : added_blocks_.get_intervals()) {
    insert_bounded(found_blocks_, interval);
  }
  save_blocks(std::exchange(found_blocks_, {}));
}

void UnrepairedBlocks::save_lost_versions() {
  std::vector<LostVersionRun> runs;
  for (const auto& [version, pass_number] : lost_versions_) {
    if (!runs.empty() && runs.back().index == version.index &&
        runs.back().blocks.get_end() == version.block) {
      ++runs.back().blocks.count;
    } else if (runs.size() < kMaxSavedRunCount) {
      runs.push_back({{version.block, 1}, version.index});
    }
  }
  if (runs != stored_.get_metadata().lost_versions) {
    ReplicaMetadata metadata = stored_.get_metadata();
    metadata.lost_versions = std::move(runs);
    stored_.set_metadata(std::move(metadata));
  }
}

void UnrepairedBlocks::save_blocks(IntervalSet blocks) {
  if (blocks == get_blocks()) {
    return;
  }
  for (const Interval interval : blocks.get_intervals()) {
    insert_bounded(all_blocks_, interval);
  }
  ReplicaMetadata metadata = stored_.get_metadata();
  metadata.unrepaired_blocks = std::move(blocks);
  stored_.set_metadata(std::move(metadata));
}

}  // namespace steadydisk
