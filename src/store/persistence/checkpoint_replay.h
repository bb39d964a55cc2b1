#pragma once

#include <array>
#include <deque>

#include "store/persistence/checkpoint_format.h"
#include "store/persistence/checkpoint_space.h"
#include "store/persistence/page_rebuilder.h"
#include "store/persistence/replay_starts.h"

namespace steadydisk {

// Replays the checkpoint log in windows, and reads the next window meanwhile. A replay is bound by
// cache misses and page faults, so each stage of a window runs as parallel tasks. Replicas are
// independent: each belongs to one shard, which applies its changes in log order.
class CheckpointReplay {
 public:
  // Moves the result into `state` only if the whole log is correct. `on_done` may destroy this
  // object, and must do so after an error. `rebuilt_pages` replace those of the device.
  // `on_release` runs on several threads, and its target must outlive the replay.
  CheckpointReplay(EventLoop& loop, StoreDevice& device, const CheckpointSpace& space,
                   const Superblock& superblock, RebuiltPages rebuilt_pages, StoreState& state,
                   ReleaseObserver on_release, Callback<Result<ReplayStarts>> on_done);

  // An estimate of the most memory that a replay needs beside the state.
  static uint64_t get_max_memory_bytes(const Geometry& geometry);

 private:
  // A prime, because the member ids of a node may share a factor.
  static constexpr size_t kShardCount = 61;

  using Bytes = std::span<const std::byte>;
  struct Window {
    Buffer pages;
    size_t pending_read_count = 0;
  };
  // Consecutive frames, which one task splits into changes.
  struct Section {
    std::vector<Bytes> frames;
    std::array<std::vector<Bytes>, kShardCount> changes;
  };

  void read_window(const Buffer& memory);
  // The stages of a window, in order.
  void start_window();
  void copy_payloads(const std::vector<size_t>& payload_offsets);
  void split_frames();
  void apply_changes();
  void finish_window();
  // Calls `on_done` unless a task returns false, which is reported as `problem`.
  void run_tasks(size_t task_count, std::function<bool(size_t)> task, std::string_view problem,
                 Callback<> on_done);
  void record_replay_starts(Bytes pages);
  void report_corruption(std::string_view problem);
  void finish_replay(Result<ReplayStarts> result);

  EventLoop& loop_;
  StoreDevice& device_;
  const CheckpointSpace& space_;
  const Superblock superblock_;
  const BlockRing ring_;
  const RebuiltPages rebuilt_pages_;
  StoreState& state_;
  ReleaseObserver on_release_;
  Callback<Result<ReplayStarts>> on_done_;

  uint64_t read_position_;
  uint64_t position_;  // Of the first window.
  std::deque<Window> windows_;
  bool is_window_started_ = false;
  PageChain chain_;
  ReplayStarts replay_starts_;
  std::vector<std::byte> payload_;  // The rest of the previous window, then this window's.
  size_t payload_size_ = 0;
  size_t parsed_size_ = 0;
  std::vector<Section> sections_;
  std::array<StoreState, kShardCount> shards_;
  Lifetime lifetime_;
  std::shared_ptr<void> tasks_;  // Last, because they use the other members.
};

}  // namespace steadydisk
