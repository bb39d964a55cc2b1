#include "bench/fault_injector.h"

#include <algorithm>
#include <cmath>
#include <csignal>

namespace steadydisk::bench {
namespace {

constexpr Duration kPauseInterval = 1s;
constexpr Duration kMinPauseDuration = 5ms;
constexpr Duration kMaxPauseDuration = 50ms;
constexpr Duration kStallDuration = 1s;
constexpr Duration kBlackHoleInterval = 10s;
constexpr double kBlackHoleFraction = 0.02;
constexpr Duration kPollInterval = 100ms;

// Calls `poll` at intervals. Returns false if a stop was requested.
bool poll_until(Instant time, const std::stop_token& stop_token,
                const std::function<void()>& poll) {
  while (!stop_token.stop_requested() && get_time() < time) {
    poll();
    std::this_thread::sleep_until(std::min(time, get_time() + kPollInterval));
  }
  return !stop_token.stop_requested();
}

std::string describe_connection(const TcpConnection& connection) {
  return fmt::format("{}:{} to {}:{}", connection.client_host, connection.client_port,
                     connection.server_host, connection.server_port);
}

}  // namespace

FaultInjector::FaultInjector(const ClusterRun& run, const RoutedNetwork& network, uint64_t seed)
    : run_(run),
      network_(network),
      seed_(seed),
      stall_random_(RandomSource(seed).get_generator("stalls")),
      node_thread_(std::bind_front(&FaultInjector::inject_node_faults, this)),
      black_hole_thread_(std::bind_front(&FaultInjector::inject_black_holes, this)) {}

void FaultInjector::schedule_stall(Interval phase) {
  const Duration duration = phase.end - phase.start;
  const std::lock_guard lock(node_fault_mutex_);
  stalls_.push_back({{phase.start + stall_random_.draw_duration(duration / 10, duration * 7 / 10),
                      phase.end - std::min(kStallDuration, duration / 5)},
                     shuffle_nodes(stall_random_)});
}

void FaultInjector::exclude_node(const std::string& name) {
  const std::scoped_lock lock(node_fault_mutex_, mutex_);
  failed_nodes_.insert(name);
}

Result<std::vector<InjectedFault>> FaultInjector::stop_injection() {
  for (std::jthread* thread : {&node_thread_, &black_hole_thread_}) {
    thread->request_stop();
    thread->join();
  }
  return result_.map([&] { return faults_; });
}

void FaultInjector::inject_node_faults(const std::stop_token& stop_token) {
  Random random = RandomSource(seed_).get_generator("pauses");
  for (Instant interval_start = start_time_;; interval_start += kPauseInterval) {
    // A skipped pause draws its values too, so that it changes no later one.
    const Instant due_time =
        interval_start + random.draw_duration({}, kPauseInterval - 2 * kMaxPauseDuration);
    const Duration duration = random.draw_duration(kMinPauseDuration, kMaxPauseDuration);
    const std::vector<std::string> nodes = shuffle_nodes(random);
    if (!poll_until(due_time, stop_token, [&] {
          const std::lock_guard lock(node_fault_mutex_);
          inject_due_stall();
        })) {
      return;
    }
    const std::lock_guard lock(node_fault_mutex_);
    // A pause that was due in a stall is skipped, since two voters were absent.
    if (get_time() < due_time + kMaxPauseDuration && is_fully_redundant()) {
      signal_nodes("pause", select_live_nodes(nodes, 1), SIGSTOP, SIGCONT, duration);
    }
  }
}

bool FaultInjector::is_fully_redundant() const {
  // The status shows a failure only after the manager has detected it.
  const StatusSample sample = run_.get_latest_sample();
  return sample.degraded_group_count == 0 && sample.down_node_count == failed_nodes_.size();
}

std::vector<std::string> FaultInjector::select_live_nodes(std::vector<std::string> nodes,
                                                          size_t count) const {
  std::erase_if(nodes, [&](const std::string& name) { return failed_nodes_.contains(name); });
  nodes.resize(count);
  return nodes;
}

void FaultInjector::inject_due_stall() {
  const Instant now = get_time();
  const auto stall = std::ranges::find_if(stalls_, [&](const Stall& candidate) {
    return candidate.start_interval.start <= now && now < candidate.start_interval.end;
  });
  if (stall != stalls_.end() && is_fully_redundant()) {
    signal_nodes("stall", select_live_nodes(stall->nodes, 2), SIGUSR1, SIGUSR2, kStallDuration);
    stalls_.erase(stall);
  }
}

void FaultInjector::signal_nodes(const char* kind, const std::vector<std::string>& nodes,
                                 int begin_signal, int end_signal, Duration duration) {
  const auto send_signals = [&](int signal_number) {
    for (const std::string& node : nodes) {
      record_result(run_.get_cluster().signal_process(node, signal_number));
    }
  };
  const Instant start_time = get_time();
  send_signals(begin_signal);
  std::this_thread::sleep_until(start_time + duration);
  send_signals(end_signal);
  record_fault({kind, fmt::format("{}", fmt::join(nodes, " and ")), {start_time, get_time()}});
}

std::vector<std::string> FaultInjector::shuffle_nodes(Random& random) const {
  std::vector<std::string> nodes(run_.get_shape().node_count);
  for (size_t index = 0; index < nodes.size(); ++index) {
    nodes[index] = fmt::format("node-{}", index);
  }
  std::ranges::shuffle(nodes, random.get_engine());
  return nodes;
}

// A black hole is permanent. Its recorded interval ends when the client has closed the connection.
void FaultInjector::inject_black_holes(const std::stop_token& stop_token) {
  Random random = RandomSource(seed_).get_generator("black_holes");
  std::map<TcpConnection, Instant> start_times;
  const auto record_closed_connections = [&] {
    std::erase_if(start_times, [&](const auto& entry) {
      const auto open = network_.list_connections(entry.first.client_host);
      const std::unique_lock lock(mutex_);
      if (!stop_token.stop_requested() && !failed_nodes_.contains(entry.first.client_host) &&
          open && std::ranges::count(*open, entry.first) > 0) {
        return false;
      }
      faults_.push_back(
          {"black_hole", describe_connection(entry.first), {entry.second, get_time()}});
      return true;
    });
  };
  for (Instant interval_start = start_time_;
       poll_until(interval_start + random.draw_duration({}, kBlackHoleInterval), stop_token,
                  record_closed_connections);
       interval_start += kBlackHoleInterval) {
    std::vector<TcpConnection> connections = list_live_connections();
    std::erase_if(connections, [&](const auto& entry) { return start_times.contains(entry); });
    std::ranges::shuffle(connections, std::mt19937_64(random.draw_bits()));
    connections.resize(std::min<size_t>(
        connections.size(), std::max(1L, std::lround(kBlackHoleFraction * connections.size()))));
    for (const TcpConnection& connection : connections) {
      start_times[connection] = get_time();
    }
    record_result(network_.add_black_holes(connections));
  }
  record_closed_connections();
}

std::vector<TcpConnection> FaultInjector::list_live_connections() {
  std::vector<TcpConnection> connections;
  for (const std::string& host : network_.list_hosts()) {
    record_result(network_.list_connections(host).map([&](const std::vector<TcpConnection>& list) {
      connections.insert(connections.end(), list.begin(), list.end());
    }));
  }
  const std::lock_guard lock(mutex_);
  std::erase_if(connections, [&](const TcpConnection& connection) {
    return failed_nodes_.contains(connection.client_host) ||
           failed_nodes_.contains(connection.server_host);
  });
  return connections;
}

void FaultInjector::record_fault(InjectedFault fault) {
  const std::lock_guard lock(mutex_);
  faults_.push_back(std::move(fault));
}

void FaultInjector::record_result(const Result<>& result) {
  const std::lock_guard lock(mutex_);
  if (result_) {
    result_ = result;
  }
}

}  // namespace steadydisk::bench
