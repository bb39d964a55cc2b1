#pragma once

#include <algorithm>
#include <string>

#include "base/time.h"

namespace steadydisk {

// Remembers, for the status, where a second process has started with a running daemon's identity.
class DuplicateSighting {
 public:
  void record_location(const std::string& location, Instant now, Duration lifetime = 10min) {
    constexpr size_t kMaxLocationLength = 1024;
    if (!location.empty() && location.size() <= kMaxLocationLength) {
      location_ = location;
      expiry_time_ = std::max(expiry_time_, now + lifetime);
    }
  }
  // Empty if there is none, or if it has expired.
  std::string get_location(Instant now) const { return now < expiry_time_ ? location_ : ""; }

 private:
  std::string location_;
  Instant expiry_time_ = Instant::min();
};

}  // namespace steadydisk
