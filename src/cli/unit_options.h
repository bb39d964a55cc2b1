#pragma once

#include <CLI/CLI.hpp>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <string>
#include <vector>

#include "config/units.h"

// Options whose values have a unit. A value that does not parse is a usage error.
namespace steadydisk {

template <typename Value>
Value get_option_value(const std::string& option_name, Result<Value> parsed) {
  if (!parsed) {
    throw CLI::ValidationError(option_name, parsed.error().message);
  }
  return *parsed;
}

// `variable` is a uint64_t, or an optional one.
template <typename Variable>
CLI::Option* add_size_option(CLI::App& command, const std::string& name, Variable& variable,
                             const std::string& description,
                             decltype(&parse_size) parse_text = parse_size) {
  const auto assign_value = [name, &variable, parse_text](const std::string& text) {
    const uint64_t size_bytes = get_option_value(name, parse_text(text));
    // Other storage tools read a bare number as MiB or GiB.
    if (text == fmt::to_string(size_bytes) && size_bytes > 0 && size_bytes < (1 << 20)) {
      fmt::print(stderr, "note: {} {} has no unit, so it means {}\n", name, text,
                 format_size(size_bytes));
    }
    variable = size_bytes;
  };
  return command.add_option_function<std::string>(name, assign_value, description)
      ->type_name("SIZE");
}

// Turns a count with a unit, such as "5k", into digits.
inline CLI::Validator make_count_transformer() {
  return {[](std::string& text) {
            const Result<uint64_t> count = parse_count(text);
            text = count ? fmt::to_string(*count) : text;
            return count ? std::string() : count.error().message;
          },
          ""};
}

// For a duration that can be months long. Durations ignore case, but in systemd's timers "M" is a
// month.
inline std::string check_interval_unit(const std::string& interval) {
  const std::vector<std::string> units =
      absl::StrSplit(interval, absl::ByAnyChar("0123456789. \t"));
  return std::ranges::count(units, "M") > 0
             ? fmt::format("ambiguous interval \"{}\": write minutes as m, and a month as 30d",
                           interval)
             : "";
}

inline CLI::Option* add_duration_option(CLI::App& command, const std::string& name,
                                        Duration& variable, const std::string& description) {
  const auto assign_value = [name, &variable](const std::string& text) {
    variable = get_option_value(name, parse_duration(text));
  };
  return command.add_option_function<std::string>(name, assign_value, description)
      ->type_name("DURATION");
}

}  // namespace steadydisk
