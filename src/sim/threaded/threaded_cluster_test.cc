// A whole cluster in one process, on real threads, sockets, TLS and files, for ThreadSanitizer.

#include <google/protobuf/text_format.h>
#include <gtest/gtest.h>

#include <cstring>
#include <deque>

#include "admin/admin_client.h"
#include "gateway/gateway.h"
#include "gateway/group/spread_policy.h"
#include "manager/manager.h"
#include "node/node.h"
#include "sched/paced_scheduler.h"
#include "sim/threaded/memory_key_value_store.h"
#include "tls/certificate_authority.h"
#include "tls/secure_thread.h"
#include "uring/atomic_state_file.h"
#include "uring/file_device.h"

namespace steadydisk {
namespace {

namespace fs = std::filesystem;

constexpr size_t kNodeCount = 4;
constexpr size_t kRequestLoopCount = 3;
constexpr uint64_t kDeviceBytes = 64 << 20;
constexpr const char* kTicketKey = "the threaded cluster's ticket key";
constexpr EventLoopOptions kLoopOptions{.max_poll_duration = 0s};
const std::vector kClientRoles{PeerRole::kAdmin, PeerRole::kManager, PeerRole::kNode,
                               PeerRole::kGateway};

void report_fatal_error(const Error& error) { ADD_FAILURE() << error.message; }

// A node whose shards run on two threads of its own.
class NodeThread {
 public:
  NodeThread(const fs::path& device_path, const NodeOptions& options,
             const tls::Credential::Pointer& credential)
      : thread_(start_thread(credential)), other_thread_(start_thread(credential)) {
    thread_->run_and_wait([&] {
      device_ = FileDevice::open(thread_->get_loop(), device_path).value();
      node_.emplace(thread_->get_runtime(), *device_, scheduler_.emplace(thread_->get_loop()),
                    options, report_fatal_error, [this](size_t) { return assign_threads(); });
    });
  }
  ~NodeThread() {
    thread_->run_and_wait([this] {
      node_.reset();
      shard_threads_.reset();
      scheduler_.reset();
      device_.reset();
    });
  }

 private:
  static std::unique_ptr<SecureThread> start_thread(const tls::Credential::Pointer& credential) {
    return SecureThread::start_thread({"node", kLoopOptions, credential, kClientRoles}).value();
  }
  std::vector<ShardThread> assign_threads() {
    const std::array<LoopThread*, 1> other_threads = {other_thread_.get()};
    const auto open_device = [this](size_t) -> std::unique_ptr<Device> {
      return device_->share_with(other_thread_->get_loop());
    };
    shard_threads_.emplace(thread_->get_runtime(), *device_, other_threads, open_device,
                           PacedSchedulerOptions());
    return shard_threads_->get_threads();
  }

  std::unique_ptr<SecureThread> thread_;
  std::unique_ptr<SecureThread> other_thread_;
  std::unique_ptr<FileDevice> device_;
  std::optional<PacedScheduler> scheduler_;
  std::optional<ShardThreadSet> shard_threads_;
  std::optional<Node> node_;
};

// Rewrites one range with a new byte, and reads it back, until it is destroyed.
class VerifyingClient {
 public:
  VerifyingClient(std::unique_ptr<Volume> volume, Interval range, size_t& verified_count)
      : volume_(std::move(volume)), range_(range), verified_count_(verified_count) {
    write_range();
  }

 private:
  void write_range() {
    const Buffer data = Buffer::allocate(range_.end - range_.begin);
    std::memset(data.data(), ++fill_byte_, data.size());
    volume_->write(range_.begin, data, [this](const Result<>& result) {
      ASSERT_TRUE(result) << result.error().message;
      read_range();
    });
  }
  void read_range() {
    volume_->read(range_.begin, range_.end - range_.begin,
                  [this](const Result<std::vector<Buffer>>& buffers) {
                    ASSERT_TRUE(buffers) << buffers.error().message;
                    uint64_t matching_bytes = 0;
                    for (const Buffer& buffer : *buffers) {
                      matching_bytes +=
                          std::ranges::count(buffer.get_bytes(), std::byte{fill_byte_});
                    }
                    ASSERT_EQ(matching_bytes, range_.end - range_.begin);
                    ++verified_count_;
                    write_range();
                  });
  }

  std::unique_ptr<Volume> volume_;
  Interval range_;
  size_t& verified_count_;
  uint8_t fill_byte_ = verified_count_;
};

// It has the certificate authority, and outlives the daemons that write to it.
struct ClusterDirectory {
  ClusterDirectory() {
    std::string name = testing::TempDir() + "threaded_cluster_test.XXXXXX";
    path = mkdtemp(name.data());
    EXPECT_TRUE(tls::create_authority(path / "ca"));
  }
  ~ClusterDirectory() { fs::remove_all(path); }

  fs::path path;
};

class ThreadedClusterTest : public testing::Test {
 protected:
  ThreadedClusterTest() {
    for (size_t index = 0; index < kNodeCount; ++index) {
      node_credentials.push_back(issue_credential(PeerRole::kNode, get_node_name(index)));
      EXPECT_TRUE(FileDevice::create_file(get_device_path(index), kDeviceBytes));
      start_node(index);
    }
    GatewayOptions options{
        .name = "gateway", .manager_addresses = {manager_address}, .spread_policy = &spread_policy};
    while (request_threads.size() < kRequestLoopCount) {
      request_threads.push_back(
          SecureThread::start_thread({"requests", kLoopOptions, gateway_credential}).value());
      options.request_threads.push_back(request_threads.back().get());
    }
    gateway = start_gateway(gateway_runtime.get_runtime(), state_file, options, report_fatal_error);
  }

  tls::Credential::Pointer issue_credential(PeerRole role, const std::string& name) {
    tls::issue_credential(directory / "ca", {role, name, {"127.0.0.1"}}, directory / name).value();
    return tls::Credential::load_directory(directory / name).value();
  }
  std::string find_free_address() {
    return UringNetwork(*loop).listen("127.0.0.1:0", [](auto) {}).value()->get_address();
  }
  static std::string get_node_name(size_t index) { return fmt::format("node{}", index); }
  fs::path get_device_path(size_t index) { return directory / (get_node_name(index) + ".data"); }
  void start_node(size_t index) {
    nodes[index].emplace(get_device_path(index),
                         NodeOptions{.name = get_node_name(index),
                                     .host = get_node_name(index),
                                     .listen_address = "127.0.0.1:0",
                                     .manager_addresses = {manager_address},
                                     .ticket_keys = {kTicketKey},
                                     .format_shard_count = 3,
                                     .file_identity = 1},
                         node_credentials[index]);
  }

  void wait_until(absl::FunctionRef<bool()> predicate) {
    const Instant deadline = loop->get_time() + 300s;
    for (Timer timer(*loop); !predicate(); loop->run()) {
      if (loop->get_time() > deadline || HasFailure()) {
        throw std::runtime_error("wait_until has timed out, or a check has failed");
      }
      timer.start(10ms, [this] { loop->stop(); });
    }
  }
  Result<proto::AdminReply> execute_request(const std::string& text) {
    proto::AdminRequest request;
    EXPECT_TRUE(google::protobuf::TextFormat::ParseFromString(text, &request));
    std::optional<Result<proto::AdminReply>> reply;
    admin.send_request(request,
                       [&](Result<proto::AdminReply> result) { reply = std::move(result); });
    wait_until([&] { return reply.has_value(); });
    return reply.value();
  }
  // The ranges have several sizes, and some share a block or cross a stripe unit.
  void reconnect_clients() {
    clients.clear();
    for (uint64_t index = 0, offset = 0; index < 24; ++index) {
      const uint64_t size = std::array{512, 8192, 24064}[index % 3];
      clients.emplace_back(gateway->open_volume("v").value(), Interval{offset, offset + size},
                           verified_count);
      offset += size;
    }
  }
  void run_load() {
    wait_until(
        [this, expected_count = verified_count + 300] { return verified_count >= expected_count; });
  }

  ClusterDirectory cluster_directory;
  const fs::path& directory = cluster_directory.path;
  std::unique_ptr<UringEventLoop> loop = UringEventLoop::create(kLoopOptions).value();
  std::string manager_address = find_free_address();
  MemoryKeyValueStore catalog_store{*loop};
  SecureRuntime manager_runtime{*loop, issue_credential(PeerRole::kManager, "manager"),
                                kClientRoles};
  Manager manager{manager_runtime.get_runtime(), catalog_store,
                  ManagerOptions{"manager", manager_address, {kTicketKey}}, report_fatal_error};
  SecureRuntime admin_runtime{*loop, issue_credential(PeerRole::kAdmin, "admin")};
  AdminClient admin{admin_runtime.get_runtime(), {manager_address}, {.leader_timeout = 300s}};
  std::vector<tls::Credential::Pointer> node_credentials;
  std::array<std::optional<NodeThread>, kNodeCount> nodes;

  tls::Credential::Pointer gateway_credential = issue_credential(PeerRole::kGateway, "gateway");
  SecureRuntime gateway_runtime{*loop, gateway_credential};
  std::vector<std::unique_ptr<SecureThread>> request_threads;
  SpreadPolicy spread_policy{*loop, SpreadPolicy::make_alternating_options()};
  AtomicStateFile state_file{*loop, directory / "gateway.state"};
  std::unique_ptr<Gateway> gateway;
  size_t verified_count = 0;
  std::deque<VerifyingClient> clients;
};

TEST_F(ThreadedClusterTest, ServesThroughASnapshotAFenceReconnectionsAndARestartOfANode) {
  wait_until([this] {
    return execute_request(
               "create_volumes { names: 'v' size_bytes: 4194304 stripe_size_bytes: 65536 }")
        .has_value();
  });
  wait_until([this] {
    return execute_request("attach_volumes { names: 'v' gateway: 'gateway' }").has_value();
  });
  reconnect_clients();
  run_load();
  EXPECT_TRUE(execute_request("create_snapshots { snapshot: 's' }"));
  EXPECT_TRUE(execute_request("resize_volume { name: 'v' size_bytes: 8388608 }"));
  run_load();
  nodes[0].reset();
  reconnect_clients();
  run_load();
  start_node(0);
  run_load();
  for (const std::unique_ptr<SecureThread>& thread : request_threads) {
    thread->run_and_wait([&] {
      EXPECT_GT(thread->get_loop().get_stall_detector().get_iteration_latency().get_count(), 50);
    });
  }
}

}  // namespace
}  // namespace steadydisk
