#pragma once

#include <functional>
#include <optional>

#include "replication/member/commit_notice_queue.h"
#include "replication/replica.h"
#include "replication/spare/spare.h"
#include "store/store_test_harness.h"
#include "store/test_power_loss.h"

namespace steadydisk {

// One Replica or Spare over a real store on a simulated disk. `id` is its member id, its node id,
// and the channel on which other members receive its messages.
class TestMember final : public Transport {
 public:
  // Returns false if the message is lost.
  using Sender = std::function<bool(NodeId destination, const Message&)>;
  static constexpr GroupId kGroupId = 1;

  TestMember(SimulatedWorld& world, NodeId id, uint64_t device_size, FormatVersion cluster_version,
             GroupState state, Sender send, bool is_spare = false)
      : id_(id),
        cluster_version_(cluster_version),
        send_(std::move(send)),
        process_(world, fmt::format("node{}", id)),
        disk_(world, device_size) {
    open_store();
    StoredReplica& stored = *store_->create_replica(kGroupId, id, std::move(state)).value();
    if (is_spare) {
      stored.set_metadata({.is_spare = true});
      spare_.emplace(*context_, stored, std::nullopt);
    } else {
      replica_.emplace(*context_, stored, std::nullopt);
    }
  }

  SimulatedDisk& get_disk() { return disk_; }
  BlockStore& get_store() { return *store_; }
  StoredReplica& get_stored() { return *store_->list_replicas().front(); }
  const ReplicaStatus& get_status() const { return replica_->get_status(); }
  SpaceLevel get_space_level() const { return store_->get_space_level(); }
  void set_peer_space_level(SpaceLevel level) { peer_space_level_ = level; }

  void lose_power(bool has_manager = true) {
    recorded_mark_ = has_manager ? std::max(recorded_mark_, get_mark()) : recorded_mark_;
    process_.crash();
    notices_.clear();
    replica_.reset();
    spare_.reset();
    context_.reset();
    store_.reset();
    scheduler_.reset();
    device_.reset();
    cut_store_power(disk_);
  }
  // The manager's record is the highest mark at any power loss.
  void restart() {
    restart_without_manager();
    deliver_manager_record();
  }
  void restart_without_manager() {
    process_.restart();
    open_store();
    if (get_stored().get_metadata().is_spare) {
      spare_.emplace(*context_, get_stored(), get_mark());
    } else {
      replica_.emplace(*context_, get_stored(), get_mark());
    }
  }
  void deliver_manager_record() {
    spare_ ? spare_->compare_with_record(recorded_mark_)
           : replica_->compare_with_record(recorded_mark_);
  }
  // The next restart finds no rollback, as if the last reports had not reached the manager.
  void clear_recorded_mark() { recorded_mark_ = {}; }
  void raise_cluster_version(FormatVersion version) {
    cluster_version_ = version;
    process_.get_runtime().versions.raise_cluster_version(version);
  }
  NodeContext& get_context() { return *context_; }
  void set_unreachable_nodes(std::vector<NodeId> node_ids) {
    context_->unreachable_node_ids = std::move(node_ids);
    replica_->handle_link_change();
  }
  void report_loss(MemberId member_id) { replica_->record_lost_member(member_id); }

  void deliver_message(ChannelId channel, Message message) {
    process_.post_completion(50us, [this, channel, message = std::move(message)]() mutable {
      std::visit([&](auto& body) { dispatch_message(channel, std::move(body)); }, message);
    });
  }

  bool send_to_peer(NodeId node_id, const Message& message) override {
    get_notices(node_id).remove_replaced_notice(message);
    send_(node_id, message);
    return true;
  }
  bool send_fetch(NodeId node_id, const Message& message) override {
    return send_to_peer(node_id, message);
  }
  void send_reply(ChannelId channel, const Message& message) override { send_(channel, message); }
  void send_commit_notice(NodeId node_id, const AppendRequest& notice,
                          Duration max_delay) override {
    get_notices(node_id).add_notice(notice, std::min<Duration>(max_delay, 20ms));
  }
  bool has_send_capacity(NodeId) const override { return true; }
  SpaceLevel get_peer_space_level(NodeId) const override { return peer_space_level_; }

 private:
  CommitNoticeQueue& get_notices(NodeId node_id) {
    return notices_.try_emplace(node_id, process_, std::bind_front(send_, node_id)).first->second;
  }
  StoreMark get_mark() const { return {1, store_->get_journal_sequence()}; }

  template <typename T>
  // NOLINTNEXTLINE(performance-unnecessary-value-param): some overloads consume it.
  void dispatch_message(ChannelId channel, T body) {
    constexpr bool is_for_client = requires { body.request_id; };
    if constexpr (!is_for_client && requires { body.header; }) {
      if (replica_) {
        replica_->receive_message(channel, std::move(body));
      } else if (spare_) {
        spare_->receive_message(channel, std::move(body));
      }
    }
  }

  void open_store() {
    process_.get_runtime().versions.raise_cluster_version(cluster_version_);
    device_ = disk_.open_device(process_);
    scheduler_.emplace(process_);
    const auto opening = open_block_store(
        process_.get_runtime(), *device_, *scheduler_, {.on_failure = [](const Error&) {}},
        [this](Result<std::unique_ptr<BlockStore>> store) { store_ = std::move(store).value(); });
    STEADYDISK_CHECK(process_.get_world().run_until([&] { return store_ != nullptr; }));
    // Without a log cache, every committed entry that a member misses becomes a gap.
    context_.emplace(NodeContext{.runtime = process_.get_runtime(),
                                 .store = *store_,
                                 .scheduler = *scheduler_,
                                 .transport = *this,
                                 .options = {.log_cache_bytes = 0},
                                 .on_status_change = [](MemberId) {},
                                 .node_id = id_});
  }

  NodeId id_;
  FormatVersion cluster_version_;
  Sender send_;
  SimulatedProcess process_;
  SimulatedDisk disk_;
  std::map<NodeId, CommitNoticeQueue> notices_;
  StoreMark recorded_mark_;
  SpaceLevel peer_space_level_ = SpaceLevel::kAvailable;
  std::unique_ptr<Device> device_;
  std::optional<PacedScheduler> scheduler_;
  std::unique_ptr<BlockStore> store_;
  std::optional<NodeContext> context_;
  std::optional<Replica> replica_;
  std::optional<Spare> spare_;
};

}  // namespace steadydisk
