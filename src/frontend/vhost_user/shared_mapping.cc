#include "frontend/vhost_user/shared_mapping.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include <algorithm>
#include <cerrno>
#include <csignal>
#include <map>
#include <mutex>

namespace steadydisk::vhost_user {
namespace {

// The kernel holds the address space's lock during each step, and the event loops need that lock.
constexpr size_t kUnmapStepBytes = 8 << 20;

// The mappings whose SIGBUS is survivable. The handler may lock the mutex, because the signal is
// synchronous and no holder of the mutex accesses a mapping.
class MappingRegistry {
 public:
  struct Entry {
    size_t size_bytes;
    std::shared_ptr<std::atomic<bool>> has_fault;
  };

  static MappingRegistry& get_instance() {
    static auto* registry = new MappingRegistry();
    return *registry;
  }
  void add_mapping(std::byte* start, Entry entry) {
    const std::lock_guard lock(mutex_);
    mapped_bytes_ += entry.size_bytes;
    entries_.emplace(start, std::move(entry));
  }
  void remove_mapping(std::byte* start) {
    const std::lock_guard lock(mutex_);
    mapped_bytes_ -= entries_.extract(start).mapped().size_bytes;
  }
  bool has_capacity(size_t size_bytes) {
    const std::lock_guard lock(mutex_);
    return entries_.size() < MemoryMapper::kMaxProcessMappingCount &&
           mapped_bytes_ + size_bytes <= MemoryMapper::kMaxProcessBytes;
  }

 private:
  MappingRegistry() {
    struct sigaction action {};
    action.sa_sigaction = handle_signal;
    action.sa_flags = SA_SIGINFO;
    sigaction(SIGBUS, &action, &previous_action_);
  }

  static void handle_signal(int signal_number, siginfo_t* info, void* /*context*/) {
    MappingRegistry& registry = get_instance();
    const bool is_from_kernel = info->si_code > 0;
    if (!is_from_kernel || !registry.replace_mapping(static_cast<std::byte*>(info->si_addr))) {
      sigaction(signal_number, &registry.previous_action_, nullptr);
      raise(signal_number);
    }
  }

  bool replace_mapping(std::byte* address) {
    const std::lock_guard lock(mutex_);
    const auto next = entries_.upper_bound(address);
    if (next == entries_.begin()) {
      return false;
    }
    const auto& [start, entry] = *std::prev(next);
    if (address >= start + entry.size_bytes) {
      return false;
    }
    *entry.has_fault = true;
    return mmap(start, entry.size_bytes, PROT_READ | PROT_WRITE,
                MAP_FIXED | MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0) != MAP_FAILED;
  }

  struct sigaction previous_action_ {};
  std::mutex mutex_;
  std::map<std::byte*, Entry> entries_;
  uint64_t mapped_bytes_ = 0;
};

struct OwnedMapping : SharedMapping {
  ~OwnedMapping() {
    MappingRegistry::get_instance().remove_mapping(pages.data());
    const size_t step_bytes = std::max(page_bytes, kUnmapStepBytes);
    for (size_t offset = 0; offset < pages.size(); offset += step_bytes) {
      munmap(pages.data() + offset, std::min(step_bytes, pages.size() - offset));
    }
  }

  std::span<std::byte> pages;
  size_t page_bytes = 0;
};

}  // namespace

Result<MappingPointer> MemoryMapper::map_file(FileDescriptor file, FileRange range) const {
  struct stat status {};
  // Only files of tmpfs and hugetlbfs have seals.
  if (fcntl(file.get(), F_GET_SEALS) < 0 || fstat(file.get(), &status) != 0) {
    return make_error(ErrorCode::kInvalidArgument,
                      "shared memory is not a memfd, nor a file of tmpfs or hugetlbfs: use "
                      "memory-backend-memfd, or <source type='memfd'/> in <memoryBacking>");
  }
  const auto file_bytes = static_cast<uint64_t>(status.st_size);
  if (range.size_bytes == 0 || range.offset > file_bytes ||
      range.size_bytes > file_bytes - range.offset) {
    return make_error(ErrorCode::kInvalidArgument,
                      "offset={} size_bytes={} is not a range of a memory file of {} bytes",
                      range.offset, range.size_bytes, file_bytes);
  }
  const auto page_bytes = static_cast<size_t>(status.st_blksize);
  const size_t skipped_bytes = range.offset % page_bytes;
  const size_t mapped_bytes =
      (skipped_bytes + range.size_bytes + page_bytes - 1) / page_bytes * page_bytes;
  if (!MappingRegistry::get_instance().has_capacity(mapped_bytes)) {
    return make_error(ErrorCode::kUnavailable,
                      "with size_bytes={}, all guests' memory exceeds {} bytes or {} mappings",
                      range.size_bytes, kMaxProcessBytes, kMaxProcessMappingCount);
  }
  void* start = mmap(nullptr, mapped_bytes, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_NORESERVE,
                     file.get(), static_cast<off_t>(range.offset - skipped_bytes));
  if (start == MAP_FAILED) {
    return make_system_error(errno, "map", "a memory file");
  }
  madvise(start, mapped_bytes, MADV_DONTDUMP);

  auto mapping = std::make_unique<OwnedMapping>();
  mapping->file = std::move(file);
  mapping->pages = {static_cast<std::byte*>(start), mapped_bytes};
  mapping->file_offset = range.offset;
  mapping->page_bytes = page_bytes;
  mapping->bytes = mapping->pages.subspan(skipped_bytes, range.size_bytes);
  MappingRegistry::get_instance().add_mapping(mapping->pages.data(), {mapped_bytes, has_fault_});
  return MappingPointer(mapping.release(), [workers = workers_, backlog = backlog_,
                                            mapped_bytes](OwnedMapping* unused) {
    std::unique_ptr<OwnedMapping> owner(unused);
    if (workers != nullptr) {
      backlog->size_bytes += mapped_bytes;
      ++backlog->mapping_count;
      workers->submit_job(
          [owner = std::move(owner), backlog, mapped_bytes]() mutable {
            owner.reset();
            backlog->size_bytes -= mapped_bytes;
            --backlog->mapping_count;
          },
          /*is_urgent=*/false);
    }
  });
}

bool MemoryMapper::has_unmap_backlog() const {
  constexpr size_t kShareCount = 256;
  return backlog_->size_bytes > kMaxProcessBytes / kShareCount ||
         backlog_->mapping_count > kMaxProcessMappingCount / kShareCount;
}

Result<MappingPointer> MemoryMapper::create_mapping(const char* name, size_t size_bytes) const {
  FileDescriptor file(memfd_create(name, MFD_CLOEXEC | MFD_ALLOW_SEALING));
  if (!file.is_valid() || ftruncate(file.get(), static_cast<off_t>(size_bytes)) != 0 ||
      fcntl(file.get(), F_ADD_SEALS, F_SEAL_GROW | F_SEAL_SHRINK | F_SEAL_SEAL) != 0) {
    return make_system_error(errno, "create the memory file", name);
  }
  return map_file(std::move(file), {.size_bytes = size_bytes});
}

}  // namespace steadydisk::vhost_user
