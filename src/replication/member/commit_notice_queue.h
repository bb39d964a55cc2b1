#pragma once

#include <absl/container/flat_hash_map.h>

#include <list>

#include "io/event_loop.h"
#include "wire/message.h"

namespace steadydisk {

// The commit notices from one node to another. A notice waits for a packet that leaves anyway, and
// is not answered: the queue sends it again if its connection is lost.
class CommitNoticeQueue {
 public:
  // Returns false if it has dropped the notice.
  using Sender = absl::AnyInvocable<bool(const AppendRequest&)>;

  CommitNoticeQueue(EventLoop& loop, Sender send) : loop_(loop), send_(std::move(send)) {}

  // Replaces the receiver's earlier notice. With a `max_delay` of zero, it sends inside the call.
  void add_notice(const AppendRequest& request, Duration max_delay);
  // Call before sending `message`. An AppendRequest or InstallRequest replaces its receiver's
  // notice, which could otherwise switch the backup back to a stale stream_id.
  void remove_replaced_notice(const Message& message);
  // Call when another message is about to leave on the same connection.
  void piggyback_notices();
  void handle_connection_loss();
  // Starts loading what the next request uses into the cache, if there are few notices.
  void prefetch_notices() const;

 private:
  struct Notice {
    AppendRequest request;
    Instant time;  // Of the last add_notice() or send.
    bool is_sent = false;
  };
  using NoticeList = std::list<Notice>;

  void remove_notice(MemberId receiver_id);
  // Sends a bounded number of the notices that were added at or before `time`.
  bool send_notices(Instant time);
  bool send_notice(NoticeList::iterator notice, Instant now);
  void schedule_flush(Duration delay);

  EventLoop& loop_;
  Sender send_;
  // Both are ordered by time.
  NoticeList unsent_notices_;
  NoticeList sent_notices_;
  absl::flat_hash_map<MemberId, NoticeList::iterator> notices_by_receiver_;
  Timer flush_timer_{loop_};
  Instant flush_time_;
};

}  // namespace steadydisk
