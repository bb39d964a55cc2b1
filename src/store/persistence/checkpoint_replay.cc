#include "store/persistence/checkpoint_replay.h"

#include <atomic>

namespace steadydisk {
namespace {

// A window holds the images of several replicas, so that several shards have work.
constexpr uint64_t kMaxWindowPages = 32768;
// The images of a paged store are smaller, and faulting in larger windows would delay its start.
constexpr uint64_t kMaxPagedWindowPages = 8192;
constexpr uint64_t kMinWindowsPerRing = 16;
constexpr size_t kWindowCount = 2;
constexpr uint64_t kPagesPerRead = 256;
constexpr size_t kPagesPerTask = 256;

uint64_t get_max_window_pages(const BlockRing& ring) {
  return std::min(ring.block_count / kMinWindowsPerRing, kMaxWindowPages);
}

MemberId get_member_id(const Change& change) {
  return std::visit(
      [](const auto& alternative) -> MemberId {
        if constexpr (requires { alternative.member_id; }) {
          return alternative.member_id;
        } else if constexpr (requires { alternative.map; }) {
          return alternative.map.member_id;
        }
        return 0;
      },
      change);
}

}  // namespace

CheckpointReplay::CheckpointReplay(EventLoop& loop, StoreDevice& device,
                                   const CheckpointSpace& space, const Superblock& superblock,
                                   RebuiltPages rebuilt_pages, StoreState& state,
                                   ReleaseObserver on_release,
                                   Callback<Result<ReplayStarts>> on_done)
    : loop_(loop),
      device_(device),
      space_(space),
      superblock_(superblock),
      ring_(Geometry(superblock.block_count).checkpoint_log),
      rebuilt_pages_(std::move(rebuilt_pages)),
      state_(state),
      on_release_(on_release),
      on_done_(std::move(on_done)),
      read_position_(superblock.log_start),
      position_(superblock.log_start) {
  state_.set_format_version(superblock.format_version);
  for (StoreState& shard : shards_) {
    shard.set_format_version(superblock.format_version);
  }
  const uint64_t page_count =
      std::min({get_max_window_pages(ring_), superblock.log_end - superblock.log_start,
                superblock.log_split_position ? kMaxPagedWindowPages : kMaxWindowPages});
  for (size_t count = 0; count < kWindowCount; ++count) {
    read_window(Buffer::allocate(page_count * kBlockSize));
  }
  device_.defer_callback(lifetime_.bind([this] { start_window(); }));
}

uint64_t CheckpointReplay::get_max_memory_bytes(const Geometry& geometry) {
  // `payload_` takes two windows while it grows, and `sections_` less than one.
  return (kWindowCount + 3) * get_max_window_pages(geometry.checkpoint_log) * kBlockSize;
}

void CheckpointReplay::read_window(const Buffer& memory) {
  const uint64_t start = read_position_;
  const uint64_t end = std::min(superblock_.log_end, start + memory.size() / kBlockSize);
  Window& window = windows_.emplace_back(Window{memory.get_slice(0, (end - start) * kBlockSize)});
  while (read_position_ < end) {
    // The block of a rebuilt page may be unreadable.
    const auto rebuilt = rebuilt_pages_.lower_bound(read_position_);
    const uint64_t read_end = rebuilt == rebuilt_pages_.end() ? end : std::min(end, rebuilt->first);
    if (read_position_ == read_end) {
      std::ranges::copy(rebuilt->second.get_bytes(),
                        memory.data() + (read_position_++ - start) * kBlockSize);
      continue;
    }
    const PageRun run =
        space_.locate_pages(read_position_, std::min(kPagesPerRead, read_end - read_position_));
    const uint64_t count = run.block_count;
    ++window.pending_read_count;
    device_.read_blocks(run.first_block,
                        memory.get_slice((read_position_ - start) * kBlockSize, count * kBlockSize),
                        IoClass::kBackground,
                        lifetime_.bind([this, &window](const Result<>& result) {
                          --window.pending_read_count;
                          result ? start_window()
                                 : finish_replay(make_error(result.error().code,
                                                            "the checkpoint log is unreadable: {}",
                                                            result.error().message));
                        }));
    read_position_ += count;
  }
}

void CheckpointReplay::start_window() {
  if (windows_.front().pending_read_count > 0 || std::exchange(is_window_started_, true)) {
    return;
  }
  std::vector<size_t> payload_offsets;
  for (Bytes pages = windows_.front().pages.get_bytes(); !pages.empty();
       pages = pages.subspan(kBlockSize)) {
    const CheckpointPage page(pages.first(kBlockSize));
    if (!chain_.append_page(page)) {
      report_corruption("has a damaged page");
      return;
    }
    payload_offsets.push_back(payload_size_);
    payload_size_ += page.get_payload().size();
  }
  payload_.resize(std::max(payload_.size(), payload_size_));
  copy_payloads(payload_offsets);
}

void CheckpointReplay::copy_payloads(const std::vector<size_t>& payload_offsets) {
  const auto copy_pages = [this, payload_offsets,
                           pages = windows_.front().pages.get_bytes()](size_t task_index) {
    // The longest task starts first.
    if (task_index == 0) {
      record_replay_starts(pages);
      return true;
    }
    const size_t end = std::min(payload_offsets.size(), task_index * kPagesPerTask);
    for (size_t number = (task_index - 1) * kPagesPerTask; number < end; ++number) {
      const CheckpointPage page(pages.subspan(number * kBlockSize, kBlockSize));
      if (!page.is_intact()) {
        return false;
      }
      std::ranges::copy(page.get_payload(), payload_.data() + payload_offsets[number]);
    }
    return true;
  };
  run_tasks(1 + (payload_offsets.size() + kPagesPerTask - 1) / kPagesPerTask, copy_pages,
            "has a damaged page", [this] {
              read_window(windows_.front().pages);
              split_frames();
            });
}

void CheckpointReplay::record_replay_starts(Bytes pages) {
  for (uint64_t position = position_; !pages.empty();
       pages = pages.subspan(kBlockSize), ++position) {
    const Bytes page = pages.first(kBlockSize);
    if (const std::optional<PassMark> mark = CheckpointPage(page).get_start_mark()) {
      replay_starts_.add_checkpoint(position, *mark);
    }
    replay_starts_.add_pages(position, page);
  }
}

void CheckpointReplay::split_frames() {
  sections_.clear();
  Bytes rest(payload_.data(), payload_size_);
  size_t section_size = 0;
  FrameSize size = 0;
  while (Decoder(rest).decode(size) && size <= rest.size() - sizeof(size)) {
    if (sections_.empty() || section_size >= kPagesPerTask * kBlockSize) {
      sections_.emplace_back();
      section_size = 0;
    }
    sections_.back().frames.push_back(rest.subspan(sizeof(size), size));
    section_size += size;
    rest = rest.subspan(sizeof(size) + size);
  }
  parsed_size_ = payload_size_ - rest.size();

  const auto split_section = [this](size_t section_index) {
    Section& section = sections_[section_index];
    Change change;
    for (Bytes frame : section.frames) {
      for (Decoder decoder(frame); !frame.empty();
           frame = frame.last(decoder.get_remaining_size())) {
        if (!decoder.decode(change)) {
          return false;
        }
        section.changes[get_member_id(change) % kShardCount].push_back(
            frame.first(frame.size() - decoder.get_remaining_size()));
      }
    }
    return true;
  };
  run_tasks(sections_.size(), split_section, "has a malformed change", [this] { apply_changes(); });
}

void CheckpointReplay::apply_changes() {
  const auto apply_shard = [this](size_t shard_index) {
    const PoolThreadCache pool_cache;
    return std::ranges::all_of(sections_, [&](const Section& section) {
      return std::ranges::all_of(section.changes[shard_index], [&](Bytes change) {
        return shards_[shard_index].replay_changes(change, on_release_);
      });
    });
  };
  run_tasks(kShardCount, apply_shard, "has an inapplicable change", [this] { finish_window(); });
}

void CheckpointReplay::finish_window() {
  position_ += windows_.front().pages.size() / kBlockSize;
  windows_.pop_front();
  payload_size_ -= parsed_size_;
  if (parsed_size_ > 0) {
    std::copy_n(payload_.data() + parsed_size_, payload_size_, payload_.data());
  }
  if (position_ < superblock_.log_end) {
    is_window_started_ = false;
    start_window();
  } else if (payload_size_ > 0 || !chain_.ends_with(superblock_.last_page_hash)) {
    report_corruption("does not end as the superblock states");
  } else {
    for (StoreState& shard : shards_) {
      if (!state_.merge_shard(std::move(shard))) {
        report_corruption("gives two members one map id");
        return;
      }
    }
    finish_replay(std::move(replay_starts_));
  }
}

void CheckpointReplay::run_tasks(size_t task_count, std::function<bool(size_t)> task,
                                 std::string_view problem, Callback<> on_done) {
  const auto has_failed = std::make_shared<std::atomic<bool>>();
  tasks_ = loop_.start_tasks(
      task_count,
      [task = std::move(task), has_failed](size_t index) {
        if (!task(index)) {
          *has_failed = true;
        }
      },
      device_.bind_callback([this, has_failed, problem, on_done = std::move(on_done)]() mutable {
        *has_failed ? report_corruption(problem) : on_done();
      }));
}

void CheckpointReplay::report_corruption(std::string_view problem) {
  finish_replay(make_error(ErrorCode::kCorruption,
                           "the checkpoint log {} in the window at position={} (log_end={})",
                           problem, position_, superblock_.log_end));
}

void CheckpointReplay::finish_replay(Result<ReplayStarts> result) {
  std::exchange(on_done_, nullptr)(std::move(result));
}

}  // namespace steadydisk
