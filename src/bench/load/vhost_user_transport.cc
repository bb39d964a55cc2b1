#include "bench/load/vhost_user_transport.h"

#include <sys/eventfd.h>
#include <sys/mman.h>

#include <array>
#include <cerrno>
#include <numeric>

#include "base/check.h"
#include "frontend/vhost_user/client.h"
#include "volume/block_device.h"

namespace steadydisk::bench {
namespace {

// Each slot has its own buffer, whose untouched pages cost no memory.
constexpr size_t kSlotBytes = kMaxRequestBytes;

class VhostUserTransport final : public DiskTransport {
 public:
  VhostUserTransport(std::string uri, uint64_t size_bytes,
                     std::unique_ptr<vhost_user::Client> client)
      : DiskTransport(std::move(uri), size_bytes),
        client_(std::move(client)),
        free_slots_(kMaximumQueueDepth) {
    std::iota(free_slots_.rbegin(), free_slots_.rend(), 0);
  }

  std::vector<int> list_descriptors() const override {
    return {queue_.get_call_descriptor().get(), client_->get_socket().get()};
  }

  std::span<std::byte> add_request(uint64_t cookie, Operation operation, uint64_t offset,
                                   uint32_t size_bytes) override {
    STEADYDISK_CHECK(size_bytes <= kSlotBytes && !free_slots_.empty());
    const uint16_t slot = free_slots_.back();
    free_slots_.pop_back();
    cookies_[slot] = cookie;
    const uint32_t type = operation == Operation::kRead    ? VIRTIO_BLK_T_IN
                          : operation == Operation::kWrite ? VIRTIO_BLK_T_OUT
                                                           : VIRTIO_BLK_T_FLUSH;
    queue_.add_request({slot, type, offset, {slot * kSlotBytes, size_bytes}});
    return get_buffer(slot).first(size_bytes);
  }

  Result<bool> send_requests() override {
    queue_.publish_requests();
    return true;
  }

  Result<> receive_replies(std::span<std::byte> /*buffer*/, ReplyHandler& handler) override {
    if (eventfd_t count = 0; eventfd_read(queue_.get_call_descriptor().get(), &count) != 0 &&
                             vhost_user::is_closed_by_peer(client_->get_socket())) {
      return make_error(ErrorCode::kUnavailable, "closed by the server");
    }
    while (const auto completion = queue_.take_completion()) {
      const uint64_t cookie = cookies_.at(completion->slot);
      const std::optional<uint32_t> read_bytes = handler.find_read_bytes(cookie);
      if (!read_bytes) {
        return make_error(ErrorCode::kIoError, "slot={} has completed twice", completion->slot);
      }
      handler.handle_reply(cookie, completion->status == VIRTIO_BLK_S_OK ? 0 : EIO,
                           get_buffer(completion->slot).first(*read_bytes), get_time());
      free_slots_.push_back(completion->slot);
    }
    return {};
  }

  void release_buffers() override {
    if (free_slots_.size() == kMaximumQueueDepth) {
      madvise(get_buffer(0).data(), kMaximumQueueDepth * kSlotBytes, MADV_REMOVE);
    }
  }

 private:
  std::span<std::byte> get_buffer(size_t slot) const {
    return client_->get_memory().bytes.subspan(slot * kSlotBytes, kSlotBytes);
  }

  std::unique_ptr<vhost_user::Client> client_;
  vhost_user::DriverQueue& queue_ = client_->get_queue();
  std::vector<uint16_t> free_slots_;
  std::array<uint64_t, kMaximumQueueDepth> cookies_{};
};

}  // namespace

Result<std::unique_ptr<DiskTransport>> connect_vhost_user_uri(const std::string& uri) {
  constexpr size_t kDepth = DiskTransport::kMaximumQueueDepth;
  return vhost_user::Client::create_client(
             {.queue_size = kDepth, .data_bytes = kDepth * kSlotBytes})
      .and_then([&](std::unique_ptr<vhost_user::Client> client) {
        return client->connect_socket(uri.substr(kVhostUserScheme.size()))
            .and_then([&] { return client->read_config(); })
            .and_then([&](const virtio_blk_config& config) {
              return client->start_queues().map([&] { return config; });
            })
            .map([&](const virtio_blk_config& config) -> std::unique_ptr<DiskTransport> {
              return std::make_unique<VhostUserTransport>(uri, config.capacity * kSectorSize,
                                                          std::move(client));
            });
      })
      .map_error([&](const Error& error) {
        return Error{ErrorCode::kUnavailable,
                     fmt::format("cannot connect to uri={}: {}", uri, error.message)};
      });
}

}  // namespace steadydisk::bench
