#pragma once

#include <condition_variable>
#include <filesystem>
#include <memory>
#include <mutex>
#include <thread>
#include <vector>

#include "access/audit_log.h"
#include "io/throttled_warning.h"
#include "uring/uring_event_loop.h"

namespace steadydisk {

// Appends one line of JSON for each record, on a thread of its own. It opens the file for each
// batch, so the file can be rotated by renaming. Destroying it writes the queued records.
class FileAuditLog final : public AuditLog {
 public:
  // An empty `path` writes to standard error, without syncing. `loop` must outlive the log.
  static Result<std::unique_ptr<FileAuditLog>> open_log(UringEventLoop& loop,
                                                        const std::filesystem::path& path);

  void append_record(AuditRecord record, Callback<Result<>> on_done) override;

 private:
  struct Entry {
    std::chrono::system_clock::time_point time;
    AuditRecord record;
    Callback<Result<>> on_done;
  };

  FileAuditLog(UringEventLoop& loop, std::filesystem::path path);
  void write_batches(const std::stop_token& stop_token);
  void complete_entries(std::vector<Entry> entries, const Result<>& result);

  UringEventLoop& loop_;
  std::filesystem::path path_;
  ThrottledWarning warning_;
  std::mutex mutex_;
  std::condition_variable_any condition_;
  std::vector<Entry> queue_;
  Lifetime lifetime_;
  std::jthread thread_;
};

}  // namespace steadydisk
