#include "frontend/vhost_user/session.h"

#include <algorithm>
#include <array>

namespace steadydisk::vhost_user {
namespace {

using enum MessageType;

constexpr uint64_t kProtocolFeatures = kMultiQueueProtocolFeature | kLogFileProtocolFeature |
                                       kReplyAckProtocolFeature | kBackEndChannelProtocolFeature |
                                       kConfigProtocolFeature | kInflightProtocolFeature;
constexpr int kMaxMessagesPerIteration = 8;
constexpr Duration kReopenInterval = 1s;
// Once QEMU before 9.1 has lost a connection with its device stopped, it reconnects without a
// handshake.
constexpr Duration kSilenceTimeout = 5s;
constexpr std::string_view kSilenceText =
    "QEMU has connected without a handshake: if its guest is running, pause and resume it";

}  // namespace

Session::Session(Context& context, FileDescriptor socket, std::string export_name,
                 Callback<> on_finished)
    : context_(context),
      socket_(std::make_shared<FileDescriptor>(std::move(socket))),
      export_name_(std::move(export_name)),
      on_finished_(std::move(on_finished)),
      settings_(MemoryMapper(&context.unmap_workers)),
      socket_watch_(context.loop, socket_, [this] { read_messages(); }),
      continuation_timer_(context.loop) {
  if (const Result<> opened = open_export(export_name_); !opened) {
    log_warning("refusing the client: " + opened.error().message);
  }
  silence_timer_.start(kSilenceTimeout, [this] {
    is_silent_ = true;
    log_warning(kSilenceText);
    update_alarm();
  });
}

Result<> Session::open_export(const std::string& name) {
  auto handle = context_.directory.open_volume(name);
  return handle.and_then([](const auto& opened) { return opened->admit_client(); }).map([&] {
    export_ = std::move(*handle);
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
  });
}

void Session::read_messages() {
  for (int count = 0; count < kMaxMessagesPerIteration; ++count) {
    Result<> result = finish_stop();
    if (result && stopping_index_) {
      return;
    }
    auto message = result.and_then([this] { return reader_.read_message(*socket_); });
    if (message && !*message) {
      return;
    }
    result = message.and_then([this](auto& received) { return process_message(*received); });
    if (!result) {
      close_connection(result.error());
      return;
    }
  }
  continuation_timer_.start(0s, [this] { read_messages(); });
}

Result<> Session::process_message(Message& message) {
  silence_timer_.cancel();
  if (std::exchange(is_silent_, false)) {
    update_alarm();
  }
  const MessageType type = message.header.type;
  is_starting_ |= queues_.empty() && (type == kGetInflightRegion || type == kSetInflightRegion);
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
      // With memory slots, QEMU omits the memory table from a connection without a handshake.
      // libblkio requires them, and unlike QEMU asks only after kSetOwner.
      return send_number(kProtocolFeatures | (has_owner_ ? kMemorySlotsProtocolFeature : 0));
    case kSetOwner:
      has_owner_ = true;
      break;
    case kGetQueueCount:
      return send_number(kMaxQueueCount);
    case kGetMaxMemoryRegions:
      return send_number(GuestMemory::kMaxRegionCount);
    case kGetConfig:
      return send_config(message);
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
  } else if (type == kAddMemoryRegion) {
    // QEMU replaces a region by removing it first, which may have halted the queues.
    set_halt_cause("");
  }
  return update_queues(*changed_index).and_then([&] {
    const bool needs_reply = type == kSetLogBase || (message.header.flags & kNeedsReplyFlag) != 0;
    return needs_reply ? send_number(0) : Result<>();
  });
}

Result<> Session::send_config(Message& message) {
  const auto header = message.parse_payload<ConfigHeader>();
  if (!header) {
    return tl::unexpected(header.error());
  }
  // The empty reply makes a new QEMU exit. One that only reconnects does not ask.
  if (!export_) {
    return send_message(*socket_, kGetConfig, kReplyFlag, {});
  }
  reported_size_ = export_->get_size();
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
  export_.reset();
  const std::string name = append_export_token(get_plain_name(export_name_), token);
  reopen_export(name);
  if (!export_) {
    log_warning(fmt::format("the device has stopped: its attachment {} has ended", name));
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
  for (uint32_t index = changed_index.value_or(0); export_ && index < end_index; ++index) {
    Result<> result = settings_.make_queue_settings(index).and_then([&](const auto& settings) {
      if (const auto queue = queues_.find(index); queue != queues_.end()) {
        queue->second.update_settings(settings);
      } else if (settings.is_enabled) {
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
  is_starting_ = false;
  queues_.try_emplace(index, *queue_context_, settings)
      .first->second.set_halted(!halt_cause_.empty());
  if (queues_.size() == 1) {
    announce_size();
  }
  // QEMU has dropped the dirty log of the previous connection without reading it.
  return std::exchange(has_started_queue_, true) ? Result<>() : settings.memory->mark_all_dirty();
}

Result<> Session::finish_stop() {
  if (!stopping_index_) {
    return {};
  }
  std::optional<uint16_t> available_index;
  if (const auto queue = queues_.find(*stopping_index_); queue != queues_.end()) {
    if (is_closed_by_peer(*socket_)) {
      return make_error(ErrorCode::kUnavailable, "the peer has closed the connection");
    }
    if (!queue->second.is_idle()) {
      return {};
    }
    available_index = queue->second.close_ring();
    queues_.erase(queue);
    if (queues_.empty()) {
      set_halt_cause("");
    }
  }
  const uint32_t index = *std::exchange(stopping_index_, std::nullopt);
  const RingState state{index, settings_.finish_stop(index, available_index)};
  return send_message(*socket_, kGetRingBase, kReplyFlag, get_object_bytes(state));
}

// The connection stays open, since QEMU would reconnect and present the same queue again.
void Session::handle_queue_failure(const Error& error) {
  set_halt_cause("the device has stopped: " + error.message);
  log_warning(halt_cause_);
}

void Session::set_halt_cause(std::string cause) {
  halt_cause_ = std::move(cause);
  for (auto& [index, queue] : queues_) {
    queue.set_halted(!halt_cause_.empty());
  }
  update_alarm();
}

void Session::update_alarm() {
  if (!export_) {
    return;
  }
  if (is_silent_) {
    export_->set_stall_cause(std::string(kSilenceText));
  } else if (halt_cause_.empty() && queue_context_->waiting_write_count > 0) {
    export_->set_stall_cause("its writes wait for free space");
  } else {
    export_->set_stall_cause(halt_cause_);
  }
}

// QEMU ignores this message while the device is stopped, and keeps its size at a reconnection.
void Session::announce_size() {
  if (!queues_.empty() && reported_size_ != export_->get_size()) {
    // A full channel already holds an announcement.
    std::ignore = send_message(settings_.get_back_end_channel(), kConfigChangeMessage, 0, {});
  }
}

void Session::close_connection(const Error& error) {
  const bool is_clean = is_closed_by_peer(*socket_);
  if (!is_clean || error.code == ErrorCode::kInvalidArgument) {
    context_.connection_warning.log_warning(
        context_.loop.get_time(),
        fmt::format("vhost-user export={}: closing a connection: {}", export_name_, error.message));
  } else if (export_ && !is_starting_) {
    export_->record_clean_end();
  }
  std::exchange(on_finished_, nullptr)();
}

void Session::log_warning(std::string_view text) {
  warning_.log_warning(context_.loop.get_time(),
                       fmt::format("vhost-user export={}: {}", export_name_, text));
}

}  // namespace steadydisk::vhost_user
