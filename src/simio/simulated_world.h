#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <memory>
#include <vector>

#include "base/callback.h"
#include "base/random.h"
#include "base/time.h"

namespace steadydisk {

class SimulatedNetwork;

// The virtual clock and event queue that all simulated processes and devices share. A run is a
// function of `seed`. Declare the world before, and so destroy it after, everything that uses it:
//
//   SimulatedWorld world(/*seed=*/1);
//   SimulatedProcess process(world, "node1");
//   SimulatedDisk disk(world, /*size=*/64 << 20);
//   std::unique_ptr<Device> device = disk.open_device(process);
//   Component component(process.get_runtime(), *device);
//   ASSERT_TRUE(world.run_until([&] { return component.is_ready(); }));
class SimulatedWorld {
 public:
  explicit SimulatedWorld(uint64_t seed = 1);
  ~SimulatedWorld();

  // The virtual time since construction.
  Duration get_elapsed_time() const { return now_; }
  Random& get_random(ComponentName component) { return random_.get_generator(component); }
  SimulatedNetwork& get_network() { return *network_; }

  // Runs `callback` after `delay`, outside any process. Equal times run in call order.
  void schedule_event(Duration delay, Callback<> callback);

  void run_for(Duration duration);
  // Runs until `predicate` holds between two events. Returns false once `timeout` has passed.
  bool run_until(absl::FunctionRef<bool()> predicate, Duration timeout = 60s);

  // Covers the time of every event, and every value passed to add_to_trace().
  uint64_t get_trace_hash() const { return trace_hash_; }
  void add_to_trace(uint64_t value) { trace_hash_ = (trace_hash_ ^ value) * 0x100000001b3 + 1; }
  uint64_t get_event_count() const { return next_sequence_ - queue_.size(); }

 private:
  struct Event {
    Duration time;
    uint64_t sequence;
    uint32_t callback_index;

    auto operator<=>(const Event&) const = default;
  };

  void run_next_event();

  Duration now_{0};
  RandomSource random_;
  uint64_t trace_hash_ = 0;
  uint64_t next_sequence_ = 0;
  std::unique_ptr<SimulatedNetwork> network_;
  std::vector<Event> queue_;  // A min-heap. The callbacks are separate to keep its moves cheap.
  std::vector<Callback<>> callbacks_;
  std::vector<uint32_t> free_callback_indexes_;
};

// The distribution of an operation's duration.
struct LatencyModel {
  Duration minimum{0};
  Duration maximum{0};
  // With this probability, an operation takes up to `max_spike` longer.
  double spike_probability = 0;
  Duration max_spike{0};

  Duration draw_latency(Random& random) const {
    const Duration latency = random.draw_duration(minimum, maximum);
    const bool is_spike = spike_probability > 0 && random.draw_chance(spike_probability);
    return is_spike ? latency + random.draw_duration(0ns, max_spike) : latency;
  }
};

}  // namespace steadydisk
