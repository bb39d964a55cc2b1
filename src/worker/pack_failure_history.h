#pragma once

#include <cstdint>
#include <map>
#include <mutex>
#include <string>

namespace steadydisk::worker {

// Each poll of a standby is a new job without a failure count, so the worker counts the consecutive
// polls that fail on one pack. Losing the counts only delays a damage mark. Thread-safe.
class PackFailureHistory {
 public:
  // As many polls as a durable job needs attempts. They start at least as far apart as those do if
  // an S3 request exhausts its retries in each.
  static constexpr uint64_t kMinFailureCount = 4;
  static constexpr uint64_t kMinSpanSeconds = 60;

  // `pack_key` is empty unless the poll has failed on that pack while the repository answered.
  // Returns true if the pack counts as damaged.
  bool record_poll(const std::string& standby, const std::string& pack_key,
                   uint64_t start_unix_seconds) {
    const std::scoped_lock lock(mutex_);
    if (pack_key.empty()) {
      entries_.erase(standby);
      return false;
    }
    Entry& entry = entries_[standby];
    if (entry.pack_key != pack_key) {
      entry = {pack_key, start_unix_seconds, 0};
    }
    return ++entry.failure_count >= kMinFailureCount &&
           start_unix_seconds >= entry.first_unix_seconds + kMinSpanSeconds;
  }

 private:
  struct Entry {
    std::string pack_key;
    uint64_t first_unix_seconds = 0;
    uint64_t failure_count = 0;
  };

  std::mutex mutex_;
  std::map<std::string, Entry> entries_;  // By standby.
};

}  // namespace steadydisk::worker
