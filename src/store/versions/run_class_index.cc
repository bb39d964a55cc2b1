#include "store/versions/run_class_index.h"

#include <functional>
#include <numeric>
#include <utility>

namespace steadydisk {
namespace {

constexpr size_t kChildCount = 64;

}  // namespace

RunClassIndex::RunClassIndex(size_t word_count) {
  size_t node_count = word_count;
  do {
    node_count = (node_count + kChildCount - 1) / kChildCount;
    levels_.emplace_back(node_count * kChildCount);
  } while (node_count > 1);
  levels_.emplace_back(1);
}

void RunClassIndex::set_classes(size_t word, ClassSet classes) {
  size_t node = word;
  for (size_t level = 0; levels_[level][node] != classes; ++level) {
    const ClassSet removed_classes = std::exchange(levels_[level][node], classes) & ~classes;
    if (level + 1 == levels_.size()) {
      return;
    }
    node /= kChildCount;
    const ClassSet* children = &levels_[level][node * kChildCount];
    classes = removed_classes == 0
                  ? classes | levels_[level + 1][node]
                  : std::accumulate(children, children + kChildCount, ClassSet{0}, std::bit_or());
  }
}

void RunClassIndex::rebuild_tree() {
  for (size_t level = 0; level + 1 < levels_.size(); ++level) {
    for (size_t node = 0; node * kChildCount < levels_[level].size(); ++node) {
      const ClassSet* children = &levels_[level][node * kChildCount];
      levels_[level + 1][node] =
          std::accumulate(children, children + kChildCount, ClassSet{0}, std::bit_or());
    }
  }
}

size_t RunClassIndex::find_first_word(int run_class) const {
  size_t node = 0;
  for (auto level = levels_.rbegin() + 1; level != levels_.rend(); ++level) {
    node *= kChildCount;
    while (((*level)[node] >> run_class & 1) == 0) {
      ++node;
    }
  }
  return node;
}

}  // namespace steadydisk
