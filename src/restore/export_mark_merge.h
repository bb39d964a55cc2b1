#pragma once

#include "catalog/catalog_loader.h"
#include "restore/inventory.h"

namespace steadydisk {

// A restored catalog lacks the ExportMarks since its backup. A gateway that has kept running has
// them. Any other refuses the plain names of all exports that it does not have yet.
void merge_export_marks(CatalogContents& catalog, const ClusterInventory& inventory);

}  // namespace steadydisk
