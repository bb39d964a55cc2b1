#pragma once

#include <map>
#include <set>

#include "catalog/catalog_loader.h"
#include "restore/volume_evidence.h"

namespace steadydisk {

// A lost catalog may have replaced a group that has never served, and two silent nodes can hold all
// writes of the replacement. See journal/bug-second-restore-selects-empty-group.md.
class UnusedGroups {
 public:
  // `volumes` must not have been merged yet.
  UnusedGroups(const CatalogContents& catalog, const std::map<uint64_t, VolumeRecords>& volumes,
               bool is_continuation);

  // Sets may_have_replaced_groups in the merged `volumes` with such a group. True if there is any.
  bool mark_volumes(std::map<uint64_t, VolumeRecords>& volumes,
                    const std::map<uint64_t, VolumeEvidence>& evidence) const;

 private:
  bool may_replacement_be_silent_ = false;
  std::set<uint64_t> confirmed_group_ids_;        // By the previous merge, or placed since.
  std::map<uint64_t, uint64_t> recorded_epochs_;  // By volume id.
};

}  // namespace steadydisk
