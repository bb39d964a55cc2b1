#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "frontend/vhost_user/block_command.h"
#include "frontend/vhost_user/driver_queue.h"
#include "frontend/vhost_user/message_channel.h"

namespace steadydisk::vhost_user {

// A front end and its guest, for tests and benchmarks. It sends its messages in QEMU's order. Each
// call blocks until the back end has answered, for at most 30 s.
class Client {
 public:
  struct Options {
    uint16_t queue_count = 1;
    uint16_t queue_size = 256;
    size_t data_bytes = 64 << 20;  // A multiple of 4096.
    uint64_t features = kDeviceFeatures;
    uint64_t extra_protocol_features = 0;
    // Of another device of the same guest, whose `data_bytes` must cover this device's queues.
    MappingPointer memory;
    // Replaces each wait, for a back end on the caller's thread.
    std::function<void()> run_back_end;
  };

  static Result<std::unique_ptr<Client>> create_client(Options options);

  // A later connection keeps the queues and the inflight region.
  Result<> connect_socket(const std::string& path);
  Result<> use_socket(FileDescriptor socket);
  void close_socket() { socket_ = FileDescriptor(); }
  void close_back_end_channel() { back_end_channel_ = FileDescriptor(); }
  const FileDescriptor& get_socket() const { return socket_; }

  Result<virtio_blk_config> read_config();
  // Also sends the reply, if the back end asks for one.
  bool take_config_change();

  Result<> start_queues();
  // Returns the available index of each queue.
  Result<std::vector<uint32_t>> stop_queues();
  // Empties the stopped queues, and discards the inflight region.
  void reset_device();
  // A migration does so too, and keeps the queues.
  void discard_inflight_region() { inflight_region_.reset(); }
  DriverQueue& get_queue(size_t index = 0) { return queues_[index]; }

  // Guest memory starts at guest address zero with `data_bytes` for the caller's buffers.
  const SharedMapping& get_memory() const { return *memory_; }
  const MappingPointer& share_memory() const { return memory_; }
  const SharedMapping& get_inflight_region() const { return *inflight_region_; }
  // Takes effect at the next start_queues(), which may be repeated while the queues run.
  Result<std::span<std::byte>> create_dirty_log();
  // The devices of a guest share one log. Null ends the logging at the next start_queues().
  const MappingPointer& share_dirty_log() const { return dirty_log_; }
  void set_dirty_log(MappingPointer log) { dirty_log_ = std::move(log); }

  // Awaits a reply only for a type that always has one.
  Result<Message> send_request(MessageType type, std::span<const std::byte> payload = {},
                               const FileDescriptor* descriptor = nullptr);

 private:
  Client(Options options, MappingPointer memory)
      : options_(std::move(options)), memory_(std::move(memory)) {}

  // A failure closes the socket, so the next send_request() reports it.
  template <typename T>
  void post_request(MessageType type, const T& payload, const FileDescriptor* descriptor = nullptr);
  Result<> fetch_inflight_region();

  Options options_;
  MappingPointer memory_;
  MappingPointer inflight_region_;
  MappingPointer dirty_log_;
  std::vector<DriverQueue> queues_;
  FileDescriptor socket_;
  FileDescriptor back_end_channel_;
};

}  // namespace steadydisk::vhost_user
