#pragma once

#include <algorithm>
#include <bit>
#include <initializer_list>

#include "base/random.h"

namespace steadydisk::sim {

// Uniform in [minimum, maximum].
inline uint64_t draw_between(Random& random, uint64_t minimum, uint64_t maximum) {
  return minimum + random.draw_below(maximum - minimum + 1);
}

// `items` must not be empty.
template <typename Range>
auto& draw_element(Random& random, Range& items) {
  return *std::next(std::begin(items), random.draw_below(std::size(items)));
}

template <typename T>
T draw_one_of(Random& random, std::initializer_list<T> values) {
  return draw_element(random, values);
}

// Each power of two between `minimum` and `maximum` is about equally likely.
inline Duration draw_log_uniform(Random& random, Duration minimum, Duration maximum) {
  const Duration lower =
      minimum * (1 << random.draw_below(std::bit_width<uint64_t>(maximum / minimum)));
  return random.draw_duration(lower, std::min(2 * lower, maximum));
}

}  // namespace steadydisk::sim
