#pragma once

#include <vector>

#include "catalog/catalog_loader.h"

namespace steadydisk {

// The members do not know which voters are vacant, or make up for a failed node and so may be
// evicted. This derives both for merged groups, from their `old_groups` and the silent nodes.
void restore_failure_marks(const CatalogContents& catalog,
                           const std::vector<proto::GroupRecord>& old_groups,
                           std::vector<proto::GroupRecord>& groups);

}  // namespace steadydisk
