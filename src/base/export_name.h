#pragma once

#include <optional>
#include <string>
#include <string_view>

namespace steadydisk {

// "VOLUME" or "VOLUME@SNAPSHOT". Authorization and opening must split a name alike.
struct ExportName {
  std::string volume;
  std::optional<std::string> snapshot;
};

inline ExportName split_export_name(std::string_view name) {
  const size_t separator = name.find('@');
  if (separator == std::string_view::npos) {
    return {std::string(name)};
  }
  return {std::string(name.substr(0, separator)), std::string(name.substr(separator + 1))};
}

}  // namespace steadydisk
