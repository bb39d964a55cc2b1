#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <string>

#include "base/callback.h"
#include "io/event_loop.h"

namespace steadydisk {

struct MemoryLimits {
  size_t max_connection_request_count = 256;
  size_t max_connection_bytes = size_t{64} << 20;
  size_t max_server_bytes = size_t{1} << 30;
  // In addition, for one connection of each volume, so that other volumes' clients cannot stop it.
  size_t volume_reserve_bytes = size_t{256} << 20;
  // A connection may hold this much even when max_server_bytes is exhausted.
  size_t reserved_connection_bytes = size_t{128} << 10;
  // While requests wait for max_server_bytes, a connection above its reservation is closed if its
  // client takes this long to send a payload or to accept the queued replies.
  Duration stall_timeout = 10s;
};

// Divides a server's request memory among its connections. A connection that already has a
// request may use only the first half of max_server_bytes, so that a few deep queues cannot take
// all of it. A connection with none waits in FIFO order. If no connection of its volume is above
// its reservation, it may also use volume_reserve_bytes, in FIFO order among such connections.
class MemoryBudget {
  struct VolumeUsage {
    size_t account_count = 0;
    size_t exceeding_count = 0;  // The accounts that exceed their reservation.
  };
  using Volumes = std::map<std::string, VolumeUsage>;

 public:
  // The requests of one connection. Destruction releases them.
  class Account {
   public:
    explicit Account(MemoryBudget& budget) : budget_(budget) {}
    Account(const Account&) = delete;
    Account& operator=(const Account&) = delete;
    ~Account();

    // Call once, before the first request. The snapshots of a volume count as one further volume.
    void set_export_name(const std::string& name);
    // Charges one request, or returns false. After false, retry with the same size, after the next
    // release_requests() or when `on_available` is called.
    bool try_charge_request(size_t bytes);
    // For memory that is already allocated.
    void charge_request(size_t bytes);
    void release_requests(size_t request_count, size_t bytes);
    bool exceeds_reservation() const { return bytes_ > budget_.limits_.reserved_connection_bytes; }

    // May destroy the account.
    Callback<> on_available;

   private:
    friend class MemoryBudget;

    void set_bytes(size_t bytes);

    MemoryBudget& budget_;
    Volumes::iterator volume_ = budget_.volumes_.end();
    size_t request_count_ = 0;
    size_t bytes_ = 0;
    uint64_t ticket_ = 0;  // The key in waiters_, or zero.
  };

  // `on_exhausted` is called ten times in each stall_timeout while an account waits.
  MemoryBudget(EventLoop& loop, const MemoryLimits& limits, Callback<> on_exhausted);

 private:
  bool has_capacity(const Account& account, size_t bytes) const;
  Account* find_first_reserve_waiter() const;
  void add_waiter(Account& account);
  void remove_waiter(Account& account);
  void schedule_wakeup();
  void start_exhaustion_timer();

  const MemoryLimits& limits_;
  Callback<> on_exhausted_;
  size_t used_bytes_ = 0;
  uint64_t next_ticket_ = 1;
  std::map<uint64_t, Account*> waiters_;
  Volumes volumes_;
  Timer wakeup_timer_;
  Timer exhaustion_timer_;
};

}  // namespace steadydisk
