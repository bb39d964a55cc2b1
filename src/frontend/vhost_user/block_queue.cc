#include "frontend/vhost_user/block_queue.h"

#include <algorithm>

#include "volume/request_validation.h"

namespace steadydisk::vhost_user {
namespace {

using Kind = BlockCommand::Kind;

// Costs are in copied bytes. A step spends up to kMaxPhaseCost on new requests, and then on
// results.
constexpr size_t kMaxPhaseCost = 128 << 10;
constexpr size_t kRequestCost = 1024;
constexpr size_t kDescriptorCost = 128;
constexpr size_t kMinRangeCost = 4096;  // Each range can cause a page fault.
constexpr size_t kMaxPartRangeCount = 8;
constexpr Duration kNoSpaceRetryInterval = 250ms;

size_t compute_chain_cost(const DescriptorChain& chain) {
  return kRequestCost +
         kDescriptorCost * (chain.readable.get_range_count() + chain.writable.get_range_count());
}

bool is_command_valid(const BlockCommand& command, const BlockDevice& device) {
  const auto is_valid = [&](IoKind kind) {
    return !find_request_violation({device.get_size(), device.is_read_only()}, kind, command.offset,
                                   command.size_bytes);
  };
  // Reads and writes are sliced, so they are checked as kinds without a size limit. A used entry's
  // length has 32 bits.
  switch (command.kind) {
    case Kind::kRead:
      return command.size_bytes < UINT32_MAX && is_valid(IoKind::kQuery);
    case Kind::kWrite:
      return command.size_bytes < UINT32_MAX && is_valid(IoKind::kWriteZeroes);
    case Kind::kWriteZeroes:
      return is_valid(IoKind::kWriteZeroes);
    default:
      return true;
  }
}

}  // namespace

BlockQueue::BlockQueue(Context& context, const QueueSettings& settings)
    : Task(context.scheduler, context.account),
      context_(context),
      inflight_log_(settings.inflight_log) {
  update_settings(settings);
}

BlockQueue::~BlockQueue() {
  for (Request& request : requests_) {
    set_waiting_for_space(request, false);
  }
}

void BlockQueue::update_settings(const QueueSettings& settings) {
  if (settings.kick && settings.kick != settings_.kick) {
    kick_watch_.emplace(context_.loop, settings.kick, [this] { schedule_step(); });
  }
  if (settings.call != settings_.call) {
    notifier_.reset();
    if (settings.call) {
      notifier_.emplace(context_.loop, settings.call);
    }
    // The last interrupt may have been lost with an earlier process or eventfd.
    needs_interrupt_ = true;
  }
  settings_ = settings;
  write_permit_.reset();
  is_ring_outdated_ = true;
  schedule_step();
}

void BlockQueue::set_halted(bool is_halted) {
  is_halted_ = is_halted;
  write_permit_.reset();
  schedule_step();
}

bool BlockQueue::is_idle() const {
  // A halted queue's writes must not land after those that follow a device reset.
  return is_halted_ ? submitted_count_ == 0 : virtqueue_ && !virtqueue_->has_unpublished_heads();
}

void BlockQueue::record_known_size(uint64_t size_bytes) {
  if (virtqueue_ && open_ring()) {
    virtqueue_->get_ring().record_known_size(size_bytes);
  }
}

BlockQueue::ClosedRing BlockQueue::close_ring() {
  if (!virtqueue_) {
    return {};
  }
  const bool has_logging_flag = open_ring() && virtqueue_->get_ring().needs_recovery() &&
                                !virtqueue_->has_reordered_completions();
  return {virtqueue_->get_used_index(), has_logging_flag
                                            ? virtqueue_->get_ring().get_recovery_flag_byte()
                                            : std::span<std::byte>()};
}

size_t BlockQueue::run_step() {
  step_cost_ = kRequestCost;
  if (!is_halted_) {
    if (const Result<> result = advance_requests(); !result) {
      is_halted_ = true;
      write_permit_.reset();
      // A fault makes the ring read as zeros, which can cause any other error.
      const Result<> access = check_access();
      context_.on_failure(access ? result.error() : access.error());
    }
  }
  if (!settings_.is_enabled && is_idle()) {
    context_.on_idle();
  }
  return step_cost_;
}

Result<> BlockQueue::advance_requests() {
  return check_access()
      .and_then([this] { return open_ring(); })
      .and_then([this] {
        virtqueue_->set_logging(settings_.memory->is_logging());
        return fetch_requests();
      })
      .and_then([this] { return deliver_results(); })
      .and_then([this] { return check_access(); })
      .and_then([this] {
        needs_interrupt_ |= virtqueue_->publish_completions(
            /*is_ordered=*/settings_.memory->is_logging() || context_.device.is_migrating());
        send_interrupt();
        return virtqueue_->get_ring().log_changes();
      });
}

Result<> BlockQueue::check_access() const {
  if (context_.device.has_ended()) {
    return make_error(ErrorCode::kFenced, "its attachment has ended");
  }
  if (context_.mapper.has_fault()) {
    return make_error(ErrorCode::kIoError,
                      "SIGBUS in shared memory: its file was truncated, or a page is unavailable");
  }
  return {};
}

Result<> BlockQueue::open_ring() {
  if (!is_ring_outdated_) {
    return {};
  }
  auto ring = SplitRing::map_ring(settings_.memory, settings_.layout);
  if (!ring) {
    return tl::unexpected(std::move(ring.error()));
  }
  if (virtqueue_) {
    virtqueue_->get_ring() = std::move(*ring);
  } else if (auto opened =
                 Virtqueue::open_queue(std::move(*ring), settings_.layout.size, inflight_log_)) {
    virtqueue_ = std::move(*opened);
  } else {
    return tl::unexpected(std::move(opened.error()));
  }
  is_ring_outdated_ = false;
  return {};
}

std::span<std::byte> BlockQueue::take_part(const ScatterList& list, uint64_t offset,
                                           std::span<std::byte> bytes, size_t end_cost) {
  const size_t range_count = std::clamp<size_t>(
      (end_cost - std::min(end_cost, step_cost_)) / kMinRangeCost, 1, kMaxPartRangeCount);
  const ScatterList::Part part =
      list.measure_part(offset, {std::min(bytes.size(), kMaxPhaseCost), range_count});
  step_cost_ += std::max(part.size_bytes, part.range_count * kMinRangeCost);
  return bytes.first(part.size_bytes);
}

Result<> BlockQueue::fetch_requests() {
  const Instant deadline = context_.loop.get_time() + QueueScheduler::kTimeSlice;
  do {
    if (!unsubmitted_request_) {
      if (const Result<bool> is_found = parse_next_request(); !is_found.value_or(false)) {
        return is_found.map([](bool) {});
      }
    }
    Request& request = **unsubmitted_request_;
    const Kind kind = request.command.kind;
    if ((kind == Kind::kWrite || kind == Kind::kWriteZeroes) &&
        !context_.writer->poll_mutation_allowed()) {
      return {};
    }
    if (request.charged_bytes == 0) {
      const size_t data_bytes =
          kind == Kind::kRead || kind == Kind::kWrite ? request.command.size_bytes : 0;
      const size_t bytes = data_bytes + compute_chain_cost(request.chain);
      if (!try_charge_memory(bytes)) {
        return {};
      }
      request.charged_bytes = bytes;
      request.input = kind == Kind::kWrite ? Buffer::allocate(data_bytes) : Buffer();
    }
    const uint64_t chain_offset = BlockCommand::kDataOffset + request.input_offset +
                                  (kind == Kind::kWrite ? request.preceding_bytes : 0);
    const auto part =
        take_part(request.chain.readable, chain_offset,
                  request.input.get_bytes().subspan(request.input_offset), kMaxPhaseCost);
    if (Result<> copied = request.chain.readable.read_bytes(*settings_.memory, chain_offset, part)
                              .and_then([this] { return check_access(); });
        !copied) {
      return copied;
    }
    request.input_offset += part.size();
    if (request.input_offset == request.input.size()) {
      submit_request(*std::exchange(unsubmitted_request_, std::nullopt));
    }
  } while (step_cost_ < kMaxPhaseCost && context_.loop.get_time() < deadline);
  schedule_step();
  return {};
}

Result<bool> BlockQueue::parse_next_request() {
  if (has_remaining_slices_ ||
      ((!settings_.is_enabled || context_.is_draining) && !virtqueue_->has_resubmissions())) {
    return false;
  }
  const Instant now = context_.loop.get_time();
  const auto head = virtqueue_->find_next_head();
  if (!head || !*head) {
    empty_time_ = now;
    return head.map([](const auto&) { return false; });
  }
  auto chain = virtqueue_->get_ring().parse_chain(**head);
  return chain
      .and_then(
          [this](const auto& parsed) { return parse_block_command(*settings_.memory, parsed); })
      .map([&](const BlockCommand& command) {
        virtqueue_->take_head(**head);
        step_cost_ += compute_chain_cost(*chain);
        unsubmitted_request_ = requests_.insert(
            requests_.end(),
            Request{
                .head = **head,
                .chain = std::move(*chain),
                .command = is_command_valid(command, context_.device) ? command : BlockCommand(),
                .arrival_time =
                    std::max(empty_time_,
                             context_.loop.get_stall_detector().get_earliest_arrival_time(now))});
        Request& request = requests_.back();
        if (request.command.kind == Kind::kRead || request.command.kind == Kind::kWrite) {
          select_slice(request, command.offset, command.size_bytes);
        }
        return true;
      });
}

// UEFI firmware ignores the device's `size_max`. A slice ends at a block boundary.
void BlockQueue::select_slice(Request& request, uint64_t offset, uint64_t size_bytes) {
  const uint64_t slice_bytes =
      size_bytes > kMaxRequestBytes ? kMaxRequestBytes - offset % kMaxRequestBytes : size_bytes;
  request.command.offset = offset;
  request.command.size_bytes = slice_bytes;
  request.remaining_bytes = size_bytes - slice_bytes;
  has_remaining_slices_ = request.remaining_bytes > 0;
}

void BlockQueue::start_next_slice(RequestIterator request) {
  const BlockCommand finished = request->command;
  request->preceding_bytes += finished.size_bytes;
  request->input = Buffer();
  request->input_offset = 0;
  request->arrival_time = context_.loop.get_time();
  release_memory(std::exchange(request->charged_bytes, 0));
  select_slice(*request, finished.offset + finished.size_bytes, request->remaining_bytes);
  unsubmitted_request_ = request;
}

// Only this queue bounds the time for which it copies into many small ranges.
std::shared_ptr<ReadSink> BlockQueue::create_sink(const Request& request) {
  const ScatterList& destination = request.chain.writable;
  if (destination.get_range_count() > kMaxPartRangeCount + destination.get_size() / kMinRangeCost) {
    return nullptr;
  }
  if (!write_permit_) {
    write_permit_.emplace(settings_.memory);
  }
  return write_permit_->create_sink(destination, request.preceding_bytes);
}

void BlockQueue::submit_request(RequestIterator request) {
  const BlockCommand& command = request->command;
  IoOptions options{.arrival_time = request->arrival_time};
  const auto on_written = [this, request](const Result<>& result) {
    handle_result(request, result);
  };
  const auto on_read = [this, request](Result<std::vector<Buffer>> result) {
    handle_result(request, result.map([&](std::vector<Buffer>& buffers) {
      std::ranges::reverse(buffers);
      request->output = std::move(buffers);
    }));
  };
  switch (command.kind) {
    case Kind::kRead:
      options.read_sink = request->sink = create_sink(*request);
      ++submitted_count_;
      context_.device.read(command.offset, command.size_bytes, lifetime_.bind(on_read), options);
      return;
    case Kind::kWrite:
      ++submitted_count_;
      context_.device.write(command.offset, request->input, lifetime_.bind(on_written), options);
      return;
    case Kind::kWriteZeroes:
      ++submitted_count_;
      context_.device.write_zeroes(command.offset, command.size_bytes, lifetime_.bind(on_written),
                                   options);
      return;
    case Kind::kGetSerial: {
      const Buffer serial = Buffer::allocate_zeroed(VIRTIO_BLK_ID_BYTES);
      context_.serial.copy(reinterpret_cast<char*>(serial.data()), serial.size());
      request->output = {serial.get_slice(0, command.size_bytes)};
      break;
    }
    case Kind::kNoOperation:
      break;
    case Kind::kUnsupported:
      request->status = VIRTIO_BLK_S_UNSUPP;
      break;
    case Kind::kInvalid:
      request->status = VIRTIO_BLK_S_IOERR;
      break;
  }
  finished_requests_.push_back(request);
}

void BlockQueue::handle_result(RequestIterator request, const Result<>& result) {
  --submitted_count_;
  schedule_step();
  // virtio-blk cannot pause the guest, and an I/O error would end its file system.
  if (!result && result.error().code == ErrorCode::kNoSpace) {
    set_waiting_for_space(*request, true);
    refused_writes_.push_back(request);
    retry_writes(0);
    return;
  }
  if (request->is_waiting_for_space) {
    set_waiting_for_space(*request, false);
    retry_writes(2);
  }
  request->status = result ? VIRTIO_BLK_S_OK : VIRTIO_BLK_S_IOERR;
  finished_requests_.push_back(request);
}

// One write probes a full cluster in each interval, and each success releases two more.
void BlockQueue::retry_writes(size_t max_count) {
  for (; max_count > 0 && !refused_writes_.empty() && !is_halted_; --max_count) {
    submit_request(refused_writes_.front());
    refused_writes_.pop_front();
  }
  if (!refused_writes_.empty() && !retry_timer_.is_pending()) {
    retry_timer_.start(kNoSpaceRetryInterval, [this] { retry_writes(1); });
  }
}

void BlockQueue::set_waiting_for_space(Request& request, bool is_waiting) {
  if (std::exchange(request.is_waiting_for_space, is_waiting) != is_waiting) {
    is_waiting ? ++context_.waiting_write_count : --context_.waiting_write_count;
    context_.on_space_wait_change();
  }
}

Result<> BlockQueue::deliver_results() {
  const size_t start_cost = step_cost_;
  const Instant deadline = context_.loop.get_time() + QueueScheduler::kTimeSlice;
  while (!finished_requests_.empty()) {
    if (step_cost_ >= start_cost + kMaxPhaseCost ||
        (step_cost_ > start_cost && context_.loop.get_time() >= deadline)) {
      schedule_step();
      break;
    }
    const auto request = finished_requests_.front();
    const ScatterList& destination = request->chain.writable;
    step_cost_ += kRequestCost + destination.get_range_count();
    // An empty buffer of a read stands for a part that its sink has written.
    if (request->sink && !request->output.empty() && request->output.back().empty()) {
      request->output_offset +=
          request->sink->get_written_size(request->output_offset - request->preceding_bytes);
      request->output.pop_back();
      continue;
    }
    if (!request->output.empty()) {
      Buffer& buffer = request->output.back();
      const auto part = take_part(destination, request->output_offset, buffer.get_bytes(),
                                  start_cost + kMaxPhaseCost);
      if (Result<> copied =
              destination.write_bytes(*settings_.memory, request->output_offset, part);
          !copied) {
        return copied;
      }
      request->output_offset += part.size();
      buffer = buffer.get_slice(part.size(), buffer.size() - part.size());
      if (buffer.empty()) {
        request->output.pop_back();
      }
      continue;
    }
    if (request->remaining_bytes > 0) {
      has_remaining_slices_ = false;
      schedule_step();
      if (request->status == VIRTIO_BLK_S_OK) {
        finished_requests_.pop_front();
        start_next_slice(request);
        continue;
      }
      request->remaining_bytes = 0;
    }
    if (Result<> copied = destination.write_bytes(*settings_.memory, destination.get_size() - 1,
                                                  get_object_bytes(request->status));
        !copied) {
      return copied;
    }
    virtqueue_->complete_head(request->head, request->output_offset + sizeof(request->status));
    release_memory(request->charged_bytes);
    finished_requests_.pop_front();
    requests_.erase(request);
  }
  return {};
}

void BlockQueue::send_interrupt() {
  if (std::exchange(needs_interrupt_, false) && notifier_) {
    notifier_->send_notification();
  }
}

}  // namespace steadydisk::vhost_user
