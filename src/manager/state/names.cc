#include "manager/state/names.h"

#include <absl/strings/ascii.h>

#include <algorithm>

namespace steadydisk {

Result<> validate_name(std::string_view kind, std::string_view name) {
  constexpr size_t kMaxNameLength = 128;
  const auto is_allowed = [](char character) {
    return absl::ascii_isalnum(character) || character == '.' || character == '_' ||
           character == '-';
  };
  if (name.empty() || name.size() > kMaxNameLength || name.front() == '-' || name.front() == '.' ||
      !std::ranges::all_of(name, is_allowed)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "invalid {} name '{}': a name has 1 to {} letters, digits, '.', '_' or '-', "
                      "and does not start with '-' or '.'",
                      kind, name, kMaxNameLength);
  }
  return {};
}

Result<> validate_name_list(std::vector<std::string> names) {
  if (names.empty()) {
    return make_error(ErrorCode::kInvalidArgument, "the request has no name");
  }
  std::ranges::sort(names);
  if (const auto duplicate = std::ranges::adjacent_find(names); duplicate != names.end()) {
    return make_error(ErrorCode::kInvalidArgument, "the request names '{}' twice", *duplicate);
  }
  return {};
}

std::string format_name_list(const std::vector<std::string>& names, size_t limit) {
  const size_t count = std::min(limit, names.size());
  std::string text = fmt::format("{}", fmt::join(names.data(), names.data() + count, ", "));
  if (count < names.size()) {
    text += fmt::format(" and {} more", names.size() - count);
  }
  return text;
}

}  // namespace steadydisk
