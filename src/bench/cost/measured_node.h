#pragma once

#include <filesystem>
#include <functional>
#include <optional>

#include "bench/cost/emulated_hosts.h"
#include "tls/secure_runtime.h"

namespace steadydisk::cost_bench {

// Creates the credentials that MeasuredNode expects in `directory`.
Result<> issue_credentials(const std::filesystem::path& directory);

// A real node process with TLS, among emulated hosts and with an emulated manager. The methods run
// `loop` until they are done.
class MeasuredNode {
 public:
  MeasuredNode(UringEventLoop& loop, const CostOptions& options, std::filesystem::path directory);
  // Kills the process.
  ~MeasuredNode();

  // `command` is a steadydisk program, followed by any options for its node. Fills the groups.
  Result<> start_process(std::vector<std::string> command);
  Result<CostInterval> measure_role(Role role, Duration duration);

 private:
  void accept_node(std::unique_ptr<Connection> connection);
  void handle_control_message(const Message& frame);
  void register_node(const proto::RegisterNode& registration);
  Result<CostSample> sample_next_heartbeat();
  Result<> run_until(const std::function<bool()>& condition);

  UringEventLoop& loop_;
  const CostOptions& options_;
  std::filesystem::path directory_;
  SecureRuntime manager_runtime_;
  SecureRuntime node_runtime_;
  SecureRuntime gateway_runtime_;
  EmulatedHosts hosts_;
  std::unique_ptr<Listener> manager_listener_;
  std::optional<Channel> control_channel_;
  pid_t pid_ = 0;
  std::string address_;
  size_t report_count_ = 0;
  std::optional<CostSample> heartbeat_sample_;
};

}  // namespace steadydisk::cost_bench
