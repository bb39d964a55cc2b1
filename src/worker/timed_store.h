#pragma once

#include <algorithm>
#include <atomic>
#include <chrono>
#include <string>
#include <vector>

#include "repository/objects/object_store.h"

namespace steadydisk::worker {

// Shows another thread how long a call has been running. A call to a hung mount never returns.
class CallTimer {
 public:
  auto time_call(const auto& function) {
    start_time_ = Clock::now();
    auto result = function();
    start_time_ = Clock::time_point::max();
    return result;
  }

  // Zero between calls.
  std::chrono::seconds get_call_duration() const {
    const Clock::time_point start_time = start_time_;
    return duration_cast<std::chrono::seconds>(std::max(Clock::now(), start_time) - start_time);
  }

 private:
  using Clock = std::chrono::steady_clock;

  std::atomic<Clock::time_point> start_time_ = Clock::time_point::max();
};

// Both arguments must outlive it.
class TimedStore final : public repository::ObjectStore {
 public:
  TimedStore(repository::ObjectStore& store, CallTimer& timer) : store_(store), timer_(timer) {}

  Result<> put_object(const std::string& key, std::string_view contents,
                      uint64_t retain_until_unix_seconds) override {
    return timer_.time_call(
        [&] { return store_.put_object(key, contents, retain_until_unix_seconds); });
  }
  Result<std::string> get_object(const repository::ObjectId& id, Interval bytes) override {
    return timer_.time_call([&] { return store_.get_object(id, bytes); });
  }
  Result<std::vector<repository::ObjectInfo>> list_objects(const std::string& prefix) override {
    return timer_.time_call([&] { return store_.list_objects(prefix); });
  }
  Result<> delete_object(const repository::ObjectId& id) override {
    return timer_.time_call([&] { return store_.delete_object(id); });
  }
  Result<> extend_lock(const repository::ObjectId& id,
                       uint64_t retain_until_unix_seconds) override {
    return timer_.time_call([&] { return store_.extend_lock(id, retain_until_unix_seconds); });
  }
  Result<uint64_t> read_lock_end(const repository::ObjectId& id) override {
    return timer_.time_call([&] { return store_.read_lock_end(id); });
  }

 private:
  repository::ObjectStore& store_;
  CallTimer& timer_;
};

}  // namespace steadydisk::worker
