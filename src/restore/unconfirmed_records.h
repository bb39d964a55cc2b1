#pragma once

#include "catalog/catalog_loader.h"

namespace steadydisk {

// No inventory confirms some records of an old catalog. This makes them delete nothing, overwrite
// nothing and grant no access. It is idempotent, and expects the merged volumes.
// `is_continuation` says that the merge only adds processes which missed the previous one.
void restrict_unconfirmed_records(CatalogContents& catalog, bool is_continuation);

}  // namespace steadydisk
