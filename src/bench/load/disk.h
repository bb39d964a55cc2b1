#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "bench/load/disk_model.h"
#include "bench/load/disk_transport.h"
#include "bench/load/recording.h"

namespace steadydisk::bench {

struct Request;

class RequestOwner {
 public:
  virtual ~RequestOwner() = default;
  // Also called for a request that the server failed. Never called inside submit_request().
  virtual void handle_completion(const Request& request, Instant now) = 0;
};

struct Request {
  Operation operation = Operation::kRead;
  uint64_t offset = 0;
  uint32_t size_bytes = 0;
  Instant intended_time;
  RequestOwner* owner = nullptr;
  uint32_t owner_tag = 0;
  bool is_measured = true;

  // Set by the disk.
  Duration send_lag{};
  Version version = 0;
  VersionBounds bounds;
};

// What the disks of one thread share.
struct DiskContext {
  int epoll_descriptor = -1;
  Recording recording;
  std::vector<class Disk*> disks_with_output;
  std::vector<std::byte> receive_buffer = std::vector<std::byte>(256 << 10);
};

// One export: sends requests, verifies every read and records each result. It registers itself
// with the context's epoll instance. Use it on that context's thread only.
class Disk final : DiskTransport::ReplyHandler {
 public:
  // A snapshot shares the model of its volume, and has `snapshot_bounds`.
  Disk(DiskContext& context, uint32_t index, std::unique_ptr<DiskTransport> transport,
       std::shared_ptr<DiskModel> model, std::optional<VersionBounds> snapshot_bounds);

  uint32_t get_index() const { return index_; }
  const std::shared_ptr<DiskModel>& get_model() const { return model_; }
  uint64_t get_size_bytes() const { return model_->get_size_bytes(); }
  // Instant::max() if no request is pending.
  Instant get_oldest_pending_time() const;

  // Queues the request, and adds the disk to the context's disks_with_output.
  void submit_request(Request request);
  void send_requests();
  void receive_replies();

  void record_sample(const Request& request, Instant now);
  // Counts each pending request as a failure, with the latency that it has reached.
  void abandon_requests();
  void release_buffers() { transport_->release_buffers(); }

 private:
  void schedule_output();
  void encode_request(Request request);
  std::optional<uint32_t> find_read_bytes(uint64_t cookie) const override;
  void handle_reply(uint64_t cookie, int error_number, std::span<const std::byte> data,
                    Instant now) override;
  void update_epoll(int operation, bool is_output_blocked);
  void fail_connection(std::string_view cause);

  DiskContext& context_;
  uint32_t index_;
  std::unique_ptr<DiskTransport> transport_;
  std::shared_ptr<DiskModel> model_;
  std::optional<VersionBounds> snapshot_bounds_;
  std::deque<Request> queued_requests_;
  absl::flat_hash_map<uint64_t, Request> sent_requests_;  // By cookie.
  uint64_t next_cookie_ = 0;
  size_t batch_bytes_ = 0;  // Of the requests that the transport has yet to send.
  bool is_output_scheduled_ = false;
  bool is_output_blocked_ = false;
  bool is_failed_ = false;
};

}  // namespace steadydisk::bench
