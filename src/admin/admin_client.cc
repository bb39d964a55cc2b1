#include "admin/admin_client.h"

#include <absl/strings/str_join.h>

#include <algorithm>
#include <utility>

#include "access/request_descriptor.h"

namespace steadydisk {
namespace {

constexpr Duration kTimeoutCheckInterval = 100ms;
// It is set in the id of each request, and clear in that of the request's GetCatalogClock.
constexpr uint64_t kRequestIdBit = 1;

double convert_to_seconds(Duration duration) {
  return std::chrono::duration<double>(duration).count();
}

}  // namespace

AdminClient::AdminClient(Runtime runtime, std::vector<std::string> manager_addresses,
                         AdminTimeouts timeouts)
    : runtime_(runtime),
      manager_addresses_(std::move(manager_addresses)),
      timeouts_(timeouts),
      timeout_timer_(runtime.loop),
      link_(
          runtime, manager_addresses_,
          {.on_connect = [this] { repeat_requests(); },
           .on_message = [this](const proto::FromManager& message) { handle_message(message); }}) {}

void AdminClient::send_request(proto::AdminRequest request,
                               Callback<Result<proto::AdminReply>> on_done,
                               std::function<bool()> is_cancelled) {
  const uint64_t request_id = runtime_.get_random("admin_client").draw_bits() | kRequestIdBit;
  request.set_request_id(request_id);
  PendingRequest& pending = pending_requests_[request_id];
  *pending.message.mutable_admin_request() = std::move(request);
  pending.start_time = runtime_.loop.get_time();
  pending.on_done = std::move(on_done);
  pending.is_cancelled = std::move(is_cancelled);
  start_attempt(pending);
  if (!timeout_timer_.is_pending()) {
    timeout_timer_.start(kTimeoutCheckInterval, [this] { check_timeouts(); });
  }
}

void AdminClient::repeat_requests() {
  for (auto next = pending_requests_.begin(); next != pending_requests_.end();) {
    start_attempt((next++)->second);  // It may complete the request.
  }
}

void AdminClient::start_attempt(PendingRequest& pending) {
  const proto::AdminRequest& request = pending.message.admin_request();
  if (!link_.is_connected()) {
    return;
  }
  if (describe_request(request).is_read_only()) {
    send_unless_cancelled(pending);
    return;
  }
  proto::ToManager message;
  message.mutable_admin_request()->set_request_id(request.request_id() ^ kRequestIdBit);
  message.mutable_admin_request()->mutable_get_catalog_clock();
  link_.send(message);
}

void AdminClient::send_with_clock(PendingRequest& pending, const proto::CatalogClock& clock) {
  proto::AdminRequest& request = *pending.message.mutable_admin_request();
  if (!request.has_issue_clock()) {
    *request.mutable_issue_clock() = clock;
  }
  request.mutable_issue_clock()->set_leader_time_ns(clock.leader_time_ns());
  request.mutable_issue_clock()->set_is_resent(std::exchange(pending.was_sent, true));
  send_unless_cancelled(pending);
}

// A clock that was read after the caller had left would order the request after its later ones.
void AdminClient::send_unless_cancelled(PendingRequest& pending) {
  if (pending.is_cancelled && pending.is_cancelled()) {
    complete_request(pending.message.admin_request().request_id(),
                     make_error(ErrorCode::kUnavailable, "the request was cancelled"));
  } else {
    link_.send(pending.message);
  }
}

void AdminClient::handle_message(const proto::FromManager& message) {
  if (!message.has_admin_reply()) {
    return;
  }
  const proto::AdminReply& reply = message.admin_reply();
  const uint64_t request_id = reply.request_id() | kRequestIdBit;
  if (reply.has_catalog_clock()) {
    if (const auto pending = pending_requests_.find(request_id);
        pending != pending_requests_.end()) {
      if (pending->second.message.admin_request().has_get_catalog_clock()) {
        complete_request(request_id, reply);
      } else {
        send_with_clock(pending->second, reply.catalog_clock());
      }
    }
  } else if (reply.has_failure()) {
    complete_request(request_id, make_error(static_cast<ErrorCode>(reply.failure().code()), "{}",
                                            reply.failure().message()));
  } else {
    complete_request(reply.request_id(), reply);
  }
}

void AdminClient::check_timeouts() {
  const Instant now = runtime_.loop.get_time();
  for (auto iterator = pending_requests_.begin(); iterator != pending_requests_.end();) {
    const uint64_t request_id = iterator->first;
    const Instant start_time = (iterator++)->second.start_time;
    if (now - std::max(start_time, link_.get_last_leader_time()) >= timeouts_.leader_timeout) {
      complete_request(
          request_id,
          make_error(ErrorCode::kUnavailable,
                     "no leading manager is reachable at {} after {:g} s; last error: {}",
                     absl::StrJoin(manager_addresses_, ", "),
                     convert_to_seconds(timeouts_.leader_timeout), link_.get_last_error()));
    } else if (now - start_time >= timeouts_.request_timeout) {
      complete_request(request_id,
                       make_error(ErrorCode::kUnavailable,
                                  "the manager did not reply within {:g} s; the request may still "
                                  "take effect",
                                  convert_to_seconds(timeouts_.request_timeout)));
    }
  }
  if (!pending_requests_.empty()) {
    timeout_timer_.start(kTimeoutCheckInterval, [this] { check_timeouts(); });
  }
}

void AdminClient::complete_request(uint64_t request_id, Result<proto::AdminReply> result) {
  auto entry = pending_requests_.extract(request_id);
  if (entry.empty()) {
    return;
  }
  // Deferred, because the callback may destroy the link whose handler is running.
  runtime_.loop.defer(
      lifetime_.bind([on_done = std::move(entry.mapped().on_done),
                      result = std::move(result)]() mutable { on_done(std::move(result)); }));
}

}  // namespace steadydisk
