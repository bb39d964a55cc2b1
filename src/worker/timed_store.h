#pragma once

#include <atomic>
#include <chrono>
#include <string>
#include <vector>

#include "repository/objects/object_store.h"

namespace steadydisk::worker {

// Shows another thread how long an attempt has been blocked. A call to a hung mount never returns,
// and neither does a read from unreachable nodes.
class ProgressTimer {
 public:
  void record_progress() { progress_time_ = Clock::now(); }
  auto time_call(const auto& function) {
    auto result = function();
    record_progress();
    return result;
  }

  std::chrono::seconds get_blocked_duration() const {
    const Clock::time_point progress_time = progress_time_;
    return duration_cast<std::chrono::seconds>(Clock::now() - progress_time);
  }

 private:
  using Clock = std::chrono::steady_clock;

  std::atomic<Clock::time_point> progress_time_ = Clock::now();
};

// Records the end of each call as progress. Both arguments must outlive it.
class TimedStore final : public repository::ObjectStore {
 public:
  TimedStore(repository::ObjectStore& store, ProgressTimer& timer) : store_(store), timer_(timer) {}

  Result<> put_object(const std::string& key, std::string_view contents,
                      uint64_t retain_until_unix_seconds) override {
    return timer_.time_call(
        [&] { return store_.put_object(key, contents, retain_until_unix_seconds); });
  }
  Result<std::string> get_object(const repository::ObjectId& id, Interval bytes) override {
    return timer_.time_call([&] { return store_.get_object(id, bytes); });
  }
  Result<std::string> probe_object(const std::string& key) override {
    return timer_.time_call([&] { return store_.probe_object(key); });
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
  ProgressTimer& timer_;
};

}  // namespace steadydisk::worker
