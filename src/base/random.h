#pragma once

#include <cstdint>
#include <random>

#include "base/time.h"

namespace steadydisk {

// The only source of randomness for protocol and storage code. A daemon seeds it from the
// operating system, and the simulator from the run's seed.
class Random {
 public:
  explicit Random(uint64_t seed) : engine_(seed) {}

  uint64_t draw_bits() { return engine_(); }
  // Uniform in [0, bound). `bound` must be positive.
  uint64_t draw_below(uint64_t bound) { return engine_() % bound; }
  bool draw_chance(double probability) {
    return static_cast<double>(engine_() >> 11) * 0x1p-53 < probability;
  }
  // Uniform in [minimum, maximum].
  Duration draw_duration(Duration minimum, Duration maximum) {
    return minimum + Duration(draw_below((maximum - minimum).count() + 1));
  }
  // For the distributions of <random>.
  std::mt19937_64& get_engine() { return engine_; }

 private:
  std::mt19937_64 engine_;
};

}  // namespace steadydisk
