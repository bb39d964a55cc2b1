#include "replication/member/commit_notice_queue.h"

#include "base/prefetch.h"
#include "base/rare_path.h"

namespace steadydisk {
namespace {

// A busy group's next entry usually makes a younger notice unnecessary.
constexpr Duration kMinPiggybackAge = 100ms;
// Twice the time after which a socket with unacknowledged bytes is closed.
constexpr Duration kRetentionTime = 60s;
constexpr Duration kRetryDelay = 500ms;
// These bound the time that one iteration spends on notices, at both nodes.
constexpr int kMaxBatchSize = 32;
constexpr Duration kBatchInterval = 1ms;

}  // namespace

void CommitNoticeQueue::add_notice(const AppendRequest& request, Duration max_delay) {
  const auto [entry, is_new] = notices_by_receiver_.try_emplace(request.header.receiver_id);
  NoticeList::iterator& notice = entry->second;
  if (is_new) {
    notice = unsent_notices_.emplace(unsent_notices_.end());
  } else {
    unsent_notices_.splice(unsent_notices_.end(), notice->is_sent ? sent_notices_ : unsent_notices_,
                           notice);
  }
  *notice = {request, loop_.get_time()};
  if (max_delay > 0ns || !send_notice(notice, notice->time)) {
    schedule_flush(max_delay);
  }
}

void CommitNoticeQueue::remove_replaced_notice(const Message& message) {
  if (const auto* append = std::get_if<AppendRequest>(&message)) {
    remove_notice(append->header.receiver_id);
  } else if (const auto* install = std::get_if<InstallRequest>(&message)) {
    remove_notice(install->header.receiver_id);
  }
}

void CommitNoticeQueue::remove_notice(MemberId receiver_id) {
  if (const auto entry = notices_by_receiver_.extract(receiver_id)) {
    (entry.mapped()->is_sent ? sent_notices_ : unsent_notices_).erase(entry.mapped());
    if (unsent_notices_.empty()) {
      flush_timer_.cancel();
    }
  }
}

void CommitNoticeQueue::piggyback_notices() {
  if (!unsent_notices_.empty()) {
    send_notices(loop_.get_time() - kMinPiggybackAge);
  }
}

void CommitNoticeQueue::handle_connection_loss() {
  if (sent_notices_.empty()) {
    return;
  }
  count_rare_path<"node.commit_notices_repeated">();
  for (Notice& notice : sent_notices_) {
    notice.is_sent = false;
  }
  unsent_notices_.splice(unsent_notices_.begin(), sent_notices_);
  schedule_flush(kRetryDelay);
}

void CommitNoticeQueue::prefetch_notices() const {
  notices_by_receiver_.prefetch(0);
  for (const NoticeList* notices : {&unsent_notices_, &sent_notices_}) {
    if (!notices->empty()) {
      prefetch_object(notices->front());
      prefetch_object(notices->back());
    }
  }
}

bool CommitNoticeQueue::send_notices(Instant time) {
  for (int count = 0;
       count < kMaxBatchSize && !unsent_notices_.empty() && unsent_notices_.front().time <= time;
       ++count) {
    if (!send_notice(unsent_notices_.begin(), loop_.get_time())) {
      return false;
    }
  }
  return true;
}

bool CommitNoticeQueue::send_notice(NoticeList::iterator notice, Instant now) {
  if (!send_(notice->request)) {
    return false;
  }
  notice->time = now;
  notice->is_sent = true;
  sent_notices_.splice(sent_notices_.end(), unsent_notices_, notice);
  // One removal for each addition bounds the list.
  if (sent_notices_.front().time < now - kRetentionTime) {
    remove_notice(sent_notices_.front().request.header.receiver_id);
  }
  if (unsent_notices_.empty()) {
    flush_timer_.cancel();
  }
  return true;
}

void CommitNoticeQueue::schedule_flush(Duration delay) {
  const Instant time = loop_.get_time() + delay;
  if (flush_timer_.is_pending() && flush_time_ <= time) {
    return;
  }
  flush_time_ = time;
  flush_timer_.start(delay, [this] {
    const bool is_connected = send_notices(Instant::max());
    if (!unsent_notices_.empty()) {
      schedule_flush(is_connected ? kBatchInterval : kRetryDelay);
    }
  });
}

}  // namespace steadydisk
