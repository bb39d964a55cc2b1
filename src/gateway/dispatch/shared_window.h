#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <list>
#include <optional>
#include <utility>

#include "gateway/dispatch/dispatch_window.h"
#include "io/event_loop.h"

namespace steadydisk {

// The window in which a gateway's excess flows take turns while there are many of them. It keeps as
// much queued as kFlowCount read flows would, or with small requests at least a fixed delay. So the
// delay of the base load does not grow with their number. Most turns are deferrable: their wait in
// a node's DeferredRequestQueue delays no base load, and so does not count.
// See journal/base-load.md.
class SharedWindow {
 public:
  static constexpr size_t kFlowCount = 8;

  // One flow. It must not outlive the window.
  class Member {
   public:
    Member(SharedWindow& window, Callback<> on_turn)
        : window_(window), on_turn_(std::move(on_turn)) {}
    Member(const Member&) = delete;
    Member& operator=(const Member&) = delete;
    ~Member() { set_excess_backlog(false); }

    void set_excess_backlog(bool has_excess_backlog);
    bool needs_turn() const { return has_excess_backlog_ && window_.backlog_count_ > kFlowCount; }
    bool is_waiting() const { return position_.has_value(); }
    // If false, `on_turn` runs once the earlier members have started and `cost` fits. The first
    // call within `on_turn` succeeds.
    bool try_take_turn(size_t cost);

   private:
    friend class SharedWindow;

    SharedWindow& window_;
    Callback<> on_turn_;
    bool has_excess_backlog_ = false;
    bool has_turn_ = false;
    size_t awaited_cost_ = 0;
    std::optional<std::list<Member*>::iterator> position_;  // In `waiting_members_`.
  };

  // The cost of one piece of the latest turn, while it is in flight. It must not outlive the
  // window.
  class Reservation {
   public:
    Reservation(SharedWindow& window, size_t cost, Instant now);
    Reservation(const Reservation&) = delete;
    Reservation& operator=(const Reservation&) = delete;
    ~Reservation() { window_.release_piece(id_); }

    bool is_deferrable() const { return is_deferrable_; }
    void record_sample(DispatchWindow::Sample sample, Instant now);

   private:
    SharedWindow& window_;
    uint64_t id_;
    bool is_deferrable_;
  };

  explicit SharedWindow(EventLoop& loop) : loop_(loop) {}

  // Call for each piece of the gateway. Returns the cost that they all keep queued, over twice this
  // window's. Above 1, it divides the other windows' shares, so that many shallow queues also
  // become excess flows.
  double record_queueing(const DispatchWindow::Sample& sample, Instant now);
  // What one turn may start.
  size_t get_batch_cost() const;
  // The limit for the own window of a member that takes turns.
  size_t get_member_limit() const;
  // Call after a Reservation has ended. Otherwise a timer does so later.
  void grant_turns();

 private:
  static constexpr size_t kQueuedCost = kFlowCount * kQueuedReadCost;

  struct Piece {
    Instant start_time;
    size_t cost;  // Zero once it has been released.
  };

  void release_piece(uint64_t id);
  Instant get_expiry_time() const;
  void schedule_turns();

  EventLoop& loop_;
  DispatchWindow window_{kQueuedCost, DispatchWindow::kBurstLimit, kFlowCount};
  Duration mean_latency_ = 10ms;
  RecentRate queued_cost_;       // By Little's law, the rate of cost times delay.
  Duration undeferred_delay_{};  // The recent queueing delay of the pieces that are not deferrable.
  size_t backlog_count_ = 0;
  uint64_t turn_count_ = 0;
  std::list<Member*> waiting_members_;
  std::deque<Piece> pieces_;  // Oldest first. The first has not been released.
  uint64_t first_piece_id_ = 0;
  Timer timer_{loop_};
};

}  // namespace steadydisk
