#pragma once

#include <gtest/gtest.h>

#include <memory>
#include <optional>
#include <string>

#include "client/fake_nodes.h"
#include "control/control.pb.h"
#include "control/control_frame.h"
#include "discovery/discovery.pb.h"
#include "gateway/gateway.h"
#include "group/layout.h"
#include "simio/simulated_state_file.h"

// For tests only.
namespace steadydisk {

// A gateway with fake nodes and a fake manager. Volume N is named "vN", and its groups have the ids
// from 1000 * N. Volume 1 is attached and open.
class GatewayTest : public testing::Test {
 protected:
  using Reason = Rejection::Reason;
  template <typename Value>
  using Future = std::shared_ptr<std::optional<Result<Value>>>;

  GatewayTest() {
    nodes.on_other_message = answer_identity_query;
    add_volume(1);
    restart_gateway();
    world.run_for(300ms);
    volume = open_volume("v1");
  }

  proto::VolumeAssignment& add_volume(uint64_t id, uint64_t size = 2 * kExtentSize,
                                      VolumeLayout layout = {}) {
    proto::VolumeAssignment& assignment = *assignments.add_volumes();
    assignment.set_volume_id(id);
    assignment.set_name("v" + std::to_string(id));
    assignment.set_size_bytes(size);
    set_layout(assignment, layout);
    assignment.set_grant(1);
    assignment.set_consistency_group_id(id);
    for (uint32_t index = 0; index < layout.get_group_count(size); ++index) {
      proto::GroupPlacement& placement = *assignment.add_groups();
      placement.set_group_id(1000 * id + index);
      for (NodeId node_id = 1; node_id <= kReplicaCount; ++node_id) {
        proto::Member& member = *placement.add_members();
        member.set_id(node_id);
        member.set_node_id(node_id);
      }
    }
    return assignment;
  }

  void publish_assignments() {
    send_assignments();
    world.run_for(50ms);
  }

  void restart_gateway(const std::string& name = "gateway") {
    process.crash();
    volume.reset();
    gateway.reset();
    process.restart();
    options.name = name;
    gateway = start_gateway(process.get_runtime(), state_file, options,
                            [this](const Error& error) { fatal_error = error; });
  }

  std::unique_ptr<Volume> open_volume(const std::string& name) {
    return gateway->open_volume(name).value();
  }

  template <typename Value>
  static Callback<Result<Value>> make_callback(Future<Value>& future) {
    future = std::make_shared<std::optional<Result<Value>>>();
    return [future](Result<Value> result) { *future = std::move(result); };
  }
  template <typename Value>
  Result<Value> wait_for(const Future<Value>& future) {
    EXPECT_TRUE(world.run_until([&] { return future->has_value(); }));
    return future->value();
  }

  static Future<void> start_write(Volume& target, uint64_t offset, size_t size, char fill) {
    const std::string bytes(size, fill);
    Future<void> future;
    target.write(offset, Buffer::copy_from(std::as_bytes(std::span(bytes))), make_callback(future));
    return future;
  }
  static Future<std::vector<Buffer>> start_read(Volume& source, uint64_t offset, uint32_t size) {
    Future<std::vector<Buffer>> future;
    source.read(offset, size, make_callback(future));
    return future;
  }
  Result<> write_bytes(uint64_t offset, size_t size, char fill) {
    return wait_for(start_write(*volume, offset, size, fill));
  }
  Result<> write_zeroes(uint64_t offset, uint64_t size) {
    Future<void> future;
    volume->write_zeroes(offset, size, make_callback(future));
    return wait_for(future);
  }
  // The first byte of each sector, with '.' for zero.
  Result<std::string> read_sectors(uint64_t offset, uint32_t size) {
    return wait_for(start_read(*volume, offset, size)).map([](const std::vector<Buffer>& buffers) {
      std::string sectors;
      for (const Buffer& buffer : buffers) {
        for (size_t index = 0; index < buffer.size(); index += kSectorSize) {
          const char byte = static_cast<char>(buffer.data()[index]);
          sectors += byte == 0 ? '.' : byte;
        }
      }
      return sectors;
    });
  }

  // Refuses the requests of type `Request` that `predicate` selects.
  template <typename Request, typename Predicate>
  void refuse_requests(Reason reason, Predicate predicate) {
    nodes.find_refusal = [=](NodeId node_id, const Message& message) {
      const auto* request = std::get_if<Request>(&message);
      return request != nullptr && predicate(node_id, *request) ? std::optional(reason)
                                                                : std::nullopt;
    };
  }
  void send_from_manager(const proto::FromManager& message) {
    manager_channel_->send(make_control_frame(message));
  }

  SimulatedWorld world;
  FakeNodes nodes{world};
  FakeGroup& group = nodes.groups[1000];
  FormatVersion cluster_version = kNewestVersion;
  proto::AssignmentUpdate assignments;
  proto::GatewayHeartbeat heartbeat;
  proto::ReleaseReply release_reply;
  FakeServer manager{
      world, "manager",
      [this](Channel& channel, Message&& message) { handle_control_message(channel, message); },
      make_keep_alive_frame()};
  SimulatedProcess process{world, "gateway"};
  SimulatedStateFile state_file{process};
  GatewayOptions options{.manager_addresses = {"manager:1"}};
  std::optional<Error> fatal_error;
  std::unique_ptr<Gateway> gateway;
  std::unique_ptr<Volume> volume;

 private:
  // No other process has the gateway's name.
  static void answer_identity_query(Channel& channel, const Message& frame) {
    if (auto message = parse_control_frame<proto::DiscoveryMessage>(frame);
        message && message->has_identity() &&
        message->identity().kind() == proto::IdentityMessage::QUERY) {
      message->mutable_identity()->set_kind(proto::IdentityMessage::ABSENT);
      channel.send(make_control_frame(*message));
    }
  }

  void send_assignments() {
    assignments.set_is_full(true);
    assignments.set_revision(assignments.revision() + 1);
    proto::FromManager message;
    *message.mutable_assignment_update() = assignments;
    send_from_manager(message);
  }

  void handle_control_message(Channel& channel, const Message& frame) {
    const proto::ToManager request = parse_control_frame<proto::ToManager>(frame).value();
    manager_channel_ = &channel;
    proto::FromManager message;
    if (request.has_register_gateway()) {
      message.set_cluster_version(cluster_version);
      send_from_manager(message);
      message.mutable_gateway_registered()->set_cluster_id(1);
      send_from_manager(message);
      for (NodeId id = 1; id <= FakeNodes::kNodeCount; ++id) {
        proto::NodeAddress& node = *message.mutable_directory_update()->add_nodes();
        node.set_node_id(id);
        node.set_address(FakeNodes::get_name(id) + ":1");
      }
      send_from_manager(message);
      send_assignments();
    } else if (request.has_release_reply()) {
      release_reply = request.release_reply();
    } else {
      heartbeat = request.gateway_heartbeat();
      message.mutable_keep_alive();
      send_from_manager(message);
    }
  }

  Channel* manager_channel_ = nullptr;
};

}  // namespace steadydisk
