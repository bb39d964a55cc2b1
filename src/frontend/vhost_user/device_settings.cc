#include "frontend/vhost_user/device_settings.h"

#include <filesystem>
#include <utility>

namespace steadydisk::vhost_user {
namespace {

using enum MessageType;

// Another kind of file could be readable for ever, or make a write wait for a disk.
Result<SharedDescriptor> take_eventfd(Message& message) {
  return message.take_descriptor().and_then([](FileDescriptor file) -> Result<SharedDescriptor> {
    std::error_code error;
    if (std::filesystem::read_symlink(fmt::format("/proc/self/fd/{}", file.get()), error) !=
        "anon_inode:[eventfd]") {
      return make_error(ErrorCode::kInvalidArgument, "the file descriptor is not an eventfd");
    }
    return std::make_shared<FileDescriptor>(std::move(file));
  });
}

}  // namespace

Result<std::optional<uint32_t>> DeviceSettings::apply_message(Message& message) {
  Result<uint32_t> queue_index = message.parse_payload<uint32_t>();
  switch (message.header.type) {
    case kSetRingKick:
    case kSetRingCall:
    case kSetRingError:
      queue_index = queue_index.map([](uint32_t value) { return value % kMaxQueueCount; });
      [[fallthrough]];
    case kSetRingSize:
    case kSetRingAddresses:
    case kSetRingBase:
    case kSetRingEnabled:
      return queue_index.and_then([this](uint32_t index) { return find_queue(index); })
          .and_then([&](QueueSettings* queue) { return apply_queue_message(message, *queue); })
          .map([&] { return std::optional(*queue_index); });
    default:
      return apply_device_message(message).map([this] {
        auto memory = std::make_shared<GuestMemory>(*memory_);
        memory->set_dirty_log((features_ & kLoggingFeature) != 0 ? dirty_log_ : nullptr);
        memory_ = std::move(memory);
        return std::optional<uint32_t>();
      });
  }
}

Result<> DeviceSettings::apply_device_message(Message& message) {
  const auto use_file_range = [&](auto use) {
    return message.parse_payload<FileRange>().and_then([&](FileRange range) {
      return message.take_descriptor().and_then(
          [&](FileDescriptor file) { return use(std::move(file), range); });
    });
  };
  switch (message.header.type) {
    case kSetOwner:
    case kResetOwner:
    case kSetConfig:  // Only the cache mode is writable, and every write is durable in both.
      return {};
    case kSetProtocolFeatures:
      return message.parse_payload<uint64_t>().map(
          [this](uint64_t value) { protocol_features_ = value; });
    case kSetFeatures:
      return message.parse_payload<uint64_t>().map([this](uint64_t value) { set_features(value); });
    case kSetMemoryTable:
    case kAddMemoryRegion:
    case kRemoveMemoryRegion:
      return update_memory(message);
    case kSetLogBase:
      return use_file_range([this](FileDescriptor file, FileRange range) {
        range.size_bytes = std::min(range.size_bytes, GuestMemory::kMaxDirtyLogBytes);
        return mapper_.map_file(std::move(file), range).map([this](MappingPointer mapping) {
          dirty_log_ = std::move(mapping);
        });
      });
    case kSetInflightRegion:
      return use_file_range([this](FileDescriptor file, FileRange range) {
        return InflightRegion::open_region(mapper_, std::move(file), range)
            .map([this](InflightRegion region) { inflight_region_ = std::move(region); });
      });
    case kSetBackEndChannel:
      return message.take_descriptor().map([this](FileDescriptor socket) {
        back_end_channel_ = std::make_shared<FileDescriptor>(std::move(socket));
      });
    default:
      return make_error(ErrorCode::kInvalidArgument, "the type is not supported");
  }
}

void DeviceSettings::set_features(uint64_t features) {
  if ((features_ & ~features & kLoggingFeature) != 0) {
    dirty_log_.reset();
  }
  features_ = features;
}

Result<> DeviceSettings::update_memory(Message& message) {
  const MessageType type = message.header.type;
  const auto header = message.parse_payload<RegionListHeader>();
  if (!header) {
    return tl::unexpected(header.error());
  }
  auto memory = std::make_shared<GuestMemory>(type == kSetMemoryTable ? GuestMemory() : *memory_);
  for (size_t index = 0; index < (type == kSetMemoryTable ? header->region_count : 1); ++index) {
    Result<> result =
        message
            .parse_payload<RegionDescription>(sizeof(*header) + index * sizeof(RegionDescription))
            .and_then([&](const RegionDescription& region) {
              if (type == kRemoveMemoryRegion) {
                return memory->remove_region(region);
              }
              return message.take_descriptor().and_then([&](FileDescriptor file) {
                return memory->add_region(mapper_, region, std::move(file));
              });
            });
    if (!result) {
      return result;
    }
  }
  memory_ = std::move(memory);
  return {};
}

Result<> DeviceSettings::apply_queue_message(Message& message, QueueSettings& queue) {
  const auto state = message.parse_payload<RingState>();
  if (!state) {
    return tl::unexpected(state.error());
  }
  switch (message.header.type) {
    case kSetRingSize:
      if (!std::has_single_bit(state->value) || state->value > kMaxQueueSize ||
          (queue.kick && state->value != queue.layout.size)) {
        return make_error(ErrorCode::kInvalidArgument,
                          "queue_size={} is not a power of two up to {}, or changes a started ring",
                          state->value, kMaxQueueSize);
      }
      queue.layout.size = state->value;
      return {};
    case kSetRingAddresses:
      return message.parse_payload<RingAddresses>().map(
          [&](const RingAddresses& addresses) { queue.layout.addresses = addresses; });
    case kSetRingBase:
      queue.base_index = state->value;
      return {};
    case kSetRingEnabled:
      queue.is_enabled = state->value != 0;
      return {};
    case kSetRingKick:
      if (queue.layout.size == 0) {
        return make_error(ErrorCode::kInvalidArgument, "the ring starts before it has a size");
      }
      return take_eventfd(message).map(
          [&](SharedDescriptor kick) { queue.kick = std::move(kick); });
    case kSetRingCall:
      queue.call = nullptr;
      if ((state->queue_index & kNoDescriptorFlag) != 0) {
        return {};
      }
      return take_eventfd(message).map(
          [&](SharedDescriptor call) { queue.call = std::move(call); });
    default:
      return {};
  }
}

Result<QueueSettings*> DeviceSettings::find_queue(uint32_t queue_index) {
  if (queue_index >= kMaxQueueCount) {
    return make_error(ErrorCode::kInvalidArgument, "queue_index={} exceeds queue_count={}",
                      queue_index, kMaxQueueCount);
  }
  queues_.resize(std::max<size_t>(queues_.size(), queue_index + 1));
  return &queues_[queue_index];
}

Result<> DeviceSettings::begin_stop(uint32_t queue_index) {
  return find_queue(queue_index).map([this](QueueSettings* queue) {
    stopped_kick_ = std::exchange(queue->kick, nullptr);
  });
}

std::optional<uint16_t> DeviceSettings::finish_stop(uint32_t queue_index,
                                                    std::optional<uint16_t> available_index) {
  QueueSettings& queue = queues_[queue_index];
  stopped_kick_ = nullptr;
  if (available_index) {
    queue.base_index = available_index;
  }
  return queue.layout.size != 0 ? queue.base_index : std::nullopt;
}

Result<QueueSettings> DeviceSettings::make_queue_settings(uint32_t queue_index) const {
  QueueSettings queue = queues_[queue_index];
  queue.memory = memory_;
  queue.layout.has_event_indexes = (features_ & kEventIndexFeature) != 0;
  queue.is_enabled = queue.kick &&
                     (queue.is_enabled || (features_ & kProtocolFeaturesFeature) == 0) &&
                     ((features_ & kLoggingFeature) == 0 || dirty_log_);
  if (!queue.kick || !inflight_region_) {
    return queue;
  }
  return inflight_region_->get_log(queue_index, queue.layout.size).map([&](InflightLog log) {
    queue.inflight_log = std::move(log);
    return std::move(queue);
  });
}

void DeviceSettings::visit_messages(MessageVisitor visit) const {
  const auto visit_value = [&](MessageType type, const auto& payload,
                               const FileDescriptor* file = nullptr) {
    visit(type, get_object_bytes(payload), file);
  };
  const auto visit_mapping = [&](MessageType type, const SharedMapping& mapping) {
    visit_value(type, FileRange{mapping.bytes.size(), mapping.file_offset}, &mapping.file);
  };
  visit_value(kSetFeatures, features_);
  visit_value(kSetProtocolFeatures, protocol_features_);
  for (const GuestMemory::Region& region : memory_->get_regions()) {
    const struct {
      RegionListHeader header;
      RegionDescription description;
    } payload{{}, static_cast<const RegionDescription&>(region)};
    visit_value(kAddMemoryRegion, payload, &region.mapping->file);
  }
  if (dirty_log_) {
    visit_mapping(kSetLogBase, *dirty_log_);
  }
  if (inflight_region_) {
    visit_mapping(kSetInflightRegion, inflight_region_->get_mapping());
  }
  if (back_end_channel_) {
    visit(kSetBackEndChannel, {}, back_end_channel_.get());
  }
  for (uint32_t index = 0; index < queues_.size(); ++index) {
    const QueueSettings& queue = queues_[index];
    RingAddresses addresses = queue.layout.addresses;
    addresses.queue_index = index;
    visit_value(kSetRingAddresses, addresses);
    if (queue.base_index) {
      visit_value(kSetRingBase, RingState{index, *queue.base_index});
    }
    visit_value(kSetRingEnabled, RingState{index, queue.is_enabled ? 1U : 0U});
    if (queue.layout.size != 0) {
      visit_value(kSetRingSize, RingState{index, queue.layout.size});
    }
    if (queue.kick) {
      visit_value(kSetRingKick, uint64_t{index}, queue.kick.get());
    }
    if (queue.call) {
      visit_value(kSetRingCall, uint64_t{index}, queue.call.get());
    }
  }
}

}  // namespace steadydisk::vhost_user
