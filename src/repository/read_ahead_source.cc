#include "repository/read_ahead_source.h"

#include <algorithm>
#include <utility>

#include "group/types.h"

namespace steadydisk::repository {
namespace {

constexpr size_t kBatchBytes = 4 << 20;
constexpr size_t kMaxBatchRunCount = 4096;

}  // namespace

ReadAheadSource::ReadAheadSource(BlockSource& source) : source_(source) { start_read({}); }

// It reuses the memory of `batch`.
void ReadAheadSource::start_read(Batch batch) {
  next_batch_ = std::async([&source = source_, batch = std::move(batch)]() mutable {
    batch.runs.clear();
    batch.data.clear();
    while (batch.data.size() < kBatchBytes && batch.runs.size() < kMaxBatchRunCount) {
      const Result<std::optional<BlockRun>> run = source.read_run();
      if (!run || !*run) {
        batch.end = run.map([](const auto&) {});
        break;
      }
      batch.runs.push_back({(*run)->blocks, !(*run)->data.empty()});
      batch.data += (*run)->data;
    }
    return std::move(batch);
  });
}

Result<std::optional<BlockRun>> ReadAheadSource::read_run() {
  while (run_index_ == batch_.runs.size()) {
    if (batch_.end) {
      return batch_.end->map([] { return std::optional<BlockRun>(); });
    }
    Batch consumed = std::exchange(batch_, next_batch_.get());
    run_index_ = data_offset_ = 0;
    if (!batch_.end) {
      start_read(std::move(consumed));
    }
  }
  Batch::Run& rest = batch_.runs[run_index_];
  BlockRun run{rest.blocks};
  if (rest.has_data) {
    run.blocks.end = std::min(run.blocks.end, run.blocks.begin + kMaxRunBlockCount);
    run.data = std::string_view(batch_.data)
                   .substr(data_offset_, (run.blocks.end - run.blocks.begin) * kBlockSize);
    data_offset_ += run.data.size();
  }
  rest.blocks.begin = run.blocks.end;
  run_index_ += rest.blocks.begin == rest.blocks.end ? 1 : 0;
  return run;
}

}  // namespace steadydisk::repository
