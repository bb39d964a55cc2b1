#pragma once

#include <span>
#include <string>
#include <vector>

#include "repository/block_source.h"
#include "repository/lineage.h"

namespace steadydisk::repository {

// Merges consecutive layers of a backup. It returns only verified data, and omits the blocks that
// no layer contains. It holds one pack index and one read window for each layer.
class LayerReader final : public BlockSource {
 public:
  // `layers` are from the complete manifest of `job_number`. They and `lineage` must outlive it.
  LayerReader(const Lineage& lineage, uint64_t job_number, std::span<const Layer> layers,
              Interval blocks);

  Result<std::optional<BlockRun>> read_run() override;

  // The first range of data blocks in `blocks`, if any. It reads only indexes.
  Result<std::optional<Interval>> find_data(Interval blocks);
  // The size of all those ranges.
  Result<uint64_t> count_data_bytes(Interval blocks);

 private:
  struct Cursor {
    const Layer* layer = nullptr;
    const PackReference* pack = nullptr;  // The source of `index` and `window`.
    PackIndex index;
    Interval window_blocks;  // Indexes into the pack's data blocks.
    std::string window;
  };
  // Blocks that come from one extent, or from no layer.
  struct Segment {
    Interval blocks;
    Cursor* cursor = nullptr;
    const PackExtent* extent = nullptr;
  };

  // Returns a nonempty prefix of `blocks`.
  Result<Segment> find_segment(Interval blocks);
  Result<> load_index(Cursor& cursor, const PackReference& pack);
  // Returns a nonempty prefix of `segment`.
  Result<BlockRun> read_data(const Segment& segment);
  Result<std::string> read_pack(const PackReference& pack, Interval bytes);

  const Lineage& lineage_;
  uint64_t job_number_;
  std::vector<Cursor> cursors_;  // Newest layer first.
  Interval remaining_blocks_;
};

}  // namespace steadydisk::repository
