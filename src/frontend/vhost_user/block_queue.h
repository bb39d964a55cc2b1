#pragma once

#include <deque>
#include <list>
#include <memory>
#include <optional>
#include <string>

#include "frontend/vhost_user/block_command.h"
#include "frontend/vhost_user/device_settings.h"
#include "frontend/vhost_user/guest_sink.h"
#include "frontend/vhost_user/queue_scheduler.h"
#include "frontend/vhost_user/virtqueue.h"
#include "uring/descriptor_events.h"
#include "volume/volume.h"

namespace steadydisk::vhost_user {

// Executes the requests of one virtqueue on a BlockDevice. It shares no mutable state with its
// session. Write data is copied before the device sees it. Once the device's attachment has ended,
// it completes nothing.
class BlockQueue final : public QueueScheduler::Task {
 public:
  // Common to a device's queues on one loop, which it must outlive.
  struct Context {
    UringEventLoop& loop;
    QueueScheduler& scheduler;
    Volume& device;
    MemoryMapper mapper;
    std::string serial;
    // No callback may destroy a queue.
    Callback<const Error&> on_failure;  // The queue has halted.
    Callback<> on_idle;
    Callback<> on_space_wait_change;
    QueueScheduler::Account account;
    size_t waiting_write_count = 0;  // Writes that wait for free space.
    bool is_draining = false;  // No queue takes a new request. Call resume_requests() afterwards.
    std::unique_ptr<WriterOrder::Writer> writer;  // Replaced at each start of the device.
  };

  struct ClosedRing {
    // Where a successor resumes. Empty if the ring was never opened.
    std::optional<uint16_t> available_index;
    // Guest memory that must become zero if and only if the front end gets its reply.
    std::span<std::byte> logging_flags;
  };

  BlockQueue(Context& context, const QueueSettings& settings);
  ~BlockQueue() override;

  // The size must not change. The queue keeps its first inflight log.
  void update_settings(const QueueSettings& settings);
  // A halted queue does not access guest memory.
  void set_halted(bool is_halted);
  void resume_requests() { schedule_step(); }

  // True if every request that the queue will complete has been published.
  bool is_idle() const;
  // Call before close_ring(), for a ring that the front end stops.
  void record_known_size(uint64_t size_bytes);
  // For a disabled and idle queue, which must then be destroyed.
  ClosedRing close_ring();

 private:
  struct Request {
    uint16_t head = 0;
    DescriptorChain chain;
    // A read or write above kMaxRequestBytes runs as consecutive slices, and this is the current.
    BlockCommand command;
    uint64_t preceding_bytes = 0;  // Of the earlier slices.
    uint64_t remaining_bytes = 0;  // Of the later ones.
    Instant arrival_time;
    size_t charged_bytes = 0;
    Buffer input;
    std::vector<Buffer> output;      // In reverse order, without the bytes that are already copied.
    std::shared_ptr<ReadSink> sink;  // It has received the empty buffers of `output`.
    uint64_t input_offset = 0;
    uint64_t output_offset = 0;
    uint8_t status = VIRTIO_BLK_S_OK;
    bool is_waiting_for_space = false;
  };
  using RequestIterator = std::list<Request>::iterator;

  size_t run_step() override;
  Result<> advance_requests();
  Result<> open_ring();
  Result<> check_access() const;
  // Returns the prefix of `bytes` that one copy at `offset` may take, and adds its cost. Its phase
  // ends when step_cost_ reaches `end_cost`.
  std::span<std::byte> take_part(const ScatterList& list, uint64_t offset,
                                 std::span<std::byte> bytes, size_t end_cost);
  Result<> fetch_requests();
  // Returns false if the ring has no request.
  Result<bool> parse_next_request();
  void select_slice(Request& request, uint64_t offset, uint64_t size_bytes);
  void start_next_slice(RequestIterator request);
  std::shared_ptr<ReadSink> create_sink(const Request& request);
  void submit_request(RequestIterator request);
  void handle_result(RequestIterator request, const Result<>& result);
  void retry_writes(size_t max_count);
  void set_waiting_for_space(Request& request, bool is_waiting);
  Result<> deliver_results();
  void send_interrupt();

  Context& context_;
  QueueSettings settings_;
  std::optional<InflightLog> inflight_log_;
  std::optional<Virtqueue> virtqueue_;
  std::optional<DescriptorWatch> kick_watch_;
  std::optional<EventNotifier> notifier_;
  std::optional<GuestWritePermit> write_permit_;  // For `settings_.memory`. Empty while halted.
  bool is_ring_outdated_ = true;
  bool is_halted_ = false;
  bool needs_interrupt_ = false;
  size_t step_cost_ = 0;
  Instant empty_time_;  // When the available ring was last seen empty.

  // A request is in one of these four states until its result is in guest memory.
  std::list<Request> requests_;
  std::optional<RequestIterator> unsubmitted_request_;
  size_t submitted_count_ = 0;
  std::deque<RequestIterator> refused_writes_;
  std::deque<RequestIterator> finished_requests_;
  // No request is taken meanwhile, so that `unsubmitted_request_` is free for the next slice.
  bool has_remaining_slices_ = false;
  Timer retry_timer_{context_.loop};
  Lifetime lifetime_;
};

}  // namespace steadydisk::vhost_user
