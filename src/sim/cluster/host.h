#pragma once

#include <deque>
#include <memory>
#include <string>
#include <vector>

#include "encryption/key_cache.h"
#include "encryption/provider/key_provider.h"
#include "gateway/gateway.h"
#include "gateway/group/spread_policy.h"
#include "io/profiled_network.h"
#include "manager/manager.h"
#include "node/node.h"
#include "sim/cluster/frame_tap.h"
#include "sim/cluster/scenario.h"
#include "sim/cluster/simulated_key_wrapper.h"
#include "sim/history/violation.h"
#include "simio/simulated_disk.h"
#include "simio/simulated_etcd.h"
#include "simio/simulated_loop_thread.h"
#include "simio/simulated_state_file.h"

namespace steadydisk::sim {

using CrashKind = SimulatedProcess::CrashKind;

class Host;

// What all hosts of a cluster share.
struct Environment {
  SimulatedWorld& world;
  const Scenario& scenario;
  ViolationLog& violations;
  std::vector<std::string> manager_addresses;
  // Called from the receiver's event loop, before it handles the message.
  Callback<Host&, MessageType> on_message;
  SimulatedKeyWrapper key_wrapper;
};

inline constexpr const char* kTicketKey = "the simulated cluster's ticket key";

// A further thread of a host's daemon. Its frames pass the host's tap and network profile.
class HostThread final : public SimulatedLoopThread {
 public:
  HostThread(SimulatedProcess& process, FrameTap& frame_tap)
      : SimulatedLoopThread(process), network_(frame_tap.wrap_network(link_)) {}

  void set_network_profile(const NetworkProfile& profile) { link_.set_profile(profile); }
  Runtime get_runtime() override;

 private:
  ProfiledNetwork link_{get_loop(), get_loop().get_world().get_random("host"), get_loop()};
  std::unique_ptr<Network> network_;
};

// A machine that runs one daemon, and the operator who restarts the daemon if it exits.
class Host {
 public:
  Host(Environment& environment, std::string name);
  virtual ~Host() = default;

  const std::string& get_name() const { return process_.get_name(); }
  SimulatedProcess& get_process() { return process_; }
  FrameTap& get_frame_tap() { return frame_tap_; }
  // Index 0 is the first thread beside the main one. It is created on first use, and survives
  // restarts.
  HostThread& get_thread(size_t index);
  size_t get_thread_count() const { return threads_.size(); }
  // Each thread has a link of its own with this profile.
  void set_network_profile(const NetworkProfile& profile);
  bool is_running() const { return !process_.is_crashed(); }
  std::string get_location() const;  // Differs for each process.

  // Does nothing if the daemon is running.
  void start();
  void crash(CrashKind kind);
  // Limits the daemon to the formats of the release that supports `version`. It must be stopped.
  void install_version(FormatVersion version) {
    process_.get_runtime().versions = VersionState(version);
  }
  FormatVersion get_installed_version() { return get_runtime().versions.get_supported_version(); }

 protected:
  virtual void create_daemon() = 0;
  virtual void destroy_daemon(CrashKind kind) = 0;
  // Prepares the restart after a fatal error. Returns false if no injected fault explains `error`.
  virtual bool repair_host(const Error& error) = 0;

  Runtime get_runtime() {
    return {process_, frame_tap_, process_.get_runtime().random, process_.get_runtime().versions};
  }
  Callback<const Error&> make_fatal_error_handler();
  Environment& get_environment() { return environment_; }

 private:
  Environment& environment_;
  SimulatedProcess process_;
  ProfiledNetwork link_{process_, environment_.world.get_random("host"), process_};
  FrameTap frame_tap_;
  NetworkProfile network_profile_;
  std::deque<HostThread> threads_;
  uint64_t start_count_ = 0;
};

class NodeHost final : public Host {
 public:
  NodeHost(Environment& environment, std::string name);

  SimulatedDisk& get_disk() { return disk_; }
  std::string get_host_label();
  std::string get_rack_label();
  uint64_t get_disk_size() const { return disk_size_; }
  // Of shard 0. Null unless the stores of all shards are open.
  BlockStore* get_store() { return node_ == nullptr ? nullptr : node_->get_store(); }
  // Both are of all shards, and empty unless get_store() is set.
  std::vector<BlockStore*> list_stores();
  std::vector<StoredReplica*> list_replicas();
  // By the table on the disk. Empty if that is unreadable.
  std::vector<DeviceSpan> list_shard_ranges() const;
  // While the daemon is stopped: enlarges the disk, and runs `format --extend` before the next
  // start.
  void request_extension();
  bool is_extending() const { return extension_ != nullptr; }
  // Index 0 is the main thread, which also has the connection to the manager.
  void stall_thread(size_t index, Duration duration);
  bool has_stalled_thread() { return get_environment().world.get_elapsed_time() < stall_end_time_; }
  // Null unless the store is open and has a member of the group.
  StoredReplica* find_replica(GroupId group_id);
  // Only the store of a damaged node may refuse to open. The operator then wipes it.
  void set_damaged(bool is_damaged) {
    is_damaged_ = is_damaged;
    was_ever_damaged_ |= is_damaged;
  }
  bool is_damaged() const { return is_damaged_; }
  bool was_ever_damaged() const { return was_ever_damaged_; }

 private:
  void create_daemon() override;
  void destroy_daemon(CrashKind kind) override;
  bool repair_host(const Error& error) override;
  std::unique_ptr<Device> open_device(SimulatedProcess& loop);
  void start_node();
  std::vector<ShardThread> start_threads(size_t shard_count);
  void cut_power();

  uint64_t disk_size_;
  SimulatedDisk disk_;
  bool is_extension_requested_ = false;
  Duration stall_end_time_{};
  bool is_damaged_ = false;
  bool was_ever_damaged_ = false;
  std::unique_ptr<Device> device_;
  std::unique_ptr<BackgroundScheduler> scheduler_;
  std::shared_ptr<void> extension_;
  std::unique_ptr<ShardThreadSet> shard_threads_;
  std::unique_ptr<Node> node_;
};

class GatewayHost final : public Host {
 public:
  using Host::Host;

  SimulatedStateFile& get_state_file() { return state_file_; }
  KeyCache& get_key_cache() { return key_cache_; }
  // Null unless the daemon is running.
  Gateway* get_gateway() { return gateway_.get(); }
  // Null unless the daemon is running.
  // `on_crash` runs just before the gateway is destroyed, and must close its handles.
  void add_crash_handler(Callback<> on_crash) { crash_handlers_.push_back(std::move(on_crash)); }

 private:
  void create_daemon() override;
  void destroy_daemon(CrashKind kind) override;
  bool repair_host(const Error& error) override;

  SimulatedStateFile state_file_{get_process()};
  MemoryKeyCache key_cache_;
  std::optional<SpreadPolicy> spread_policy_;
  std::unique_ptr<Gateway> gateway_;
  std::vector<Callback<>> crash_handlers_;
};

class ManagerHost final : public Host {
 public:
  ManagerHost(Environment& environment, std::string name, SimulatedEtcd& etcd)
      : Host(environment, std::move(name)), etcd_(etcd) {}

  std::string get_address() const { return get_name() + ":7000"; }
  SimulatedKeyWrapper& get_key_wrapper() { return get_environment().key_wrapper; }

  // For the next start.
  bool has_key_provider = get_environment().scenario.has_feature(Feature::kEncryption);

 private:
  void create_daemon() override;
  void destroy_daemon(CrashKind kind) override;
  bool repair_host(const Error&) override { return false; }
  KeyProvider::Environment make_key_environment();

  SimulatedEtcd& etcd_;
  std::unique_ptr<KeyValueStore> etcd_client_;
  std::optional<KeyProvider> key_provider_;
  std::unique_ptr<Manager> manager_;
};

}  // namespace steadydisk::sim
