#include "bench/load/write_log.h"

#include <fcntl.h>
#include <sys/mman.h>

#include <atomic>
#include <cerrno>
#include <cstring>

#include "base/check.h"

namespace steadydisk::bench {

Result<std::unique_ptr<WriteLog>> WriteLog::open_file(const std::filesystem::path& path,
                                                      const Header& initial_header) {
  FileDescriptor file(open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600));
  if (!file.is_valid()) {
    return make_system_error(errno, "open", path.string());
  }
  if (lseek(file.get(), 0, SEEK_END) == 0) {
    if (Result<> result = write_bytes(file, path, std::as_bytes(std::span(&initial_header, 1)));
        !result) {
      return tl::unexpected(result.error());
    }
  }
  const size_t file_bytes = lseek(file.get(), 0, SEEK_END);
  void* address = mmap(nullptr, file_bytes, PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), 0);
  if (address == MAP_FAILED) {
    return make_system_error(errno, "map", path.string());
  }
  auto log = std::make_unique<WriteLog>(std::move(file), static_cast<Header*>(address), file_bytes);
  const Header& header = log->get_header();
  if (file_bytes < sizeof(Header) ||
      header.record_count > (file_bytes - sizeof(Header)) / sizeof(Record) ||
      header.size_bytes != initial_header.size_bytes ||
      header.unit_bytes != initial_header.unit_bytes) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{} is not the write log of a disk with size_bytes={} and unit_bytes={}",
                      path.string(), initial_header.size_bytes, initial_header.unit_bytes);
  }
  return log;
}

WriteLog::~WriteLog() { munmap(header_, mapped_bytes_); }

void WriteLog::append_record(const Record& record) {
  if (sizeof(Header) + (header_->record_count + 1) * sizeof(Record) > mapped_bytes_) {
    constexpr size_t kGrowthBytes = 1 << 20;
    const int error_number = posix_fallocate(file_.get(), mapped_bytes_, kGrowthBytes);
    STEADYDISK_CHECK(error_number == 0, "cannot extend a write log: {}",
                     std::strerror(error_number));
    void* address = mremap(header_, mapped_bytes_, mapped_bytes_ + kGrowthBytes, MREMAP_MAYMOVE);
    STEADYDISK_CHECK(address != MAP_FAILED, "mremap: {}", std::strerror(errno));
    header_ = static_cast<Header*>(address);
    mapped_bytes_ += kGrowthBytes;
  }
  get_slots()[header_->record_count] = record;
  // A killed process must not leave a count that includes a partial record.
  std::atomic_signal_fence(std::memory_order_release);
  ++header_->record_count;
}

}  // namespace steadydisk::bench
