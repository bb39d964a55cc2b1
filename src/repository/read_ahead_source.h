#pragma once

#include <future>
#include <string>
#include <vector>

#include "repository/block_source.h"

namespace steadydisk::repository {

// Reads the next few MiB of `source` on another thread while the caller consumes the previous ones.
// Nothing else may use `source` or its store until this has been destroyed, which blocks.
class ReadAheadSource final : public BlockSource {
 public:
  // Longer runs of data are split.
  static constexpr uint64_t kMaxRunBlockCount = 256;

  explicit ReadAheadSource(BlockSource& source);

  Result<std::optional<BlockRun>> read_run() override;

 private:
  struct Batch {
    struct Run {
      Interval blocks;
      bool has_data = false;
    };

    std::vector<Run> runs;
    std::string data;
    std::optional<Result<>> end;  // Why `source` has no run after these.
  };

  void start_read(Batch batch);

  BlockSource& source_;
  Batch batch_;
  size_t run_index_ = 0;
  size_t data_offset_ = 0;
  std::future<Batch> next_batch_;
};

}  // namespace steadydisk::repository
