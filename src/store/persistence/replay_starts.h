#pragma once

#include <limits>
#include <list>
#include <optional>

#include "store/persistence/log_parity.h"
#include "store/versions/store_state.h"

namespace steadydisk {

// The progress of the passes, by whole replicas.
struct PassMark {
  static constexpr MemberId kPassComplete = std::numeric_limits<MemberId>::max();

  static PassMark make_from_cursor(const PassCursor& cursor) {
    return {cursor.pass_number, cursor.is_active ? cursor.member_id : kPassComplete};
  }
  auto operator<=>(const PassMark&) const = default;

  uint64_t pass_number = 0;
  MemberId member_id = 0;  // The pass has finished the lower ids, and has not begun the higher.
};

// The checkpoints at which a replay may start in the future. One may start at a checkpoint once
// every replica has a complete image after it: that is when the next pass has finished the replica
// that was in progress there. A restart therefore reads one pass and one replica.
//
// It also keeps the parity of the log from its current start, without reading a released page
// again: that is the XOR of the running parities at the start and at the end.
class ReplayStarts {
 public:
  // `mark` is the progress before the checkpoint that starts at `position`.
  void add_checkpoint(uint64_t position, PassMark mark) {
    if (!checkpoints_.empty() && checkpoints_.back().mark == mark) {
      checkpoints_.pop_back();
    }
    checkpoints_.push_back({position, mark, end_parity_});
    if (checkpoints_.size() > kMaxCheckpointCount) {
      drop_closest_checkpoint();
    }
  }
  // Call it for all pages in log order, each after the add_checkpoint() of its checkpoint.
  void add_pages(uint64_t position, std::span<const std::byte> pages) {
    end_parity_.xor_pages(position, pages);
  }
  // Of the added pages from the last result of advance_start(), or of all if there was none.
  LogParity get_parity() const {
    LogParity parity = end_parity_;
    parity.xor_pages(0, start_parity_.get_bytes());
    return parity;
  }

  // The latest start that a log ending at `cursor` newly permits.
  std::optional<uint64_t> advance_start(const PassCursor& cursor) {
    const PassMark end_mark = PassMark::make_from_cursor(cursor);
    std::optional<uint64_t> position;
    for (; !checkpoints_.empty(); checkpoints_.pop_front()) {
      const PassMark& mark = checkpoints_.front().mark;
      const PassMark next_pass_mark{mark.pass_number + 1, mark.member_id};
      if (next_pass_mark > end_mark || (next_pass_mark == end_mark && cursor.is_active)) {
        break;
      }
      position = checkpoints_.front().position;
      start_parity_ = checkpoints_.front().parity;
    }
    return position;
  }

 private:
  // Bounds the parities to 4 MiB. The dropped starts lengthen the log by less than 1%.
  static constexpr size_t kMaxCheckpointCount = 256;

  struct Checkpoint {
    uint64_t position;
    PassMark mark;
    LogParity parity;  // Of the added pages before `position`.
  };

  // Drops the one whose two neighbors are closest to each other.
  void drop_closest_checkpoint() {
    const auto get_distance = [](auto checkpoint) {
      return std::next(checkpoint)->position - std::prev(checkpoint)->position;
    };
    auto closest = std::next(checkpoints_.begin());
    for (auto other = closest; std::next(other) != checkpoints_.end(); ++other) {
      closest = get_distance(other) < get_distance(closest) ? other : closest;
    }
    checkpoints_.erase(closest);
  }

  std::list<Checkpoint> checkpoints_;
  LogParity start_parity_;
  LogParity end_parity_;
};

}  // namespace steadydisk
