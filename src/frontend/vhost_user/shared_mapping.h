#pragma once

#include <atomic>
#include <memory>
#include <span>

#include "frontend/vhost_user/protocol.h"
#include "posix/descriptor.h"
#include "uring/worker_pool.h"

namespace steadydisk::vhost_user {

// Part of a memory file that another process can change or truncate at any time.
struct SharedMapping {
  FileDescriptor file;
  std::span<std::byte> bytes;
  uint64_t file_offset = 0;
};
using MappingPointer = std::shared_ptr<const SharedMapping>;

// Maps the memory files of one connection. An access that would raise SIGBUS instead replaces its
// mapping with private zero pages, so check has_fault() before acting on what was read or written.
// Copies share that flag, and may be used on any thread.
class MemoryMapper {
 public:
  // Half of the addresses and of the default vm.max_map_count, for all mappers together.
  static constexpr uint64_t kMaxProcessBytes = uint64_t{64} << 40;
  static constexpr size_t kMaxProcessMappingCount = 32768;

  // Unmapping a large guest takes seconds, so it runs on `workers`, which must outlive the
  // mappings. With null, the last owner unmaps.
  explicit MemoryMapper(WorkerPool* workers = nullptr) : workers_(workers) {}

  // Refuses a file outside tmpfs and hugetlbfs, whose page faults could wait for a disk.
  Result<MappingPointer> map_file(FileDescriptor file, FileRange range) const;
  // Zeroed memory in a new file, whose size is sealed.
  Result<MappingPointer> create_mapping(const char* name, size_t size_bytes) const;

  // True while so many of its mappings await the workers that it should map no more.
  bool has_unmap_backlog() const;
  bool has_fault() const {
    std::atomic_signal_fence(std::memory_order_seq_cst);
    return *has_fault_;
  }

 private:
  struct Backlog {
    std::atomic<uint64_t> size_bytes = 0;
    std::atomic<size_t> mapping_count = 0;
  };

  WorkerPool* workers_;
  std::shared_ptr<Backlog> backlog_ = std::make_shared<Backlog>();
  std::shared_ptr<std::atomic<bool>> has_fault_ = std::make_shared<std::atomic<bool>>();
};

// Each is one access to an aligned field of shared memory, so a checked value is never reloaded.
template <typename T>
T load_shared(std::byte* address) {
  return std::atomic_ref(*reinterpret_cast<T*>(address)).load(std::memory_order_acquire);
}
template <typename T>
void store_shared(std::byte* address, std::type_identity_t<T> value) {
  std::atomic_ref(*reinterpret_cast<T*>(address)).store(value, std::memory_order_release);
}

}  // namespace steadydisk::vhost_user
