#include "gateway/export/request_queue.h"

#include <algorithm>

#include "base/rare_path.h"
#include "group/layout.h"

namespace steadydisk {
namespace {

// One step of a node's scheduler under load.
constexpr uint64_t kBackgroundPieceBytes = 64 << 10;

constexpr Duration kDeepQueuePeriod = 100ms;

// Large requests are occasional, and served like small ones, up to 20 MB/s in bursts of 2 MiB.
constexpr Duration kOccasionalTimePerByte = 50ns;
constexpr Duration kOccasionalBurst = kOccasionalTimePerByte * (2 << 20);
// Bounds the search for a request whose group has room.
constexpr ptrdiff_t kMaxSearchedRequests = 64;

template <typename Kind>
bool has_kind(const VolumeRequest& request) {
  return std::holds_alternative<Kind>(request.on_done);
}

// Zeroing and allocation queries transfer no data.
bool transfers_data(const VolumeRequest& request) {
  return has_kind<VolumeRequest::ReadCallback>(request) || !request.data.empty();
}

uint64_t round_down(uint64_t value, uint64_t unit) { return value - value % unit; }

// The end of the piece of `request` that starts at `offset`.
uint64_t find_piece_end(const VolumeRequest& request, uint64_t offset, size_t max_data_bytes) {
  const uint64_t end = std::min(request.end_offset, round_down(offset, kExtentSize) + kExtentSize);
  const uint64_t block_offset = round_down(offset, kBlockSize);
  if (has_kind<VolumeRequest::AllocationCallback>(request)) {
    return end;
  }
  if (has_kind<VolumeRequest::ReadCallback>(request) && request.is_background) {
    return std::min(end, block_offset + kBackgroundPieceBytes);
  }
  if (transfers_data(request)) {
    return std::min(end, block_offset + max_data_bytes);
  }
  const bool is_partial_block = offset != block_offset || end - offset < kBlockSize;
  return is_partial_block ? std::min(end, block_offset + kBlockSize) : round_down(end, kBlockSize);
}

}  // namespace

RequestQueue::RequestQueue(GatewayContext& context,
                           const std::vector<std::unique_ptr<GroupClient>>& groups,
                           std::string name, SnapshotEpoch snapshot_epoch,
                           Callback<const Error&> on_fenced)
    : context_(context),
      groups_(groups),
      name_(std::move(name)),
      snapshot_epoch_(snapshot_epoch),
      on_fenced_(std::move(on_fenced)),
      throttle_deadline_(context.pool.get_deadlines(), [this] { admit_throttled_requests(); }) {}

RequestQueue::~RequestQueue() { abandon_writes(nullptr); }

void RequestQueue::submit(VolumeRequest volume_request) {
  Request& request = requests_.emplace_back(Request{std::move(volume_request)});
  if (failure_) {
    request.error = failure_;
    complete_request(request);
    requests_.pop_back();
    return;
  }
  request.next_offset = request.offset;
  if (request.is_background || (!iops_limiter_.is_limited() && !bandwidth_limiter_.is_limited())) {
    admit_request(std::prev(requests_.end()));
    return;
  }
  request.window = &throttled_window_;
  throttled_window_.requests.push_back(std::prev(requests_.end()));
  admit_throttled_requests();
}

void RequestQueue::set_limits(uint64_t iops, uint64_t bytes_per_second) {
  const Instant now = context_.pool.get_time();
  iops_limiter_.set_rate(iops, now);
  bandwidth_limiter_.set_rate(bytes_per_second, now);
  admit_throttled_requests();
}

void RequestQueue::admit_throttled_requests() {
  const Instant now = context_.pool.get_time();
  while (!throttled_window_.requests.empty()) {
    const Duration delay =
        std::max(iops_limiter_.get_delay(now), bandwidth_limiter_.get_delay(now));
    if (delay > Duration::zero()) {
      count_rare_path<"gateway.request_throttled">();
      throttle_deadline_.start(delay);
      return;
    }
    const auto request = throttled_window_.requests.front();
    throttled_window_.requests.pop_front();
    iops_limiter_.charge_tokens(1, now);
    if (transfers_data(*request)) {
      bandwidth_limiter_.charge_tokens(request->end_offset - request->offset, now);
    }
    admit_request(request);
  }
}

void RequestQueue::admit_request(std::list<Request>::iterator request) {
  const Instant now = request->start_time = context_.pool.get_time();
  const uint64_t size = request->end_offset - request->offset;
  const bool is_small = size <= kMaxSmallRequestBytes;
  const bool is_bulk = !is_small && (!transfers_data(*request) || request->is_background ||
                                     !charge_large_request(size, now));
  Window& window = is_bulk ? bulk_window_ : small_window_;
  if (is_small && window.piece_count >= window.contended_capacity) {
    deep_queue_end_time_ = now + kDeepQueuePeriod;
  } else if (is_small && !request->is_background && now >= deep_queue_end_time_) {
    context_.bulk_limiter.record_sensitive_request(now);
  }
  request->window = &window;
  window.requests.push_back(request);
  fill_window(window);
}

// Returns whether the request is occasional. Bulk ones are charged too, so a flow stays bulk.
bool RequestQueue::charge_large_request(uint64_t size, Instant now) {
  large_request_end_time_ = std::min(
      std::max(large_request_end_time_, now) + kOccasionalTimePerByte * static_cast<int64_t>(size),
      now + 4 * kOccasionalBurst);
  return large_request_end_time_ <= now + kOccasionalBurst;
}

bool RequestQueue::is_paced(const Request& request) const {
  return request.window == &bulk_window_ && transfers_data(request) && !request.is_background;
}

bool RequestQueue::can_start_piece(const Request& request) {
  if (!is_paced(request)) {
    return true;
  }
  const uint32_t group_index = locate_block(request.next_offset / kBlockSize).group_index;
  return paced_piece_counts_[group_index] <
         context_.bulk_limiter.get_group_piece_limit(
             {groups_[group_index]->get_stream().get_locator().get_likely_primary().node_id,
              has_kind<VolumeRequest::WriteCallback>(request)});
}

void RequestQueue::start_serving() {
  is_serving_ = true;
  fill_window(small_window_);
  fill_window(bulk_window_);
}

void RequestQueue::pause_serving(Callback<> on_idle) {
  is_serving_ = false;
  on_idle_ = std::move(on_idle);
  report_if_idle();
}

void RequestQueue::report_if_idle() {
  if (on_idle_ && small_window_.piece_count + bulk_window_.piece_count == 0) {
    std::exchange(on_idle_, nullptr)();
  }
}

// Requests take turns, so that zeroing a whole volume does not hold up the requests behind it.
// Paced ones do not: they would all end together, and their successors would arrive as one burst.
void RequestQueue::fill_window(Window& window) {
  const auto has_capacity = [&] {
    // Smaller pieces must not shrink the bytes in flight, which a long path needs.
    const size_t piece_count =
        is_paced(*window.requests.front())
            ? window.piece_count * context_.bulk_limiter.get_piece_bytes() / kMaxPieceBytes
            : window.piece_count;
    return piece_count < window.capacity && window.flow.has_capacity() &&
           (piece_count < window.contended_capacity || !context_.bulk_limiter.is_contended());
  };
  while (is_serving_ && !window.requests.empty() && has_capacity()) {
    const auto end =
        window.requests.begin() + std::min(std::ssize(window.requests), kMaxSearchedRequests);
    const auto position = std::find_if(window.requests.begin(), end,
                                       [&](auto request) { return can_start_piece(*request); });
    if (position == end) {
      return;
    }
    const auto request = *position;
    start_piece(request);
    if (request->next_offset == request->end_offset) {
      window.requests.erase(position);
    } else if (!is_paced(*request)) {
      window.requests.erase(position);
      window.requests.push_back(request);
    }
  }
}

void RequestQueue::start_piece(std::list<Request>::iterator request) {
  const uint64_t offset = request->next_offset;
  const bool is_bulk = request->window == &bulk_window_;
  const uint64_t end = request->next_offset = find_piece_end(
      *request, offset, is_bulk ? context_.bulk_limiter.get_piece_bytes() : kMaxPieceBytes);
  const BlockLocation location = locate_block(offset / kBlockSize);
  GroupClient& group = *groups_[location.group_index];
  ++request->window->piece_count;

  const auto piece = request->pieces.emplace(request->pieces.end());
  piece->request = request;
  piece->charge.emplace(request->window->flow, transfers_data(*request) ? end - offset : 0,
                        context_.pool.get_time());
  piece->offset = offset;
  piece->start_time = context_.pool.get_time();
  if (is_paced(*request)) {
    piece->group_piece_count = &++paced_piece_counts_[location.group_index];
  }
  piece->range = {.blocks = {location.block, static_cast<uint32_t>((end - 1) / kBlockSize -
                                                                   offset / kBlockSize + 1)},
                  .offset = static_cast<uint32_t>(offset % kBlockSize),
                  .size = static_cast<uint32_t>(end - offset)};
  if (has_kind<VolumeRequest::WriteCallback>(*request)) {
    piece->operation.emplace<GroupWrite>(
        group, piece->range,
        request->data.empty() ? Buffer()
                              : request->data.get_slice(offset - request->offset, end - offset),
        is_bulk, [this, piece](Result<> result) { handle_write(piece, std::move(result)); });
    return;
  }
  if (has_kind<VolumeRequest::ReadCallback>(*request)) {
    piece->buffer_index = request->buffers.size();
    request->buffers.emplace_back();
    if (is_paced(*request)) {
      // The member that will answer is not yet known, so the primary stands for the group.
      piece->read_permit.emplace(
          context_.bulk_limiter,
          BulkLimiter::Path{group.get_stream().get_locator().get_likely_primary().node_id, false},
          piece->range.size, [this, piece] { start_read(piece); });
    }
  }
  if (!piece->read_permit || piece->read_permit->is_granted()) {
    start_read(piece);
  }
}

void RequestQueue::start_read(std::list<Piece>::iterator piece) {
  const bool is_data = has_kind<VolumeRequest::ReadCallback>(*piece->request);
  piece->operation.emplace<GroupRead>(
      *groups_[locate_block(piece->offset / kBlockSize).group_index],
      is_data ? ReadRequest::Kind::kData : ReadRequest::Kind::kAllocation, piece->range.blocks,
      snapshot_epoch_,
      [this, piece](Result<ReadReply> reply) { handle_read(piece, std::move(reply)); },
      GroupRead::Options{.is_background = piece->request->is_background});
}

void RequestQueue::handle_read(std::list<Piece>::iterator piece, Result<ReadReply> reply) {
  if (!reply) {
    finish_piece(piece, tl::unexpected(std::move(reply.error())));
    return;
  }
  if (piece->read_permit) {
    piece->read_permit->record_completion();
  }
  Request& request = *piece->request;
  const ByteRange& range = piece->range;
  if (has_kind<VolumeRequest::ReadCallback>(request)) {
    request.buffers[piece->buffer_index] = reply->data.get_slice(range.offset, range.size);
  } else {
    const auto get_volume_offset = [&](uint64_t block) {
      return std::clamp(piece->offset - range.offset + (block - range.blocks.first) * kBlockSize,
                        piece->offset, piece->offset + range.size);
    };
    const IntervalSet allocated_blocks =
        reply->allocated_blocks.get_intersection({{range.blocks.first, range.blocks.get_end()}});
    for (const Interval& blocks : allocated_blocks.get_intervals()) {
      request.data_bytes.insert({get_volume_offset(blocks.begin), get_volume_offset(blocks.end)});
    }
  }
  finish_piece(piece, {});
}

void RequestQueue::handle_write(std::list<Piece>::iterator piece, Result<> result) {
  const Request& request = *piece->request;
  if (result && !request.error && !request.data.empty() && request.pieces.size() == 1 &&
      request.next_offset == request.end_offset) {
    context_.metrics.record_write(name_, request.data.size(), request.start_time,
                                  std::get<GroupWrite>(piece->operation).get_trace());
  }
  finish_piece(piece, std::move(result));
}

void RequestQueue::finish_piece(std::list<Piece>::iterator piece, Result<> result) {
  const auto request = piece->request;
  if (!result) {
    if (result.error().code == ErrorCode::kFenced) {
      on_fenced_(result.error());
      return;
    }
    request->error = std::move(result.error());
    stop_splitting(request);
  }
  Window& window = *request->window;
  --window.piece_count;
  // A background read waits for a node's scheduler without any overload.
  if (!request->is_background) {
    piece->charge->record_completion(context_.pool.get_time());
  }
  request->pieces.erase(piece);
  if (request->pieces.empty() && request->next_offset == request->end_offset) {
    complete_request(*request);
    requests_.erase(request);
  }
  fill_window(window);
  report_if_idle();
}

void RequestQueue::stop_splitting(std::list<Request>::iterator request) {
  if (std::exchange(request->next_offset, request->end_offset) != request->end_offset) {
    auto& waiting_requests = request->window->requests;
    waiting_requests.erase(std::ranges::find(waiting_requests, request));
  }
}

// A null `client` stands for all.
void RequestQueue::abandon_writes(const Lifetime* client) {
  for (Request& request : requests_) {
    for (Piece& piece : request.pieces) {
      auto* write = std::get_if<GroupWrite>(&piece.operation);
      if (write != nullptr && (client == nullptr || request.client == client)) {
        write->abandon();
      }
    }
  }
}

void RequestQueue::cancel_requests(const Lifetime& client) {
  abandon_writes(&client);
  for (auto request = requests_.begin(); request != requests_.end();) {
    if (request->client != &client) {
      ++request;
      continue;
    }
    count_rare_path<"gateway.request_cancelled">();
    request->client = nullptr;
    stop_splitting(request);
    request->window->piece_count -= request->pieces.remove_if([](const Piece& piece) {
      const auto* write = std::get_if<GroupWrite>(&piece.operation);
      return write == nullptr || !write->is_sequenced();
    });
    request = request->pieces.empty() ? requests_.erase(request) : std::next(request);
  }
  report_if_idle();
  fill_window(small_window_);
  fill_window(bulk_window_);
}

void RequestQueue::fail_requests(const Error& error) {
  failure_ = error;
  abandon_writes(nullptr);
  for (Request& request : requests_) {
    request.error = error;
    complete_request(request);
  }
  throttled_window_.requests.clear();
  small_window_.requests.clear();
  bulk_window_.requests.clear();
  requests_.clear();
}

std::optional<RequestQueue::PendingPiece> RequestQueue::find_oldest_piece() const {
  std::optional<PendingPiece> oldest;
  for (const Request& request : requests_) {
    if (!request.is_background && !request.pieces.empty() &&
        (!oldest || request.pieces.front().start_time < oldest->start_time)) {
      oldest = PendingPiece{request.pieces.front().start_time, request.pieces.front().offset};
    }
  }
  return oldest;
}

void RequestQueue::complete_request(Request& request) {
  if (request.client == nullptr) {
    return;
  }
  const auto defer_callback = [&]<typename Value>(Callback<Result<Value>>& on_done,
                                                  Result<Value> result) {
    if (request.error) {
      last_failed_ = FailedRequest{context_.pool.get_time(), *request.error};
      result = tl::unexpected(std::move(*request.error));
    }
    context_.pool.get_runtime().loop.defer(
        request.client->bind([on_done = std::move(on_done), result = std::move(result)]() mutable {
          on_done(std::move(result));
        }));
  };
  if (auto* on_write = std::get_if<VolumeRequest::WriteCallback>(&request.on_done)) {
    defer_callback(*on_write, Result<>());
  } else if (auto* on_read = std::get_if<VolumeRequest::ReadCallback>(&request.on_done)) {
    if (!request.error && !request.is_background) {
      context_.metrics.record_read(name_, request.start_time, context_.pool.get_time());
    }
    defer_callback(*on_read, Result<std::vector<Buffer>>(std::move(request.buffers)));
  } else {
    defer_callback(std::get<VolumeRequest::AllocationCallback>(request.on_done),
                   Result<Volume::Allocation>(
                       Volume::Allocation{request.end_offset, std::move(request.data_bytes)}));
  }
}

}  // namespace steadydisk
