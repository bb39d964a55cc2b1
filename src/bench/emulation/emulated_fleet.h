#pragma once

#include <deque>
#include <filesystem>
#include <future>
#include <thread>

#include "bench/emulation/emulated_gateway.h"
#include "bench/emulation/emulated_node.h"
#include "bench/emulation/takeover_generator.h"
#include "tls/tls_network.h"
#include "uring/uring_event_loop.h"

namespace steadydisk::bench {

// Hosts that each have an emulated node and an emulated gateway, both named by format_host_name().
// They run on one thread of their own, and talk to real managers over loopback. Every method
// blocks until that thread has executed it.
class EmulatedFleet {
 public:
  struct Statistics {
    uint64_t replacement_count = 0;
    uint32_t replacement_host_count = 0;  // That have received a replacement member.
    uint64_t stopped_voter_count = 0;     // Committed voters on hosts that are not running.
  };

  // The groups whose running, committed voters have fewer than three of each.
  struct Shortages {
    uint64_t voter_group_count = 0;
    uint64_t complete_copy_group_count = 0;
    uint64_t rack_group_count = 0;  // Only complete copies count.
  };

  // The hosts are not yet running. Host N is in rack N modulo `rack_count`. Unless
  // `authority_directory` is empty, each process uses TLS with a credential that is issued beside
  // it.
  static Result<std::unique_ptr<EmulatedFleet>> create_fleet(
      std::vector<std::string> manager_addresses, std::filesystem::path authority_directory,
      uint32_t host_count, uint32_t rack_count);
  ~EmulatedFleet();

  static std::string format_host_name(uint32_t index) { return fmt::format("host-{}", index); }

  void start_host(uint32_t index);
  void kill_host(uint32_t index);
  void pause_host(uint32_t index);
  // Sets EmulatedGroups::is_overloaded, and starts takeovers in the groups that exist.
  void overload_hosts(uint32_t takeovers_per_second);
  // Stops the commits of `count` groups whose voters are all running.
  void stall_groups(uint32_t count, Duration duration);
  Statistics get_statistics();
  Shortages count_shortages();
  // Ascending, and without the spares.
  std::vector<MemberId> list_member_ids(const std::vector<uint32_t>& host_indexes);

 private:
  struct Host {
    Host(Runtime node_runtime, Runtime gateway_runtime, EmulatedGroups& shared,
         const proto::RegisterNode& registration)
        : node(node_runtime, shared, registration), gateway(gateway_runtime, registration.name()) {}

    EmulatedNode node;
    EmulatedGateway gateway;
  };

  EmulatedFleet(std::vector<std::string> manager_addresses,
                std::filesystem::path authority_directory)
      : manager_addresses_(std::move(manager_addresses)),
        authority_directory_(std::move(authority_directory)) {}

  Result<Runtime> create_runtime(UringEventLoop& loop, Runtime base, PeerRole role,
                                 const std::string& name);
  void run_thread(uint32_t host_count, uint32_t rack_count, std::promise<Result<>> started);
  void run_on_thread(std::function<void()> function);

  std::vector<std::string> manager_addresses_;
  std::filesystem::path authority_directory_;
  UringEventLoop* loop_ = nullptr;  // Null if the thread has failed to start.
  EmulatedGroups shared_;
  std::deque<TlsNetwork> tls_networks_;
  std::deque<Host> hosts_;
  std::optional<Runtime> runtime_;
  std::optional<TakeoverGenerator> takeovers_;
  std::jthread thread_;
};

}  // namespace steadydisk::bench
