#include "frontend/vhost_user/client.h"

#include <poll.h>
#include <sys/socket.h>

#include <array>
#include <cerrno>

#include "base/time.h"
#include "uring/socket_address.h"

namespace steadydisk::vhost_user {
namespace {

constexpr Duration kReplyTimeout = 30s;
constexpr uint64_t kProtocolFeatures = kMultiQueueProtocolFeature | kLogFileProtocolFeature |
                                       kBackEndChannelProtocolFeature | kConfigProtocolFeature |
                                       kInflightProtocolFeature;

bool has_reply(MessageType type) {
  using enum MessageType;
  return type == kGetFeatures || type == kGetProtocolFeatures || type == kGetQueueCount ||
         type == kGetRingBase || type == kGetConfig || type == kGetInflightRegion ||
         type == kSetLogBase;
}

}  // namespace

Result<std::unique_ptr<Client>> Client::create_client(Options options) {
  const size_t queue_bytes = DriverQueue::compute_memory_bytes(options.queue_size);
  const size_t memory_bytes = options.data_bytes + options.queue_count * queue_bytes;
  return (options.memory ? options.memory
                         : MemoryMapper().create_mapping("steadydisk-guest", memory_bytes))
      .map([&](MappingPointer memory) {
        std::unique_ptr<Client> client(new Client(std::move(options), std::move(memory)));
        client->reset_device();
        return client;
      });
}

Result<Message> Client::send_request(MessageType type, std::span<const std::byte> payload,
                                     const FileDescriptor* descriptor) {
  const int number = descriptor != nullptr ? descriptor->get() : -1;
  if (Result<> sent = send_message(socket_, type, 0, payload,
                                   std::span(&number, descriptor != nullptr ? 1 : 0));
      !sent || !has_reply(type)) {
    return sent.map([] { return Message(); });
  }
  MessageReader reader;
  const Instant deadline = std::chrono::steady_clock::now() + kReplyTimeout;
  while (std::chrono::steady_clock::now() < deadline) {
    if (auto reply = reader.read_message(socket_); !reply || *reply) {
      return reply.map([](std::optional<Message>& message) { return std::move(*message); });
    }
    if (options_.run_back_end) {
      options_.run_back_end();
    } else {
      pollfd entry{.fd = socket_.get(), .events = POLLIN};
      poll(&entry, 1, /*timeout=*/1000);
    }
  }
  return make_error(ErrorCode::kUnavailable, "message_type={} has no reply after {} s",
                    static_cast<uint32_t>(type), kReplyTimeout / 1s);
}

template <typename T>
void Client::post_request(MessageType type, const T& payload, const FileDescriptor* descriptor) {
  if (!send_request(type, get_object_bytes(payload), descriptor)) {
    close_socket();
  }
}

Result<> Client::connect_socket(const std::string& path) {
  const auto addresses = resolve_address("unix:" + path, NameLookup::kForbidden);
  if (!addresses) {
    return tl::unexpected(addresses.error());
  }
  FileDescriptor connection(socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC | SOCK_NONBLOCK, 0));
  close_socket();
  if (connect(connection.get(), addresses->front().get_pointer(), addresses->front().size) != 0) {
    return make_system_error(errno, "connect to", path);
  }
  return use_socket(std::move(connection));
}

Result<> Client::use_socket(FileDescriptor socket) {
  socket_ = std::move(socket);
  std::array<int, 2> channel{};
  if (socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, channel.data()) != 0) {
    return make_system_error(errno, "create", "the back-end channel");
  }
  back_end_channel_ = FileDescriptor(channel[0]);
  const FileDescriptor remote_channel(channel[1]);
  post_request(MessageType::kSetProtocolFeatures,
               kProtocolFeatures | options_.extra_protocol_features);
  return send_request(MessageType::kSetBackEndChannel, {}, &remote_channel)
      .and_then([this](const Message&) { return send_request(MessageType::kSetOwner); })
      .and_then([this](const Message&) { return send_request(MessageType::kGetFeatures); })
      .map([](const Message&) {});
}

Result<virtio_blk_config> Client::read_config() {
  const struct {
    ConfigHeader header{.size_bytes = sizeof(virtio_blk_config)};
    virtio_blk_config config{};
  } payload;
  return send_request(MessageType::kGetConfig, get_object_bytes(payload))
      .and_then([](const Message& reply) {
        return reply.parse_payload<virtio_blk_config>(sizeof(ConfigHeader))
            .map_error([](const Error&) {
              return Error{ErrorCode::kUnavailable, "the back end refuses the device: see its log"};
            });
      });
}

bool Client::take_config_change() {
  const auto message = MessageReader().read_message(back_end_channel_);
  return message && *message && (*message)->header.type == kConfigChangeMessage &&
         (((*message)->header.flags & kNeedsReplyFlag) == 0 ||
          send_message(back_end_channel_, kConfigChangeMessage, kReplyFlag,
                       get_object_bytes(uint64_t{0})));
}

Result<> Client::fetch_inflight_region() {
  const InflightDescription request{{}, options_.queue_count, options_.queue_size};
  auto reply = send_request(MessageType::kGetInflightRegion, get_object_bytes(request));
  return reply.and_then([](const Message& message) { return message.parse_payload<FileRange>(); })
      .and_then([&](FileRange range) {
        return reply->take_descriptor().and_then(
            [&](FileDescriptor file) { return MemoryMapper().map_file(std::move(file), range); });
      })
      .map([this](MappingPointer mapping) { inflight_region_ = std::move(mapping); });
}

Result<> Client::start_queues() {
  post_request(MessageType::kSetFeatures,
               options_.features | kProtocolFeaturesFeature | (dirty_log_ ? kLoggingFeature : 0));
  if (Result<> fetched = inflight_region_ ? Result<>() : fetch_inflight_region(); !fetched) {
    return fetched;
  }
  post_request(MessageType::kSetInflightRegion,
               InflightDescription{{.size_bytes = inflight_region_->bytes.size()},
                                   options_.queue_count,
                                   options_.queue_size},
               &inflight_region_->file);
  const struct {
    RegionListHeader header;
    RegionDescription region;
  } table{{.region_count = 1}, {.size_bytes = memory_->bytes.size()}};
  post_request(MessageType::kSetMemoryTable, table, &memory_->file);
  if (dirty_log_) {
    post_request(MessageType::kSetLogBase, FileRange{.size_bytes = dirty_log_->bytes.size()},
                 &dirty_log_->file);
  }
  for (uint32_t index = 0; index < queues_.size(); ++index) {
    const DriverQueue& queue = queues_[index];
    RingAddresses addresses = queue.get_addresses();
    addresses.queue_index = index;
    addresses.flags = dirty_log_ ? RingAddresses::kLogFlag : 0;
    post_request(MessageType::kSetRingCall, uint64_t{index}, &queue.get_call_descriptor());
    post_request(MessageType::kSetRingSize, RingState{index, options_.queue_size});
    post_request(MessageType::kSetRingBase, RingState{index, queue.load_used_index()});
    post_request(MessageType::kSetRingAddresses, addresses);
    post_request(MessageType::kSetRingKick, uint64_t{index}, &queue.get_kick_descriptor());
    if (const auto reply = send_request(MessageType::kGetFeatures); !reply) {
      return tl::unexpected(reply.error());
    }
  }
  for (uint32_t index = 0; index < queues_.size(); ++index) {
    post_request(MessageType::kSetRingEnabled, RingState{index, 1});
  }
  return send_request(MessageType::kGetFeatures).map([](const Message&) {});
}

Result<std::vector<uint32_t>> Client::stop_queues() {
  std::vector<uint32_t> indexes;
  for (uint32_t index = 0; index < queues_.size(); ++index) {
    post_request(MessageType::kSetRingEnabled, RingState{index, 0});
    const auto state =
        send_request(MessageType::kGetRingBase, get_object_bytes(RingState{index}))
            .and_then([](const Message& reply) { return reply.parse_payload<RingState>(); });
    if (!state) {
      return tl::unexpected(state.error());
    }
    indexes.push_back(state->value);
  }
  return indexes;
}

void Client::reset_device() {
  inflight_region_.reset();
  queues_.clear();
  const size_t queue_bytes = DriverQueue::compute_memory_bytes(options_.queue_size);
  for (size_t index = 0; index < options_.queue_count; ++index) {
    queues_.emplace_back(memory_->bytes, options_.data_bytes + index * queue_bytes,
                         options_.queue_size, options_.features);
  }
}

Result<std::span<std::byte>> Client::create_dirty_log() {
  return MemoryMapper()
      .create_mapping("steadydisk-dirty-log", memory_->bytes.size() / kLogPageBytes / 8 + 1)
      .map([this](MappingPointer mapping) {
        dirty_log_ = std::move(mapping);
        return dirty_log_->bytes;
      });
}

}  // namespace steadydisk::vhost_user
