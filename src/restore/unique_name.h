#pragma once

#include <fmt/format.h>

#include <set>
#include <string>

namespace steadydisk {

// Returns "recovered-NUMBER", with a suffix if `names` has that, and adds it to `names`.
inline std::string add_recovered_name(std::set<std::string>& names, uint64_t number) {
  std::string name = fmt::format("recovered-{}", number);
  for (int suffix = 2; !names.insert(name).second; ++suffix) {
    name = fmt::format("recovered-{}-{}", number, suffix);
  }
  return name;
}

}  // namespace steadydisk
