#include "uring/send_offloader.h"

#include <algorithm>
#include <atomic>
#include <optional>

namespace steadydisk {

// Both threads may run a batch at once. Each call is made by the one that claims its index.
class SendOffloader::Batch {
 public:
  explicit Batch(std::vector<Call> calls) : calls_(std::move(calls)), results_(calls_.size()) {}

  void run_calls() {
    for (size_t index = next_index_++; index < calls_.size(); index = next_index_++) {
      const auto& [descriptor, header] = calls_[index];
      results_[index].sent_bytes =
          std::max<ssize_t>(sendmsg(descriptor, header, MSG_NOSIGNAL | MSG_DONTWAIT), 0);
      results_[index].is_ready.store(true, std::memory_order_release);
    }
  }
  std::optional<size_t> find_sent_bytes(size_t index) const {
    return results_[index].is_ready ? std::optional(results_[index].sent_bytes) : std::nullopt;
  }

 private:
  struct CallResult {
    std::atomic<bool> is_ready = false;
    size_t sent_bytes = 0;
  };

  std::vector<Call> calls_;
  std::vector<CallResult> results_;
  std::atomic<size_t> next_index_ = 0;
};

void SendOffloader::submit_send(int descriptor, const msghdr& header, Callback<size_t> on_sent) {
  if (unposted_calls_.empty()) {
    loop_.defer(lifetime_.bind([this] { post_batch(); }));
  }
  unposted_calls_.push_back({descriptor, &header});
  unposted_callbacks_.push_back(std::move(on_sent));
}

void SendOffloader::post_batch() {
  auto batch = std::make_shared<Batch>(std::exchange(unposted_calls_, {}));
  posted_batches_.push_back({batch, std::exchange(unposted_callbacks_, {}), loop_.get_time()});
  thread_loop_.post([&loop = loop_, batch = std::move(batch),
                     on_done = lifetime_.bind([this] { deliver_results(); })]() mutable {
    batch->run_calls();
    loop.post(std::move(on_done));
  });
  if (!timer_.is_pending()) {
    timer_.start(kStartTimeout, [this] { run_overdue_batches(); });
  }
}

void SendOffloader::run_overdue_batches() {
  for (const PostedBatch& posted : posted_batches_) {
    if (const Duration delay = posted.post_time + kStartTimeout - loop_.get_time(); delay > 0s) {
      timer_.start(delay, [this] { run_overdue_batches(); });
      break;
    }
    posted.batch->run_calls();
  }
  deliver_results();
}

void SendOffloader::deliver_results() {
  for (PostedBatch& posted : posted_batches_) {
    for (size_t index = 0; index < posted.callbacks.size(); ++index) {
      const std::optional<size_t> sent_bytes = posted.batch->find_sent_bytes(index);
      if (sent_bytes && posted.callbacks[index]) {
        ++posted.delivered_count;
        std::exchange(posted.callbacks[index], nullptr)(*sent_bytes);
      }
    }
  }
  std::erase_if(posted_batches_, [](const PostedBatch& posted) {
    return posted.delivered_count == posted.callbacks.size();
  });
}

}  // namespace steadydisk
