#include "bench/load/disk.h"

#include <sys/epoll.h>
#include <sys/socket.h>

#include <algorithm>
#include <cstring>

#include "base/check.h"
#include "frontend/nbd/protocol.h"

namespace steadydisk::bench {
namespace {

// The size of a virtio-blk queue. Further requests wait here, and that time counts as latency.
constexpr size_t kMaximumQueueDepth = 256;
constexpr size_t kOutputBatchBytes = 128 << 10;
constexpr size_t kReplyHeaderBytes = 16;

nbd::Command get_command(Operation operation) {
  switch (operation) {
    case Operation::kRead:
      return nbd::Command::kRead;
    case Operation::kWrite:
      return nbd::Command::kWrite;
    default:
      return nbd::Command::kFlush;
  }
}

}  // namespace

Disk::Disk(DiskContext& context, uint32_t index, NbdSocket socket, std::shared_ptr<DiskModel> model,
           std::optional<VersionBounds> snapshot_bounds)
    : context_(context),
      index_(index),
      socket_(std::move(socket)),
      model_(std::move(model)),
      snapshot_bounds_(std::move(snapshot_bounds)) {
  update_epoll(EPOLL_CTL_ADD, false);
}

Instant Disk::get_oldest_pending_time() const {
  Instant oldest_time =
      queued_requests_.empty() ? Instant::max() : queued_requests_.front().intended_time;
  for (const auto& [cookie, request] : sent_requests_) {
    oldest_time = std::min(oldest_time, request.intended_time);
  }
  return oldest_time;
}

void Disk::submit_request(Request request) {
  request.send_lag = get_time() - request.intended_time;
  queued_requests_.push_back(std::move(request));
  schedule_output();
}

void Disk::schedule_output() {
  if (!is_output_blocked_ && !std::exchange(is_output_scheduled_, true)) {
    context_.disks_with_output.push_back(this);
  }
}

void Disk::send_requests() {
  is_output_scheduled_ = false;
  while (!is_failed_) {
    while (!queued_requests_.empty() && sent_requests_.size() < kMaximumQueueDepth &&
           output_end_ < kOutputBatchBytes) {
      encode_request(std::move(queued_requests_.front()));
      queued_requests_.pop_front();
    }
    if (output_end_ > 0) {
      const ssize_t size = send(socket_.get_descriptor(), &output_[output_start_],
                                output_end_ - output_start_, MSG_NOSIGNAL | MSG_DONTWAIT);
      if (size < 0 && errno != EAGAIN) {
        fail_connection(std::strerror(errno));
        return;
      }
      output_start_ += std::max<ssize_t>(size, 0);
      if (output_start_ == output_end_) {
        output_start_ = output_end_ = 0;
        continue;
      }
    }
    if (is_output_blocked_ != (output_end_ > 0)) {
      update_epoll(EPOLL_CTL_MOD, output_end_ > 0);
    }
    return;
  }
}

void Disk::encode_request(Request request) {
  const uint64_t cookie = next_cookie_++;
  const nbd::Packet header(nbd::kRequestMagic, uint16_t{0}, get_command(request.operation), cookie,
                           model_->get_stripes().get_export_offset(request.offset),
                           request.size_bytes);
  const size_t payload_start = output_end_ + header.get_size();
  const size_t payload_bytes = request.operation == Operation::kWrite ? request.size_bytes : 0;
  output_.resize(std::max(output_.size(), payload_start + payload_bytes));
  std::ranges::copy(header.get_bytes(), &output_[output_end_]);
  output_end_ = payload_start + payload_bytes;
  if (request.operation == Operation::kWrite) {
    request.version = model_->begin_write(request.offset, {&output_[payload_start], payload_bytes});
  } else if (request.operation == Operation::kRead && !snapshot_bounds_) {
    request.bounds = model_->capture_bounds(request.offset, request.size_bytes);
  }
  sent_requests_.emplace(cookie, std::move(request));
}

void Disk::receive_replies() {
  std::vector<std::byte>& buffer = context_.receive_buffer;
  const ssize_t size = recv(socket_.get_descriptor(), buffer.data(), buffer.size(), MSG_DONTWAIT);
  if (size <= 0) {
    if (size == 0 || errno != EAGAIN) {
      fail_connection(size == 0 ? "closed by the server" : std::strerror(errno));
    }
    return;
  }
  const Instant now = get_time();
  const auto input = std::span(buffer).first(size);
  if (partial_reply_.empty()) {
    const size_t consumed_bytes = decode_replies(input, now);
    partial_reply_.assign(input.begin() + consumed_bytes, input.end());
  } else {
    partial_reply_.insert(partial_reply_.end(), input.begin(), input.end());
    const size_t consumed_bytes = decode_replies(partial_reply_, now);
    partial_reply_.erase(partial_reply_.begin(), partial_reply_.begin() + consumed_bytes);
  }
  if (!queued_requests_.empty()) {
    schedule_output();
  }
}

size_t Disk::decode_replies(std::span<const std::byte> input, Instant now) {
  size_t position = 0;
  while (input.size() - position >= kReplyHeaderBytes) {
    nbd::PacketReader reader(input.subspan(position));
    const auto magic = reader.read_field<uint32_t>();
    const auto error = reader.read_field<uint32_t>();
    const auto cookie = reader.read_field<uint64_t>();
    const auto entry = sent_requests_.find(cookie);
    if (magic != nbd::kSimpleReplyMagic || entry == sent_requests_.end()) {
      fail_connection(fmt::format("unexpected reply with magic={:#x}, cookie={}", magic, cookie));
      break;
    }
    const bool has_data = entry->second.operation == Operation::kRead && error == 0;
    const auto data = reader.read_bytes(has_data ? entry->second.size_bytes : 0);
    if (reader.is_truncated()) {
      break;
    }
    position += kReplyHeaderBytes + data.size();
    complete_request(sent_requests_.extract(entry).mapped(), error, data, now);
  }
  return position;
}

void Disk::complete_request(const Request& request, uint32_t error, std::span<const std::byte> data,
                            Instant now) {
  Correctness& correctness = context_.recording.correctness;
  Activity& activity = context_.recording.activity;
  if (error != 0) {
    ++correctness.io_error_count;
    correctness.add_failure(fmt::format("{}: NBD command={} at offset={} failed: {}",
                                        socket_.get_uri(),
                                        static_cast<int>(get_command(request.operation)),
                                        request.offset, std::strerror(static_cast<int>(error))));
  } else if (request.operation == Operation::kWrite) {
    model_->acknowledge_write(request.version, request.offset, request.size_bytes);
    activity.write_latencies.record(now - request.intended_time);
  } else if (request.operation == Operation::kRead) {
    const auto result = model_->verify_data(request.offset, data,
                                            snapshot_bounds_ ? *snapshot_bounds_ : request.bounds);
    correctness.verified_bytes += data.size();
    correctness.verified_snapshot_bytes += snapshot_bounds_ ? data.size() : 0;
    if (!result) {
      ++correctness.wrong_read_count;
      correctness.add_failure(fmt::format("{}: {}", socket_.get_uri(), result.error().message));
    }
  }
  ++activity.request_count;
  activity.transferred_bytes += request.size_bytes;
  record_sample(request, now);
  request.owner->handle_completion(request, now);
}

void Disk::record_sample(const Request& request, Instant now) {
  if (request.is_measured) {
    context_.recording.samples.push_back(
        {.intended_time = request.intended_time,
         .latency_ms = static_cast<float>(to_milliseconds(now - request.intended_time)),
         .send_lag_ms = static_cast<float>(to_milliseconds(request.send_lag)),
         .size_bytes = request.size_bytes,
         .disk_index = index_,
         .operation = request.operation});
  }
}

void Disk::abandon_requests() {
  for (auto& [cookie, request] : sent_requests_) {
    queued_requests_.push_back(std::move(request));
  }
  sent_requests_.clear();
  const Instant now = get_time();
  for (const Request& request : queued_requests_) {
    record_sample(request, now);
  }
  if (!queued_requests_.empty()) {
    Correctness& correctness = context_.recording.correctness;
    correctness.unfinished_request_count += queued_requests_.size();
    correctness.add_failure(
        fmt::format("{}: {} requests never completed", socket_.get_uri(), queued_requests_.size()));
  }
  queued_requests_.clear();
}

void Disk::release_buffers() {
  output_.resize(output_end_);
  output_.shrink_to_fit();
  partial_reply_.shrink_to_fit();
}

void Disk::update_epoll(int operation, bool is_output_blocked) {
  is_output_blocked_ = is_output_blocked;
  epoll_event event{.events = is_output_blocked ? EPOLLIN | EPOLLOUT : EPOLLIN,
                    .data = {.ptr = this}};
  const int result =
      epoll_ctl(context_.epoll_descriptor, operation, socket_.get_descriptor(), &event);
  STEADYDISK_CHECK(result == 0, "epoll_ctl: {}", std::strerror(errno));
}

void Disk::fail_connection(std::string_view cause) {
  if (!std::exchange(is_failed_, true)) {
    update_epoll(EPOLL_CTL_DEL, false);
    context_.recording.activity.is_connection_lost = true;
    context_.recording.correctness.add_failure(
        fmt::format("{}: connection failed: {}", socket_.get_uri(), cause));
  }
}

}  // namespace steadydisk::bench
