#pragma once

#include <array>
#include <cstdint>
#include <vector>

#include "base/buffer.h"
#include "io/event_loop.h"

namespace steadydisk {

class StoreDevice;

// Excludes a process that reaches the device on another path, which no lock covers. A write starts
// and completes only within kDuration of the start of a read that found this lock's claim on the
// device. A process with another lock replaces the claim, and waits for longer than that.
// See journal/bug-second-path.md.
class DeviceLease {
 public:
  // It outlasts one stuck renewal.
  static constexpr Duration kDuration = 2500ms;

  DeviceLease(EventLoop& loop, StoreDevice& device, uint64_t lock_id)
      : loop_(loop), device_(device), lock_id_(lock_id), timer_(loop) {}

  struct Request {
    uint64_t store_id = 0;
    uint64_t nonce = 0;
    bool is_store_new = false;  // No process has opened it before.
  };
  // Call once. At `on_done`, every write that an earlier holder has seen complete is on the device.
  // With `has_waited`, that holder may have written since this call.
  void acquire_lease(const Request& request, Callback<bool /*has_waited*/> on_done);
  // Call once a second. Another lock's claim fails the device.
  void renew_lease();

  // False before acquire_lease() has ended its wait.
  bool has_expired() const { return loop_.get_time() >= end_time_; }
  // Call only if has_expired().
  void wait_for_renewal(Callback<> on_renewed);

 private:
  // Tries the other copy after an error. The blocks are zero if both fail.
  void read_claim(uint64_t copy_index, size_t block_count, bool is_last, Callback<Buffer> on_done);
  void check_claim(uint64_t copy_index, Instant start_time, const Request& request,
                   Callback<bool> on_done);
  void replace_claim(const Request& request, Callback<bool> on_done);

  EventLoop& loop_;
  StoreDevice& device_;
  const uint64_t lock_id_;
  uint64_t store_id_ = 0;
  Instant end_time_ = Instant::max();
  std::array<int, 2> pending_counts_{};  // Of reads, by copy.
  std::vector<Callback<>> waiters_;
  Timer timer_;
};

}  // namespace steadydisk
