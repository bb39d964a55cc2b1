#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <memory>
#include <span>

#include "base/result.h"
#include "posix/descriptor.h"

namespace steadydisk::bench {

// Numbers one disk's writes in the order of issue, from 1.
using Version = uint32_t;
using WallTime = std::chrono::system_clock::time_point;

// One disk's acknowledged writes, from which another process can verify the disk. The file is
// mapped into memory, so it survives SIGKILL at any time, but not a loss of the page cache.
class WriteLog {
 public:
  struct Header {
    uint64_t disk_key = 0;
    uint64_t size_bytes = 0;
    uint32_t unit_bytes = 0;
    Version last_issued_version = 0;
    uint64_t record_count = 0;
  };
  struct Record {
    WallTime acknowledgement_time;
    Version version = 0;
    Version last_issued_version = 0;
    uint64_t offset = 0;
    uint64_t size_bytes = 0;
  };

  // Creates a missing file with `initial_header`. An existing one must have the same size_bytes and
  // unit_bytes.
  static Result<std::unique_ptr<WriteLog>> open_file(const std::filesystem::path& path,
                                                     const Header& initial_header);
  WriteLog(FileDescriptor file, Header* header, size_t mapped_bytes)
      : file_(std::move(file)), header_(header), mapped_bytes_(mapped_bytes) {}
  WriteLog(const WriteLog&) = delete;
  WriteLog& operator=(const WriteLog&) = delete;
  ~WriteLog();

  const Header& get_header() const { return *header_; }
  // In the order of acknowledgement.
  std::span<const Record> get_records() const { return {get_slots(), header_->record_count}; }

  // Call it before the write is sent.
  void record_issue(Version version) { header_->last_issued_version = version; }
  void append_record(const Record& record);

 private:
  Record* get_slots() const { return reinterpret_cast<Record*>(header_ + 1); }

  FileDescriptor file_;
  Header* header_;
  size_t mapped_bytes_;
};

}  // namespace steadydisk::bench
