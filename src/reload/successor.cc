#include "reload/successor.h"

#include <spdlog/spdlog.h>

#include <functional>
#include <utility>

namespace steadydisk::reload {
namespace {

// For a node that neither answers nor has become suspect.
constexpr Duration kConnectTimeout = 1s;
// A volume may wait for something that only a manager can send, and neither process has one.
constexpr Duration kLoadTimeout = 5s;
constexpr Duration kPollInterval = 1ms;

}  // namespace

Successor::Successor(UringEventLoop& loop, FileDescriptor socket)
    : loop_(loop),
      channel_(loop, std::move(socket),
               {.on_message = std::bind_front(&Successor::handle_message, this),
                .on_timeout = [this] { handle_timeout(); },
                .on_error = std::bind_front(&Successor::report_error, this),
                .on_close = [this] { handle_close(); }}) {}

Result<> Successor::request_offer() {
  Message message;
  DescriptorList descriptors;
  proto::reload::Hello& hello = *message.mutable_hello();
  hello.set_min_version(kMinVersion);
  hello.set_max_version(kMaxVersion);
  hello.set_accepts_output(true);
  hello.set_process_id(getpid());
  hello.set_process_descriptor(descriptors.add_descriptor(open_own_process()));
  channel_.send_message(message, std::move(descriptors));
  loop_.run();
  return failure_ ? Result<>(tl::unexpected(*failure_)) : Result<>();
}

void Successor::start_takeover(Participants participants, Handlers handlers) {
  participants_ = std::move(participants);
  handlers_ = std::move(handlers);
  participants_.set_front_ends_suspended(true);
  for (FrontEnd* front_end : participants_.front_ends) {
    front_end->import_listeners(offer_, offered_descriptors_);
  }
  offered_descriptors_ = {};
  // From the loop, so that a gateway which refuses the state file reports its reason first.
  timer_.start(kPollInterval, [this] {
    if (participants_.core == nullptr) {
      report_error(
          {ErrorCode::kFailedPrecondition, "cannot load the running gateway's state file"});
    } else if (has_predecessor_exited_) {
      handle_close();
    } else if (const Result<> possible = participants_.core->check_reload_possible(); !possible) {
      report_error(possible.error());
    } else {
      wait_for_nodes(loop_.get_time());
    }
  });
}

void Successor::wait_for_nodes(Instant start_time) {
  Core& core = *participants_.core;
  const Duration elapsed_time = loop_.get_time() - start_time;
  const bool is_loaded =
      core.are_groups_loaded() && (core.poll_nodes_connected() || elapsed_time >= kConnectTimeout);
  if (is_loaded && core.poll_any_node_reached()) {
    send_ready();
  } else if (is_loaded && elapsed_time >= kLoadTimeout) {
    report_error({ErrorCode::kUnavailable,
                  fmt::format("no node has answered the new process within {} s; check its "
                              "tls_directory, the nodes and the network",
                              kLoadTimeout / 1s)});
  } else if (elapsed_time >= kLoadTimeout) {
    report_error(
        {ErrorCode::kUnavailable, fmt::format("a volume is not ready to be taken over after {} s; "
                                              "see the gateway's alarms in `status`",
                                              kLoadTimeout / 1s)});
  } else {
    timer_.start(kPollInterval, [this, start_time] { wait_for_nodes(start_time); });
  }
}

void Successor::send_ready() {
  Message message;
  message.mutable_ready();
  channel_.send_message(message);
}

void Successor::handle_message(const Message& message, DescriptorList& descriptors) {
  if (failure_ || has_finished_) {
    return;
  }
  if (!has_offer_ && message.has_refusal()) {
    report_error({ErrorCode::kFailedPrecondition,
                  "the running gateway refuses the reload: " + message.refusal()});
  } else if (!has_offer_ && message.has_offer()) {
    handle_offer(message.offer(), descriptors);
  } else if (participants_.core != nullptr && message.has_transfer()) {
    participants_.core->import_volumes(message.transfer(), [&] {
      for (FrontEnd* front_end : participants_.front_ends) {
        has_closed_connection_ |= !front_end->import_connections(message.transfer(), descriptors);
      }
    });
    send_ready();
  } else if (participants_.core != nullptr && message.has_finish()) {
    // The predecessor has counted each connection that it has sent as clean.
    if (!has_closed_connection_) {
      participants_.core->apply_finish(message.finish());
    }
    finish_takeover({});
  } else {
    report_error({ErrorCode::kInvalidArgument,
                  fmt::format("the running gateway has sent the unexpected message_type={}",
                              static_cast<int>(message.body_case()))});
  }
}

void Successor::handle_offer(const Offer& offer, DescriptorList& descriptors) {
  if (offer.version() < kMinVersion || offer.version() > kMaxVersion) {
    return report_error(
        {ErrorCode::kUnsupportedVersion,
         fmt::format("the running gateway offers reload version={}, expected {} to {}",
                     offer.version(), kMinVersion, kMaxVersion)});
  }
  has_offer_ = true;
  offer_ = offer;
  channel_.set_peer_process(descriptors.take_descriptor(offer.process_descriptor()));
  offered_descriptors_ = std::move(descriptors);
  loop_.stop();
}

void Successor::handle_timeout() {
  if (!has_offer_) {
    report_error({ErrorCode::kUnavailable, "the running gateway does not answer"});
  } else {
    spdlog::error("reload: the predecessor is silent, and {}",
                  channel_.kill_peer() ? "was killed" : "cannot be killed");
  }
}

void Successor::handle_close() {
  has_predecessor_exited_ = true;
  if (!has_offer_) {
    report_error({ErrorCode::kUnavailable,
                  "the running gateway has exited, or is busy with another reload"});
  } else if (participants_.core != nullptr) {
    finish_takeover(
        make_error(ErrorCode::kUnavailable,
                   "the predecessor has failed, so its remaining clients must reconnect"));
  }
}

void Successor::report_error(const Error& error) {
  if (failure_ || has_finished_) {
    return;
  }
  failure_ = error;
  handlers_.on_fatal_error ? handlers_.on_fatal_error(error) : loop_.stop();
}

void Successor::finish_takeover(const Result<>& result) {
  if (failure_ || std::exchange(has_finished_, true)) {
    return;
  }
  timer_.cancel();
  participants_.core->resume_control();
  participants_.set_front_ends_suspended(false);
  handlers_.on_finished(result);
}

}  // namespace steadydisk::reload
