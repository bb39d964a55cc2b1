#include "repository/format/object_name.h"

#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include <array>

namespace steadydisk::repository {

bool is_valid_identifier(std::string_view identifier) {
  return !identifier.empty() && identifier.size() <= 64 &&
         identifier.find_first_not_of("abcdefghijklmnopqrstuvwxyz0123456789_-") ==
             std::string_view::npos;
}

std::string format_job_id(const JobId& id) { return fmt::format("{}/{}", id.lineage, id.number); }

// The padding makes the order of the keys that of the job numbers.
std::string format_object_key(const ObjectName& name) {
  constexpr std::array kExtensions{"manifest", "pack", "tombstone"};
  return fmt::format("{}{}/{:020}-{}.{}{}", kLineagePrefix, name.job.lineage, name.job.number,
                     name.index, kExtensions.at(static_cast<size_t>(name.kind)),
                     name.is_partial ? ".partial" : "");
}

std::optional<ObjectName> parse_object_key(std::string_view key) {
  std::string_view remainder = key;
  const auto take_field = [&](char delimiter) {
    std::string field(remainder.substr(0, remainder.find(delimiter)));
    remainder.remove_prefix(std::min(field.size() + 1, remainder.size()));
    return field;
  };
  take_field('/');
  ObjectName name{.job = {take_field('/')}, .is_partial = key.ends_with(".partial")};
  if (!absl::SimpleAtoi(take_field('-'), &name.job.number) ||
      !absl::SimpleAtoi(take_field('.'), &name.index) || !name.job.is_valid()) {
    return std::nullopt;
  }
  name.kind = remainder.starts_with("pack")        ? ObjectKind::kPack
              : remainder.starts_with("tombstone") ? ObjectKind::kTombstone
                                                   : ObjectKind::kManifest;
  if (format_object_key(name) != key || (name.kind == ObjectKind::kManifest && name.index != 0)) {
    return std::nullopt;
  }
  return name;
}

std::string format_group_commit_key(std::string_view commit_id) {
  return fmt::format("{}{}", kGroupCommitPrefix, commit_id);
}

}  // namespace steadydisk::repository
