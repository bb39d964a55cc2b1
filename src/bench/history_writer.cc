#include "bench/history_writer.h"

#include <algorithm>

#include "bench/harness/host.h"
#include "bench/load/traffic.h"
#include "sched/paced_scheduler.h"
#include "store/block_store.h"
#include "uring/file_device.h"
#include "uring/process_runtime.h"

namespace steadydisk::bench {
namespace {

constexpr uint32_t kBlocksPerPage = kDefaultRequestBytes / kBlockSize;
constexpr size_t kPagesPerMerge = kMaxTransferBlocks / kBlocksPerPage;
constexpr size_t kMergesPerSync = 64;

// The first block of each page that gets generated versions.
std::vector<BlockNumber> list_pages(const GroupHistory& history) {
  std::vector<BlockNumber> pages;
  const uint64_t block_count =
      history.layout.get_group_size(history.volume_bytes, history.group_index) / kBlockSize;
  for (BlockNumber block = 0; block < block_count; block += kBlocksPerPage) {
    const uint64_t offset =
        history.layout.get_volume_block({history.group_index, block}) * kBlockSize;
    if (offset % kExtentSize >= history.skipped_bytes) {
      pages.push_back(block);
    }
  }
  return pages;
}

// In random order, with the skew of the default traffic.
std::vector<BlockNumber> draw_rewritten_pages(const std::vector<BlockNumber>& pages,
                                              Random& random) {
  constexpr double kHotChance = kNightlyRewriteFraction * kHotRequestFraction * kBlocksPerHotBlock;
  constexpr double kColdChance = kNightlyRewriteFraction * (1 - kHotRequestFraction) *
                                 kBlocksPerHotBlock / (kBlocksPerHotBlock - 1);
  std::vector<BlockNumber> rewritten;
  for (const BlockNumber page : pages) {
    const bool is_hot = page / kBlocksPerPage % kBlocksPerHotBlock == 0;
    if (random.draw_chance(is_hot ? kHotChance : kColdChance)) {
      rewritten.push_back(page);
    }
  }
  std::ranges::shuffle(rewritten, random.get_engine());
  return rewritten;
}

class HistoryWriter {
 public:
  HistoryWriter(UringEventLoop& loop, Device& device)
      : loop_(loop), runtime_(loop), scheduler_(loop, {.mode = PacingMode::kUnpaced}) {
    const auto opening =
        open_block_store(runtime_.get_runtime(), device, scheduler_,
                         {.on_failure = [this](const Error& error) { record_error(error); },
                          .format_if_blank = false},
                         [this](Result<std::unique_ptr<BlockStore>> store) {
                           if (store) {
                             store_ = std::move(*store);
                             loop_.stop();
                           } else {
                             record_error(store.error());
                           }
                         });
    loop_.run();
  }

  Result<> write_groups(const std::map<GroupId, GroupHistory>& histories) {
    for (StoredReplica* replica :
         store_ ? store_->list_replicas() : std::vector<StoredReplica*>()) {
      if (const auto history = histories.find(replica->get_group_id());
          history != histories.end() && !replica->get_metadata().is_spare) {
        write_group(*replica, history->second);
      }
    }
    return result_;
  }

 private:
  void write_group(StoredReplica& replica, const GroupHistory& history) {
    const std::vector<SnapshotCut> cuts = replica.get_applied_state().snapshots;
    if (cuts.size() < history.night_count || !replica.get_metadata().gaps.empty()) {
      result_ = make_error(ErrorCode::kFailedPrecondition,
                           "member_id={} is incomplete, so its history cannot be generated",
                           replica.get_member_id());
      return;
    }
    const std::vector<BlockNumber> pages = list_pages(history);
    // Index 1 is a clone's.
    write_pages(replica, pages, cuts.empty() ? kBaseIndex + 1 : cuts.front().index);
    Random random(replica.get_group_id());
    for (size_t night = 0; night < history.night_count; ++night) {
      write_pages(replica, draw_rewritten_pages(pages, random), cuts.at(night).index + 1);
    }
  }

  void write_pages(StoredReplica& replica, std::vector<BlockNumber> pages, LogIndex index) {
    for (std::span rest(pages); !rest.empty() && result_;) {
      for (; !rest.empty() && pending_count_ < kMergesPerSync; ++pending_count_) {
        const std::span part = rest.first(std::min(rest.size(), kPagesPerMerge));
        rest = rest.subspan(part.size());
        std::ranges::sort(part);
        replica.merge_versions(make_batch(part, index), /*is_repair=*/false,
                               [this](const Result<>& result) { finish_merge(result); });
      }
      loop_.run();
      if (is_interrupted()) {
        result_ = make_error(ErrorCode::kUnavailable, "interrupted by a signal");
      }
    }
  }

  VersionBatch make_batch(std::span<const BlockNumber> pages, LogIndex index) const {
    VersionBatch batch{.data = zeros_.get_slice(0, pages.size() * kDefaultRequestBytes)};
    for (const BlockNumber page : pages) {
      for (BlockNumber block = page; block < page + kBlocksPerPage; ++block) {
        batch.versions.push_back({{block, 1}, index, false, checksum_});
      }
    }
    return batch;
  }

  void finish_merge(const Result<>& result) {
    if (!result) {
      record_error(result.error());
    } else if (--pending_count_ == 0) {
      store_->sync([this] { loop_.stop(); });
    }
  }

  void record_error(const Error& error) {
    result_ = tl::unexpected(error);
    loop_.stop();
  }

  UringEventLoop& loop_;
  ProcessRuntime runtime_;
  PacedScheduler scheduler_;
  std::unique_ptr<BlockStore> store_;
  const Buffer zeros_ = Buffer::allocate_zeroed(size_t{kMaxTransferBlocks} * kBlockSize);
  const Checksum checksum_ = compute_checksum(zeros_.get_bytes().first(kBlockSize));
  size_t pending_count_ = 0;
  Result<> result_;
};

}  // namespace

Result<> write_history(const std::filesystem::path& path,
                       const std::map<GroupId, GroupHistory>& histories) {
  return UringEventLoop::create().and_then([&](const std::unique_ptr<UringEventLoop>& loop) {
    return FileDevice::open(*loop, path).and_then([&](const std::unique_ptr<FileDevice>& device) {
      return HistoryWriter(*loop, *device).write_groups(histories);
    });
  });
}

}  // namespace steadydisk::bench
