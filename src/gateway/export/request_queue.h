#pragma once

#include <deque>
#include <list>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "gateway/export/rate_limiter.h"
#include "gateway/group/group_read.h"
#include "gateway/group/group_write.h"
#include "volume/volume.h"

namespace steadydisk {

struct VolumeRequest {
  using ReadCallback = Callback<Result<std::vector<Buffer>>>;
  using WriteCallback = Callback<Result<>>;
  using AllocationCallback = Callback<Result<Volume::Allocation>>;

  const Lifetime* client = nullptr;  // Of the handle. Null once it has closed.
  uint64_t offset = 0;
  uint64_t end_offset = 0;
  Buffer data;  // Empty in a write of zeroes.
  std::variant<ReadCallback, WriteCallback, AllocationCallback> on_done;
  bool is_background = false;  // For a read.
};

// Executes one export's requests. It splits each into pieces of one message, only as fast as a
// bounded window allows. A sustained flow of large requests is bulk: it has its own window and is
// paced, so it never delays small ones. Before that, requests wait in FIFO order for the volume's
// IOPS and bandwidth limits.
class RequestQueue {
 public:
  struct PendingPiece {
    Instant start_time;
    uint64_t offset = 0;
  };
  struct FailedRequest {
    Instant end_time;
    Error error;
  };

  // `snapshot_epoch` is zero for the volume itself. `on_fenced` must call fail_requests().
  RequestQueue(GatewayContext& context, const std::vector<std::unique_ptr<GroupClient>>& groups,
               std::string name, SnapshotEpoch snapshot_epoch, Callback<const Error&> on_fenced);
  ~RequestQueue();

  // Callbacks are deferred, so they never find the queue in the middle of an update.
  void submit(VolumeRequest request);
  // Requests wait until this call.
  void start_serving();
  bool is_serving() const { return is_serving_; }
  // Starts no more pieces until start_serving(). `on_idle`, if set, runs once none is in flight,
  // possibly inside this call, and must only schedule work.
  void pause_serving(Callback<> on_idle);
  // Zero is unlimited. The limits also apply to the requests that are waiting.
  void set_limits(uint64_t iops, uint64_t bytes_per_second);
  // Drops the client's requests, except for the writes that have a sequence number.
  void cancel_requests(const Lifetime& client);
  // Fails all present and future requests. The groups' operations must have been cancelled.
  void fail_requests(const Error& error);
  const std::optional<Error>& get_failure() const { return failure_; }

  // These two show whether the volume is available. The first omits background reads.
  std::optional<PendingPiece> find_oldest_piece() const;
  const std::optional<FailedRequest>& get_last_failed_request() const { return last_failed_; }

 private:
  struct Request;
  struct Piece {
    ~Piece() {
      if (group_piece_count != nullptr) {
        --*group_piece_count;
      }
    }

    std::list<Request>::iterator request;
    Instant start_time;
    uint64_t offset = 0;
    ByteRange range;
    size_t buffer_index = 0;
    uint32_t* group_piece_count = nullptr;  // In `paced_piece_counts_`, if the piece is paced.
    std::optional<CongestionLimit::Charge> charge;
    std::optional<BulkLimiter::Permit> read_permit;
    std::variant<std::monostate, GroupRead, GroupWrite> operation;
  };
  struct Window {
    size_t capacity;
    size_t contended_capacity;
    CongestionLimit::Flow flow;
    size_t piece_count = 0;
    std::deque<std::list<Request>::iterator> requests;  // Not yet split to their end.
  };
  struct Request : VolumeRequest {
    Window* window = nullptr;
    Instant start_time;
    uint64_t next_offset = 0;
    std::list<Piece> pieces;
    std::vector<Buffer> buffers;
    IntervalSet data_bytes;
    std::optional<Error> error;
  };

  void admit_throttled_requests();
  void admit_request(std::list<Request>::iterator request);
  bool charge_large_request(uint64_t size, Instant now);
  bool is_paced(const Request& request) const;
  bool can_start_piece(const Request& request);
  void fill_window(Window& window);
  void start_piece(std::list<Request>::iterator request);
  void start_read(std::list<Piece>::iterator piece);
  void handle_read(std::list<Piece>::iterator piece, Result<ReadReply> reply);
  void handle_write(std::list<Piece>::iterator piece, Result<> result);
  void finish_piece(std::list<Piece>::iterator piece, Result<> result);
  void stop_splitting(std::list<Request>::iterator request);
  void abandon_writes(const Lifetime* client);
  void complete_request(Request& request);
  void report_if_idle();

  GatewayContext& context_;
  const std::vector<std::unique_ptr<GroupClient>>& groups_;
  std::string name_;
  SnapshotEpoch snapshot_epoch_;
  Callback<const Error&> on_fenced_;
  bool is_serving_ = false;
  Callback<> on_idle_;
  std::optional<Error> failure_;
  std::optional<FailedRequest> last_failed_;
  RateLimiter iops_limiter_;
  RateLimiter bandwidth_limiter_;
  Deadline throttle_deadline_;
  Window throttled_window_{.capacity = 0,
                           .contended_capacity = 0,
                           .flow = CongestionLimit::Flow(context_.congestion_limit)};
  Window small_window_{.capacity = 256,
                       .contended_capacity = 64,
                       .flow = CongestionLimit::Flow(context_.congestion_limit)};
  Window bulk_window_{.capacity = 32,
                      .contended_capacity = 32,
                      .flow = CongestionLimit::Flow(context_.congestion_limit)};
  // Until then the volume's queue counts as deep: it wants throughput, not latency.
  Instant deep_queue_end_time_;
  // When the large requests so far would end at the rate that counts as occasional.
  Instant large_request_end_time_;
  std::map<uint32_t, uint32_t> paced_piece_counts_;  // By group index.
  std::list<Request> requests_;
};

}  // namespace steadydisk
