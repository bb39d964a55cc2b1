#include "gateway/export/request_queue.h"

#include <algorithm>
#include <set>

#include "base/rare_path.h"
#include "group/layout.h"

namespace steadydisk {
namespace {

// Small writes wait for both device writes of a large one. So large writes keep at most two
// thirds of kQueuedWriteCost queued.
constexpr double kMinWriteFlowCount = 1.5;
// Fixed, because the nodes' schedulers delay background reads on purpose.
constexpr size_t kBackgroundLimit = DispatchWindow::kMaxLimit / 2;
// The cost that may overtake for each unit of cost that is served in turn.
constexpr int64_t kOvertakingRatio = 3;
// Bounds the time to select a request. It is the queue depth of one NBD connection.
constexpr ptrdiff_t kMaxSearchedRequests = 256;
constexpr Duration kRepairCheckInterval = 250ms;

// One primary commits less than a gateway can send, so the groups of a volume take turns. Reads of
// a guest are limited by the gateway, and taking turns would only make their replies a burst.
uint32_t get_turn(const VolumeRequest& request, uint32_t group_index) {
  return request.is_background || request.is_write() ? group_index : 0;
}

uint32_t find_next_group(const VolumeRequest& request) {
  return request.layout.locate_block(request.unsplit.begin / kBlockSize).group_index;
}

size_t get_next_span_cost(const VolumeRequest& request) {
  const Interval span = request.get_next_span();
  if (request.transfers_data()) {
    return get_transfer_cost(span.end - span.begin);
  }
  size_t cost = 0;
  for (const GroupRange& piece : request.list_pieces(span)) {
    cost += get_transfer_cost(request.get_charged_bytes(piece.bytes.size));
  }
  return cost;
}

}  // namespace

RequestQueue::RequestQueue(GatewayContext& context,
                           const std::vector<std::unique_ptr<GroupClient>>& groups,
                           VolumeLayout layout, std::string name, SnapshotEpoch snapshot_epoch,
                           Callback<const Error&> on_fenced)
    : context_(context),
      groups_(groups),
      layout_(layout),
      name_(std::move(name)),
      snapshot_epoch_(snapshot_epoch),
      on_fenced_(std::move(on_fenced)),
      throttle_timer_(context.pool.get_runtime().loop),
      flows_{Flow(*this, kQueuedWriteCost), Flow(*this, kQueuedWriteCost),
             Flow(*this, kQueuedWriteCost), Flow(*this, kQueuedReadCost),
             Flow(*this, 0, kBackgroundLimit)} {}

void RequestQueue::submit(VolumeRequest&& volume_request) {
  const auto request = requests_.insert(requests_.end(), Request{std::move(volume_request)});
  request->layout = layout_;
  request->unsplit = {request->offset, request->end_offset};
  if (failure_ || request->error) {
    request->error = failure_ ? failure_ : request->error;
    complete_request(*request);
    requests_.pop_back();
    return;
  }
  request->is_append = !request->data.empty() && append_detector_.detect_append(request->unsplit);
  if (standby_) {
    request->barrier_round = standby_->barrier_round + 1;
    if (request->is_write()) {
      request_promotion();
    }
  } else if (request->is_background && snapshot_epoch_ != 0) {
    admit_request(request, context_.pool.get_time());
    return;
  }
  unadmitted_requests_.push_back(request);
  admit_requests();
}

void RequestQueue::set_limits(uint64_t iops, uint64_t bytes_per_second) {
  throttle_.set_limits(iops, bytes_per_second, context_.pool.get_time());
  release_throttled_requests();
}

void RequestQueue::admit_requests() {
  while (!unadmitted_requests_.empty() && !needs_promotion()) {
    const auto request = unadmitted_requests_.front();
    if (standby_ && request->barrier_round + (standby_->pending_group_indexes.empty() ? 0 : 1) >
                        standby_->barrier_round) {
      start_barrier_round();
      return;
    }
    unadmitted_requests_.pop_front();
    throttle_request(request);
  }
}

void RequestQueue::throttle_request(std::list<Request>::iterator request) {
  if (!throttle_.is_active()) {
    admit_request(request, context_.pool.get_time());
    return;
  }
  const uint64_t data_bytes = request->get_data_bytes();
  if (request->is_write()) {
    throttle_.add_request(request->is_append ? ThrottleClass::kAppend : ThrottleClass::kWrite,
                          {request, data_bytes, request->unsplit});
  } else {
    const bool is_large = request->is_background || data_bytes > kMaxPieceBytes;
    throttle_.add_request(is_large ? ThrottleClass::kLargeRead : ThrottleClass::kSmallRead,
                          {request, data_bytes});
  }
  release_throttled_requests();
}

void RequestQueue::release_throttled_requests() {
  const Instant now = context_.pool.get_time();
  while (const auto request = throttle_.take_request(now)) {
    admit_request(*request, now);
  }
  if (const Instant ready_time = throttle_.get_ready_time(); ready_time != Instant::max()) {
    count_rare_path<"gateway.request_throttled">();
    throttle_timer_.start(ready_time - now, [this] { release_throttled_requests(); });
  }
}

void RequestQueue::begin_standby(uint64_t grant, Callback<> on_promotion_needed) {
  standby_ = std::make_unique<Standby>();
  standby_->grant = grant;
  standby_->on_promotion_needed = std::move(on_promotion_needed);
}

void RequestQueue::end_standby() {
  is_serving_ = false;
  standby_.reset();
  admit_requests();
}

void RequestQueue::start_barrier_round() {
  if (!is_serving_ || !standby_->pending_group_indexes.empty()) {
    return;
  }
  count_rare_path<"gateway.standby_read">();
  std::set<uint32_t> group_indexes;
  for (const auto read : unadmitted_requests_) {
    for (uint64_t offset = read->offset; offset < read->end_offset;
         offset = read->find_span_end(offset)) {
      for (const GroupRange& piece : read->list_pieces({offset, read->find_span_end(offset)})) {
        group_indexes.insert(piece.group_index);
      }
    }
  }
  ++standby_->barrier_round;
  standby_->barrier_start_time = context_.pool.get_time();
  standby_->pending_group_indexes = group_indexes;
  for (const uint32_t index : group_indexes) {
    // Only a later grant refuses these reads.
    groups_[index]->get_stream().set_attachment({standby_->grant, UINT64_MAX});
    groups_[index]->commit_barrier(
        standby_->lifetime.bind([this, index](AttachmentEpoch attachment) {
          if (attachment.grant == standby_->grant) {
            // An earlier process of this gateway may have writes in flight, which only a fence
            // ends.
            count_rare_path<"gateway.standby_found_own_grant">();
            request_promotion();
          }
          standby_->pending_group_indexes.erase(index);
          admit_requests();
        }));
  }
}

void RequestQueue::request_promotion() {
  if (!needs_promotion()) {
    std::exchange(standby_->on_promotion_needed, nullptr)();
  }
}

// A flow orders a write after the earlier ones in that flow.
std::optional<RequestQueue::FlowIndex> RequestQueue::select_flow(const Request& request) const {
  if (!request.is_write()) {
    return request.is_background ? kBackgroundFlow : kReadFlow;
  }
  std::optional<FlowIndex> overlapped_index;
  for (const FlowIndex index : {kAppendFlow, kWriteFlow, kZeroingFlow}) {
    const bool overlaps = std::ranges::any_of(
        flows_[index].waiting,
        [&](const WaitingRequest& earlier) { return earlier.request->overlaps(request); });
    if (overlaps && std::exchange(overlapped_index, index)) {
      return std::nullopt;
    }
  }
  return overlapped_index.value_or(request.is_append            ? kAppendFlow
                                   : request.is_large_zeroing() ? kZeroingFlow
                                                                : kWriteFlow);
}

void RequestQueue::enqueue_request(std::list<Request>::iterator request, Flow& flow) {
  request->flow = &flow;
  const uint32_t group_index = find_next_group(*request);
  flow.waiting.push_back({request->end_offset - request->offset, group_index,
                          get_turn(*request, group_index), request});
}

void RequestQueue::admit_request(std::list<Request>::iterator request, Instant now) {
  request->times.release_time = now;
  const bool follows_held_write =
      request->is_write() &&
      std::ranges::any_of(held_writes_, [&](auto held) { return held->overlaps(*request); });
  if (should_query_holes(*request)) {
    hold_for_hole_query(request);
  } else if (const auto index = follows_held_write ? std::nullopt : select_flow(*request)) {
    Flow& flow = flows_[*index];
    const size_t cost = get_transfer_cost(request->get_charged_bytes());
    // A closed loop's requests all collect in its slower flow. The other is no base load either.
    const bool follows_excess =
        *index != kAppendFlow &&
        std::ranges::any_of(flows_, &SharedWindow::Member::needs_turn, &Flow::member);
    flow.window.record_arrival(cost, !flow.waiting.empty() || follows_excess, now);
    enqueue_request(request, flow);
    dispatch_pieces(flow);
  } else {
    held_writes_.push_back(request);
  }
  // A volume that has recently waited for a window is limited by throughput.
  if (!request->is_background && std::ranges::all_of(flows_, [&](const Flow& other) {
        return now - other.wait_time >= RecentRate::kTimeConstant;
      })) {
    context_.pool.get_contention().record_sensitive_request(now);
  }
}

void RequestQueue::start_serving() {
  is_serving_ = true;
  serving_time_ = context_.pool.get_time();
  for (GroupWrite* write : list_writes()) {
    write->set_held(false);
  }
  for (Flow& flow : flows_) {
    dispatch_pieces(flow);
  }
  admit_requests();
}

void RequestQueue::pause_serving(Callback<> on_idle) {
  is_serving_ = false;
  cancel_hole_query();
  on_idle_ = std::move(on_idle);
  report_if_idle();
}

void RequestQueue::report_if_idle() {
  if (!on_idle_ || !std::ranges::all_of(flows_, &DispatchWindow::is_empty, &Flow::window)) {
    return;
  }
  const std::vector<GroupWrite*> writes = list_writes();
  if (std::ranges::none_of(writes, &GroupWrite::is_sequenced)) {
    for (GroupWrite* write : writes) {
      write->set_held(true);
    }
    context_.pool.get_runtime().loop.defer(std::exchange(on_idle_, nullptr));
  }
}

std::vector<GroupWrite*> RequestQueue::list_writes() {
  std::vector<GroupWrite*> writes;
  for (Request& request : requests_) {
    for (Piece& piece : request.pieces) {
      if (auto* write = std::get_if<GroupWrite>(&piece.operation)) {
        writes.push_back(write);
      }
    }
  }
  return writes;
}

// A block without a reachable, intact copy can stay so for hours. The pieces that wait for it must
// delay neither other blocks, nor a fence, nor the overwrite that repairs it.
void RequestQueue::check_waiting_pieces() {
  std::vector<GroupWrite*> waiting_writes = list_writes();
  std::erase_if(waiting_writes,
                [](const GroupWrite* write) { return !write->is_waiting_for_repair(); });
  bool has_waiting_piece = false;
  for (Request& request : requests_) {
    for (Piece& piece : request.pieces) {
      const auto* write = std::get_if<GroupWrite>(&piece.operation);
      if (write == nullptr
              ? std::get<GroupRead>(piece.operation).is_waiting_for_repair()
              : !waiting_writes.empty() && !write->is_sequenced() &&
                    std::ranges::any_of(piece.group->writes, &GroupWrite::is_waiting_for_repair)) {
        request.flow->window.remove_piece(std::exchange(piece.cost, 0));
        has_waiting_piece = true;
      }
    }
  }
  for (GroupWrite* write : waiting_writes) {
    write->yield_blocks();
  }
  if (!requests_.empty()) {
    repair_check_timer_.start(kRepairCheckInterval, [this] { check_waiting_pieces(); });
  }
  if (has_waiting_piece) {
    for (Flow& flow : flows_) {
      dispatch_pieces(flow);
    }
    report_if_idle();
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
      smallest->size_bytes < next->request->unsplit.end - next->request->unsplit.begin;
  const auto selected = is_overtaking ? smallest : next;
  return {overlaps_earlier_write(flow, selected) ? oldest : selected, is_overtaking};
}

// Overlapping writes lock their blocks in the order of their arrival.
bool RequestQueue::overlaps_earlier_write(
    const Flow& flow, const std::deque<WaitingRequest>::const_iterator& waiting) {
  return waiting->request->is_write() &&
         std::any_of(flow.waiting.begin(), waiting, [&](const WaitingRequest& earlier) {
           return earlier.request->overlaps(*waiting->request);
         });
}

void RequestQueue::dispatch_pieces(Flow& flow) {
  fill_window(flow);
  while (!held_writes_.empty() &&
         !(held_writes_.front()->awaits_hole_query && hole_query_timer_.is_pending())) {
    const std::optional<FlowIndex> index = select_flow(*held_writes_.front());
    if (!index) {
      return;
    }
    enqueue_request(held_writes_.front(), flows_[*index]);
    held_writes_.pop_front();
    fill_window(flows_[*index]);
  }
}

bool RequestQueue::try_start_batch(Flow& flow, size_t cost) {
  const Instant now = context_.pool.get_time();
  const Instant start_time = flow.window.get_start_time(cost);
  if (start_time <= now && (!flow.member.needs_turn() || flow.member.try_take_turn(cost))) {
    return true;
  }
  if (&flow != &flows_[kBackgroundFlow]) {
    const Duration interval = now - std::exchange(flow.wait_time, now);
    (&flow == &flows_[kAppendFlow] ? context_.limited_logs : context_.limited_flows)
        .add_amount(std::min(interval, RecentRate::kTimeConstant) / 1.0s, now);
  }
  if (start_time > now && start_time != Instant::max()) {
    count_rare_path<"gateway.flow_paused">();
    flow.pause_timer.start(start_time - now, [this, &flow] { dispatch_pieces(flow); });
  }
  return false;
}

void RequestQueue::fill_window(Flow& flow) {
  while (is_serving_ && !flow.waiting.empty()) {
    // The nodes pace background reads.
    flow.member.set_excess_backlog(&flow != &flows_[kBackgroundFlow] &&
                                   flow.window.is_excess(context_.pool.get_time()));
    if (flow.member.is_waiting()) {
      return;
    }
    const auto [waiting, is_overtaking] = select_request(flow);
    size_t cost = get_next_span_cost(*waiting->request);
    if (!try_start_batch(flow, cost)) {
      return;
    }
    const WaitingRequest first = *waiting;
    start_span(flow, waiting);
    if (flow.member.needs_turn() && cost < context_.shared_window.get_batch_cost()) {
      cost +=
          start_followers(flow, first.group_index, context_.shared_window.get_batch_cost() - cost);
    }
    if (is_overtaking) {
      flow.overtaking_credit -= static_cast<int64_t>(cost);
    } else {
      flow.overtaking_credit = std::min<int64_t>(flow.overtaking_credit, 0) +
                               kOvertakingRatio * static_cast<int64_t>(cost);
      flow.next_turn = first.turn + 1;
    }
  }
  flow.member.set_excess_backlog(false);
}

// They share packets and journal writes, which otherwise takes a long queue at each node.
size_t RequestQueue::start_followers(Flow& flow, uint32_t group_index, size_t max_cost) {
  size_t total_cost = 0;
  for (ptrdiff_t index = 0; total_cost + get_transfer_cost(0) < max_cost &&
                            index < std::min(std::ssize(flow.waiting), kMaxSearchedRequests);) {
    const auto waiting = flow.waiting.begin() + index;
    if (waiting->group_index == group_index &&
        total_cost + get_transfer_cost(waiting->size_bytes) <= max_cost &&
        !overlaps_earlier_write(flow, waiting)) {
      total_cost += get_next_span_cost(*waiting->request);
      start_span(flow, waiting);
    } else {
      ++index;
    }
  }
  return total_cost;
}

void RequestQueue::start_span(Flow& flow, const std::deque<WaitingRequest>::iterator& waiting) {
  const auto request = waiting->request;
  const Interval bytes = request->get_next_span();
  request->remove_span(bytes);
  if (request->is_split()) {
    flow.waiting.erase(waiting);
  } else {
    waiting->group_index = find_next_group(*request);
    waiting->turn = get_turn(*request, waiting->group_index);
  }
  for (const GroupRange& range : request->list_pieces(bytes)) {
    start_piece(request, range, bytes.begin);
  }
}

void RequestQueue::start_piece(std::list<Request>::iterator request, const GroupRange& group_range,
                               uint64_t offset) {
  const auto& [group_index, range] = group_range;
  const size_t cost = get_transfer_cost(request->get_charged_bytes(range.size));
  const auto piece = request->pieces.emplace(request->pieces.end());
  piece->request = request;
  piece->group = groups_[group_index].get();
  piece->range = group_range;
  piece->start_time = context_.pool.get_time();
  piece->cost = cost;
  piece->index = request->piece_count++;
  request->flow->window.add_piece(cost, piece->start_time);
  if (request->flow->member.needs_turn()) {
    piece->reservation.emplace(context_.shared_window, cost, piece->start_time);
  }
  if (!repair_check_timer_.is_pending()) {
    repair_check_timer_.start(kRepairCheckInterval, [this] { check_waiting_pieces(); });
  }
  const bool is_deferrable = piece->reservation && piece->reservation->is_deferrable();
  if (request->is_write()) {
    piece->operation.emplace<GroupWrite>(
        *piece->group, range,
        request->data.empty() ? Buffer()
                              : request->data.get_slice(offset - request->offset, range.size),
        is_deferrable, [this, piece](Result<> result) { handle_write(piece, std::move(result)); });
    return;
  }
  // Unlike the snapshot's contents, its exclusive versions depend on the volume's later writes.
  const bool is_exclusive_query = request->kind == ReadRequest::Kind::kExclusiveVersions;
  const bool has_watermark = piece->group->get_stream().get_watermark().index != 0;
  piece->operation.emplace<GroupRead>(
      *piece->group, request->kind, range.blocks, snapshot_epoch_,
      [this, piece](Result<ReadReply> reply) { handle_read(piece, std::move(reply)); },
      GroupRead::Options{
          .is_background = request->is_background,
          .base_epoch = group_index < layout_.get_group_count(request->base_size_bytes)
                            ? request->base_epoch
                            : 0,
          .needs_applied_watermark = request->needs_barrier || is_exclusive_query,
          .starts_with_barrier = request->needs_barrier || (is_exclusive_query && !has_watermark),
          .is_deferrable = is_deferrable},
      ReadDestination{range.is_aligned() ? request->read_sink : nullptr, offset - request->offset});
}

void RequestQueue::record_latency(Piece& piece, BaseLatency& base_latency, Duration latency) {
  if (piece.cost == 0) {
    return;
  }
  const Instant now = context_.pool.get_time();
  const Request& request = *piece.request;
  // Logs yield only to each other.
  const double other_flow_count =
      request.flow == &flows_[kAppendFlow] ? 0 : context_.limited_flows.get_rate(now);
  DispatchWindow::Sample sample{
      .cost = piece.cost,
      .request_bytes = request.get_charged_bytes(),
      .latency = latency,
      .base_latency = base_latency.record_latency(latency, now),
      .tolerated_delay = context_.pool.get_contention().get_tolerated_delay(now),
      .has_backlog = !request.flow->waiting.empty(),
      .flow_count = std::max(context_.limited_logs.get_rate(now) + other_flow_count,
                             request.is_write() ? kMinWriteFlowCount : 1)};
  sample.path_latency = context_.min_latency = std::min(context_.min_latency, latency);
  sample.node_count =
      (request.is_write() ? context_.base_write_latencies : context_.base_read_latencies).size();
  sample.overload_ratio = context_.shared_window.record_queueing(sample, now);
  request.flow->window.record_sample(sample, now);
  if (piece.reservation) {
    piece.reservation->record_sample(sample, now);
    // The turns keep the flow from testing its own limit.
    request.flow->window.set_limit(context_.shared_window.get_member_limit());
  }
}

CompletedRequest RequestQueue::describe_completion(const Request& request) const {
  RequestTimes times = request.times;
  times.serving_time = serving_time_;
  return {name_, request.end_offset - request.offset, times, context_.pool.get_time()};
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
    if (request.is_read() && request.awaits_last_piece()) {
      context_.metrics.record_read(
          {describe_completion(request), std::get<GroupRead>(piece->operation).get_trace()});
    }
  }
  request.add_reply(piece->range, piece->index, *reply);
  finish_piece(piece, {});
}

void RequestQueue::handle_write(std::list<Piece>::iterator piece, Result<> result) {
  const Request& request = *piece->request;
  const WriteTrace& trace = std::get<GroupWrite>(piece->operation).get_trace();
  if (result) {
    record_latency(*piece, context_.base_write_latencies[trace.primary_node_id],
                   trace.commit_time - trace.sequence_time);
  }
  if (result && !request.data.empty() && request.awaits_last_piece()) {
    append_detector_.record_acknowledgement({request.offset, request.end_offset});
    context_.metrics.record_write({describe_completion(request), trace});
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
    // A full store refuses the partial blocks of a trim, but its whole blocks free space.
    if (result.error().code != ErrorCode::kNoSpace || request->transfers_data()) {
      stop_splitting(request);
    }
    request->error = std::move(result.error());
  }
  Flow& flow = *request->flow;
  GroupClient& group = *piece->group;
  flow.window.remove_piece(piece->cost);
  request->pieces.erase(piece);
  GroupWrite::resume_writes(group);
  if (should_query_holes(*request)) {
    query_holes(*request);
  }
  if (request->pieces.empty() && request->is_split()) {
    complete_request(*request);
    requests_.erase(request);
  }
  dispatch_pieces(flow);
  context_.shared_window.grant_turns();
  report_if_idle();
}

void RequestQueue::stop_splitting(std::list<Request>::iterator request) {
  if (request->is_split()) {
    return;
  }
  request->unsplit = {};
  if (request->flow == nullptr) {
    std::erase(unadmitted_requests_, request);
    throttle_.remove_request(request);
    std::erase(held_writes_, request);
  } else {
    std::deque<WaitingRequest>& waiting = request->flow->waiting;
    waiting.erase(std::ranges::find(waiting, request, &WaitingRequest::request));
  }
}

void RequestQueue::cancel_requests(const Lifetime& client) {
  std::vector<GroupClient*> groups;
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
      groups.push_back(piece.group);
      return true;
    });
    // The front end's memory budget no longer covers the payload.
    for (Piece& piece : request->pieces) {
      std::get<GroupWrite>(piece.operation).copy_data();
    }
    request->data = {};
    request = request->pieces.empty() ? requests_.erase(request) : std::next(request);
  }
  // Only now, because a grant would sequence a write of the client that is yet to be dropped.
  for (GroupClient* group : groups) {
    GroupWrite::resume_writes(*group);
  }
  report_if_idle();
  for (Flow& flow : flows_) {
    dispatch_pieces(flow);
  }
  release_throttled_requests();
}

void RequestQueue::fail_requests(const Error& error) {
  failure_ = error;
  for (Request& request : requests_) {
    request.error = error;
    complete_request(request);
  }
  standby_.reset();
  on_idle_ = nullptr;
  unadmitted_requests_.clear();
  throttle_.clear();
  held_writes_.clear();
  for (Flow& flow : flows_) {
    flow.waiting.clear();
    flow.member.set_excess_backlog(false);
  }
  requests_.clear();
}

std::optional<RequestQueue::Wait> RequestQueue::find_oldest_wait(bool includes_background) const {
  std::optional<Wait> oldest;
  if (standby_ && !standby_->pending_group_indexes.empty() && !unadmitted_requests_.empty()) {
    oldest = Wait{standby_->barrier_start_time, *standby_->pending_group_indexes.begin()};
  }
  for (const Request& request : requests_) {
    if ((includes_background || !request.is_background) && !request.pieces.empty() &&
        (!oldest || request.pieces.front().start_time < oldest->start_time)) {
      const Piece& piece = request.pieces.front();
      oldest = Wait{piece.start_time, piece.range.group_index};
    }
  }
  return oldest;
}

void RequestQueue::complete_request(Request& request) {
  if (request.client == nullptr) {
    return;
  }
  // A missing base does not make the volume unavailable.
  if (request.error && !request.is_change_query()) {
    last_failed_ = FailedRequest{context_.pool.get_time(), *request.error};
  }
  request.defer_completion(context_.pool.get_runtime().loop);
}

}  // namespace steadydisk
