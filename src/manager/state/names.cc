#include "manager/state/names.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <set>

#include "base/tenant_name.h"

namespace steadydisk {
namespace {

constexpr size_t kMaxNameLength = 128;

}  // namespace

Result<> validate_name(std::string_view kind, std::string_view name) {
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

Result<> validate_owned_name(std::string_view kind, std::string_view name) {
  const std::string_view tenant = get_tenant(name);
  if (!tenant.empty() && name.size() <= kMaxNameLength && validate_name(kind, tenant) &&
      validate_name(kind, name.substr(tenant.size() + 1))) {
    return {};
  }
  return validate_name(kind, name);
}

Result<> validate_group_tenant(std::string_view volume, std::string_view consistency_group) {
  if (!consistency_group.empty() && get_tenant(volume) != get_tenant(consistency_group)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "invalid consistency group name '{}': it and volume '{}' must have the same "
                      "tenant, as TENANT/NAME, or none",
                      consistency_group, volume);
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
  // The shards of a node repeat its name.
  std::set<std::string_view> distinct_names;
  std::vector<std::string_view> shown_names;
  for (const std::string& name : names) {
    if (distinct_names.insert(name).second && shown_names.size() < limit) {
      shown_names.push_back(name);
    }
  }
  std::string text = fmt::format("{}", fmt::join(shown_names, ", "));
  if (shown_names.size() < distinct_names.size()) {
    text += fmt::format(" and {} more", distinct_names.size() - shown_names.size());
  }
  return text;
}

}  // namespace steadydisk
