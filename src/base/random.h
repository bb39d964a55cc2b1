#pragma once

#include <cstdint>
#include <map>
#include <random>
#include <string_view>

#include "base/time.h"

namespace steadydisk {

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

// The FNV-1a hash of a string literal.
struct ComponentName {
  consteval ComponentName(const char* name) {
    for (const char character : std::string_view(name)) {
      hash = (hash ^ static_cast<uint8_t>(character)) * 0x100000001b3;
    }
  }

  uint64_t hash = 0xcbf29ce484222325;
};

// The only source of randomness for protocol and storage code. A daemon seeds it from the
// operating system, and the simulator from the run's seed. Each component's sequence depends only
// on that seed and on its name, so a new draw in one component changes no other's values.
class RandomSource {
 public:
  explicit RandomSource(uint64_t seed) : seed_(seed) {}

  // The reference is valid for the lifetime of this object.
  Random& get_generator(ComponentName component) {
    return generators_.try_emplace(component.hash, seed_ ^ component.hash).first->second;
  }

 private:
  uint64_t seed_;
  std::map<uint64_t, Random> generators_;
};

}  // namespace steadydisk
