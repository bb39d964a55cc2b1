#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_set.h>

#include <deque>
#include <list>
#include <set>

#include "gateway/group/group_read.h"
#include "gateway/group/loop_messages.h"

namespace steadydisk {

// Executes reads and commits for the control loop, on another thread, with its own connections,
// TLS and failure detector. It decides no order, and holds no state that outlives an operation
// and that the control loop lacks.
class RequestLoop {
 public:
  // `on_events` runs on this thread. `progress` must outlive the loop.
  RequestLoop(Runtime runtime, ClusterId cluster_id, LoopProgress& progress,
              Callback<std::vector<LoopEvent>> on_events);

  void execute_batch(const std::vector<LoopCommand>& commands);
  NodePool& get_pool() { return context_.pool; }
  GatewayMetrics& get_metrics() { return metrics_; }

 private:
  struct Group final : GroupClient::Owner {
    Group(RequestLoop& owner, GroupId group_id)
        : loop(owner), client(owner.context_, *this, group_id) {}

    void handle_fence_commit() override {}  // The control loop commits all fences.
    void handle_newer_attachment(AttachmentEpoch attachment) override;

    RequestLoop& loop;
    GroupClient client;
    uint64_t ticket_holder_id = loop.context_.pool.get_tickets().allocate_holder_id();
    std::vector<AccessTicket> tickets;
    std::vector<Member> placement;
    std::deque<RemoteCommit*> commits;  // Pending, oldest first.
  };
  struct PendingRead {
    PendingRead(RemoteRead& remote_read, Group& owner) : operation(remote_read), group(owner) {}

    RemoteRead& operation;
    Group& group;
    std::optional<GroupRead> read;
  };

  void execute_command(RemoteRead* operation);
  void execute_command(RemoteCommit* operation);
  void execute_command(const std::unique_ptr<GroupUpdate>& update);
  void execute_command(const GroupCancellation& cancellation);
  Group& import_positions(const RemoteOperation& operation);
  static void export_positions(Group& group, RemoteOperation& operation);
  void replace_tickets(Group& group, const std::vector<AccessTicket>& tickets);
  void finish_read(std::list<PendingRead>::iterator pending, const Result<ReadReply>& reply);
  void return_reads(absl::FunctionRef<bool(const PendingRead&)> is_selected);
  void finish_commit(Group& group, const CommitReply& reply, const Result<>& result);
  void return_commits(Group& group, RemoteCommit::Outcome outcome);
  bool is_connected(Group& group);
  void report_ready_groups();
  void schedule_check();
  void send_event(LoopEvent event);
  void flush_events();

  EventLoop& loop_;
  LoopProgress& progress_;
  Callback<std::vector<LoopEvent>> on_events_;
  GatewayMetrics metrics_{loop_};
  GatewayContext context_;
  absl::btree_map<RemoteGroupId, std::unique_ptr<Group>> groups_;
  std::set<RemoteGroupId> unready_group_ids_;
  absl::flat_hash_set<NodeId> answered_node_ids_;
  std::list<PendingRead> reads_;
  std::vector<LoopEvent> events_;
  bool is_flush_scheduled_ = false;
  Timer check_timer_{loop_};
  Lifetime lifetime_;
};

}  // namespace steadydisk
