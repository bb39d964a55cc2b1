#include "control/export_marks.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/functional/function_ref.h>

#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string_view>
#include <utility>

#include "base/checksum.h"
#include "base/export_name.h"

namespace steadydisk {
namespace {

// A gateway's catalog record must fit into a transaction.
constexpr size_t kMaxMarkBytes = 192 << 10;
// The latest marks are not compacted, so that their gateway can still clear them.
constexpr int kUncompactedMarkCount = 256;
constexpr size_t kMaxCompactedNameCount = 1024;  // Of one volume.

bool erase_marks(proto::ExportMarks& marks,
                 absl::FunctionRef<bool(const proto::ExportMark&)> is_selected) {
  auto& list = *marks.mutable_marks();
  const int previous_count = list.size();
  list.erase(std::remove_if(list.begin(), list.end(), is_selected), list.end());
  return list.size() != previous_count;
}

// Zero, which is no export's token, once the mark has been compacted.
ExportToken get_token(const proto::ExportMark& mark, int index) {
  return index < mark.tokens_size() ? mark.tokens(index) : 0;
}

// Stands for every snapshot name of the volume.
uint32_t hash_snapshot_wildcard(const std::string& volume_name) {
  return hash_export_name(volume_name + "@");
}

void erase_name(proto::ExportMark& mark, uint32_t name_hash) {
  for (int index = mark.name_hashes_size() - 1; index >= 0; --index) {
    if (mark.name_hashes(index) == name_hash) {
      mark.mutable_name_hashes()->erase(mark.name_hashes().begin() + index);
      if (index < mark.tokens_size()) {
        mark.mutable_tokens()->erase(mark.tokens().begin() + index);
      }
    }
  }
}

bool is_snapshot_mark(const proto::ExportMark& mark) {
  return std::ranges::count(mark.name_hashes(), hash_export_name(mark.volume_name())) == 0;
}

// Returns those of `exports` whose plain name is allowed, in one pass over `marks`.
std::vector<const NamedExport*> list_allowed_exports(const proto::ExportMarks& marks,
                                                     std::span<const NamedExport> exports) {
  // Into `exports`, by volume name and by each hash that stands for the export.
  absl::flat_hash_map<std::string, absl::flat_hash_map<uint32_t, std::vector<size_t>>> indexes;
  for (size_t index = 0; index < exports.size(); ++index) {
    const ExportName name = split_export_name(exports[index].name);
    auto& by_hash = indexes[name.volume];
    by_hash[hash_export_name(exports[index].name)].push_back(index);
    if (name.snapshot) {
      by_hash[hash_snapshot_wildcard(name.volume)].push_back(index);
    }
  }
  // Empty for an export without a mark. Only an allowed export gets a mark with its own token.
  std::vector<std::optional<bool>> are_tokens_equal(exports.size());
  for (const proto::ExportMark& mark : marks.marks()) {
    const auto volume = indexes.find(mark.volume_name());
    for (int position = 0; volume != indexes.end() && position < mark.name_hashes_size();
         ++position) {
      const auto named = volume->second.find(mark.name_hashes(position));
      if (named == volume->second.end()) {
        continue;
      }
      for (const size_t index : named->second) {
        are_tokens_equal[index] = are_tokens_equal[index].value_or(true) &&
                                  get_token(mark, position) == exports[index].token;
      }
    }
  }
  const absl::flat_hash_set<std::string_view> confirmed_names(marks.confirmed_names().begin(),
                                                              marks.confirmed_names().end());
  std::vector<const NamedExport*> allowed;
  for (size_t index = 0; index < exports.size(); ++index) {
    const std::string& name = exports[index].name;
    if (are_tokens_equal[index].value_or(
            !marks.is_incomplete() || confirmed_names.contains(name) ||
            confirmed_names.contains(split_export_name(name).volume))) {
      allowed.push_back(&exports[index]);
    }
  }
  return allowed;
}

// `exports` belong to one volume, and are not empty. Returns the size of the mark.
size_t append_mark(proto::ExportMarks& marks, std::span<const NamedExport* const> exports) {
  marks.set_sequence(marks.sequence() + 1);
  proto::ExportMark& mark = *marks.add_marks();
  mark.set_id(marks.sequence());
  mark.set_volume_name(split_export_name(exports.front()->name).volume);
  for (const NamedExport* target : exports) {
    mark.add_name_hashes(hash_export_name(target->name));
    mark.add_tokens(target->token);
  }
  return mark.ByteSizeLong();
}

}  // namespace

uint32_t hash_export_name(std::string_view name) {
  return static_cast<uint32_t>(compute_hash(std::as_bytes(std::span(name))));
}

std::vector<NamedExport> list_assigned_exports(uint64_t cluster_id,
                                               const proto::VolumeAssignment& assignment) {
  std::vector<NamedExport> exports;
  const uint64_t volume_id = assignment.volume_id();
  if (assignment.grant() != 0) {
    exports.push_back(
        {assignment.name(),
         compute_attachment_token({cluster_id, volume_id}, get_known_handover_grant(assignment))});
  }
  for (const proto::SnapshotExport& snapshot : assignment.snapshots()) {
    exports.push_back({assignment.name() + "@" + snapshot.name(),
                       compute_snapshot_token({cluster_id, volume_id}, snapshot.epoch())});
  }
  return exports;
}

bool is_plain_name_allowed(const proto::ExportMarks& marks, const NamedExport& target) {
  return !list_allowed_exports(marks, {&target, 1}).empty();
}

bool add_export_mark(proto::ExportMarks& marks, std::span<const NamedExport> exports) {
  const std::vector<const NamedExport*> allowed = list_allowed_exports(marks, exports);
  if (!allowed.empty()) {
    append_mark(marks, allowed);
  }
  return !allowed.empty();
}

void add_separate_export_marks(proto::ExportMarks& marks, std::span<const NamedExport> exports) {
  for (const NamedExport* target : list_allowed_exports(marks, exports)) {
    append_mark(marks, {&target, 1});
  }
}

void mark_all_names(proto::ExportMarks& marks, std::span<const NamedExport> kept_exports) {
  // One mark for each volume, and then one for each volume's snapshots.
  std::map<std::pair<bool, std::string>, std::vector<const NamedExport*>> batches;
  for (const NamedExport* target : list_allowed_exports(marks, kept_exports)) {
    const ExportName name = split_export_name(target->name);
    batches[{name.snapshot.has_value(), name.volume}].push_back(target);
  }
  proto::ExportMarks kept;
  kept.set_sequence(marks.sequence() + 1);
  kept.set_published_sequence(marks.published_sequence());
  size_t size_bytes = 0;
  for (const auto& [key, exports] : batches) {
    if (size_bytes < kMaxMarkBytes / 2) {
      size_bytes += append_mark(kept, exports);
    }
  }
  kept.set_is_incomplete(true);
  marks = std::move(kept);
}

bool compact_export_marks(proto::ExportMarks& marks) {
  if (marks.marks_size() < 2 * kUncompactedMarkCount) {
    return false;
  }
  auto excess_count =
      std::ranges::count_if(marks.marks(),
                            [&](const proto::ExportMark& mark) {
                              return !mark.tokens().empty() && is_snapshot_mark(mark);
                            }) -
      kUncompactedMarkCount;
  if (excess_count < kUncompactedMarkCount) {
    return false;
  }
  std::map<std::string, std::set<uint32_t>> name_hashes;  // By volume name.
  erase_marks(marks, [&](const proto::ExportMark& mark) {
    if (!is_snapshot_mark(mark) || (!mark.tokens().empty() && excess_count-- <= 0)) {
      return false;
    }
    name_hashes[mark.volume_name()].insert(mark.name_hashes().begin(), mark.name_hashes().end());
    return true;
  });
  for (auto& [volume_name, hashes] : name_hashes) {
    if (const uint32_t wildcard_hash = hash_snapshot_wildcard(volume_name);
        hashes.size() > kMaxCompactedNameCount || hashes.contains(wildcard_hash)) {
      hashes = {wildcard_hash};
    }
    proto::ExportMark& mark = *marks.add_marks();
    mark.set_volume_name(volume_name);
    mark.mutable_name_hashes()->Add(hashes.begin(), hashes.end());
  }
  return true;
}

bool exceeds_mark_limit(const proto::ExportMarks& marks) {
  return marks.ByteSizeLong() > kMaxMarkBytes;
}

void reduce_export_marks(proto::ExportMarks& marks) {
  std::map<std::string, size_t> sizes_bytes;  // Of each volume's snapshot marks.
  for (const proto::ExportMark& mark : marks.marks()) {
    if (is_snapshot_mark(mark)) {
      sizes_bytes[mark.volume_name()] += mark.ByteSizeLong();
    }
  }
  std::vector<std::pair<std::string, size_t>> volumes(sizes_bytes.begin(), sizes_bytes.end());
  std::ranges::stable_sort(volumes, std::greater(), &std::pair<std::string, size_t>::second);
  std::map<std::string, proto::ExportMark> wildcards;
  size_t total_bytes = marks.ByteSizeLong();
  for (const auto& [volume_name, size_bytes] : volumes) {
    if (total_bytes <= kMaxMarkBytes / 2) {
      break;
    }
    // It has no id, because a gateway would report a mark without tokens as clean.
    proto::ExportMark& wildcard = wildcards[volume_name];
    wildcard.set_volume_name(volume_name);
    wildcard.add_name_hashes(hash_snapshot_wildcard(volume_name));
    total_bytes = total_bytes + wildcard.ByteSizeLong() - size_bytes;
  }
  erase_marks(marks, [&](const proto::ExportMark& mark) {
    return wildcards.contains(mark.volume_name()) && is_snapshot_mark(mark);
  });
  for (auto& [volume_name, wildcard] : wildcards) {
    *marks.add_marks() = std::move(wildcard);
  }
}

void clear_export_marks(proto::ExportMarks& marks, const std::string& name) {
  const std::string volume_name = split_export_name(name).volume;
  for (proto::ExportMark& mark : *marks.mutable_marks()) {
    if (mark.volume_name() == volume_name) {
      erase_name(mark, hash_export_name(name));
    }
  }
  erase_marks(marks, [&](const proto::ExportMark& mark) {
    return mark.volume_name() == name || mark.name_hashes().empty();
  });
  if (marks.is_incomplete() && std::ranges::count(marks.confirmed_names(), name) == 0) {
    marks.add_confirmed_names(name);
  }
}

bool erase_export_marks(proto::ExportMarks& marks, std::span<const uint64_t> ids) {
  const absl::flat_hash_set<uint64_t> id_set(ids.begin(), ids.end());
  return !ids.empty() && erase_marks(marks, [&](const proto::ExportMark& mark) {
    return id_set.contains(mark.id());
  });
}

}  // namespace steadydisk
