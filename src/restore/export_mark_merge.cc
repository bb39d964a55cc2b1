#include "restore/export_mark_merge.h"

#include <algorithm>
#include <iterator>
#include <map>
#include <string>
#include <vector>

#include "control/export_marks.h"

namespace steadydisk {
namespace {

// The merge can end any export that the gateway has, so each gets its mark in advance.
proto::ExportMarks adopt_marks(uint64_t cluster_id, const proto::GatewayInventory& inventory,
                               uint64_t min_sequence) {
  proto::ExportMarks marks = inventory.export_marks();
  marks.set_sequence(std::max(marks.sequence(), min_sequence) + 1);
  std::vector<NamedExport> exports;
  for (const proto::VolumeAssignment& assignment : inventory.volumes()) {
    std::ranges::move(list_assigned_exports(cluster_id, assignment), std::back_inserter(exports));
  }
  if (inventory.is_from_manager()) {
    add_separate_export_marks(marks, exports);
  }
  if (!inventory.is_from_manager() || exceeds_mark_limit(marks)) {
    mark_all_names(marks, exports);
  }
  marks.set_published_sequence(marks.sequence());
  return marks;
}

}  // namespace

void merge_export_marks(CatalogContents& catalog, const ClusterInventory& inventory) {
  // The backup can be from before the rise of the cluster version.
  if (catalog.cluster->format_version() < kExportTokenVersion &&
      std::ranges::none_of(inventory.gateways,
                           [](const auto& entry) { return entry.second.has_export_marks(); })) {
    return;
  }
  catalog.cluster->set_may_lack_gateways(true);
  const uint64_t cluster_id = catalog.cluster->cluster_id();
  std::map<std::string, std::vector<NamedExport>> recorded_exports;  // By gateway name.
  for (const proto::VolumeRecord& volume : catalog.volumes) {
    recorded_exports[volume.gateway()].push_back(
        {volume.name(),
         compute_attachment_token({cluster_id, volume.id()}, get_known_handover_grant(volume))});
  }
  for (proto::GatewayRecord& gateway : catalog.gateways) {
    proto::ExportMarks& marks = *gateway.mutable_export_marks();
    if (const auto answer = inventory.gateways.find(gateway.name());
        answer != inventory.gateways.end() && answer->second.has_export_marks()) {
      marks = adopt_marks(cluster_id, answer->second, marks.sequence());
    } else {
      mark_all_names(marks, recorded_exports[gateway.name()]);
    }
  }
}

}  // namespace steadydisk
