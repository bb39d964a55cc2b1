#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "bench/harness/processor_history.h"
#include "bench/harness/progress_display.h"
#include "bench/load/load_generator.h"
#include "bench/report/report.h"

namespace steadydisk::bench {

// Runs load in named phases and writes what it measured to a report.
//
// An error that prevents further measurement aborts the run: it is added to the report's failures,
// and every later step returns at once. So a scenario is a plain sequence of steps, and an aborted
// one still reports what it has. A run starts aborted if the report already has a failure.
class LoadRun {
 public:
  LoadRun(Report& report, uint32_t thread_count, uint64_t seed);

  bool is_aborted() const { return is_aborted_; }
  void abort_run(std::string cause);
  // Aborts on an error. Returns false if the run is aborted.
  template <typename T>
  bool check_result(const Result<T>& result) {
    if (!result) {
      abort_run(result.error().message);
    }
    return !is_aborted_;
  }

  LoadGenerator& get_generator() { return generator_; }
  ProgressDisplay& get_progress() { return progress_; }
  // `get_suffix` extends the progress line.
  void set_progress_suffix(std::function<std::string()> get_suffix);

  DiskRange connect_disks(const std::vector<std::string>& uris, const DiskOptions& options);
  // Connects the exports and writes them fully, unless their write logs show that they are.
  DiskRange add_disks(const std::vector<std::string>& uris, const DiskOptions& options);
  // Reads and verifies the disks fully.
  void verify_disks(DiskRange disks, const std::string& step_name);

  void start_traffic(const TrafficPattern& pattern, DiskRange disks);
  // Ends the arrivals of all traffic, without waiting for pending requests.
  void stop_traffic();
  void stop_latest_traffic();
  // A wait that reaches `time` runs `action`, unless this or stop_traffic() is called before.
  void schedule_action(Instant time, std::function<void()> action) {
    scheduled_time_ = time;
    scheduled_action_ = std::move(action);
  }
  // Waits until all traffic has ended and its requests have completed.
  void drain_traffic();

  // Shows a step in the progress display.
  void begin_step(const std::string& name, Duration duration = {});
  // Also marks the plot. Returns the current time.
  Instant mark_event(const std::string& label);
  // Returns whether `condition` became true before `deadline` and before an abort.
  bool wait_until(const std::function<bool()>& condition, Instant deadline = Instant::max());
  void sleep_until(Instant time);
  void warm_up(Duration duration);

  // Waits for `duration`, and adds that interval as a phase.
  Interval measure_phase(const std::string& name, Duration duration, DiskRange disks);
  void add_phase(std::string name, Interval interval, DiskRange disks);

  // Ends the load and summarizes the phases. The timeline of `disks` replaces the report's.
  void finish_run(DiskRange disks);
  // Valid after finish_run().
  const std::vector<Sample>& get_samples() const { return samples_; }

 private:
  struct Phase {
    std::string name;
    Interval interval;
    DiskRange disks;
    double tcp_segment_count = kNotMeasured;
  };

  void scan_disks(DiskRange disks, double write_fraction);
  void poll_activity();
  void sample_processors();

  Report& report_;
  LoadGenerator generator_;
  ProgressDisplay progress_;
  ProcessorHistory processor_history_;
  std::function<std::string()> get_progress_suffix_ = [] { return std::string(); };
  std::vector<std::shared_ptr<TrafficState>> traffic_;
  std::vector<Phase> phases_;
  std::vector<Event> events_;
  std::vector<Sample> samples_;
  uint32_t scan_request_bytes_ = 128 << 10;
  Instant scheduled_time_ = Instant::max();
  std::function<void()> scheduled_action_;
  Instant last_poll_time_ = get_time();
  bool is_aborted_;
};

}  // namespace steadydisk::bench
