#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <list>
#include <optional>

#include "gateway/group/loop_messages.h"
#include "io/mailbox.h"

namespace steadydisk {

class RemoteGroup;
class RequestLoop;

// The control loop's end of the channel to one RequestLoop. It batches commands, and owns each
// operation and its Buffer until that loop has returned it, so no reference count crosses threads.
class LoopLink {
 public:
  struct Read : RemoteRead {
    Buffer buffer;            // Empty if the read has a sink.
    Callback<Read&> on_done;  // Null once the read is cancelled.
    std::list<Read>::iterator position;
  };
  struct Commit : RemoteCommit {
    std::list<Commit>::iterator position;
  };

  explicit LoopLink(EventLoop& control_loop) : control_loop_(control_loop) {}

  // For the construction of the RequestLoop, which must be destroyed before this link.
  LoopProgress& get_progress() { return progress_; }
  Callback<std::vector<LoopEvent>> make_event_sender() const;
  void set_mailbox(Mailbox<RequestLoop> mailbox) { mailbox_ = std::move(mailbox); }

  // The group receives its events until remove_group(). It must send a GroupUpdate first.
  RemoteGroupId add_group(RemoteGroup& group);
  void remove_group(RemoteGroupId id);
  bool has_groups() const { return !groups_.empty(); }

  // False while the loop is stalled, or holds too much memory for reads.
  bool is_available();
  // The caller fills in the result, and passes it to send_command().
  Read& create_read(BlockRange blocks, ReadDestination destination);
  Commit& create_commit(Buffer data);
  void send_command(LoopCommand command);
  // Gives each group with a pending commit the control loop's newest placement and tickets.
  void update_waiting_groups();

 private:
  // Of a commit, until the loop has executed the batch, and so copied it.
  struct Payload {
    uint64_t batch_number;
    Buffer data;
  };

  void flush_commands();
  void release_executed_batches();
  RemoteGroup* find_group(RemoteGroupId id) const;
  void handle_event(RemoteRead* operation);
  void handle_event(RemoteCommit* operation);
  void handle_event(const GroupReadiness& readiness);
  void handle_event(const MissingWatermark& missing);

  EventLoop& control_loop_;
  std::optional<Mailbox<RequestLoop>> mailbox_;
  absl::flat_hash_map<RemoteGroupId, RemoteGroup*> groups_;
  RemoteGroupId last_remote_group_id_ = 0;
  std::list<Read> reads_;
  size_t read_bytes_ = 0;
  std::list<Commit> commits_;
  std::deque<Payload> payloads_;
  std::vector<LoopCommand> commands_;
  bool is_flush_scheduled_ = false;
  uint64_t posted_batch_count_ = 0;
  std::deque<Instant> post_times_;  // Of the last batches, which may not have been executed.
  Lifetime lifetime_;
  Mailbox<LoopLink>::Registration registration_{control_loop_, *this};
  LoopProgress progress_;
};

}  // namespace steadydisk
