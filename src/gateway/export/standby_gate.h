#pragma once

#include <memory>
#include <vector>

#include "gateway/export/request_queue.h"

namespace steadydisk {

// Holds the requests of a migration's destination while the source is still the writer. The
// destination has no watermark of its own, so a read passes only after a barrier, sent after the
// read arrived, has fetched one from the primary. Writes wait for the promotion.
class StandbyGate {
 public:
  // `on_promotion_needed` reports a write, or that a group already has `grant`. It must only
  // schedule work.
  StandbyGate(const std::vector<std::unique_ptr<GroupClient>>& groups, RequestQueue& queue,
              uint64_t grant, Callback<> on_promotion_needed);

  // Requests wait until this call.
  void start_serving();
  void submit_request(VolumeRequest request);
  void cancel_requests(const Lifetime& client);
  bool needs_promotion() const { return needs_promotion_; }
  // Passes every held request to the queue, which must be paused or have failed.
  void release_requests();

 private:
  void start_round();
  void handle_barrier(AttachmentEpoch attachment);
  void request_promotion();

  const std::vector<std::unique_ptr<GroupClient>>& groups_;
  RequestQueue& queue_;
  uint64_t grant_;
  Callback<> on_promotion_needed_;
  bool is_serving_ = false;
  bool needs_promotion_ = false;
  std::vector<VolumeRequest> round_reads_;  // They wait for the barriers in flight.
  std::vector<VolumeRequest> waiting_requests_;
  size_t pending_barrier_count_ = 0;
  Lifetime lifetime_;
};

}  // namespace steadydisk
