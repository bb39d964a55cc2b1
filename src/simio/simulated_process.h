#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <optional>
#include <string>
#include <vector>

#include "io/runtime.h"
#include "simio/simulated_world.h"

namespace steadydisk {

// One process on its own host, and its main thread: an event loop, a network stack and a generator.
// To simulate a crash, call crash(), destroy the process's components, call restart() and
// construct them again. The process must outlive its components.
class SimulatedProcess final : public EventLoop, public Network {
 public:
  enum class CrashKind : uint8_t {
    kKill,  // Peers see their connections close, and new ones are refused.
    // The host is silent until restart(). A peer then gets a reset in reply to what it sends.
    // Call SimulatedDisk::lose_power() as well.
    kPowerLoss,
  };

  // `name` identifies the host in partitions. The process starts out running.
  SimulatedProcess(SimulatedWorld& world, std::string name);
  ~SimulatedProcess() override;

  // Returns the loop of another thread, which must not outlive this object. It follows this one's
  // identity, clocks, pauses, crashes and restarts. Prefer class SimulatedLoopThread.
  std::unique_ptr<SimulatedProcess> create_thread();
  // No timer, socket or other callback of this thread runs for `duration`. The others continue.
  void stall_thread(Duration duration);

  Runtime& get_runtime() { return runtime_; }
  SimulatedWorld& get_world() { return world_; }
  const std::string& get_name() const { return name_; }
  // What its peers see as the identity of its later connections, as if it had a certificate.
  void set_identity(PeerIdentity identity) { identity_ = std::move(identity); }
  const std::optional<PeerIdentity>& get_identity() const { return main_thread_.identity_; }
  // Whether the event now running is an iteration of this loop, or of one of its other threads.
  bool is_executing() const;

  // Like SIGSTOP and SIGCONT: the clock advances and I/O completes, but no callback runs.
  void set_paused(bool is_paused);
  bool is_paused() const { return is_paused_; }
  // Drops every pending callback, and every one that is added before restart(). Call it from
  // outside this process's callbacks.
  void crash(CrashKind kind = CrashKind::kKill);
  void restart();
  bool is_crashed() const { return is_crashed_; }

  // Moves the monotonic clock forward by `jump`, which must not be negative.
  void advance_clock(Duration jump);
  void shift_wall_clock(Duration jump) { wall_clock_offset_ += jump; }
  // Delays each wake-up by up to `maximum`, so that one iteration delivers several events.
  void set_max_wake_delay(Duration maximum) { max_wake_delay_ = maximum; }

  // For simulated I/O: delivers `callback` as a completion, after `delay` if one is given.
  void post_completion(Callback<> callback);
  void post_completion(Duration delay, Callback<> callback);
  // For simulated I/O: runs `callback` at the end of the iteration, after the deferred callbacks.
  void post_submission(Callback<> callback);
  // Ends at the next crash.
  const Lifetime& get_lifetime() const { return lifetime_; }

  Instant get_time() const override {
    return Instant(world_.get_elapsed_time() + main_thread_.clock_offset_);
  }
  std::chrono::system_clock::time_point get_wall_time() const override;
  TimerId start_timer(Instant deadline, Callback<> callback) override;
  void cancel_timer(TimerId id) override;
  void defer(Callback<> callback) override;
  void post(Callback<> callback) override { post_completion(std::move(callback)); }

  std::unique_ptr<Connection> connect(const std::string& address) override;
  Result<std::unique_ptr<Listener>> listen(
      const std::string& address, Callback<std::unique_ptr<Connection>> on_accept) override;

 private:
  SimulatedProcess(SimulatedProcess& main_thread, uint64_t seed);

  void check_calling_thread() const;
  bool is_suspended() const;
  void enqueue_callback(std::vector<Callback<>>& queue, Callback<> callback);
  void schedule_iteration(Duration min_timer_delay = 0ns);
  bool has_queued_callbacks() const;
  void run_iteration();
  void run_callbacks(std::vector<Callback<>>& queue);
  void run_expired_timers();

  SimulatedWorld& world_;
  std::string name_;
  SimulatedProcess& main_thread_ = *this;
  std::vector<SimulatedProcess*> other_threads_;  // Empty except in the main thread.
  std::optional<PeerIdentity> identity_;
  RandomSource random_;
  VersionState versions_;  // A restart keeps only its supported version.
  Runtime runtime_{*this, *this, random_, versions_};
  Duration clock_offset_;
  Duration wall_clock_offset_{std::chrono::seconds(1'800'000'000)};
  Duration max_wake_delay_{0};
  // When the oldest queued callback arrived. The stall detector counts the wait as busy time.
  Instant oldest_callback_time_ = Instant::max();
  Duration stall_end_time_{0};  // On the world's clock.
  bool is_paused_ = false;
  bool is_crashed_ = false;
  bool is_executing_ = false;
  Duration next_iteration_time_ = Duration::max();  // On the world's clock.

  std::vector<Callback<>> completions_;
  std::vector<Callback<>> deferred_;
  std::vector<Callback<>> submissions_;
  std::vector<Callback<>> running_batch_;
  TimerId next_timer_id_ = 1;
  absl::btree_map<std::pair<Instant, TimerId>, Callback<>> timers_;
  absl::flat_hash_map<TimerId, Instant> timer_deadlines_;
  Lifetime lifetime_;
};

}  // namespace steadydisk
