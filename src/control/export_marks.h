#pragma once

#include <algorithm>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/export_token.h"
#include "base/version.h"
#include "control/control.pb.h"

// The rules for plain export names, which the manager and the gateways share. A plain name may
// open an export unless a mark has that name with another token.
namespace steadydisk {

inline constexpr FormatVersion kExportTokenVersion = 4;

struct NamedExport {
  std::string name;  // VOLUME or VOLUME@SNAPSHOT.
  ExportToken token = 0;

  bool operator==(const NamedExport&) const = default;
};

uint32_t hash_export_name(std::string_view name);

// The last grant with which the manager knows the volume's writer to have changed. `volume` is a
// VolumeAssignment or a VolumeRecord.
uint64_t get_known_handover_grant(const auto& volume) {
  return std::max(volume.first_grant(), volume.handover_grant());
}
std::vector<NamedExport> list_assigned_exports(uint64_t cluster_id,
                                               const proto::VolumeAssignment& assignment);

bool is_plain_name_allowed(const proto::ExportMarks& marks, const NamedExport& target);

// Adds one mark for those of `exports` whose plain name is allowed, and returns false if there are
// none. They must belong to one volume.
bool add_export_mark(proto::ExportMarks& marks, std::span<const NamedExport> exports);
// Likewise, but with one mark for each export, of any volume.
void add_separate_export_marks(proto::ExportMarks& marks, std::span<const NamedExport> exports);
// Refuses every plain name, except those of `kept_exports` that are allowed now, as many as fit.
void mark_all_names(proto::ExportMarks& marks, std::span<const NamedExport> kept_exports);
// Reduces the older marks of each volume's snapshots to one, without tokens. If that has too many
// names, it covers all snapshots of the volume. Call only once the gateway has reported on them.
// Returns false if there are too few.
bool compact_export_marks(proto::ExportMarks& marks);
// If it is true, call reduce_export_marks() or mark_all_names() until it is false.
bool exceeds_mark_limit(const proto::ExportMarks& marks);
// Replaces the snapshot marks of the volumes that have the most by one that covers all snapshots of
// the volume, until half of the limit is free or none is left.
void reduce_export_marks(proto::ExportMarks& marks);
// `name` is VOLUME@SNAPSHOT, or VOLUME for the volume and its snapshots.
void clear_export_marks(proto::ExportMarks& marks, const std::string& name);
// Returns false if no mark has one of `ids`.
bool erase_export_marks(proto::ExportMarks& marks, std::span<const uint64_t> ids);

}  // namespace steadydisk
