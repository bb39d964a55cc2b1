#include "control/export_marks.h"

#include <absl/container/flat_hash_set.h>
#include <absl/functional/function_ref.h>

#include <map>
#include <set>
#include <utility>

#include "base/export_name.h"
#include "control/export_clients.h"

namespace steadydisk {
namespace {

// A gateway's catalog record also holds its client ledger, and must fit into a transaction.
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

bool is_name_confirmed(const proto::ExportMarks& marks, const std::string& name) {
  return std::ranges::count(marks.confirmed_names(), name) > 0;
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

}  // namespace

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
  const auto [volume_name, snapshot_name] = split_export_name(target.name);
  const uint32_t name_hash = hash_export_name(target.name);
  const uint32_t wildcard_hash = snapshot_name ? hash_snapshot_wildcard(volume_name) : name_hash;
  bool was_allowed = false;  // Only such an export gets a mark.
  for (const proto::ExportMark& mark : marks.marks()) {
    if (mark.volume_name() != volume_name) {
      continue;
    }
    for (int index = 0; index < mark.name_hashes_size(); ++index) {
      if (mark.name_hashes(index) == name_hash || mark.name_hashes(index) == wildcard_hash) {
        if (get_token(mark, index) != target.token) {
          return false;
        }
        was_allowed = true;
      }
    }
  }
  return was_allowed || !marks.is_incomplete() || is_name_confirmed(marks, volume_name) ||
         is_name_confirmed(marks, target.name);
}

bool add_export_mark(proto::ExportMarks& marks, std::span<const NamedExport> exports) {
  proto::ExportMark mark;
  for (const NamedExport& target : exports) {
    if (is_plain_name_allowed(marks, target)) {
      mark.add_name_hashes(hash_export_name(target.name));
      mark.add_tokens(target.token);
    }
  }
  if (mark.tokens().empty()) {
    return false;
  }
  marks.set_sequence(marks.sequence() + 1);
  mark.set_id(marks.sequence());
  mark.set_volume_name(split_export_name(exports.front().name).volume);
  *marks.add_marks() = std::move(mark);
  return true;
}

void mark_all_names(proto::ExportMarks& marks, std::span<const NamedExport> kept_exports) {
  // One mark for each volume, and then one for each volume's snapshots.
  std::map<std::pair<bool, std::string>, std::vector<NamedExport>> batches;
  for (const NamedExport& target : kept_exports) {
    if (is_plain_name_allowed(marks, target)) {
      const ExportName name = split_export_name(target.name);
      batches[{name.snapshot.has_value(), name.volume}].push_back(target);
    }
  }
  proto::ExportMarks kept;
  kept.set_sequence(marks.sequence() + 1);
  kept.set_published_sequence(marks.published_sequence());
  size_t size_bytes = 0;
  for (const auto& [key, exports] : batches) {
    if (size_bytes < kMaxMarkBytes / 2 && add_export_mark(kept, exports)) {
      size_bytes += kept.marks().rbegin()->ByteSizeLong();
    }
  }
  kept.set_is_incomplete(true);
  marks = std::move(kept);
}

bool compact_export_marks(proto::ExportMarks& marks) {
  if (marks.marks_size() < 2 * kUncompactedMarkCount) {
    return false;
  }
  const auto is_snapshot_mark = [](const proto::ExportMark& mark) {
    return std::ranges::count(mark.name_hashes(), hash_export_name(mark.volume_name())) == 0;
  };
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
  if (marks.is_incomplete() && !is_name_confirmed(marks, name)) {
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
