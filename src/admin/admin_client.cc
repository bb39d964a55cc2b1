#include "admin/admin_client.h"

#include <absl/strings/str_join.h>

#include <algorithm>
#include <utility>

#include "access/manager_policy.h"

namespace steadydisk {
namespace {

constexpr Duration kTimeoutCheckInterval = 100ms;
// It is set in the id of each request, and clear in that of the request's GetCatalogClock.
constexpr uint64_t kRequestIdBit = 1;

double convert_to_seconds(Duration duration) {
  return std::chrono::duration<double>(duration).count();
}

// Such a request can end an attachment, or destroy data, that is newer than itself.
bool is_destructive(const proto::AdminRequest& request) {
  return request.has_delete_volumes() || request.has_delete_snapshots() ||
         request.has_detach_volumes() || request.has_fence_gateway() ||
         request.has_revert_volumes() || request.has_abort_reverts() ||
         request.migrate_volumes().action() != proto::MigrateVolumes::START;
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
    return;  // The next leader's version is not yet known.
  }
  if (is_read_only_request(request) || link_.get_version() < 2) {
    send_or_refuse(pending, nullptr);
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
  request.mutable_issue_clock()->set_is_resent(pending.was_sent);
  send_or_refuse(pending, &clock);
}

void AdminClient::send_or_refuse(PendingRequest& pending, const proto::CatalogClock* clock) {
  const proto::AdminRequest& request = pending.message.admin_request();
  const auto refuse_request = [&](ErrorCode code, const char* message) {
    complete_request(request.request_id(), make_error(code, "{}", message));
  };
  // A clock that was read after the caller had left would order the request after its later ones.
  if (pending.is_cancelled && pending.is_cancelled()) {
    refuse_request(ErrorCode::kUnavailable, "the request was cancelled");
  } else if (clock == nullptr && !request.retry_key().empty() && !is_read_only_request(request)) {
    // Such a manager would ignore the retry_key, and run a repetition as a new request.
    refuse_request(
        ErrorCode::kFailedPrecondition,
        "a request id needs cluster_version=2, but the leading manager runs release 0.1.0");
  } else if (request.subject_id() != 0 && (clock == nullptr || !clock->checks_subject_id()) &&
             (request.has_delete_volumes() || request.has_delete_snapshots() ||
              request.has_detach_volumes())) {
    refuse_request(ErrorCode::kUnsupportedVersion,
                   "a deletion or detach by id needs a leading manager of release 0.2.1 or later");
  } else if ((clock == nullptr || !clock->checks_subject_id()) &&
             (request.attach_volumes().forget_clients() ||
              request.migrate_volumes().forget_clients())) {
    refuse_request(ErrorCode::kUnsupportedVersion,
                   "--forget-clients needs a leading manager of release 0.2.1 or later; omit it, "
                   "and then run `gateway forget-clients` on the gateway's machine");
  } else if (pending.was_sent && is_destructive(request) &&
             (clock == nullptr || pending.order_epoch != clock->order_epoch())) {
    refuse_request(ErrorCode::kUnavailable,
                   "the request was interrupted, and is not repeated because a manager of an older "
                   "release has led; check whether it has taken effect");
  } else {
    if (!std::exchange(pending.was_sent, true) && clock != nullptr) {
      pending.order_epoch = clock->order_epoch();
    }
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
  } else if (const auto pending = pending_requests_.find(reply.request_id());
             pending != pending_requests_.end()) {
    proto::AdminReply success = reply;
    if (const proto::AdminRequest& request = pending->second.message.admin_request();
        request.has_issue_clock()) {
      *success.mutable_catalog_clock() = request.issue_clock();
    }
    complete_request(reply.request_id(), std::move(success));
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
