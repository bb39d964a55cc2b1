#include "reload/predecessor.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <functional>
#include <utility>

namespace steadydisk::reload {
namespace {

constexpr Duration kHandshakeTimeout = 1s;
constexpr Duration kLoadTimeout = 5s;
constexpr Duration kSaveTimeout = 5s;
constexpr Duration kPollInterval = 1ms;
constexpr Duration kDrainPollInterval = 25us;
// The delay that a drain may add to a request. It is far below that of a late write.
constexpr Duration kShortDrainTimeout = 2ms;
constexpr size_t kShortDrainsPerUnit = 16;
// Lets a unit catch up after a failed drain.
constexpr Duration kDrainRetryDelay = 5ms;
constexpr Duration kLongDrainTimeout = 5s;
// A unit whose drain takes longer would delay the other deferred ones.
constexpr Duration kMaxDeferrableDrainTime = 1s;
// A long drain lasts at least this long after each copy of a part of its replies.
constexpr Duration kOutputPartTimeout = 1s;

bool contains_any(const VolumeIds& ids, const VolumeIds& candidate_ids) {
  return std::ranges::any_of(candidate_ids, [&](uint64_t id) { return ids.contains(id); });
}

}  // namespace

Predecessor::Predecessor(UringEventLoop& loop, FileDescriptor socket, Participants participants,
                         Handlers handlers)
    : loop_(loop),
      participants_(std::move(participants)),
      handlers_(std::move(handlers)),
      channel_(loop, std::move(socket),
               {.on_message = std::bind_front(&Predecessor::handle_message, this),
                .on_timeout =
                    [this] {
                      kill_successor({ErrorCode::kUnavailable, "the successor was silent"});
                    },
                .on_error = std::bind_front(&Predecessor::kill_successor, this),
                .on_close = [this] { resume_serving(); }}) {}

void Predecessor::handle_message(const Message& message, DescriptorList& descriptors) {
  if (state_ == State::kAwaitingHello && message.has_hello()) {
    handle_hello(message.hello(), descriptors);
  } else if (state_ == State::kAwaitingReady && message.has_ready()) {
    state_ = State::kDraining;
    start_drain();
  } else {
    kill_successor({ErrorCode::kInvalidArgument,
                    fmt::format("the successor has sent the unexpected message_type={}",
                                static_cast<int>(message.body_case()))});
  }
}

void Predecessor::handle_hello(const proto::reload::Hello& hello, DescriptorList& descriptors) {
  const uint32_t version = std::min(hello.max_version(), kMaxVersion);
  if (version < std::max(hello.min_version(), kMinVersion)) {
    return send_refusal(
        {ErrorCode::kUnsupportedVersion,
         fmt::format("it supports the reload versions {} to {}, and its successor {} to {}",
                     kMinVersion, kMaxVersion, hello.min_version(), hello.max_version())});
  }
  if (getpid() == 1) {
    return send_refusal(
        {ErrorCode::kFailedPrecondition, "it has pid 1, so its exit would end its container"});
  }
  if (participants_.core == nullptr) {
    return send_refusal({ErrorCode::kFailedPrecondition, "it has not joined a cluster yet"});
  }
  if (const Result<> possible = participants_.core->check_reload_possible(); !possible) {
    return send_refusal(possible.error());
  }
  spdlog::info("reload: handing over to pid {}", hello.process_id());
  state_ = State::kSuspending;
  offer_message_.mutable_offer()->set_version(version);
  can_move_output_ = hello.accepts_output();
  successor_process_id_ = hello.process_id();
  channel_.set_peer_process(descriptors.take_descriptor(hello.process_descriptor()));
  wait_for_volumes(loop_.get_time() + kLoadTimeout);
}

// The successor has no manager, and so cannot get a key that this process still awaits.
void Predecessor::wait_for_volumes(Instant deadline) {
  if (!participants_.core->are_groups_loaded() && loop_.get_time() < deadline) {
    timer_.start(kPollInterval, [this, deadline] { wait_for_volumes(deadline); });
    return;
  }
  participants_.set_front_ends_suspended(true);
  wait_for_listeners(loop_.get_time() + kHandshakeTimeout);
}

// No client may open an export after the last save, since its unit may have moved by then.
void Predecessor::wait_for_listeners(Instant deadline) {
  if (!(std::ranges::all_of(participants_.front_ends, &FrontEnd::are_listeners_idle) &&
        participants_.core->are_groups_loaded()) &&
      loop_.get_time() < deadline) {
    timer_.start(kPollInterval, [this, deadline] { wait_for_listeners(deadline); });
    return;
  }
  for (FrontEnd* front_end : participants_.front_ends) {
    if (const Result<> exported =
            front_end->export_listeners(*offer_message_.mutable_offer(), offer_descriptors_);
        !exported) {
      return send_refusal(exported.error());
    }
  }
  participants_.core->suspend_control();
  wait_for_save(loop_.get_time() + kSaveTimeout);
}

void Predecessor::wait_for_save(Instant deadline) {
  const Result<bool> is_saved =
      participants_.core->poll_state_saved().map([this](bool is_state_saved) {
        return is_state_saved && !(handlers_.is_saving && handlers_.is_saving());
      });
  if (!is_saved) {
    return send_refusal(is_saved.error());
  }
  if (!*is_saved && loop_.get_time() >= deadline) {
    return send_refusal(
        {ErrorCode::kUnavailable,
         fmt::format("it has not saved its state file within {} s", kSaveTimeout / 1s)});
  }
  if (!*is_saved) {
    timer_.start(kPollInterval, [this, deadline] { wait_for_save(deadline); });
    return;
  }
  VolumeIds remote_ids;
  for (const FrontEnd* front_end : participants_.front_ends) {
    remote_ids.merge(front_end->list_remote_volumes());
  }
  for (VolumeIds& volume_ids : participants_.core->list_consistency_groups()) {
    const bool is_deferrable = contains_any(remote_ids, volume_ids);
    units_.push_back({std::move(volume_ids), is_deferrable});
  }
  remaining_attempt_count_ = kShortDrainsPerUnit * units_.size();
  Offer& offer = *offer_message_.mutable_offer();
  offer.set_process_descriptor(offer_descriptors_.add_descriptor(open_own_process()));
  participants_.core->fill_offer(offer);
  handlers_.fill_offer(offer, offer_descriptors_);
  if (offer_descriptors_.is_incomplete) {
    return send_refusal({ErrorCode::kUnavailable, "it has reached RLIMIT_NOFILE"});
  }
  state_ = State::kAwaitingReady;
  channel_.send_message(offer_message_, std::move(offer_descriptors_));
}

void Predecessor::start_drain() {
  if (units_.empty()) {
    units_.swap(deferred_units_);
    remaining_attempt_count_ = kShortDrainsPerUnit * units_.size();
  }
  remaining_attempt_count_ =
      std::min(remaining_attempt_count_, kShortDrainsPerUnit * units_.size());
  if (remaining_attempt_count_ > 0) {
    --remaining_attempt_count_;
    return poll_short_drain(loop_.get_time() + kShortDrainTimeout);
  }
  if (units_.empty()) {
    if (std::exchange(has_queued_last_unit_, true)) {
      return send_finish();
    }
    // It is last, because any other connection's export can still end.
    units_.push_back({{kNoVolumeId}});
  }
  poll_long_drains();
}

void Predecessor::poll_short_drain(Instant deadline) {
  if (drain_volumes({units_.front().volume_ids}).empty()) {
    finish_drain(units_.begin());
  } else if (loop_.get_time() < deadline) {
    timer_.start(kDrainPollInterval, [this, deadline] { poll_short_drain(deadline); });
  } else {
    drain_volumes({});
    std::rotate(units_.begin(), units_.begin() + 1, units_.end());
    timer_.start(kDrainRetryDelay / units_.size(), [this] { start_drain(); });
  }
}

// A unit's readers drain first, so that a slow backup never pauses the guest.
void Predecessor::poll_long_drains() {
  const Instant now = loop_.get_time();
  DrainSelection selection{.can_move_output = can_move_output_};
  for (Unit& unit : units_) {
    if (unit.deadline == Instant::max()) {
      unit.deadline = now + kLongDrainTimeout;
      for (const uint64_t volume_id : unit.volume_ids) {
        participants_.core->suspend_limits(volume_id);
      }
    }
    if (contains_any(copying_volume_ids_, unit.volume_ids)) {
      unit.deadline = std::max(unit.deadline, now + kOutputPartTimeout);
    }
    (unit.are_readers_drained ? selection.all_connection_ids : selection.reader_ids)
        .insert(unit.volume_ids.begin(), unit.volume_ids.end());
  }
  const VolumeIds busy_ids = drain_volumes(selection);
  for (auto unit = units_.begin(); unit != units_.end(); ++unit) {
    const bool is_busy = contains_any(busy_ids, unit->volume_ids);
    if (is_busy && now >= unit->deadline - kLongDrainTimeout + kMaxDeferrableDrainTime) {
      unit->is_deferrable = false;
    }
    if (is_busy && now < unit->deadline) {
      continue;
    }
    if (std::exchange(unit->are_readers_drained, true)) {
      if (is_busy) {
        spdlog::warn(
            "reload: volume_ids={} have not drained within {} s, so their clients may have to "
            "reconnect",
            fmt::join(unit->volume_ids, ","), kLongDrainTimeout / 1s);
      }
      return finish_drain(unit);
    }
    unit->deadline = Instant::max();
    for (FrontEnd* front_end : participants_.front_ends) {
      front_end->close_undrained_readers(unit->volume_ids);
    }
  }
  if (!send_output_parts()) {
    timer_.start(kDrainPollInterval, [this] { poll_long_drains(); });
  }
}

// A copy of a reader's replies is part of its drain, and so pauses no writer.
bool Predecessor::send_output_parts() {
  Message message;
  copying_volume_ids_.clear();
  for (FrontEnd* front_end : participants_.front_ends) {
    copying_volume_ids_.merge(front_end->copy_output(*message.mutable_transfer()));
  }
  if (copying_volume_ids_.empty()) {
    return false;
  }
  state_ = State::kAwaitingReady;
  channel_.send_message(message);
  return true;
}

VolumeIds Predecessor::drain_volumes(const DrainSelection& selection) {
  VolumeIds busy_ids = selection.all_connection_ids;
  std::erase_if(busy_ids,
                [this](uint64_t id) { return participants_.core->is_volume_drained(id); });
  for (FrontEnd* front_end : participants_.front_ends) {
    busy_ids.merge(front_end->drain_connections(selection));
  }
  return busy_ids;
}

// The next drain's selection resumes a deferred unit.
void Predecessor::finish_drain(const std::deque<Unit>::iterator& unit) {
  if (!unit->is_deferrable || (units_.size() == 1 && deferred_units_.empty())) {
    return send_transfer(unit);
  }
  deferred_units_.push_back({std::move(unit->volume_ids)});
  units_.erase(unit);
  timer_.start(0s, [this] { start_drain(); });
}

void Predecessor::send_transfer(const std::deque<Unit>::iterator& unit) {
  // As in send_finish(). The unit's clients would have to reconnect for nothing.
  if (channel_.has_peer_exited()) {
    return resume_serving();
  }
  const VolumeIds volume_ids = std::move(unit->volume_ids);
  units_.erase(unit);
  Message message;
  DescriptorList descriptors;
  for (FrontEnd* front_end : participants_.front_ends) {
    front_end->export_connections(volume_ids, *message.mutable_transfer(), descriptors);
  }
  participants_.core->export_volumes(volume_ids, *message.mutable_transfer());
  state_ = State::kAwaitingReady;
  channel_.send_message(message, std::move(descriptors));
}

void Predecessor::send_finish() {
  // The last Ready can be read after its sender's exit, and before the end of the channel.
  if (channel_.has_peer_exited()) {
    return resume_serving();
  }
  state_ = State::kFinishing;
  handlers_.on_transferred(successor_process_id_);
  Message message;
  participants_.core->fill_finish(*message.mutable_finish());
  channel_.send_message(message);
  wait_until_sent();
}

void Predecessor::wait_until_sent() {
  if (channel_.has_unsent_messages()) {
    timer_.start(kPollInterval, [this] { wait_until_sent(); });
    return;
  }
  state_ = State::kEnded;
  handlers_.on_finished();
}

// The successor has received nothing, so it need not exit first.
void Predecessor::send_refusal(const Error& error) {
  Message message;
  message.set_refusal(error.message);
  channel_.send_message(message);
  failure_ = error;
  resume_serving();
}

void Predecessor::kill_successor(const Error& error) {
  if (state_ >= State::kAwaitingExit) {
    return;
  }
  if (state_ <= State::kSuspending) {
    return send_refusal(error);
  }
  state_ = State::kAwaitingExit;
  failure_ = error;
  timer_.cancel();
  drain_volumes({});
  if (!channel_.kill_peer()) {
    spdlog::error("reload: {}, and cannot be killed; end pid {}", error.message,
                  successor_process_id_);
  }
}

void Predecessor::resume_serving() {
  const State state = std::exchange(state_, State::kEnded);
  if (state == State::kEnded) {
    return;
  }
  timer_.cancel();
  if (state != State::kAwaitingHello) {
    participants_.core->resume_control();
    drain_volumes({});
    participants_.set_front_ends_suspended(false);
  }
  handlers_.on_failed(failure_);
}

}  // namespace steadydisk::reload
