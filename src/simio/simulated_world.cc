#include "simio/simulated_world.h"

#include <algorithm>
#include <functional>

#include "simio/simulated_network.h"

namespace steadydisk {

SimulatedWorld::SimulatedWorld(uint64_t seed)
    : random_(seed), network_(std::make_unique<SimulatedNetwork>(*this)) {}

SimulatedWorld::~SimulatedWorld() {
  // The destructor of a callback's captures may schedule further events.
  while (!callbacks_.empty()) {
    free_callback_indexes_.clear();
    std::exchange(callbacks_, {});
  }
}

void SimulatedWorld::schedule_event(Duration delay, Callback<> callback) {
  if (free_callback_indexes_.empty()) {
    free_callback_indexes_.push_back(callbacks_.size());
    callbacks_.emplace_back();
  }
  const uint32_t index = free_callback_indexes_.back();
  free_callback_indexes_.pop_back();
  callbacks_[index] = std::move(callback);
  queue_.push_back({now_ + std::max(delay, 0ns), next_sequence_++, index});
  std::ranges::push_heap(queue_, std::greater{});
}

void SimulatedWorld::run_for(Duration duration) {
  run_until([] { return false; }, duration);
}

bool SimulatedWorld::run_until(absl::FunctionRef<bool()> predicate, Duration timeout) {
  const Duration deadline = now_ + timeout;
  while (!predicate()) {
    if (queue_.empty() || queue_.front().time > deadline) {
      now_ = std::max(now_, deadline);
      return predicate();
    }
    run_next_event();
  }
  return true;
}

void SimulatedWorld::run_next_event() {
  std::ranges::pop_heap(queue_, std::greater{});
  const Event event = queue_.back();
  queue_.pop_back();
  now_ = event.time;
  add_to_trace(now_.count());
  Callback<> callback = std::exchange(callbacks_[event.callback_index], nullptr);
  free_callback_indexes_.push_back(event.callback_index);
  callback();
}

}  // namespace steadydisk
