#pragma once

#include <deque>

#include "io/event_loop.h"

namespace steadydisk::vhost_user {

// Runs the queues of one event loop in round-robin order, for a bounded time in each iteration, and
// divides that loop's request memory among their devices.
class QueueScheduler {
 public:
  // Bounds work whose cost is unknown: a fault on an untouched huge page takes about 100 us.
  static constexpr Duration kTimeSlice = 250us;

  struct Limits {
    size_t max_total_bytes = size_t{1} << 30;
    size_t max_device_bytes = size_t{64} << 20;
    // As for an NBD connection. A volume's cost for each request grows with its waiting ones.
    size_t max_device_request_count = 1024;
    // A device may hold this much, or else one request, even when max_total_bytes is exhausted.
    size_t reserved_device_bytes = size_t{1} << 20;
  };

  class Task;
  // The memory of one device's queues. It must outlive them.
  struct Account {
    size_t used_bytes = 0;
    size_t request_count = 0;
    std::deque<Task*> waiters;
  };

  class Task {
   public:
    Task(QueueScheduler& scheduler, Account& account) : scheduler_(scheduler), account_(account) {}
    Task(const Task&) = delete;
    Task& operator=(const Task&) = delete;
    virtual ~Task();

    // Leads to a call of run_step().
    void schedule_step();

   protected:
    // Returns the cost of the step, in copied bytes. It must destroy no Task.
    virtual size_t run_step() = 0;
    // Of one request. After false, a step is scheduled when memory has been released, and must
    // repeat the call.
    bool try_charge_memory(size_t bytes);
    void cancel_memory_wait();
    void release_memory(size_t bytes, size_t request_count = 1);

   private:
    friend class QueueScheduler;

    QueueScheduler& scheduler_;
    Account& account_;
    size_t charged_bytes_ = 0;
    size_t request_count_ = 0;
    bool is_scheduled_ = false;
    bool is_waiting_ = false;
  };

  QueueScheduler(EventLoop& loop, const Limits& limits) : loop_(loop), limits_(limits) {}

 private:
  void run_tasks();

  EventLoop& loop_;
  Limits limits_;
  size_t used_bytes_ = 0;
  std::deque<Task*> runnable_tasks_;
  bool is_run_pending_ = false;
  Timer continuation_timer_{loop_};
  Lifetime lifetime_;
};

}  // namespace steadydisk::vhost_user
