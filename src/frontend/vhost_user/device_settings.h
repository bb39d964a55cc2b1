#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "frontend/vhost_user/inflight_region.h"
#include "frontend/vhost_user/message_channel.h"
#include "uring/descriptor_events.h"

namespace steadydisk::vhost_user {

// What the front end has set for one queue. Everything it refers to is immutable, and keeps its
// file descriptor, so a copy can be passed to another thread or process.
struct QueueSettings {
  RingLayout layout;
  std::shared_ptr<const GuestMemory> memory;
  std::optional<InflightLog> inflight_log;
  SharedDescriptor kick;    // Null while the ring is stopped.
  SharedDescriptor call;    // Null if the driver polls.
  bool is_enabled = false;  // A disabled queue takes no new request.
  // Only for kGetRingBase. A queue starts from its ring's used index.
  std::optional<uint16_t> base_index;
};

// Validates and holds all that a front end sets on one connection.
class DeviceSettings {
 public:
  explicit DeviceSettings(MemoryMapper mapper) : mapper_(std::move(mapper)) {}

  // Returns the queue's index if the message concerns only one queue.
  Result<std::optional<uint32_t>> apply_message(Message& message);
  // These two steps are kGetRingBase. The second returns its answer, or nothing if this
  // connection has not set up the ring.
  Result<> begin_stop(uint32_t queue_index);
  std::optional<uint16_t> finish_stop(uint32_t queue_index,
                                      std::optional<uint16_t> available_index);
  // Undoes begin_stop().
  void cancel_stop(uint32_t queue_index) { queues_[queue_index].kick = std::move(stopped_kick_); }

  const MemoryMapper& get_mapper() const { return mapper_; }
  const std::shared_ptr<const GuestMemory>& get_memory() const { return memory_; }
  uint64_t get_protocol_features() const { return protocol_features_; }
  const SharedDescriptor& get_back_end_channel() const { return back_end_channel_; }
  const std::optional<InflightRegion>& get_inflight_region() const { return inflight_region_; }
  // Null unless the front end has set one. It may precede the logging.
  const MappingPointer& get_dirty_log() const { return dirty_log_; }
  uint32_t get_queue_count() const { return queues_.size(); }
  // `is_enabled` is false unless the queue has all that it needs to take requests.
  Result<QueueSettings> make_queue_settings(uint32_t queue_index) const;

  // Visits messages that recreate these settings. The file descriptor may be null.
  using MessageVisitor =
      absl::FunctionRef<void(MessageType, std::span<const std::byte>, const FileDescriptor*)>;
  void visit_messages(MessageVisitor visit) const;

 private:
  Result<> apply_device_message(Message& message);
  Result<> apply_queue_message(Message& message, QueueSettings& queue);
  Result<> update_memory(Message& message);
  void set_features(uint64_t features);
  Result<QueueSettings*> find_queue(uint32_t queue_index);

  MemoryMapper mapper_;
  uint64_t features_ = 0;
  uint64_t protocol_features_ = 0;
  std::shared_ptr<const GuestMemory> memory_ = std::make_shared<GuestMemory>();
  MappingPointer dirty_log_;
  std::optional<InflightRegion> inflight_region_;
  SharedDescriptor back_end_channel_;
  SharedDescriptor stopped_kick_;  // From begin_stop() to finish_stop().
  std::vector<QueueSettings> queues_;
};

}  // namespace steadydisk::vhost_user
