#include "bench/cost/emulated_hosts.h"

#include <algorithm>
#include <cstring>
#include <numeric>
#include <utility>

#include "replication/member/commit_notice_queue.h"
#include "wire/dialer.h"

namespace steadydisk::cost_bench {
namespace {

constexpr NodeId kFirstPeerId = kMeasuredNodeId + 1;
constexpr Term kTerm = 2;
constexpr AttachmentEpoch kAttachment{1, 1};
constexpr uint32_t kGroupBlockCount = 4 * kMaxTransferBlocks;
constexpr uint32_t kRequestBlockCount = kRequestBytes / kBlockSize;
constexpr size_t kConcurrentFillCount = 8;

}  // namespace

struct EmulatedHosts::Peer {
  Peer(EmulatedHosts& hosts, NodeId node_id)
      : dialer(hosts.runtime_, Hello{kClusterId, node_id},
               {[&hosts](Message&& message) { hosts.handle_peer_message(nullptr, message); },
                [&hosts](const Error& error) { hosts.record_failure(error.message); }}),
        notices(hosts.runtime_.loop,
                [this](const AppendRequest& notice) { return dialer.send(notice); }) {}

  void send_request(const Message& message) {
    notices.remove_replaced_notice(message);
    dialer.send(message);
    notices.piggyback_notices();
  }

  Dialer dialer;
  CommitNoticeQueue notices;
};

// It has at most one request in flight.
struct EmulatedHosts::Group final : Exchange::Observer {
  Group(EmulatedHosts& owner, NodePool& pool) : hosts(owner), gateway(pool) {}

  void handle_reply(uint16_t /*tag*/, Message&& message) override {
    exchange.close();
    hosts.handle_client_reply(*this, message);
  }
  void handle_suspicion(bool is_connection_lost) override {
    if (is_connection_lost) {
      hosts.record_failure("a gateway lost its connection");
    }
  }

  bool has_measured_primary() const { return primary == measured; }
  AppendRequest make_append_request() const {
    return {.header = {id, measured.id, primary},
            .term = kTerm,
            .previous = position,
            .commit_index = position.index,
            .release_index = position.index};
  }

  EmulatedHosts& hosts;
  NodePool& gateway;
  Exchange exchange{gateway, *this};
  GroupId id = 0;
  Membership membership{.generation = 1};
  Member measured;
  Member primary;
  LogPosition position;  // Committed.
  Term replaced_term = 1;
  bool is_fenced = false;
  bool is_filled = false;
  uint64_t sequence = 0;
  std::optional<Instant> request_time;
  BlockNumber read_block = 0;
  std::array<Checksum, kGroupBlockCount> checksums{};
};

EmulatedHosts::EmulatedHosts(const CostOptions& options, Runtime node_runtime,
                             Runtime gateway_runtime)
    : options_(options), runtime_(node_runtime) {
  std::vector<NodeId> node_ids(options.peer_count);
  std::iota(node_ids.begin(), node_ids.end(), kFirstPeerId);
  for (const NodeId node_id : node_ids) {
    peers_.push_back(std::make_unique<Peer>(*this, node_id));
    gateways_.emplace_back(gateway_runtime, kClusterId);
  }
  for (size_t index = 0; index < kReplicaCount * size_t{options.peer_count}; ++index) {
    Group& group =
        *groups_.emplace_back(std::make_unique<Group>(*this, gateways_[index % gateways_.size()]));
    std::ranges::shuffle(node_ids, random_.get_engine());
    group.id = index + 1;
    group.measured = {4 * group.id, kMeasuredNodeId};
    group.membership.voters = {
        group.measured, {4 * group.id + 1, node_ids[0]}, {4 * group.id + 2, node_ids[1]}};
    group.membership.spare = {4 * group.id + 3, node_ids[2]};
    group.primary = group.membership.voters[index < options.peer_count ? 0 : 1];
    group.position = GroupState::make_initial(group.membership, 0, BaseState::kNone).head.position;
  }
  const auto accept_connection = [this](std::unique_ptr<Connection> connection) {
    std::optional<Channel>& channel = accepted_channels_.emplace_back();
    channel.emplace(std::move(connection),
                    Channel::Handlers{[this, &channel](Message&& message) {
                                        handle_peer_message(&*channel, message);
                                      },
                                      [](const Error&) {}},
                    runtime_.versions);
  };
  listener_ = runtime_.network.listen("127.0.0.1:0", accept_connection).value();
}

EmulatedHosts::~EmulatedHosts() = default;

proto::NodeCommands EmulatedHosts::make_creation_commands(uint64_t start_count) const {
  const auto copy_member = [](const Member& member, proto::Member& output) {
    output.set_id(member.id);
    output.set_node_id(member.node_id);
  };
  proto::NodeCommands commands;
  for (const auto& group : groups_) {
    proto::CreateReplica& creation = *commands.add_creations();
    creation.set_group_id(group->id);
    creation.set_member_id(group->measured.id);
    creation.set_start_count(start_count);
    for (const Member& voter : group->membership.voters) {
      copy_member(voter, *creation.add_initial_voters());
    }
    copy_member(group->membership.spare, *creation.mutable_initial_spare());
  }
  return commands;
}

void EmulatedHosts::start_filling(const std::string& node_address, const TicketKeys& ticket_keys) {
  for (const auto& peer : peers_) {
    peer->dialer.set_address(node_address);
  }
  for (const auto& group : groups_) {
    group->gateway.set_node_address(kMeasuredNodeId, node_address);
    TicketTable& tickets = group->gateway.get_tickets();
    const std::string ticket =
        sign_ticket(ticket_keys, kClusterId, kGatewayName, {group->id, kAttachment.grant});
    tickets.add_ticket(tickets.allocate_holder_id(), decode_ticket(ticket).value());
  }
  while (next_filled_index_ < kConcurrentFillCount) {
    continue_filling(*groups_.at(next_filled_index_++));
  }
}

void EmulatedHosts::continue_filling(Group& group) {
  const auto next_block = static_cast<BlockNumber>(group.sequence * kMaxTransferBlocks);
  if (!std::exchange(group.is_fenced, true)) {
    commit_operation(group, Fence{.attachment = kAttachment, .session_id = 1});
  } else if (next_block < kGroupBlockCount) {
    commit_operation(group, make_write(group, {next_block, kMaxTransferBlocks}));
  } else {
    group.is_filled = true;
    if (next_filled_index_ < groups_.size()) {
      continue_filling(*groups_[next_filled_index_++]);
    }
  }
}

void EmulatedHosts::start_load(Role role) { schedule_arrival(role, runtime_.loop.get_time()); }

void EmulatedHosts::schedule_arrival(Role role, Instant time) {
  arrival_timer_.start(time - runtime_.loop.get_time(), [=, this] {
    start_request(role);
    schedule_arrival(role, time + options_.draw_arrival_gap(random_));
  });
}

void EmulatedHosts::start_request(Role role) {
  const size_t primary_count = options_.peer_count;
  Group& group = *groups_[role == Role::kBackup
                              ? primary_count + random_.draw_below(groups_.size() - primary_count)
                              : random_.draw_below(primary_count)];
  if (group.request_time) {
    return;
  }
  const BlockRange blocks{
      static_cast<BlockNumber>(random_.draw_below(kGroupBlockCount / kRequestBlockCount) *
                               kRequestBlockCount),
      kRequestBlockCount};
  if (role == Role::kPrimary || role == Role::kBackup) {
    commit_operation(group, make_write(group, blocks));
    return;
  }
  group.read_block = blocks.first;
  send_client_request(group,
                      ReadRequest{.kind = role == Role::kReader ? ReadRequest::Kind::kData
                                                                : ReadRequest::Kind::kConfirm,
                                  .blocks = blocks,
                                  .attachment = kAttachment,
                                  .membership_version = group.membership.get_version()});
}

Mutation EmulatedHosts::make_write(Group& group, BlockRange blocks) {
  const Buffer data = Buffer::allocate_zeroed(size_t{blocks.count} * kBlockSize);
  for (size_t offset = 0; offset < data.size(); offset += kBlockSize) {
    const uint64_t stamp = random_.draw_bits();
    std::memcpy(data.data() + offset, &stamp, sizeof(stamp));
  }
  const ChecksumList checksums = compute_block_checksums(data);
  std::ranges::copy(checksums, &group.checksums.at(blocks.first));
  return {.kind = Mutation::Kind::kWrite,
          .sequence = ++group.sequence,
          .blocks = blocks,
          .checksums = checksums,
          .data = data};
}

void EmulatedHosts::commit_operation(Group& group, Operation operation) {
  if (group.has_measured_primary()) {
    send_client_request(group, CommitRequest{.replaced_term = group.replaced_term,
                                             .attachment = kAttachment,
                                             .operation = std::move(operation)});
    return;
  }
  begin_request(group);
  AppendRequest request = group.make_append_request();
  request.entry = {{kTerm, group.position.index + 1}, std::move(operation)};
  get_peer(group.primary.node_id).send_request(std::move(request));
}

template <typename Request>
void EmulatedHosts::send_client_request(Group& group, Request request) {
  begin_request(group);
  group.exchange.open(kMeasuredNodeId);
  request.header = {group.id, group.measured.id, group.exchange.make_request_id(0), group.position};
  if (!group.exchange.send(std::move(request))) {
    record_failure("a gateway cannot reach the node");
  }
}

void EmulatedHosts::begin_request(Group& group) {
  ++pending_count_;
  group.request_time = runtime_.loop.get_time();
}

void EmulatedHosts::finish_request(Group& group) {
  --pending_count_;
  ++sample_.request_count;
  sample_.latency_us +=
      (runtime_.loop.get_time() - std::exchange(group.request_time, {}).value()) / 1.0us;
  if (!group.is_filled) {
    continue_filling(group);
  }
}

void EmulatedHosts::handle_client_reply(Group& group, const Message& message) {
  ++sample_.message_count;
  if (const auto* commit = std::get_if<CommitReply>(&message)) {
    group.position = commit->position;
  } else if (const auto* rejection = std::get_if<Rejection>(&message)) {
    // The first election includes TLS handshakes, and can time out on a busy machine.
    if (rejection->reason == Rejection::Reason::kNotPrimary && group.sequence == 0) {
      group.replaced_term = rejection->term;
      group.is_fenced = false;
      finish_request(group);
      return;
    }
    record_failure(fmt::format("group_id={} rejected a request with reason={}", group.id,
                               static_cast<int>(rejection->reason)));
  } else if (const auto& read = std::get<ReadReply>(message);
             read.kind == ReadRequest::Kind::kData &&
             !std::ranges::equal(
                 compute_block_checksums(read.data),
                 std::span(group.checksums).subspan(group.read_block, kRequestBlockCount))) {
    record_failure(
        fmt::format("group_id={} returned wrong data for block={}", group.id, group.read_block));
  }
  finish_request(group);
}

// `channel` is null for a connection that an emulated node has dialed.
void EmulatedHosts::handle_peer_message(Channel* channel, const Message& message) {
  ++sample_.message_count;
  const auto reverse_header = [this](const PeerHeader& header) {
    const auto& voters = groups_.at(header.group_id - 1)->membership.voters;
    return PeerHeader{header.group_id, header.sender.id,
                      *std::ranges::find(voters, header.receiver_id, &Member::id)};
  };
  std::visit(
      Overloaded{[&](const AppendReply& reply) { handle_acknowledgement(reply); },
                 [&](const AppendRequest& request) {
                   if (request.needs_reply) {
                     channel->send(AppendReply{reverse_header(request.header), request.term,
                                               request.stream_id, AppendReply::Status::kDurable,
                                               request.previous.index + (request.entry ? 1 : 0),
                                               request.commit_index});
                   }
                 },
                 [&](const PreVoteRequest& request) {
                   channel->send(PreVoteReply{.header = reverse_header(request.header),
                                              .nonce = request.nonce,
                                              .can_vote = true});
                 },
                 [&](const VoteRequest& request) {
                   channel->send(VoteReply{reverse_header(request.header), request.term, true});
                 },
                 [&](const Ping& ping) {
                   channel->send(Pong{ping.token});
                   // In a real cluster a node receives as many pings as it sends. The token is a
                   // node id, except in the probe of a late reply.
                   if (ping.token != 0 && std::in_range<NodeId>(ping.token)) {
                     get_peer(ping.token).send_request(Ping{});
                   }
                 },
                 [](const auto&) {}},
      message);
}

void EmulatedHosts::handle_acknowledgement(const AppendReply& reply) {
  Group& group = *groups_.at(reply.header.group_id - 1);
  if (reply.status != AppendReply::Status::kDurable) {
    record_failure(fmt::format("group_id={} refused an entry", group.id));
  } else if (reply.index > group.position.index) {
    group.position = {kTerm, reply.index};
    AppendRequest notice = group.make_append_request();
    notice.needs_reply = false;
    get_peer(group.primary.node_id).notices.add_notice(notice, /*max_delay=*/4s);
    finish_request(group);
  }
}

void EmulatedHosts::record_failure(const std::string& cause) {
  if (result_) {
    result_ = make_error(ErrorCode::kUnavailable, "{}", cause);
  }
}

EmulatedHosts::Peer& EmulatedHosts::get_peer(NodeId node_id) {
  return *peers_.at(node_id - kFirstPeerId);
}

}  // namespace steadydisk::cost_bench
