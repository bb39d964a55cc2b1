#include "base/rare_path.h"

namespace steadydisk {

std::map<std::string_view, std::atomic<uint64_t>>& get_rare_path_counters() {
  static std::map<std::string_view, std::atomic<uint64_t>> counters;
  return counters;
}

}  // namespace steadydisk
