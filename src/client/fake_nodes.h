#pragma once

#include <algorithm>
#include <functional>
#include <list>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "simio/simulated_network.h"
#include "simio/simulated_process.h"
#include "wire/channel.h"

// For tests only.
namespace steadydisk {

// A simulated process that passes every message on "NAME:1" to a function.
class FakeServer {
 public:
  using Handler = std::function<void(Channel&, Message&&)>;

  // Each new connection gets `greeting`, if it is set.
  FakeServer(SimulatedWorld& world, const std::string& name, Handler handler,
             std::optional<Message> greeting = std::nullopt)
      : process_(world, name), handler_(std::move(handler)), greeting_(std::move(greeting)) {
    listener_ = *process_.listen(name + ":1", [this](std::unique_ptr<Connection> connection) {
      auto& channel = channels_.emplace_back();
      channel = std::make_unique<Channel>(
          std::move(connection), Channel::Handlers{[this, &channel](Message&& message) {
                                                     handler_(*channel, std::move(message));
                                                   },
                                                   [](const Error&) {}});
      if (greeting_) {
        channel->send(*greeting_);
      }
    });
  }

  SimulatedProcess& get_process() { return process_; }

 private:
  SimulatedProcess process_;
  Handler handler_;
  std::optional<Message> greeting_;
  std::unique_ptr<Listener> listener_;
  std::list<std::unique_ptr<Channel>> channels_;
};

// The state of one group. All its members share it, so replication is instantaneous.
struct FakeGroup {
  Membership membership{.generation = 1, .voters = {{1, 1}, {2, 2}, {3, 3}}};
  LogPosition position{1, 1};
  Member primary;
  Fence fence;
  uint64_t last_sequence = 0;
  SnapshotEpoch snapshot_epoch = 0;
  std::map<BlockNumber, Buffer> blocks;
  std::vector<Mutation> mutations;
};

// Nodes 1 to 4. Each has one member of every group, whose id is the node's.
class FakeNodes {
 public:
  static constexpr NodeId kNodeCount = 4;

  explicit FakeNodes(SimulatedWorld& world) {
    for (NodeId id = 1; id <= kNodeCount; ++id) {
      servers_.emplace_back(world, get_name(id), [this, id](Channel& channel, Message&& message) {
        handle_message(id, channel, message);
      });
    }
  }

  static std::string get_name(NodeId id) { return "node" + std::to_string(id); }
  SimulatedProcess& get_process(NodeId id) {
    return std::next(servers_.begin(), id - 1)->get_process();
  }

  std::map<GroupId, FakeGroup> groups;
  // Applies to commits and data reads, and is reported as the device delay.
  std::map<NodeId, Duration> device_delays;
  // Runs before each request, and may refuse it.
  std::function<std::optional<Rejection::Reason>(NodeId, const Message&)> find_refusal;
  // Runs on each reply, and may change it. Returns false to drop it.
  std::function<bool(NodeId, Message&)> filter_reply;
  std::function<void(Channel&, const Message&)> on_other_message = [](Channel&, const Message&) {};
  std::map<NodeId, size_t> data_read_counts;
  size_t takeover_count = 0;

 private:
  using Reason = Rejection::Reason;

  void handle_message(NodeId id, Channel& channel, const Message& message) {
    Message reply;
    Duration delay = device_delays[id];
    if (const auto* ping = std::get_if<Ping>(&message)) {
      reply = Pong{ping->token, static_cast<uint32_t>(std::exchange(delay, 0s) / 1us)};
    } else if (std::holds_alternative<Echo>(message)) {
      reply = message;
      delay = 0s;
    } else if (const auto* commit = std::get_if<CommitRequest>(&message)) {
      reply = answer_request(id, message, *commit);
      delay = std::holds_alternative<Rejection>(reply) ? 0s : delay;
    } else if (const auto* read = std::get_if<ReadRequest>(&message)) {
      reply = answer_request(id, message, *read);
      delay = read->kind == ReadRequest::Kind::kConfirm ? 0s : delay;
    } else {
      on_other_message(channel, message);
      return;
    }
    if (!filter_reply || filter_reply(id, reply)) {
      get_process(id).post_completion(delay, [&channel, reply] { channel.send(reply); });
    }
  }

  template <typename Request>
  Message answer_request(NodeId id, const Message& message, const Request& request) {
    const RequestHeader& header = request.header;
    FakeGroup& group = groups[header.group_id];
    std::optional<Reason> refusal = find_refusal ? find_refusal(id, message) : std::nullopt;
    Message reply;
    if (!refusal) {
      refusal = execute_request({id, id}, group, request, reply);
    }
    if (refusal == Reason::kUnknownMember) {
      return Rejection{header.group_id, id, header.request_id, *refusal};
    }
    if (refusal) {
      return Rejection{header.group_id,        id,
                       header.request_id,      *refusal,
                       group.position.term,    group.primary,
                       group.fence.attachment, group.membership};
    }
    return reply;
  }

  std::optional<Reason> execute_request(Member self, FakeGroup& group, const CommitRequest& request,
                                        Message& reply) {
    const auto* mutation = std::get_if<Mutation>(&request.operation);
    const auto* fence = std::get_if<Fence>(&request.operation);
    if ((mutation != nullptr && request.attachment < group.fence.attachment) ||
        (fence != nullptr && fence->attachment <= group.fence.attachment &&
         fence->get_fields() != std::as_const(group.fence).get_fields())) {
      return Reason::kFenced;
    }
    if (group.primary != self) {
      if (request.replaced_term < group.position.term) {
        return Reason::kNotPrimary;
      }
      takeover_count += group.primary.id != 0 ? 1 : 0;
      group.primary = self;
      ++group.position.term;
    }
    if (fence != nullptr && fence->attachment > group.fence.attachment) {
      group.fence = *fence;
      group.last_sequence = 0;
    } else if (mutation != nullptr && mutation->sequence > group.last_sequence + 1) {
      return Reason::kOutOfOrder;
    } else if (mutation != nullptr && mutation->sequence > group.last_sequence) {
      apply_mutation(group, *mutation);
    }
    ++group.position.index;
    reply = CommitReply{request.header.group_id,
                        self.id,
                        request.header.request_id,
                        group.position,
                        group.snapshot_epoch,
                        mutation != nullptr ? std::nullopt : std::optional(group.membership),
                        static_cast<uint32_t>(device_delays[self.node_id] / 1us),
                        {},
                        mutation != nullptr ? std::nullopt : std::optional(group.fence.attachment)};
    return std::nullopt;
  }

  static void apply_mutation(FakeGroup& group, const Mutation& mutation) {
    group.last_sequence = mutation.sequence;
    group.mutations.push_back(mutation);
    for (uint32_t index = 0; index < mutation.blocks.count; ++index) {
      if (mutation.kind == Mutation::Kind::kWrite) {
        group.blocks[mutation.blocks.first + index] =
            mutation.data.get_slice(size_t{index} * kBlockSize, kBlockSize);
      } else {
        group.blocks.erase(mutation.blocks.first + index);
      }
    }
  }

  std::optional<Reason> execute_request(Member self, FakeGroup& group, const ReadRequest& request,
                                        Message& reply) {
    if (request.snapshot_epoch == 0 && request.attachment < group.fence.attachment) {
      return Reason::kFenced;
    }
    if (request.snapshot_epoch == 0 &&
        request.membership_version < group.membership.get_version()) {
      return Reason::kStaleMembership;
    }
    auto& read_reply = reply.emplace<ReadReply>(ReadReply{
        request.header.group_id, self.id, request.header.request_id, request.kind, group.position,
        group.snapshot_epoch, static_cast<uint32_t>(device_delays[self.node_id] / 1us)});
    if (request.kind == ReadRequest::Kind::kData) {
      ++data_read_counts[self.node_id];
      read_reply.data = Buffer::allocate_zeroed(size_t{request.blocks.count} * kBlockSize);
    }
    if (request.kind == ReadRequest::Kind::kChanges) {  // Since the empty group.
      read_reply.changes.emplace().end_block = request.blocks.get_end();
    }
    for (auto block = group.blocks.lower_bound(request.blocks.first);
         block != group.blocks.lower_bound(request.blocks.get_end()); ++block) {
      if (request.kind == ReadRequest::Kind::kAllocation) {
        read_reply.allocated_blocks.insert({block->first, block->first + 1});
      } else if (read_reply.changes) {
        read_reply.changes->changed_blocks.insert({block->first, block->first + 1});
        read_reply.changes->data_blocks = read_reply.changes->changed_blocks;
      } else if (request.kind == ReadRequest::Kind::kData) {
        std::ranges::copy(
            block->second.get_bytes(),
            read_reply.data.data() + size_t{block->first - request.blocks.first} * kBlockSize);
      }
    }
    read_reply.checksums = compute_block_checksums(read_reply.data);
    return std::nullopt;
  }

  std::list<FakeServer> servers_;
};

}  // namespace steadydisk
