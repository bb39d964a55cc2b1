#include "frontend/vhost_user/session.h"

#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <set>

#include "base/version.h"
#include "reload/lease_transfer.h"
#include "uring/peer_process.h"

namespace steadydisk::vhost_user {
namespace {

using enum MessageType;

constexpr uint64_t kProtocolFeatures = kMultiQueueProtocolFeature | kLogFileProtocolFeature |
                                       kReplyAckProtocolFeature | kBackEndChannelProtocolFeature |
                                       kConfigProtocolFeature | kInflightProtocolFeature;
constexpr int kMaxMessagesPerIteration = 8;
constexpr Duration kReopenInterval = 1s;
// Of a worker or of another device's check. After kMaxAdmissionDelay, it is kReopenInterval.
constexpr Duration kPollInterval = 500us;
constexpr Duration kMaxAdmissionDelay = 5s;
// QEMU connects on another thread, and fails a start until its main loop has seen the result.
constexpr Duration kConnectionDelay = 1s;
// Once QEMU before 9.1 has lost a connection with its device stopped, it reconnects without a
// handshake.
constexpr Duration kSilenceTimeout = 5s;
constexpr std::string_view kSilenceText =
    "QEMU has connected without a handshake: if its guest is running, pause and resume it";
// It does so after a failed handshake too, and its next start of the device is then a segfault.
constexpr std::string_view kUnexplainedSilenceText =
    "QEMU has connected without a handshake, and its last one may have failed: if its guest "
    "stalls, restart it in a new QEMU, because resuming it after a pause can crash this one";

}  // namespace

Session::Session(Context& context, FileDescriptor socket, std::string export_name,
                 Callback<> on_finished)
    : context_(context),
      socket_(std::make_shared<FileDescriptor>(std::move(socket))),
      export_name_(std::move(export_name)),
      process_(identify_peer_process(*socket_)),
      on_finished_(std::move(on_finished)),
      settings_(MemoryMapper(&context.unmap_workers)),
      socket_watch_(context.loop, socket_, [this] { read_messages(); }),
      continuation_timer_(context.loop) {}

void Session::admit_client() {
  connection_time_ = context_.loop.get_time();
  if (const Result<> opened = open_export(export_name_); !opened) {
    log_warning("refusing the client: " + opened.error().message);
  } else if (is_plain_name(export_name_)) {
    defer_clean_end();
  }
  // An owner whose guest is paused may reconnect without a message.
  std::ignore = claim_attachment(/*is_new_device=*/false);
  start_silence_timer();
}

void Session::defer_clean_end() {
  on_clean_end_ = export_->defer_clean_end();
  plain_name_tokens_ = {export_->get_token()};
}

// QEMU closes the channel when it removes a device, and can reuse the connection for another.
void Session::forget_removed_device() {
  if (!channel_ || !queues_.empty() || !is_closed_by_peer(*settings_.get_back_end_channel())) {
    return;
  }
  channel_.reset();
  migration_check_.reset();
  flagged_rings_.clear();
  end_sole_use_stamp();
  settings_ = DeviceSettings(settings_.get_mapper());
  has_owner_ = false;
  has_started_with_channel_ = false;
}

void Session::start_silence_timer() {
  follows_handshake_ =
      is_present_owner() && context_.owners.take_handshake_evidence(make_token_name());
  silence_timer_.start(kSilenceTimeout, [this] {
    is_silent_ = true;
    if (follows_handshake_) {
      record_handshake();
    }
    log_warning(describe_silence());
    update_alarm();
  });
}

std::string_view Session::describe_silence() const {
  return follows_handshake_ ? kSilenceText : kUnexplainedSilenceText;
}

std::string Session::make_token_name() const {
  return append_export_token(get_plain_name(export_name_), export_->get_token());
}

void Session::record_handshake() {
  if (is_present_owner() && !std::exchange(has_recorded_handshake_, true)) {
    context_.owners.record_handshake_evidence(make_token_name());
  }
}

Result<> Session::open_export(const std::string& name) {
  auto handle = context_.directory.open_volume(name);
  return handle.and_then([](const auto& opened) { return opened->admit_client(); }).map([&] {
    context_.directory.record_open("open_vhost_user", name, process_, /*peer=*/nullptr);
    use_export(std::move(*handle));
  });
}

void Session::use_export(std::unique_ptr<Volume> admitted) {
  export_ = std::move(admitted);
  export_->record_client_process(process_);
  volume_id_ = reload::find_volume_id(export_.get());
  export_->subscribe_to_resize([this] { announce_size(); });
  queue_context_.emplace(BlockQueue::Context{
      .loop = context_.loop,
      .scheduler = context_.scheduler,
      .device = *export_,
      .mapper = settings_.get_mapper(),
      .serial = make_serial(get_plain_name(export_name_)),
      .on_failure = [this](const Error& error) { handle_queue_failure(error); },
      .on_idle = [this] { continuation_timer_.start(0s, [this] { read_messages(); }); },
      .on_space_wait_change = [this] { update_alarm(); }});
}

// The writer needs no source: a session sees the end of its connection at once.
WriterOrder::Writer& Session::register_writer() {
  queue_context_->writer = std::make_unique<WriterOrder::Writer>(
      export_->get_writer_order(), context_.loop, /*source=*/nullptr, [this] { resume_queues(); });
  return *queue_context_->writer;
}

void Session::resume_queues() {
  for (auto& [index, queue] : queues_) {
    queue.resume_requests();
  }
}

void Session::open_channel() {
  channel_.emplace(context_.loop, settings_.get_back_end_channel(), *socket_,
                   [this] { poll_admission(); });
}

void Session::read_messages() {
  if ((stopping_index_ || deferred_message_) && is_closed_by_peer(*socket_)) {
    close_connection({ErrorCode::kUnavailable, "the peer has closed the connection"});
    return;
  }
  for (int count = 0; count < kMaxMessagesPerIteration; ++count) {
    Result<> result = finish_stop();
    if (result && stopping_index_) {
      return;
    }
    auto message = result.and_then([this] {
      return deferred_message_ ? std::exchange(deferred_message_, std::nullopt)
                               : reader_.read_message(*socket_);
    });
    if (message && !*message) {
      return;
    }
    result = message.and_then([this](auto& received) { return process_message(*received); });
    if (!result) {
      close_connection(result.error());
      return;
    }
    if (deferred_message_) {
      break;
    }
  }
  continuation_timer_.start(deferred_message_ ? kPollInterval : 0s, [this] { read_messages(); });
}

Result<> Session::process_message(Message& message) {
  const MessageType type = message.header.type;
  // Without a handshake, QEMU still sends other messages, such as a changed memory table.
  if (type == kGetFeatures || type == kSetOwner || type == kSetRingKick) {
    silence_timer_.cancel();
    if (std::exchange(is_silent_, false)) {
      update_alarm();
    }
  }
  return handle_message(message).map_error([type](const Error& error) {
    return Error{error.code,
                 fmt::format("message_type={}: {}", static_cast<uint32_t>(type), error.message)};
  });
}

Result<> Session::handle_message(Message& message) {
  const MessageType type = message.header.type;
  const auto send_number = [&](uint64_t value) {
    return send_message(*socket_, type, kReplyFlag, get_object_bytes(value));
  };
  switch (type) {
    case kGetFeatures:
      return send_number(kDeviceFeatures | kLoggingFeature | kProtocolFeaturesFeature);
    case kGetProtocolFeatures:
      forget_removed_device();
      // With memory slots, QEMU omits the memory table from a connection without a handshake.
      // libblkio requires them, and unlike QEMU asks only after kSetOwner.
      return send_number(kProtocolFeatures | (has_owner_ ? kMemorySlotsProtocolFeature : 0));
    case kSetOwner:
      has_owner_ = true;
      connection_time_ = context_.loop.get_time();
      break;
    case kGetQueueCount:
      return send_number(kMaxQueueCount);
    case kGetMaxMemoryRegions:
      return send_number(GuestMemory::kMaxRegionCount);
    case kGetConfig:
      return send_config(message);
    case kSetMemoryTable:
      // Each device reset replaces the mappings, whose limit all guests share.
      if (settings_.get_mapper().has_unmap_backlog()) {
        deferred_message_ = std::move(message);
        return {};
      }
      break;
    case kSetInflightRegion:
      end_sole_use_stamp();
      break;
    case kGetInflightRegion:
      return message.parse_payload<InflightDescription>().and_then(
          [this](const InflightDescription& request) { return send_inflight_region(request); });
    case kGetRingBase:
      return message.parse_payload<RingState>()
          .and_then([this](RingState state) {
            stopping_index_ = state.queue_index;
            return settings_.begin_stop(state.queue_index);
          })
          .and_then([this] { return update_queues(stopping_index_); });
    default:
      break;
  }
  const auto changed_index = settings_.apply_message(message);
  if (!changed_index) {
    return tl::unexpected(changed_index.error());
  }
  if (type == kSetInflightRegion) {
    check_inflight_token();
    start_sole_use_stamp(/*is_reconnection=*/true);
  } else if (type == kSetBackEndChannel) {
    open_channel();
    has_started_with_channel_ = false;
  } else if (type == kSetMemoryTable && export_ && queues_.empty()) {
    // This is the last message of a start whose reply QEMU 7.2 awaits.
    if (Result<> begun = begin_migration_check(); !begun) {
      return begun;
    }
  } else if (type == kSetLogBase) {
    if (Result<> locked = lock_dirty_log(*settings_.get_dirty_log(), get_device_token()); !locked) {
      return locked;
    }
  } else if (type == kAddMemoryRegion && !migration_check_) {
    // QEMU replaces a region by removing it first, which may have halted the queues.
    set_halt_cause("");
  }
  return update_queues(*changed_index).and_then([&] {
    const bool needs_reply = type == kSetLogBase || (message.header.flags & kNeedsReplyFlag) != 0;
    return needs_reply ? send_number(0) : Result<>();
  });
}

Result<bool> Session::claim_attachment(bool is_new_device) {
  if (owner_claim_) {
    return true;
  }
  if (!export_ || export_->has_ended()) {
    return make_error(ErrorCode::kFenced, "its attachment has ended");
  }
  return context_.owners.claim_attachment(make_token_name(), process_, is_new_device)
      .map([this](std::shared_ptr<void> claim) {
        owner_claim_ = std::move(claim);
        return owner_claim_ != nullptr;
      });
}

Result<> Session::send_config(Message& message) {
  const Result<bool> is_owner = claim_attachment(/*is_new_device=*/queues_.empty());
  if (!is_owner.value_or(true)) {
    deferred_message_ = std::move(message);
    return {};
  }
  const auto header = message.parse_payload<ConfigHeader>();
  if (!header) {
    return tl::unexpected(header.error());
  }
  // The empty reply makes a new QEMU exit. One that only reconnects does not ask.
  if (!is_owner) {
    log_warning("refusing the client: " + is_owner.error().message);
    return send_message(*socket_, kGetConfig, kReplyFlag, {});
  }
  record_handshake();
  // QEMU 7.2 tells its guest only of a size that differs from its own, so the barrier's query gets
  // one between the old and the new size. announce_size() follows the admission.
  const bool needs_change = std::exchange(has_missed_resize_, false) && migration_check_ &&
                            reported_size_.value_or(export_->get_size()) == export_->get_size();
  reported_size_ = export_->get_size() - (needs_change ? kSectorSize : 0);
  const virtio_blk_config config = make_device_config(*reported_size_);
  size_t offset = header->offset;
  for (std::byte& byte : std::span(message.payload).subspan(sizeof(ConfigHeader))) {
    byte = offset < sizeof(config) ? get_object_bytes(config)[offset++] : std::byte{0};
  }
  return send_message(*socket_, kGetConfig, kReplyFlag, message.payload);
}

Result<> Session::send_inflight_region(InflightDescription description) {
  const auto& previous = settings_.get_inflight_region();
  const ExportToken token = export_ ? export_->get_token() : previous ? previous->get_token() : 0;
  return InflightRegion::create_region(settings_.get_mapper(), token, description.queue_count,
                                       description.queue_size)
      .and_then([&](const InflightRegion& region) {
        description.range = {.size_bytes = region.get_mapping().bytes.size()};
        return send_message(*socket_, kGetInflightRegion, kReplyFlag, get_object_bytes(description),
                            std::array{region.get_mapping().file.get()});
      });
}

// The token shows which attachment a reconnecting client has used, whichever path it has opened.
void Session::check_inflight_token() {
  const ExportToken token = settings_.get_inflight_region()->get_token();
  if (export_ && export_->get_token() == token) {
    return;
  }
  queues_.clear();
  queue_context_.reset();
  migration_check_.reset();
  owner_claim_.reset();
  export_.reset();
  const std::string name = append_export_token(get_plain_name(export_name_), token);
  reopen_export(name);
  if (!export_) {
    log_warning(fmt::format("the device has stopped: its attachment {} has ended", name));
  }
}

// A restart makes a plain name unclean, because any client may have used it. The stamp shows the
// next process that none but this one has. It is cleared before another client is answered.
void Session::start_sole_use_stamp(bool is_reconnection) {
  const std::optional<InflightRegion>& region = settings_.get_inflight_region();
  if (!region || !export_ || !on_clean_end_ || region->get_token() != export_->get_token() ||
      plain_name_tokens_ != std::vector{export_->get_token()}) {
    return;
  }
  sole_use_subscription_ = export_->subscribe_to_sole_use(
      is_reconnection ? region->load_sole_use_stamp() : 0,
      [this](uint64_t stamp) { settings_.get_inflight_region()->store_sole_use_stamp(stamp); });
}

// Call before this process loses the region, and so could no longer clear its stamp.
void Session::end_sole_use_stamp() {
  if (std::exchange(sole_use_subscription_, nullptr)) {
    settings_.get_inflight_region()->store_sole_use_stamp(0);
  }
}

// An attachment refuses clients during a detach, which may still be cancelled.
void Session::reopen_export(const std::string& name) {
  reopen_timer_.cancel();
  if (open_export(name)) {
    return;
  }
  reopen_timer_.start(kReopenInterval, [this, name] {
    reopen_export(name);
    if (const Result<> updated = update_queues(std::nullopt); !updated) {
      close_connection(updated.error());
    }
  });
}

Result<> Session::update_queues(std::optional<uint32_t> changed_index) {
  const uint32_t end_index = changed_index ? *changed_index + 1 : settings_.get_queue_count();
  for (uint32_t index = changed_index.value_or(0); index < end_index; ++index) {
    Result<> result = settings_.make_queue_settings(index).and_then([&](const auto& settings) {
      flag_unserved_ring(index, settings);
      if (const auto queue = queues_.find(index); queue != queues_.end()) {
        queue->second.update_settings(settings);
      } else if (export_ && settings.is_enabled) {
        return start_queue(index, settings);
      }
      return Result<>();
    });
    if (!result) {
      return result;
    }
  }
  return {};
}

Result<> Session::start_queue(uint32_t index, const QueueSettings& settings) {
  if (Result<> checked = queues_.empty() ? check_rings() : Result<>(); !checked) {
    return checked;
  }
  // Another client may have written while the device was stopped.
  if (queues_.empty()) {
    register_writer().follow_older_writers();
  }
  queues_.try_emplace(index, *queue_context_, settings)
      .first->second.set_halted(migration_check_ || !halt_cause_.empty());
  if (queues_.size() == 1) {
    has_started_with_channel_ = channel_.has_value();
    record_handshake();
    poll_admission();
  }
  // QEMU has dropped the dirty log of the previous connection without reading it.
  return std::exchange(has_started_queue_, true) ? Result<>() : settings.memory->mark_all_dirty();
}

// The last device that stops decides whether QEMU reads the dirty log, which all devices share.
void Session::flag_unserved_ring(uint32_t index, const QueueSettings& settings) {
  if ((export_ && halt_cause_.empty()) || !settings.is_enabled || !settings.memory->is_logging()) {
    return;
  }
  if (auto ring = SplitRing::map_ring(settings.memory, settings.layout);
      ring && !ring->needs_recovery()) {
    ring->set_needs_recovery(true);
    flagged_rings_.insert_or_assign(index, std::move(*ring));
  }
}

// It is the same on each connection of a started device, also after the end of its attachment.
ExportToken Session::get_device_token() const {
  const std::optional<InflightRegion>& region = settings_.get_inflight_region();
  return region ? region->get_token() : export_ ? export_->get_token() : 0;
}

// A ring that is not the last to stop loses its flag, although QEMU can still drop the dirty log.
// Its stop order makes the destination wait for the last device, wherever that one is served.
Result<> Session::record_stop_order(uint32_t index, bool was_started) {
  const MappingPointer& dirty_log = settings_.get_dirty_log();
  if (!dirty_log) {
    return {};
  }
  return unlock_dirty_log(*dirty_log, get_device_token()).map([&](StopOrder order) {
    const Result<QueueSettings> queue = settings_.make_queue_settings(index);
    if (!was_started || !queue || !queue->memory->is_logging()) {
      return;
    }
    // A ring keeps the order from an earlier front end until it has been served in this one.
    const std::optional<InflightRegion>& region = settings_.get_inflight_region();
    const bool was_served =
        region &&
        region->get_log(index, queue->layout.size).map(&InflightLog::has_started).value_or(false);
    if (auto ring = SplitRing::map_ring(queue->memory, queue->layout);
        ring && (was_served || ring->load_stop_order() == StopOrder::kUnknown)) {
      ring->store_stop_order(order);
    }
  });
}

Result<> Session::begin_migration_check() {
  migration_check_.reset();
  return MigrationCheck::begin_check(settings_.get_memory(), export_->get_token())
      .map([this](std::unique_ptr<MigrationCheck> check) { migration_check_ = std::move(check); });
}

bool Session::supports_barrier() const {
  return channel_ && (settings_.get_protocol_features() & kReplyAckProtocolFeature) != 0;
}

// QEMU sets up all rings of a device before it enables one.
Result<> Session::check_rings() {
  MigrationCheck::RingEvidence evidence;
  has_missed_resize_ = false;
  is_first_start_ = true;
  start_time_ = context_.loop.get_time();
  for (uint32_t index = 0; index < settings_.get_queue_count(); ++index) {
    const auto queue = settings_.make_queue_settings(index);
    if (queue && queue->kick) {
      const auto ring = SplitRing::map_ring(queue->memory, queue->layout);
      evidence.is_stale |= ring && Virtqueue::has_stale_memory(*ring, queue->inflight_log);
      evidence.needs_last_device |= ring && ring->load_stop_order() == StopOrder::kNotLast;
      evidence.is_last_device |= ring && ring->load_stop_order() == StopOrder::kLast;
      has_missed_resize_ |= ring && ring->has_other_known_size(export_->get_size());
      is_first_start_ &= !(queue->inflight_log && queue->inflight_log->has_started());
    }
  }
  // The last device has no stop order if its connection had no rings, or ended after a resume.
  evidence.is_last_device |= !evidence.needs_last_device && is_resuming_rings();
  evidence.is_last_device &= is_first_start_;
  evidence.needs_last_device &= is_first_start_;
  needs_barrier_ = is_first_start_ && supports_barrier();
  return (migration_check_ ? Result<>() : begin_migration_check()).and_then([&] {
    return migration_check_->record_result(evidence);
  });
}

// True if the rings have completed requests under another front end. A reset zeroes them.
bool Session::is_resuming_rings() const {
  for (uint32_t index = 0; index < settings_.get_queue_count(); ++index) {
    if (const auto queue = settings_.make_queue_settings(index);
        queue && queue->kick && queue->inflight_log) {
      if (const auto ring = SplitRing::map_ring(queue->memory, queue->layout);
          ring && ring->load_used_index() != 0) {
        return true;
      }
    }
  }
  return false;
}

// The guest's devices are the attachments that its process owns. Returns the last time at which
// one connected that has not started, or Instant::min(). Returns nothing if the start of one may
// have failed: QEMU repeats that only after a handshake, or when the guest resumes.
std::optional<Instant> Session::find_unstarted_device_time() const {
  std::set<const void*> connected_claims;
  Instant unstarted_time = Instant::min();
  context_.visit_sessions([&](const Session& other) {
    if (!other.owner_claim_ || !is_same_process(other.process_, process_) ||
        is_closed_by_peer(*other.socket_)) {
      return;
    }
    if (&other == this || other.has_started_queue_) {
      connected_claims.insert(other.owner_claim_.get());
    } else if (other.has_owner_ || other.connection_time_ + kConnectionDelay <= start_time_) {
      connected_claims.insert(other.owner_claim_.get());
      unstarted_time = std::max(unstarted_time, other.connection_time_);
    }
  });
  return connected_claims.size() >= context_.owners.count_attachments(process_)
             ? std::optional(unstarted_time)
             : std::nullopt;
}

// True once every device that the guest uses has begun its migration check. QEMU replies to a
// barrier from its main loop, and so after it has started all such devices that are connected.
bool Session::poll_other_devices() {
  const std::optional<Instant> unstarted_time =
      is_resuming_rings() ? find_unstarted_device_time() : Instant::min();
  if (!unstarted_time) {
    return false;
  }
  const Instant now = context_.loop.get_time();
  const bool has_unstarted_device = *unstarted_time != Instant::min();
  if (!supports_barrier()) {
    return !has_unstarted_device ||
           now >= std::max(*unstarted_time, start_time_) + kMaxAdmissionDelay;
  }
  if (channel_->is_awaiting_reply()) {
    return false;
  }
  if (std::exchange(needs_barrier_, false) ||
      (has_unstarted_device && barrier_time_ <= *unstarted_time)) {
    barrier_time_ = now;
    channel_->send_config_change(/*needs_reply=*/true);
  }
  return !channel_->is_awaiting_reply();
}

void Session::poll_admission() {
  if (!migration_check_ || queues_.empty()) {
    return;
  }
  const Result<bool> is_admitted =
      claim_attachment(/*is_new_device=*/false).and_then([this](bool is_owner) -> Result<bool> {
        if (!is_owner || !is_first_start_) {
          return is_owner;
        }
        const bool have_all_begun = poll_other_devices();
        return migration_check_->poll_results().map(
            [&](bool are_all_decided) { return have_all_begun && are_all_decided; });
      });
  if (!is_admitted) {
    handle_queue_failure(is_admitted.error());
  } else if (*is_admitted) {
    migration_check_.reset();
    set_halt_cause("");
    announce_size();
  } else if (context_.loop.get_time() < start_time_ + kMaxAdmissionDelay) {
    admission_timer_.start(kPollInterval, [this] { poll_admission(); });
  } else {
    set_halt_cause(
        "its start waits for QEMU or for another disk of the guest: if that disk cannot start, "
        "the guest needs a new QEMU process");
    admission_timer_.start(kReopenInterval, [this] { poll_admission(); });
  }
}

Result<> Session::finish_stop() {
  if (!stopping_index_) {
    return {};
  }
  BlockQueue::ClosedRing ring;
  const bool was_started =
      queues_.contains(*stopping_index_) || flagged_rings_.contains(*stopping_index_);
  if (const auto queue = queues_.find(*stopping_index_); queue != queues_.end()) {
    if (is_closed_by_peer(*socket_)) {
      return make_error(ErrorCode::kUnavailable, "the peer has closed the connection");
    }
    if (!queue->second.is_idle()) {
      return {};
    }
    if (reported_size_) {
      queue->second.record_known_size(*reported_size_);
    }
    ring = queue->second.close_ring();
    queues_.erase(queue);
    if (queues_.empty()) {
      set_halt_cause("");
    }
  }
  const uint32_t index = *std::exchange(stopping_index_, std::nullopt);
  const auto flagged_ring = flagged_rings_.extract(index);
  if (flagged_ring && !ring.available_index) {
    ring.logging_flags = flagged_ring.mapped().get_recovery_flag_byte();
  }
  if (Result<> recorded = record_stop_order(index, was_started); !recorded) {
    return recorded;
  }
  const std::optional<uint16_t> base_index = settings_.finish_stop(index, ring.available_index);
  if (!base_index) {
    // QEMU has started the ring on an earlier connection. The empty reply makes it take the ring's
    // used index.
    return send_message(*socket_, kGetRingBase, kReplyFlag, {});
  }
  const RingState state{index, *base_index};
  // QEMU reads the dirty log for the last time only if it gets this reply.
  return ring.logging_flags.empty()
             ? send_message(*socket_, kGetRingBase, kReplyFlag, get_object_bytes(state))
             : zero_memory_and_reply(*socket_, ring.logging_flags, state);
}

// The connection stays open, since QEMU would reconnect and present the same queue again.
void Session::handle_queue_failure(const Error& error) {
  set_halt_cause("the device has stopped: " + error.message);
  log_warning(halt_cause_);
}

void Session::set_halt_cause(std::string cause) {
  halt_cause_ = std::move(cause);
  for (auto& [index, queue] : queues_) {
    queue.set_halted(migration_check_ || !halt_cause_.empty());
  }
  update_alarm();
}

void Session::update_alarm() {
  if (!export_) {
    return;
  }
  if (is_silent_) {
    export_->set_stall_cause(std::string(describe_silence()));
  } else if (halt_cause_.empty() && queue_context_->waiting_write_count > 0) {
    export_->set_stall_cause("its writes wait for free space");
  } else {
    export_->set_stall_cause(halt_cause_);
  }
}

// QEMU ignores this message while the device is stopped, and keeps its size at a reconnection.
void Session::announce_size() {
  if (channel_ && !queues_.empty() && !migration_check_ && reported_size_ != export_->get_size()) {
    channel_->send_config_change(/*needs_reply=*/false);
  }
}

void Session::close_connection(const Error& error) {
  end_sole_use_stamp();
  if (!is_closed_by_peer(*socket_) || error.code == ErrorCode::kInvalidArgument) {
    context_.connection_warning.log_warning(
        context_.loop.get_time(),
        fmt::format("vhost-user export={}: closing a connection: {}", export_name_, error.message));
  }
  if (has_recorded_handshake_ && is_present_owner()) {
    context_.owners.release_handshake_evidence(make_token_name());
  }
  // QEMU reconnects after any close, also its own, unless it has removed the device. After a start,
  // only that removal closes the channel first.
  if (on_clean_end_ && has_started_with_channel_ && queues_.empty() &&
      channel_->has_closed_first()) {
    on_clean_end_();
  } else if (on_clean_end_) {
    shutdown(socket_->get(), SHUT_RDWR);  // The watcher keeps it only to identify the peer.
    context_.exit_watcher.watch_peer(
        {export_name_, socket_, plain_name_tokens_, std::move(on_clean_end_)});
  }
  std::exchange(on_finished_, nullptr)();
}

void Session::log_warning(std::string_view text) {
  warning_.log_warning(context_.loop.get_time(),
                       fmt::format("vhost-user export={}: {}", export_name_, text));
}

}  // namespace steadydisk::vhost_user
