#include "bench/load/disk.h"

#include <sys/epoll.h>

#include <algorithm>
#include <cstring>

#include "base/check.h"

namespace steadydisk::bench {
namespace {

constexpr size_t kOutputBatchBytes = 128 << 10;
constexpr size_t kRequestHeaderBytes = 28;

}  // namespace

Disk::Disk(DiskContext& context, uint32_t index, std::unique_ptr<DiskTransport> transport,
           std::shared_ptr<DiskModel> model, std::optional<VersionBounds> snapshot_bounds)
    : context_(context),
      index_(index),
      transport_(std::move(transport)),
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
    // Requests beyond the queue depth wait here, and that time counts as latency.
    while (!queued_requests_.empty() && sent_requests_.size() < DiskTransport::kMaximumQueueDepth &&
           batch_bytes_ < kOutputBatchBytes) {
      encode_request(std::move(queued_requests_.front()));
      queued_requests_.pop_front();
    }
    if (batch_bytes_ > 0) {
      const Result<bool> is_sent = transport_->send_requests();
      if (!is_sent) {
        fail_connection(is_sent.error().message);
        return;
      }
      if (*is_sent) {
        batch_bytes_ = 0;
        continue;
      }
    }
    if (is_output_blocked_ != (batch_bytes_ > 0)) {
      update_epoll(EPOLL_CTL_MOD, batch_bytes_ > 0);
    }
    return;
  }
}

void Disk::encode_request(Request request) {
  const uint64_t cookie = next_cookie_++;
  const std::span<std::byte> payload = transport_->add_request(
      cookie, request.operation, model_->get_stripes().get_export_offset(request.offset),
      request.size_bytes);
  batch_bytes_ += kRequestHeaderBytes;
  if (request.operation == Operation::kWrite) {
    batch_bytes_ += payload.size();
    request.version = model_->begin_write(request.offset, payload);
  } else if (request.operation == Operation::kRead && !snapshot_bounds_) {
    request.bounds = model_->capture_bounds(request.offset, request.size_bytes);
  }
  sent_requests_.emplace(cookie, std::move(request));
}

void Disk::receive_replies() {
  if (const Result<> result = transport_->receive_replies(context_.receive_buffer, *this);
      !result) {
    fail_connection(result.error().message);
  } else if (!queued_requests_.empty()) {
    schedule_output();
  }
}

std::optional<uint32_t> Disk::find_read_bytes(uint64_t cookie) const {
  const auto entry = sent_requests_.find(cookie);
  if (entry == sent_requests_.end()) {
    return std::nullopt;
  }
  return entry->second.operation == Operation::kRead ? entry->second.size_bytes : 0;
}

void Disk::handle_reply(uint64_t cookie, int error_number, std::span<const std::byte> data,
                        Instant now) {
  const auto entry = sent_requests_.extract(cookie);
  const Request& request = entry.mapped();
  Correctness& correctness = context_.recording.correctness;
  Activity& activity = context_.recording.activity;
  if (error_number != 0) {
    ++correctness.io_error_count;
    correctness.add_failure(
        fmt::format("{}: a {} at offset={} failed: {}", transport_->get_uri(),
                    request.operation == Operation::kRead ? "read" : "write, discard or flush",
                    request.offset, std::strerror(error_number)));
  } else if (request.operation == Operation::kWrite) {
    model_->acknowledge_write(request.version, request.offset, request.size_bytes);
    activity.write_latencies.record(now - request.intended_time);
  } else if (request.operation == Operation::kDiscard) {
    model_->acknowledge_discard(request.offset, request.size_bytes);
  } else if (request.operation == Operation::kRead) {
    const auto result = model_->verify_data(request.offset, data,
                                            snapshot_bounds_ ? *snapshot_bounds_ : request.bounds);
    correctness.verified_bytes += data.size();
    correctness.verified_snapshot_bytes += snapshot_bounds_ ? data.size() : 0;
    if (!result) {
      ++correctness.wrong_read_count;
      correctness.add_failure(fmt::format("{}: {}", transport_->get_uri(), result.error().message));
    }
  }
  ++activity.request_count;
  activity.transferred_bytes += request.operation == Operation::kDiscard ? 0 : request.size_bytes;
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
    correctness.add_failure(fmt::format("{}: {} requests never completed", transport_->get_uri(),
                                        queued_requests_.size()));
  }
  queued_requests_.clear();
}

void Disk::update_epoll(int operation, bool is_output_blocked) {
  is_output_blocked_ = is_output_blocked;
  epoll_event event{.events = is_output_blocked ? EPOLLIN | EPOLLOUT : EPOLLIN,
                    .data = {.ptr = this}};
  for (const int descriptor : transport_->list_descriptors()) {
    const int result = epoll_ctl(context_.epoll_descriptor, operation, descriptor, &event);
    STEADYDISK_CHECK(result == 0, "epoll_ctl: {}", std::strerror(errno));
  }
}

void Disk::fail_connection(std::string_view cause) {
  if (!std::exchange(is_failed_, true)) {
    update_epoll(EPOLL_CTL_DEL, false);
    context_.recording.activity.is_connection_lost = true;
    context_.recording.correctness.add_failure(
        fmt::format("{}: connection failed: {}", transport_->get_uri(), cause));
  }
}

}  // namespace steadydisk::bench
