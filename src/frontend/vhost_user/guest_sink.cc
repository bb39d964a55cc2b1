#include "frontend/vhost_user/guest_sink.h"

#include <mutex>

namespace steadydisk::vhost_user {

class GuestWritePermit::Sink final : public ReadSink {
 public:
  Sink(std::shared_ptr<State> state, ScatterList destination, uint64_t offset)
      : state_(std::move(state)), destination_(std::move(destination)), offset_(offset) {}

  // After an error, the queue's own copy meets and reports it.
  bool try_write(uint64_t offset, std::span<const std::byte> bytes) const override {
    if (state_->is_revoked) {
      return false;  // New holders of the shared lock could starve the revocation.
    }
    const std::shared_lock lock(state_->mutex);
    return state_->memory && destination_.write_bytes(*state_->memory, offset_ + offset, bytes);
  }

 private:
  std::shared_ptr<State> state_;
  ScatterList destination_;
  uint64_t offset_;
};

GuestWritePermit::GuestWritePermit(std::shared_ptr<const GuestMemory> memory) {
  state_->memory = std::move(memory);
}

GuestWritePermit::~GuestWritePermit() {
  state_->is_revoked = true;
  const std::unique_lock lock(state_->mutex);
  state_->memory.reset();
}

std::shared_ptr<ReadSink> GuestWritePermit::create_sink(const ScatterList& destination,
                                                        uint64_t offset) const {
  return std::make_shared<Sink>(state_, destination, offset);
}

}  // namespace steadydisk::vhost_user
