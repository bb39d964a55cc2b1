#pragma once

#include <array>
#include <deque>
#include <list>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <variant>
#include <vector>

#include "gateway/dispatch/dispatch_window.h"
#include "gateway/export/append_detector.h"
#include "gateway/export/request_throttle.h"
#include "gateway/export/volume_request.h"

namespace steadydisk {

// Executes one export's requests. They wait in a RequestThrottle for the volume's
// limits, and are then split into pieces of one message, as fast as their flow's window allows.
// Within a flow, smaller requests overtake larger ones, which keep a quarter of the window.
// A flow that takes turns in the SharedWindow sends a batch to one group in each turn.
// Overlapping writes take effect in the order of their submission.
class RequestQueue {
 public:
  // Of a piece, a barrier or a fence.
  struct Wait {
    Instant start_time;
    size_t group_index = 0;
  };
  struct FailedRequest {
    Instant end_time;
    Error error;
  };

  // `snapshot_epoch` is zero for the volume itself. `on_fenced` must call fail_requests().
  RequestQueue(GatewayContext& context, const std::vector<std::unique_ptr<GroupClient>>& groups,
               VolumeLayout layout, std::string name, SnapshotEpoch snapshot_epoch,
               Callback<const Error&> on_fenced);

  void submit(VolumeRequest&& request);
  // Requests wait until this call.
  void start_serving();
  bool is_serving() const { return is_serving_; }
  // Starts no more pieces until start_serving(). `on_idle` is deferred once none is in flight,
  // except for reads and unsequenced writes that wait for a repair.
  void pause_serving(Callback<> on_idle);
  // Zero is unlimited. The limits also apply to the requests that are waiting.
  void set_limits(uint64_t iops, uint64_t bytes_per_second);
  // Drops the client's requests, except for the writes that have a sequence number.
  void cancel_requests(const Lifetime& client);
  // Fails all present and future requests. The groups' operations must have been cancelled.
  void fail_requests(const Error& error);
  const std::optional<Error>& get_failure() const { return failure_; }

  // The destination of a migration has no watermark of its own, so a read waits until a barrier,
  // sent after the read arrived, has fetched one. Writes wait for end_standby(), which pauses the
  // queue. `on_promotion_needed` reports a write, or that a group already has `grant`.
  void begin_standby(uint64_t grant, Callback<> on_promotion_needed);
  void end_standby();
  void request_promotion();
  bool needs_promotion() const { return standby_ && !standby_->on_promotion_needed; }

  // Whether a change query without a base can list the data. That of a clone waits for its copy.
  bool can_query_holes() const;

  // These two show whether the volume is available. Background reads wait on purpose.
  std::optional<Wait> find_oldest_wait(bool includes_background) const;
  const std::optional<FailedRequest>& get_last_failed_request() const { return last_failed_; }

 private:
  struct Request;
  struct Piece {
    std::list<Request>::iterator request;
    Instant start_time;
    GroupClient* group = nullptr;
    GroupRange range;
    size_t cost = 0;  // Zero once it has left the window to wait for a repair.
    size_t index = 0;
    std::optional<SharedWindow::Reservation> reservation;  // If it has started in a turn.
    std::variant<std::monostate, GroupRead, GroupWrite> operation;
  };
  // A request that is not yet split to its end.
  struct WaitingRequest {
    uint64_t size_bytes;
    uint32_t group_index;  // Of the next piece.
    uint32_t turn;         // Requests with different values take turns.
    std::list<Request>::iterator request;
  };
  struct Selection {
    std::deque<WaitingRequest>::iterator waiting;
    bool is_overtaking;
  };
  // Each has its own window, so a log write waits for no checkpoint, discard or scan. The
  // waiting writes of different flows never overlap.
  enum FlowIndex : uint8_t {
    kAppendFlow,
    kWriteFlow,
    kZeroingFlow,
    kReadFlow,
    kBackgroundFlow,
    kFlowCount
  };
  struct Flow {
    Flow(RequestQueue& queue, size_t queued_cost,
         size_t initial_limit = DispatchWindow::kBurstLimit)
        : window(queued_cost, initial_limit),
          member(queue.context_.shared_window, [this, &queue] { queue.dispatch_pieces(*this); }),
          pause_timer(queue.context_.pool.get_runtime().loop) {}

    DispatchWindow window;
    SharedWindow::Member member;
    Timer pause_timer;
    std::deque<WaitingRequest> waiting;  // Oldest first.
    Instant wait_time;                   // When a piece last had to wait.
    uint32_t next_turn = 0;
    int64_t overtaking_credit = 0;  // In cost. Requests overtake only while it is positive.
  };
  struct Request : VolumeRequest {
    // Compares the parts that are not yet split.
    bool overlaps(const Request& other) const {
      return unsplit.begin < other.unsplit.end && other.unsplit.begin < unsplit.end;
    }
    bool awaits_last_piece() const { return !error && pieces.size() == 1 && is_split(); }

    uint64_t barrier_round = 0;  // The first that started after the request arrived.
    Flow* flow = nullptr;        // Null until the admission, and in `held_writes_`.
    size_t piece_count = 0;
    bool is_append = false;
    bool awaits_hole_query = false;
    std::list<Piece> pieces;
  };
  struct Standby {
    uint64_t grant = 0;
    Callback<> on_promotion_needed;  // Null once it has run.
    uint64_t barrier_round = 0;      // The last that was started.
    Instant barrier_start_time;
    std::set<uint32_t> pending_group_indexes;  // Of that round.
    Lifetime lifetime;
  };

  void admit_requests();
  void throttle_request(std::list<Request>::iterator request);
  void release_throttled_requests();
  void start_barrier_round();
  void admit_request(std::list<Request>::iterator request, Instant now);
  // None if every flow would let the request overtake a write to the same bytes in another flow.
  std::optional<FlowIndex> select_flow(const Request& request) const;
  void enqueue_request(std::list<Request>::iterator request, Flow& flow);
  static Selection select_request(Flow& flow);
  // Also releases the held writes for which select_flow() now succeeds.
  void dispatch_pieces(Flow& flow);
  void fill_window(Flow& flow);
  // If false, the flow resumes once it may.
  bool try_start_batch(Flow& flow, size_t cost);
  static bool overlaps_earlier_write(const Flow& flow,
                                     const std::deque<WaitingRequest>::const_iterator& waiting);
  // Starts waiting requests of one group, within `max_cost`. Returns their cost.
  size_t start_followers(Flow& flow, uint32_t group_index, size_t max_cost);
  void start_span(Flow& flow, const std::deque<WaitingRequest>::iterator& waiting);
  // `offset` is that of the span in the volume.
  void start_piece(std::list<Request>::iterator request, const GroupRange& group_range,
                   uint64_t offset);
  void record_latency(Piece& piece, BaseLatency& base_latency, Duration latency);
  CompletedRequest describe_completion(const Request& request) const;
  void handle_read(std::list<Piece>::iterator piece, Result<ReadReply> reply);
  void handle_write(std::list<Piece>::iterator piece, Result<> result);
  void finish_piece(std::list<Piece>::iterator piece, Result<> result);
  void stop_splitting(std::list<Request>::iterator request);
  void complete_request(Request& request);
  void report_if_idle();
  void check_waiting_pieces();
  std::vector<GroupWrite*> list_writes();
  bool should_query_holes(const Request& request) const;
  void hold_for_hole_query(std::list<Request>::iterator zeroing);
  void query_holes(Request& zeroing);
  void cancel_hole_query();
  void skip_holes(const Result<Volume::Changes>& answer);

  GatewayContext& context_;
  const std::vector<std::unique_ptr<GroupClient>>& groups_;
  VolumeLayout layout_;
  std::string name_;
  SnapshotEpoch snapshot_epoch_;
  Callback<const Error&> on_fenced_;
  bool is_serving_ = false;
  Instant serving_time_;  // Of the last start_serving().
  Callback<> on_idle_;
  std::optional<Error> failure_;
  std::optional<FailedRequest> last_failed_;
  RequestThrottle<std::list<Request>::iterator> throttle_;
  Timer throttle_timer_;
  Timer repair_check_timer_{context_.pool.get_runtime().loop};
  std::unique_ptr<Standby> standby_;
  // These precede the throttle, and wait only for a barrier or a promotion.
  std::deque<std::list<Request>::iterator> unadmitted_requests_;
  // Admitted writes without a flow, oldest first. A write in a flow that overlaps one is older.
  std::deque<std::list<Request>::iterator> held_writes_;
  std::array<Flow, kFlowCount> flows_;
  AppendDetector append_detector_;
  std::list<Request> requests_;
  bool is_hole_query_pending_ = false;
  Timer hole_query_timer_{context_.pool.get_runtime().loop};
  Lifetime lifetime_;  // The client of that query.
};

}  // namespace steadydisk
