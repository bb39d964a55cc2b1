#include "volume/writer_order.h"

#include <utility>

#include "base/rare_path.h"

namespace steadydisk {
namespace {

constexpr Duration kRetryInterval = 10ms;
// A later checkpoint covers an earlier one, so the newest can be replaced. The oldest stays, or
// frequent new connections could delay a first mutation without a bound.
constexpr size_t kMaxCheckpointCount = 2;

}  // namespace

WriterOrder::Writer::Writer(WriterOrder& order, EventLoop& loop, Source* source,
                            std::function<void()> on_retry)
    : order_(order),
      sequence_(order.next_sequence_++),
      source_(source),
      on_retry_(std::move(on_retry)),
      retry_timer_(loop) {
  order_.writers_.emplace(sequence_, this);
}

// An open connection may be another client's, so its input is awaited instead of dropped.
void WriterOrder::Writer::follow_older_writers() {
  follows_older_writers_ = true;
  visit_older_writers([this](Writer& older) {
    if (older.source_->is_abandoned()) {
      count_rare_path<"nbd.abandoned_connection">();
      older.source_->close_for_newer_writer("its client has closed it");
    } else if (!older.source_->is_remote()) {
      older.add_checkpoint(sequence_);
    }
  });
}

bool WriterOrder::Writer::has_pending_predecessor() {
  bool is_pending = false;
  if (follows_older_writers_ && !is_mutation_allowed_) {
    visit_older_writers([&](Writer& older) {
      is_pending |= older.poll_checkpoints(sequence_) != InputState::kSubmitted;
    });
  }
  return is_pending;
}

bool WriterOrder::Writer::poll_older_writers() {
  if (follows_older_writers_ && !is_mutation_allowed_) {
    visit_older_writers([this](Writer& older) {
      if (older.poll_checkpoints(sequence_) == InputState::kStalled) {
        older.source_->close_for_newer_writer("it has stalled");
      }
    });
  }
  if (has_pending_predecessor()) {
    if (!retry_timer_.is_pending()) {
      retry_timer_.start(kRetryInterval, on_retry_);
    }
    return false;
  }
  return true;
}

bool WriterOrder::Writer::poll_first_mutation() {
  if (!poll_older_writers()) {
    return false;
  }
  // Waiting for the first mutation lets a tool inspect an export that is in use.
  visit_older_writers([](Writer& older) {
    if (older.source_->is_remote()) {
      older.source_->close_for_newer_writer("it uses TCP");
    }
  });
  is_mutation_allowed_ = true;
  return true;
}

// Visits only writers with a source. `visit` may destroy its argument.
void WriterOrder::Writer::visit_older_writers(const std::function<void(Writer&)>& visit) {
  for (auto entry = order_.writers_.begin(); entry->first != sequence_;) {
    if (Writer& older = *(entry++)->second; older.source_ != nullptr) {
      visit(older);
    }
  }
}

void WriterOrder::Writer::add_checkpoint(uint64_t sequence) {
  poll_checkpoints(sequence);
  if (checkpoints_.size() == kMaxCheckpointCount) {
    checkpoints_.pop_back();
  }
  checkpoints_.push_back({sequence, source_->track_unread_input()});
  poll_checkpoints(sequence);
}

WriterOrder::InputState WriterOrder::Writer::poll_checkpoints(uint64_t sequence) {
  InputState state = InputState::kSubmitted;
  for (size_t count = checkpoints_.size(); count > 0; --count) {
    const Checkpoint& checkpoint = checkpoints_[count - 1];
    const InputState polled = checkpoint.poll_input();
    if (polled == InputState::kSubmitted) {
      submitted_sequence_ = checkpoint.max_sequence;
      checkpoints_.erase(checkpoints_.begin(), checkpoints_.begin() + count);
      break;
    }
    state = checkpoint.max_sequence >= sequence ? polled : state;
  }
  return sequence <= submitted_sequence_ ? InputState::kSubmitted : state;
}

}  // namespace steadydisk
