#pragma once

#include <string>
#include <vector>

#include "io/state_file.h"
#include "uring/uring_event_loop.h"
#include "uring/worker_pool.h"

namespace steadydisk {

// A StateFile with mode 0600, replaced by rename on a thread of its own.
// Saves that wait for the same earlier save are merged. The parent directory must exist.
class AtomicStateFile final : public StateFile {
 public:
  AtomicStateFile(UringEventLoop& loop, std::string path) : loop_(loop), path_(std::move(path)) {}

  Result<std::string> load() override;
  void save_parts(Parts contents, Callback<Result<>> on_done) override;

 private:
  void start_save();
  void finish_save(const Result<>& result);

  UringEventLoop& loop_;
  std::string path_;
  Parts queued_contents_;
  std::vector<Callback<Result<>>> queued_callbacks_;
  std::vector<Callback<Result<>>> running_callbacks_;
  Lifetime lifetime_;
  WorkerPool writer_{"state_file", /*thread_count=*/1};
};

}  // namespace steadydisk
