#include "sched/paced_scheduler.h"

#include <gtest/gtest.h>

#include "base/histogram.h"
#include "io/profiled_device.h"
#include "simio/simulated_process.h"

namespace steadydisk {
namespace {

// Completes at once, so that all latency comes from the profile.
class NullDevice final : public Device {
 public:
  explicit NullDevice(EventLoop& loop) : loop_(loop) {}

  uint64_t get_size() const override { return 0; }
  void read(uint64_t, Buffer, Completion on_done) override { flush(std::move(on_done)); }
  void write(uint64_t, BufferList, Durability, Completion on_done) override {
    flush(std::move(on_done));
  }
  void flush(Completion on_done) override {
    loop_.defer([on_done = std::move(on_done)]() mutable { on_done(Result<>()); });
  }

 private:
  EventLoop& loop_;
};

// One node in virtual time: Poisson foreground operations of 8 KiB, and closed-loop background
// work.
class NodeModel {
 public:
  struct Measurement {
    Duration write_p99;
    Duration read_p99;
    std::array<double, kWorkClassCount> megabytes_per_second;
  };

  explicit NodeModel(ProfiledDeviceOptions device_options = {DeviceProfile::kNvme},
                     PacedSchedulerOptions options = {})
      : device_(process_, random_, std::make_unique<NullDevice>(process_), device_options),
        scheduler_(process_, options) {}

  PacedScheduler& get_scheduler() { return scheduler_; }

  void set_foreground_rate(double rate) {
    const std::chrono::duration<double> delay(
        std::exponential_distribution<double>{rate}(random_.get_engine()));
    arrival_timer_.start(std::chrono::duration_cast<Duration>(delay), [this, rate] {
      start_foreground_operation();
      set_foreground_rate(rate);
    });
  }

  // Requests keep the thread busy for `utilization` of the time, in iterations of `duration`.
  void set_thread_load(double utilization, Duration duration) {
    thread_timer_.start(std::chrono::duration_cast<Duration>(duration / utilization), [=, this] {
      set_thread_load(utilization, duration);
      occupy_thread(duration);
    });
  }
  void set_thread_time_per_byte(Duration duration) { thread_time_per_byte_ = duration; }

  // As blk-throttle does: the operations beyond a time slice's budget wait for the next slice.
  void set_operation_limit(int64_t rate) { operations_per_slice_ = rate / (1s / kTimeSlice); }
  // Each background step is then `count` operations of 4 KiB.
  void set_operations_per_step(size_t count) { operations_per_step_ = count; }

  void start_background_work(WorkClass work_class) {
    for (int index = 0; index < 16; ++index) {
      submit_background_step(work_class, /*is_write=*/index % 2 == 0);
    }
  }

  Measurement measure_interval(Duration duration) {
    write_latencies_ = {};
    read_latencies_ = {};
    megabytes_ = {};
    world_.run_for(duration);
    for (double& value : megabytes_) {
      value /= std::chrono::duration<double>(duration).count();
    }
    const Measurement result{write_latencies_.get_quantile(0.99),
                             read_latencies_.get_quantile(0.99), megabytes_};
    fmt::print("write_p99={}us read_p99={}us rebuild={:.0f}MB/s\n", result.write_p99 / 1us,
               result.read_p99 / 1us, megabytes_[1]);
    return result;
  }

  double measure_utilization(Duration duration) {
    const Duration initial_time = process_.get_stall_detector().get_busy_time();
    world_.run_for(duration);
    return 1.0 * (process_.get_stall_detector().get_busy_time() - initial_time) / duration;
  }

 private:
  static constexpr Duration kTimeSlice = 100ms;

  void occupy_thread(Duration duration) {
    if (duration == 0ns) {
      return;
    }
    busy_end_time_ = std::max(busy_end_time_, process_.get_time()) + duration;
    process_.set_paused(true);
    process_.post_completion([] {});  // A paused process is busy only while it has work.
    world_.schedule_event(busy_end_time_ - process_.get_time(),
                          [this] { process_.set_paused(process_.get_time() < busy_end_time_); });
  }

  void start_operation(bool is_write, size_t size, Device::Completion on_done) {
    const int64_t slice = world_.get_elapsed_time() / kTimeSlice;
    if (operations_per_slice_ == 0) {
      submit_operation(is_write, size, std::move(on_done));
      return;
    }
    next_ticket_ = std::max(next_ticket_, slice * operations_per_slice_);
    const Duration delay =
        next_ticket_++ / operations_per_slice_ * kTimeSlice - world_.get_elapsed_time();
    process_.start_timer(process_.get_time() + std::max<Duration>(delay, 0ns),
                         [=, this, on_done = std::move(on_done)]() mutable {
                           submit_operation(is_write, size, std::move(on_done));
                         });
  }

  void submit_operation(bool is_write, size_t size, Device::Completion on_done) {
    if (is_write) {
      device_.write(0, {data_.get_slice(0, size)}, Device::Durability::kDurable,
                    std::move(on_done));
    } else {
      device_.read(0, data_.get_slice(0, size), std::move(on_done));
    }
  }

  void start_foreground_operation() {
    const bool is_write = random_.draw_chance(0.75);
    start_operation(is_write, 8192, [this, is_write, start = process_.get_time()](const Result<>&) {
      const Duration latency = process_.get_time() - start;
      scheduler_.record_foreground_latency(
          is_write ? DeviceOperation::kWrite : DeviceOperation::kRead, latency);
      (is_write ? write_latencies_ : read_latencies_).record(latency);
    });
  }

  void submit_background_step(WorkClass work_class, bool is_write) {
    const size_t count = operations_per_step_;
    const size_t size = count == 1 ? scheduler_.get_step_bytes() : Device::kDeviceBlockSize;
    scheduler_.submit_step(
        work_class, count * (size + BackgroundScheduler::kOperationCostBytes),
        [=, this](auto permit) {
          const auto step =
              std::make_shared<std::pair<size_t, decltype(permit)>>(count, std::move(permit));
          occupy_thread(static_cast<int64_t>(count * size) * thread_time_per_byte_);
          scheduler_.record_background_operations(count);
          for (size_t index = 0; index < count; ++index) {
            start_operation(is_write, size, [=, this](const Result<>&) {
              megabytes_[static_cast<size_t>(work_class)] += static_cast<double>(size) / 1e6;
              if (--step->first == 0) {
                submit_background_step(work_class, is_write);
              }
            });
          }
        });
  }

  SimulatedWorld world_;
  SimulatedProcess process_{world_, "node"};
  Random random_{1};
  Buffer data_ = Buffer::allocate(128 << 10);
  ProfiledDevice device_;
  PacedScheduler scheduler_;
  Timer arrival_timer_{process_};
  Timer thread_timer_{process_};
  Duration thread_time_per_byte_{};
  int64_t operations_per_slice_ = 0;
  int64_t next_ticket_ = 0;
  size_t operations_per_step_ = 1;
  Instant busy_end_time_;
  LatencyHistogram write_latencies_;
  LatencyHistogram read_latencies_;
  std::array<double, kWorkClassCount> megabytes_{};
};

constexpr auto kRebuildIndex = static_cast<size_t>(WorkClass::kRebuild);

NodeModel::Measurement measure_loaded_rebuild(NodeModel& node) {
  node.set_foreground_rate(12'000);
  node.measure_interval(2s);
  node.start_background_work(WorkClass::kRebuild);
  return node.measure_interval(10s);
}

TEST(PacedSchedulerTest, RebuildsAtDeviceSpeedWithoutForegroundLoad) {
  NodeModel node;
  node.start_background_work(WorkClass::kRebuild);
  EXPECT_GT(node.measure_interval(1s).megabytes_per_second[kRebuildIndex], 850);
  EXPECT_EQ(node.get_scheduler().get_limit_reason(), LimitReason::kNoForegroundLoad);
}

TEST(PacedSchedulerTest, KeepsForegroundTailNearBaseline) {
  NodeModel node;
  node.set_foreground_rate(12'000);
  const Duration baseline = node.measure_interval(2s).write_p99;
  node.start_background_work(WorkClass::kRebuild);
  const auto measurement = node.measure_interval(5s);
  EXPECT_LT(measurement.write_p99, baseline * 1.25);
  EXPECT_GT(measurement.megabytes_per_second[kRebuildIndex], 70);
}

TEST(PacedSchedulerTest, IgnoresStallsAndUniformSlowness) {
  for (const bool is_slow : {false, true}) {
    NodeModel node({DeviceProfile::kFiora, is_slow});
    EXPECT_GT(measure_loaded_rebuild(node).megabytes_per_second[kRebuildIndex], 70);
  }
}

TEST(PacedSchedulerTest, CutsRateOnLoadStepAndKeepsFloors) {
  NodeModel node;
  const double initial_rate = measure_loaded_rebuild(node).megabytes_per_second[kRebuildIndex];
  node.set_foreground_rate(45'000);
  node.measure_interval(1s);
  EXPECT_LT(node.measure_interval(1s).megabytes_per_second[kRebuildIndex], initial_rate / 2);
  for (const auto work_class :
       {WorkClass::kCriticalRebuild, WorkClass::kMaintenance, WorkClass::kSnapshotCopy,
        WorkClass::kBackupRead, WorkClass::kScrub}) {
    node.start_background_work(work_class);
  }
  node.set_foreground_rate(35'000);
  const auto rates = node.measure_interval(3s).megabytes_per_second;
  for (size_t index = 0; index < kWorkClassCount; ++index) {
    // The floors count costs, which include each operation's overhead.
    EXPECT_GT(rates[index] * 1e6, 0.8 * PacedSchedulerOptions().floor_rates[index]) << index;
  }
  EXPECT_LT(rates[static_cast<size_t>(WorkClass::kScrub)], 1);
}

TEST(PacedSchedulerTest, RateFollowsTheThreadsIdleTimeAndKeepsTheFloor) {
  NodeModel node;
  node.set_thread_time_per_byte(1ns);
  node.set_foreground_rate(12'000);
  node.start_background_work(WorkClass::kRebuild);
  const auto measure_rate = [&](double utilization) {
    node.set_thread_load(utilization, 20us);
    node.measure_interval(500ms);
    return node.measure_interval(1s).megabytes_per_second[kRebuildIndex];
  };
  const double idle_rate = measure_rate(0.1);
  EXPECT_GT(idle_rate, 150);
  const double busy_rate = measure_rate(0.95);
  EXPECT_LT(busy_rate, 70);
  EXPECT_GT(busy_rate, 40);
  EXPECT_EQ(node.get_scheduler().get_limit_reason(), LimitReason::kSaturatedThread);
  EXPECT_GT(measure_rate(0.1), 0.75 * idle_rate);
}

TEST(PacedSchedulerTest, RebuildUsesMostOfTheThreadsIdleTime) {
  NodeModel node;
  node.set_thread_time_per_byte(2ns);
  node.set_thread_load(0.6, 20us);
  measure_loaded_rebuild(node);
  EXPECT_NEAR(node.measure_utilization(1s), 0.92, 0.02);
}

TEST(PacedSchedulerTest, FindsTheOperationLimitOfAThrottledDevice) {
  NodeModel node;
  node.set_operation_limit(3000);
  node.set_operations_per_step(8);
  node.set_foreground_rate(500);
  const Duration baseline = node.measure_interval(2s).write_p99;
  node.start_background_work(WorkClass::kRebuild);
  node.measure_interval(3s);
  const auto measurement = node.measure_interval(60s);
  EXPECT_LT(measurement.write_p99, 2 * baseline);
  EXPECT_GT(measurement.megabytes_per_second[kRebuildIndex] * 1e6 / 4096, 1500);
  EXPECT_EQ(node.get_scheduler().get_limit_reason(), LimitReason::kForegroundLatency);
}

TEST(PacedSchedulerTest, StallsDoNotLimitTheOperationsOfFragmentedData) {
  NodeModel node({DeviceProfile::kFiora});
  node.set_operations_per_step(8);
  EXPECT_GT(measure_loaded_rebuild(node).megabytes_per_second[kRebuildIndex], 50);
}

TEST(PacedSchedulerTest, ExpeditedWorkGetsMoreOfTheDevice) {
  NodeModel node;
  const double usual_rate = measure_loaded_rebuild(node).megabytes_per_second[kRebuildIndex];
  NodeModel::Measurement expedited;
  for (int count = 0; count < 3; ++count) {
    node.get_scheduler().expedite_work();
    expedited = node.measure_interval(1s);
  }
  EXPECT_GT(expedited.megabytes_per_second[kRebuildIndex], 1.15 * usual_rate);
  EXPECT_LT(expedited.write_p99, 1500us);
}

TEST(PacedSchedulerTest, OnlyTheFloorAdmitsStepsWhileRequestsQueue) {
  SimulatedWorld world;
  SimulatedProcess process(world, "node");
  PacedScheduler scheduler(process);
  for (int count = 0; count < 10'000; ++count) {
    scheduler.record_foreground_latency(DeviceOperation::kWrite, 300us);
  }
  int step_count = 0;
  for (int count = 0; count < 1000; ++count) {
    scheduler.submit_step(WorkClass::kRebuild, 10'000, [&](auto) { ++step_count; });
  }
  const auto count_steps = [&](Duration latency) {
    step_count = 0;
    for (int count = 0; count < 20; ++count) {
      scheduler.record_foreground_latency(DeviceOperation::kWrite, latency);
      scheduler.record_foreground_latency(DeviceOperation::kWrite, latency);
      world.run_for(100us);
    }
    return step_count;
  };
  EXPECT_GT(count_steps(300us), 30);
  EXPECT_LE(count_steps(900us), 12);
  EXPECT_GT(count_steps(300us), 30);
}

TEST(PacedSchedulerTest, BackupTakesLittleOfABusyThreadsIdleTime) {
  NodeModel node;
  node.set_thread_time_per_byte(1ns);
  node.start_background_work(WorkClass::kBackupRead);
  const auto measure_rate = [&] {
    node.measure_interval(500ms);
    return node.measure_interval(1s)
        .megabytes_per_second[static_cast<size_t>(WorkClass::kBackupRead)];
  };
  EXPECT_GT(measure_rate(), 500);
  node.set_foreground_rate(12'000);
  node.set_thread_load(0.1, 20us);
  EXPECT_GT(measure_rate(), 120);
  node.set_thread_load(0.65, 20us);
  EXPECT_NEAR(measure_rate(), 30, 8);
  node.set_thread_load(0.9, 20us);
  EXPECT_NEAR(measure_rate(), 18, 3);
}

TEST(PacedSchedulerTest, StepsGrowOnlyWithTheWaitForTheThread) {
  NodeModel node;
  node.set_foreground_rate(12'000);
  for (const auto& [duration, expected_bytes] : {std::pair{50us, 64 << 10}, {1000us, 128 << 10}}) {
    node.set_thread_load(0.95, duration);
    node.measure_interval(200ms);
    EXPECT_EQ(node.get_scheduler().get_step_bytes(), expected_bytes);
  }
}

TEST(PacedSchedulerTest, FixedAndUnpacedModesIgnoreLatency) {
  NodeModel fixed({DeviceProfile::kNvme}, {.mode = PacingMode::kFixedRate});
  EXPECT_NEAR(measure_loaded_rebuild(fixed).megabytes_per_second[kRebuildIndex], 90, 5);
  NodeModel unpaced({DeviceProfile::kNvme}, {.mode = PacingMode::kUnpaced});
  EXPECT_GT(measure_loaded_rebuild(unpaced).write_p99, 2ms);
}

TEST(PacedSchedulerTest, StepMayDestroySchedulerAndKeepPermit) {
  SimulatedWorld world;
  SimulatedProcess process(world, "node");
  auto scheduler = std::make_unique<PacedScheduler>(process);
  std::unique_ptr<BackgroundScheduler::Permit> kept_permit;
  scheduler->submit_step(WorkClass::kScrub, 1, [](auto) { ADD_FAILURE() << "wrong priority"; });
  scheduler->submit_step(WorkClass::kRebuild, 1, [&](auto permit) {
    kept_permit = std::move(permit);
    scheduler.reset();
  });
  world.run_for(1s);
  ASSERT_NE(kept_permit, nullptr);
  kept_permit->set_cost(2);
}

}  // namespace
}  // namespace steadydisk
