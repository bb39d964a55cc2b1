#include "bench/cost/measured_node.h"

#include <sys/wait.h>

#include <csignal>

#include "bench/cost/kernel_counters.h"
#include "bench/harness/host.h"
#include "cluster/detached_process.h"
#include "control/control_frame.h"
#include "posix/files.h"
#include "tls/certificate_authority.h"

namespace steadydisk::cost_bench {
namespace {

constexpr uint64_t kStartCount = 1;
constexpr Duration kStepTimeout = 60s;
constexpr const char* kLogFile = "node.log";

tls::Credential::Pointer load_issued_credential(const std::filesystem::path& directory) {
  return tls::Credential::load_directory(directory).value();
}

}  // namespace

Result<> issue_credentials(const std::filesystem::path& directory) {
  Result<> result = tls::create_authority(directory / "authority");
  for (const tls::CredentialRequest& request :
       {tls::CredentialRequest{PeerRole::kManager, "manager", {"127.0.0.1"}},
        {PeerRole::kNode, "node", {"127.0.0.1"}},
        {PeerRole::kGateway, EmulatedHosts::kGatewayName}}) {
    result = result.and_then([&] {
      return tls::issue_credential(directory / "authority", request, directory / request.name)
          .map([](const auto&) {});
    });
  }
  return result;
}

MeasuredNode::MeasuredNode(UringEventLoop& loop, const CostOptions& options,
                           std::filesystem::path directory)
    : loop_(loop),
      options_(options),
      directory_(std::move(directory)),
      manager_runtime_(loop, load_issued_credential(directory_ / "manager"), {PeerRole::kNode}),
      node_runtime_(loop, load_issued_credential(directory_ / "node"), {PeerRole::kNode}),
      gateway_runtime_(loop, load_issued_credential(directory_ / EmulatedHosts::kGatewayName)),
      hosts_(options, node_runtime_.get_runtime(), gateway_runtime_.get_runtime()),
      manager_listener_(
          manager_runtime_.get_runtime()
              .network.listen("127.0.0.1:0", std::bind_front(&MeasuredNode::accept_node, this))
              .value()) {
  node_runtime_.get_runtime().versions.raise_cluster_version(kNewestVersion);
  gateway_runtime_.get_runtime().versions.raise_cluster_version(kNewestVersion);
}

MeasuredNode::~MeasuredNode() {
  if (pid_ != 0) {
    kill(pid_, SIGKILL);
    waitpid(pid_, nullptr, 0);
  }
}

Result<> MeasuredNode::start_process(std::vector<std::string> command) {
  return bench::create_temporary_directory(directory_)
      .and_then([&](const std::filesystem::path& data_directory) {
        command.insert(command.begin() + 1,
                       {"node", "--name=node", "--listen=127.0.0.1:0", "--log-level=error",
                        "--managers", manager_listener_->get_address(), "--tls-directory",
                        directory_ / "node", "--data-directory", data_directory,
                        fmt::format("--capacity={}MiB", 64 + 3 * options_.peer_count)});
        return spawn_child(command, {"/dev/null", directory_ / kLogFile, directory_ / kLogFile});
      })
      .and_then([&](pid_t pid) {
        pid_ = pid;
        return run_until([&] { return report_count_ >= kReplicaCount * options_.peer_count; });
      })
      .and_then([&] { return tls::read_ticket_keys(directory_ / "node"); })
      .and_then([&](const TicketKeys& ticket_keys) {
        options_.pin_thread(pid_, kStandbyCpuIndex);
        hosts_.start_filling(address_, ticket_keys);
        return run_until([&] { return !hosts_.has_pending_requests(); });
      });
}

void MeasuredNode::accept_node(std::unique_ptr<Connection> connection) {
  control_channel_.emplace(std::move(connection), Channel::Handlers{[this](Message&& frame) {
                                                                      handle_control_message(frame);
                                                                    },
                                                                    [](const Error&) {}});
  control_channel_->send(make_keep_alive_frame());
  proto::FromManager message;
  message.set_cluster_version(kNewestVersion);
  control_channel_->send(make_control_frame(message));
}

void MeasuredNode::handle_control_message(const Message& frame) {
  const auto message = parse_control_frame<proto::ToManager>(frame).value();
  control_channel_->send(make_keep_alive_frame());
  if (message.has_register_node()) {
    register_node(message.register_node());
  }
  report_count_ += message.node_heartbeat().replicas_size();
  for (const proto::LatencySummary& summary : message.node_heartbeat().statistics().latencies()) {
    if (summary.stage() == "event_loop") {
      heartbeat_sample_ = hosts_.get_sample();
      heartbeat_sample_->work_us = static_cast<double>(summary.sum_us());
      heartbeat_sample_->iteration_count = static_cast<double>(summary.count());
      heartbeat_sample_->cpu_us = 1e6 * bench::read_cpu_seconds(pid_);
    }
  }
}

void MeasuredNode::register_node(const proto::RegisterNode& registration) {
  address_ = registration.address();
  proto::FromManager message;
  message.mutable_node_registered()->set_cluster_id(kClusterId);
  message.mutable_node_registered()->set_node_id(kMeasuredNodeId);
  message.mutable_node_registered()->set_start_count(kStartCount);
  control_channel_->send(make_control_frame(message));
  for (NodeId index = 1; index <= options_.peer_count; ++index) {
    proto::NodeAddress& peer = *message.mutable_directory_update()->add_nodes();
    peer.set_node_id(kMeasuredNodeId + index);
    peer.set_address(hosts_.get_address());
  }
  control_channel_->send(make_control_frame(message));
  *message.mutable_node_commands() = hosts_.make_creation_commands(kStartCount);
  control_channel_->send(make_control_frame(message));
}

Result<CostInterval> MeasuredNode::measure_role(Role role, Duration duration) {
  // Reading these counters would delay requests, so their interval includes the warm-up.
  const auto sample_kernel = [&] {
    CostSample sample = hosts_.get_sample();
    count_file_calls(pid_, sample);
    count_segments({address_, hosts_.get_address()}, sample);
    return sample;
  };
  CostInterval kernel{.start = sample_kernel()};
  options_.pin_thread(pid_, 0);
  hosts_.start_load(role);
  const auto sample_after = [&](Duration delay) {
    const Instant time = loop_.get_time() + delay;
    return run_until([&] { return loop_.get_time() >= time; }).and_then([&] {
      return sample_next_heartbeat();
    });
  };
  const Result<CostSample> start = sample_after(duration / 2);
  Result<CostSample> end = start.and_then([&](const auto&) { return sample_after(duration); });
  hosts_.stop_load();
  options_.pin_thread(pid_, kStandbyCpuIndex);
  return end
      .and_then(
          [&](const auto&) { return run_until([&] { return !hosts_.has_pending_requests(); }); })
      .map([&] {
        kernel.end = sample_kernel();
        for (const auto counter :
             {&CostSample::file_call_count, &CostSample::send_count, &CostSample::segment_count}) {
          (*end).*counter =
              kernel.compute_mean(counter) * (end->request_count - start->request_count);
        }
        return CostInterval{*start, *end};
      });
}

Result<CostSample> MeasuredNode::sample_next_heartbeat() {
  heartbeat_sample_.reset();
  return run_until([&] { return heartbeat_sample_.has_value(); }).map([&] {
    return *heartbeat_sample_;
  });
}

Result<> MeasuredNode::run_until(const std::function<bool()>& condition) {
  const Instant deadline = loop_.get_time() + kStepTimeout;
  Timer timer(loop_);
  while (hosts_.get_result() && !condition()) {
    if (bench::is_interrupted() || loop_.get_time() > deadline) {
      return make_error(ErrorCode::kUnavailable, "{} while waiting for the node; its log: {}",
                        bench::is_interrupted() ? "interrupted" : "timed out",
                        read_file(directory_ / kLogFile).value_or(""));
    }
    timer.start(5ms, [this] { loop_.stop(); });
    loop_.run();
  }
  return hosts_.get_result();
}

}  // namespace steadydisk::cost_bench
