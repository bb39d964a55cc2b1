#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

namespace steadydisk {

// Maps each word of a bitmap to a set of up to eight classes, and finds the first word of a class.
// It is a tree whose inner nodes hold the union of their 64 children: five levels for 16 TiB.
class RunClassIndex {
 public:
  using ClassSet = uint8_t;  // Bit n is class n.

  // All sets start empty.
  explicit RunClassIndex(size_t word_count);

  // The union over all words.
  ClassSet get_classes() const { return levels_.back().front(); }
  void set_classes(size_t word, ClassSet classes);
  // Like set_classes(), but several threads may call it for different words. Nothing else may run
  // until rebuild_tree() has.
  void set_leaf(size_t word, ClassSet classes) { levels_.front()[word] = classes; }
  void rebuild_tree();
  // `run_class` is in get_classes().
  size_t find_first_word(int run_class) const;

 private:
  std::vector<std::vector<ClassSet>> levels_;  // From the words to the root.
};

}  // namespace steadydisk
