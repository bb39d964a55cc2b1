#pragma once

#include <atomic>
#include <memory>
#include <shared_mutex>

#include "frontend/vhost_user/descriptor_chain.h"
#include "volume/read_sink.h"

namespace steadydisk::vhost_user {

// A queue's permission for other threads to write read data into guest memory. The destructor
// revokes it, and waits for the copies in progress, since the guest may then reuse the memory.
class GuestWritePermit {
 public:
  explicit GuestWritePermit(std::shared_ptr<const GuestMemory> memory);
  GuestWritePermit(const GuestWritePermit&) = delete;
  GuestWritePermit& operator=(const GuestWritePermit&) = delete;
  ~GuestWritePermit();

  // The read's first byte belongs at `offset` of `destination`.
  std::shared_ptr<ReadSink> create_sink(const ScatterList& destination, uint64_t offset) const;

 private:
  struct State {
    // The alignment separates these from the reference count, which the queue's thread changes.
    alignas(64) std::atomic<bool> is_revoked = false;
    std::shared_mutex mutex;
    std::shared_ptr<const GuestMemory> memory;  // Guarded by `mutex`. Null once revoked.
  };
  class Sink;

  std::shared_ptr<State> state_ = std::make_shared<State>();
};

}  // namespace steadydisk::vhost_user
