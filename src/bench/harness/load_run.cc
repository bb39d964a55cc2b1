#include "bench/harness/load_run.h"

#include <algorithm>
#include <fstream>
#include <thread>

#include "bench/harness/host.h"

namespace steadydisk::bench {
namespace {

constexpr Duration kRequestTimeout = 60s;
constexpr Duration kConditionPollInterval = 2ms;
constexpr Duration kActivityPollInterval = 1s;

}  // namespace

LoadRun::LoadRun(Report& report, uint32_t thread_count, uint64_t seed)
    : report_(report),
      generator_(thread_count, seed),
      progress_(report.start_time),
      is_aborted_(!report.is_correct()) {
  sample_processors();
}

void LoadRun::abort_run(std::string cause) {
  if (!std::exchange(is_aborted_, true)) {
    progress_.show_message("aborting: " + cause);
    report_.correctness.add_failure(std::move(cause));
    stop_traffic();
  }
}

void LoadRun::set_progress_suffix(std::function<std::string()> get_suffix) {
  get_progress_suffix_ = std::move(get_suffix);
}

DiskRange LoadRun::connect_disks(const std::vector<std::string>& uris, const DiskOptions& options) {
  DiskRange disks{.first_index = generator_.get_disk_count()};
  while (disks.count < uris.size() && !is_aborted_ &&
         check_result(generator_.add_disk(uris[disks.count], options))) {
    ++disks.count;
  }
  scan_request_bytes_ = std::min<uint64_t>(scan_request_bytes_, options.stripes.used_bytes);
  return disks;
}

DiskRange LoadRun::add_disks(const std::vector<std::string>& uris, const DiskOptions& options) {
  begin_step(fmt::format("writing {} disks", uris.size()));
  const DiskRange disks = connect_disks(uris, options);
  if (!generator_.is_fully_written(disks)) {
    scan_disks(disks, 1);
  }
  return disks;
}

void LoadRun::verify_disks(DiskRange disks, const std::string& step_name) {
  begin_step(step_name);
  scan_disks(disks, 0);
}

void LoadRun::scan_disks(DiskRange disks, double write_fraction) {
  constexpr uint32_t kThreadQueueDepth = 16;
  start_traffic(
      ClosedLoopTraffic{.queue_depth = kThreadQueueDepth / std::clamp(disks.count, 1U, 4U),
                        .write_fraction = write_fraction,
                        .request_bytes = scan_request_bytes_,
                        .is_sequential = true,
                        .pass_count = 1,
                        .thread_queue_depth = kThreadQueueDepth,
                        .is_measured = false},
      disks);
  drain_traffic();
}

void LoadRun::start_traffic(const TrafficPattern& pattern, DiskRange disks) {
  if (!is_aborted_) {
    traffic_.push_back(generator_.start_traffic(pattern, disks));
  }
}

void LoadRun::stop_traffic() {
  scheduled_time_ = Instant::max();
  for (const auto& state : traffic_) {
    state->is_stopped = true;
  }
}

void LoadRun::stop_latest_traffic() {
  if (!is_aborted_) {
    traffic_.back()->is_stopped = true;
  }
}

void LoadRun::drain_traffic() {
  wait_until([&] {
    std::erase_if(traffic_, [](const auto& state) { return state->active_source_count == 0; });
    return traffic_.empty();
  });
}

void LoadRun::begin_step(const std::string& name, Duration duration) {
  if (!is_aborted_) {
    progress_.begin_step(name, duration);
  }
}

Instant LoadRun::mark_event(const std::string& label) {
  if (!is_aborted_) {
    progress_.show_message(label);
    events_.push_back({get_time(), label});
  }
  return get_time();
}

bool LoadRun::wait_until(const std::function<bool()>& condition, Instant deadline) {
  while (true) {
    if (is_interrupted()) {
      abort_run("interrupted by a signal");
    }
    if (is_aborted_ || condition()) {
      return !is_aborted_;
    }
    const Instant now = get_time();
    if (now >= scheduled_time_) {
      scheduled_time_ = Instant::max();
      scheduled_action_();
    }
    if (now >= deadline) {
      return false;
    }
    if (now - last_poll_time_ >= kActivityPollInterval) {
      poll_activity();
    }
    std::this_thread::sleep_until(std::min(deadline, now + kConditionPollInterval));
  }
}

void LoadRun::sample_processors() {
  std::ifstream statistics("/proc/stat");
  processor_history_.record_sample(get_time(), statistics);
}

void LoadRun::poll_activity() {
  sample_processors();
  const Activity activity = generator_.poll_activity();
  const Instant now = get_time();
  progress_.show_activity(activity, now - std::exchange(last_poll_time_, now),
                          get_progress_suffix_());
  if (activity.is_connection_lost) {
    abort_run("an NBD connection was lost");
  } else if (activity.oldest_pending_time < now - kRequestTimeout) {
    abort_run(fmt::format("a request has been pending for over {} s", to_seconds(kRequestTimeout)));
  }
}

void LoadRun::sleep_until(Instant time) {
  wait_until([] { return false; }, time);
}

void LoadRun::warm_up(Duration duration) {
  begin_step("warming up", duration);
  sleep_until(get_time() + duration);
}

Interval LoadRun::measure_phase(const std::string& name, Duration duration, DiskRange disks) {
  begin_step(name, duration);
  const Instant start_time = get_time();
  if (is_aborted_) {
    return {start_time, start_time};
  }
  events_.push_back({start_time, name});
  const uint64_t initial_segment_count = read_sent_tcp_segment_count();
  sleep_until(start_time + duration);
  const Interval interval{start_time, std::min(get_time(), start_time + duration)};
  add_phase(name, interval, disks);
  phases_.back().tcp_segment_count = read_sent_tcp_segment_count() - initial_segment_count;
  return interval;
}

void LoadRun::add_phase(std::string name, Interval interval, DiskRange disks) {
  phases_.push_back({std::move(name), interval, disks});
}

void LoadRun::finish_run(DiskRange disks) {
  // After an abort, requests that were merely in flight should not count as unfinished.
  for (const Instant deadline = get_time() + 1s;
       get_time() < deadline && generator_.poll_activity().oldest_pending_time != Instant::max();) {
    std::this_thread::sleep_for(kConditionPollInterval);
  }
  LoadResult result = generator_.finish_load();
  samples_ = std::move(result.samples);
  report_.correctness.merge(result.correctness);
  sample_processors();
  for (const Phase& phase : phases_) {
    PhaseSummary& summary = report_.phases.emplace_back(
        summarize_phase(phase.name, samples_, phase.interval, phase.disks));
    processor_history_.describe_phase(summary);
    summary.tcp_segments_per_request =
        phase.tcp_segment_count / (summary.writes.count + summary.reads.count);
  }
  if (!samples_.empty()) {
    report_.timeline = compute_timeline(samples_, disks);
    report_.events = events_;
  }
}

}  // namespace steadydisk::bench
