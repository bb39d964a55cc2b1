#include "gateway/export/request_queue.h"

#include <algorithm>

#include "base/rare_path.h"
#include "group/layout.h"

namespace steadydisk {
namespace {

// A limited flow keeps one piece queued for each device that a piece waits for.
constexpr size_t kQueuedReadCost = get_transfer_cost(kMaxPieceBytes);
constexpr size_t kQueuedWriteCost = 2 * kQueuedReadCost;
// Fixed, because the nodes' schedulers delay background reads on purpose.
constexpr size_t kBackgroundLimit = DispatchWindow::kMaxLimit / 2;
// The cost that may overtake for each unit of cost that is served in turn.
constexpr int64_t kOvertakingRatio = 3;
// Bounds the time to select a request. It is the queue depth of one NBD connection.
constexpr ptrdiff_t kMaxSearchedRequests = 256;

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
uint64_t find_piece_end(const VolumeRequest& request, uint64_t offset) {
  const uint64_t end = std::min(request.end_offset, round_down(offset, kExtentSize) + kExtentSize);
  const uint64_t block_offset = round_down(offset, kBlockSize);
  if (has_kind<VolumeRequest::AllocationCallback>(request)) {
    return end;
  }
  if (transfers_data(request)) {
    return end - offset <= kMaxPieceBytes ? end : block_offset + kMaxPieceBytes;
  }
  const bool is_partial_block = offset != block_offset || end - offset < kBlockSize;
  return is_partial_block ? std::min(end, block_offset + kBlockSize) : round_down(end, kBlockSize);
}

// One primary commits less than a gateway can send, so the groups of a volume take turns. Reads of
// a guest are limited by the gateway, and taking turns would only make their replies a burst.
uint32_t get_turn(const VolumeRequest& request, uint64_t offset) {
  const bool takes_turns = request.is_background || has_kind<VolumeRequest::WriteCallback>(request);
  return takes_turns ? locate_block(offset / kBlockSize).group_index : 0;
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
      throttle_timer_(context.pool.get_runtime().loop),
      flows_{Flow(context, kQueuedWriteCost), Flow(context, kQueuedWriteCost),
             Flow(context, kQueuedReadCost), Flow(context, 0, kBackgroundLimit)} {}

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
  throttled_requests_.push_back(std::prev(requests_.end()));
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
  while (!throttled_requests_.empty()) {
    const Duration delay =
        std::max(iops_limiter_.get_delay(now), bandwidth_limiter_.get_delay(now));
    if (delay > Duration::zero()) {
      count_rare_path<"gateway.request_throttled">();
      throttle_timer_.start(delay, [this] { admit_throttled_requests(); });
      return;
    }
    const auto request = throttled_requests_.front();
    throttled_requests_.pop_front();
    iops_limiter_.charge_tokens(1, now);
    if (transfers_data(*request)) {
      bandwidth_limiter_.charge_tokens(request->end_offset - request->offset, now);
    }
    admit_request(request);
  }
}

RequestQueue::FlowIndex RequestQueue::select_flow(const Request& request) const {
  if (!has_kind<VolumeRequest::WriteCallback>(request)) {
    return request.is_background ? kBackgroundFlow : kReadFlow;
  }
  // Another flow would let it overtake an earlier write to the same bytes.
  for (const FlowIndex index : {kWriteFlow, kAppendFlow}) {
    if (std::ranges::any_of(flows_[index].waiting, [&](const WaitingRequest& earlier) {
          return earlier.request->overlaps(request);
        })) {
      return index;
    }
  }
  return !request.data.empty() && append_detector_.is_append(request.offset, request.end_offset)
             ? kAppendFlow
             : kWriteFlow;
}

void RequestQueue::admit_request(std::list<Request>::iterator request) {
  const Instant now = request->times.release_time = context_.pool.get_time();
  Flow& flow = flows_[select_flow(*request)];
  request->flow = &flow;
  flow.waiting.push_back(
      {request->end_offset - request->offset, get_turn(*request, request->offset), request});
  dispatch_pieces(flow);
  if (&flow == &flows_[kBackgroundFlow]) {
    return;
  }
  if (!flow.waiting.empty()) {
    backlog_end_time_ = now + RecentRate::kTimeConstant;
  } else if (now >= backlog_end_time_) {
    context_.pool.get_contention().record_sensitive_request(now);
  }
}

void RequestQueue::start_serving() {
  is_serving_ = true;
  for (Flow& flow : flows_) {
    dispatch_pieces(flow);
  }
}

void RequestQueue::pause_serving(Callback<> on_idle) {
  is_serving_ = false;
  on_idle_ = std::move(on_idle);
  report_if_idle();
}

void RequestQueue::report_if_idle() {
  if (on_idle_ && std::ranges::all_of(flows_, &DispatchWindow::is_empty, &Flow::window)) {
    std::exchange(on_idle_, nullptr)();
  }
}

RequestQueue::Selection RequestQueue::select_request(Flow& flow) {
  const auto oldest = flow.waiting.begin();
  const auto end = oldest + std::min(std::ssize(flow.waiting), kMaxSearchedRequests);
  // The unsigned difference wraps around, which makes the order cyclic.
  const auto next = std::ranges::min_element(oldest, end, {}, [&](const WaitingRequest& waiting) {
    return waiting.turn - flow.next_turn;
  });
  const auto smallest = std::ranges::min_element(oldest, end, {}, &WaitingRequest::size_bytes);
  const bool is_overtaking =
      smallest != next && flow.overtaking_credit > 0 &&
      smallest->size_bytes < next->request->end_offset - next->request->next_offset;
  const auto selected = is_overtaking ? smallest : next;
  // Overlapping writes lock their blocks in the order of their arrival.
  const bool overlaps_earlier = has_kind<VolumeRequest::WriteCallback>(*selected->request) &&
                                std::any_of(oldest, selected, [&](const WaitingRequest& earlier) {
                                  return earlier.request->overlaps(*selected->request);
                                });
  return {overlaps_earlier ? oldest : selected, is_overtaking};
}

void RequestQueue::dispatch_pieces(Flow& flow) {
  while (is_serving_ && !flow.waiting.empty()) {
    const auto [waiting, is_overtaking] = select_request(flow);
    const auto request = waiting->request;
    const uint64_t end = find_piece_end(*request, request->next_offset);
    const size_t cost =
        get_transfer_cost(transfers_data(*request) ? end - request->next_offset : 0);
    const Instant now = context_.pool.get_time();
    if (const Instant start_time = flow.window.get_start_time(cost); start_time > now) {
      if (start_time != Instant::max()) {
        count_rare_path<"gateway.flow_paused">();
        flow.pause_timer.start(start_time - now, [this, &flow] { dispatch_pieces(flow); });
      }
      return;
    }
    if (is_overtaking) {
      flow.overtaking_credit -= static_cast<int64_t>(cost);
    } else {
      flow.overtaking_credit = std::min<int64_t>(flow.overtaking_credit, 0) +
                               kOvertakingRatio * static_cast<int64_t>(cost);
      flow.next_turn = waiting->turn + 1;
    }
    if (end == request->end_offset) {
      flow.waiting.erase(waiting);
    } else {
      waiting->turn = get_turn(*request, end);
    }
    start_piece(request, end, cost);
  }
}

void RequestQueue::start_piece(std::list<Request>::iterator request, uint64_t end, size_t cost) {
  const uint64_t offset = std::exchange(request->next_offset, end);
  const BlockLocation location = locate_block(offset / kBlockSize);

  const auto piece = request->pieces.emplace(request->pieces.end());
  piece->request = request;
  piece->group = groups_[location.group_index].get();
  piece->offset = offset;
  piece->start_time = context_.pool.get_time();
  piece->cost = cost;
  request->flow->window.add_piece(cost, piece->start_time);
  piece->range = {.blocks = {location.block, static_cast<uint32_t>((end - 1) / kBlockSize -
                                                                   offset / kBlockSize + 1)},
                  .offset = static_cast<uint32_t>(offset % kBlockSize),
                  .size = static_cast<uint32_t>(end - offset)};
  if (has_kind<VolumeRequest::WriteCallback>(*request)) {
    piece->operation.emplace<GroupWrite>(
        *piece->group, piece->range,
        request->data.empty() ? Buffer()
                              : request->data.get_slice(offset - request->offset, end - offset),
        [this, piece](Result<> result) { handle_write(piece, std::move(result)); });
    return;
  }
  const bool is_data = has_kind<VolumeRequest::ReadCallback>(*request);
  if (is_data) {
    piece->buffer_index = request->buffers.size();
    request->buffers.emplace_back();
  }
  piece->operation.emplace<GroupRead>(
      *piece->group, is_data ? ReadRequest::Kind::kData : ReadRequest::Kind::kAllocation,
      piece->range.blocks, snapshot_epoch_,
      [this, piece](Result<ReadReply> reply) { handle_read(piece, std::move(reply)); },
      GroupRead::Options{.is_background = request->is_background});
}

void RequestQueue::record_latency(const Piece& piece, BaseLatency& base_latency, Duration latency) {
  const Instant now = context_.pool.get_time();
  const Request& request = *piece.request;
  request.flow->window.record_sample(
      {.cost = piece.cost,
       .request_bytes = transfers_data(request) ? request.end_offset - request.offset : 0,
       .latency = latency,
       .base_latency = base_latency.record_latency(latency, now),
       .tolerated_delay = context_.pool.get_contention().get_tolerated_delay(now),
       .has_backlog = !request.flow->waiting.empty()},
      now);
}

void RequestQueue::handle_read(std::list<Piece>::iterator piece, Result<ReadReply> reply) {
  if (!reply) {
    finish_piece(piece, tl::unexpected(std::move(reply.error())));
    return;
  }
  Request& request = *piece->request;
  if (!request.is_background) {
    const NodeId node_id = piece->group->get_stream().get_locator().get_likely_primary().node_id;
    record_latency(*piece, context_.base_read_latencies[node_id],
                   context_.pool.get_time() - piece->start_time);
  }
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
  const WriteTrace& trace = std::get<GroupWrite>(piece->operation).get_trace();
  if (result) {
    record_latency(*piece, context_.base_write_latencies[trace.primary_node_id],
                   trace.commit_time - trace.sequence_time);
  }
  if (result && !request.error && !request.data.empty() && request.pieces.size() == 1 &&
      request.next_offset == request.end_offset) {
    append_detector_.record_acknowledgement(request.offset, request.end_offset,
                                            request.flow == &flows_[kAppendFlow]);
    context_.metrics.record_write(name_, request.data.size(), request.times, trace);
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
  Flow& flow = *request->flow;
  RangeLock::Table& lock_table = piece->group->get_lock_table();
  flow.window.remove_piece(piece->cost);
  request->pieces.erase(piece);
  lock_table.notify_granted_locks();
  if (request->pieces.empty() && request->next_offset == request->end_offset) {
    complete_request(*request);
    requests_.erase(request);
  }
  dispatch_pieces(flow);
  report_if_idle();
}

void RequestQueue::stop_splitting(std::list<Request>::iterator request) {
  if (std::exchange(request->next_offset, request->end_offset) == request->end_offset) {
    return;
  }
  if (request->flow == nullptr) {
    throttled_requests_.erase(std::ranges::find(throttled_requests_, request));
  } else {
    std::deque<WaitingRequest>& waiting = request->flow->waiting;
    waiting.erase(std::ranges::find(waiting, request, &WaitingRequest::request));
  }
}

void RequestQueue::cancel_requests(const Lifetime& client) {
  std::vector<RangeLock::Table*> lock_tables;
  for (auto request = requests_.begin(); request != requests_.end();) {
    if (request->client != &client) {
      ++request;
      continue;
    }
    count_rare_path<"gateway.request_cancelled">();
    request->client = nullptr;
    stop_splitting(request);
    request->pieces.remove_if([&](const Piece& piece) {
      const auto* write = std::get_if<GroupWrite>(&piece.operation);
      if (write != nullptr && write->is_sequenced()) {
        return false;
      }
      request->flow->window.remove_piece(piece.cost);
      lock_tables.push_back(&piece.group->get_lock_table());
      return true;
    });
    request = request->pieces.empty() ? requests_.erase(request) : std::next(request);
  }
  // Only now, because a grant would sequence a write of the client that is yet to be dropped.
  for (RangeLock::Table* lock_table : lock_tables) {
    lock_table->notify_granted_locks();
  }
  report_if_idle();
  for (Flow& flow : flows_) {
    dispatch_pieces(flow);
  }
}

void RequestQueue::fail_requests(const Error& error) {
  failure_ = error;
  for (Request& request : requests_) {
    request.error = error;
    complete_request(request);
  }
  throttled_requests_.clear();
  for (Flow& flow : flows_) {
    flow.waiting.clear();
  }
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
      context_.metrics.record_read(name_, request.times.arrival_time, context_.pool.get_time());
    }
    defer_callback(*on_read, Result<std::vector<Buffer>>(std::move(request.buffers)));
  } else {
    defer_callback(std::get<VolumeRequest::AllocationCallback>(request.on_done),
                   Result<Volume::Allocation>(
                       Volume::Allocation{request.end_offset, std::move(request.data_bytes)}));
  }
}

}  // namespace steadydisk
