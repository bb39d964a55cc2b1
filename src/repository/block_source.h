#pragma once

#include <absl/functional/function_ref.h>

#include <optional>
#include <string_view>

#include "base/interval_set.h"
#include "base/result.h"

namespace steadydisk::repository {

struct BlockRun {
  Interval blocks;  // Of the volume. Not empty.
  // Whole blocks, or empty if they are zeros. A partial last block of the volume is padded.
  std::string_view data;
};

// Ascending, disjoint runs of blocks.
class BlockSource {
 public:
  virtual ~BlockSource() = default;

  // Blocks. None at the end. The run's data is valid until the next call.
  virtual Result<std::optional<BlockRun>> read_run() = 0;
};

using RunConsumer = absl::FunctionRef<Result<>(const BlockRun&)>;
// Passes ascending, disjoint runs to its argument, up to the first error.
using RunProducer = absl::FunctionRef<Result<>(RunConsumer)>;

// Calls `consume_run` with each run, up to the first error.
inline Result<> consume_runs(BlockSource& source, RunConsumer consume_run) {
  while (true) {
    const Result<std::optional<BlockRun>> run = source.read_run();
    if (!run) {
      return tl::unexpected(run.error());
    }
    if (!*run) {
      return {};
    }
    if (Result<> result = consume_run(**run); !result) {
      return result;
    }
  }
}

}  // namespace steadydisk::repository
