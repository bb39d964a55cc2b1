#include "repository/compaction.h"

namespace steadydisk::repository {
namespace {

// A layer other than the first is merged once the newer ones have this many times its blocks.
constexpr uint64_t kMergeRatio = 3;

// A zero block counts, because it makes a data block of an older layer dead.
uint64_t count_blocks(const Layer& layer) {
  uint64_t block_count = 0;
  for (const PackReference& pack : layer) {
    block_count += pack.data_block_count + pack.zero_block_count;
  }
  return block_count;
}

}  // namespace

size_t count_inherited_layers(std::span<const Layer> layers) {
  // The merged layer and the backup's own layer must fit.
  size_t inherited_count = layers.size() < kMaxLayerCount ? layers.size() : kMaxLayerCount - 2;
  uint64_t newer_block_count = 0;
  for (size_t index = layers.size(); index-- > 0;) {
    const uint64_t block_count = count_blocks(layers[index]);
    if (newer_block_count >= block_count * (index == 0 ? 1 : kMergeRatio)) {
      inherited_count = std::min(inherited_count, index);
    }
    newer_block_count += block_count;
  }
  return inherited_count;
}

}  // namespace steadydisk::repository
