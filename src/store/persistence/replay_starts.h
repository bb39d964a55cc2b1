#pragma once

#include <deque>
#include <limits>
#include <optional>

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
class ReplayStarts {
 public:
  // `mark` is the progress before the checkpoint that starts at `position`.
  void add_checkpoint(uint64_t position, PassMark mark) {
    if (!checkpoints_.empty() && checkpoints_.back().mark == mark) {
      checkpoints_.pop_back();
    }
    checkpoints_.push_back({position, mark});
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
    }
    return position;
  }

 private:
  struct Checkpoint {
    uint64_t position;
    PassMark mark;
  };

  std::deque<Checkpoint> checkpoints_;
};

}  // namespace steadydisk
