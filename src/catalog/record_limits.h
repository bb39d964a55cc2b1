#pragma once

#include "catalog/catalog_writer.h"

namespace steadydisk {

inline constexpr uint64_t kMaxVolumeSize = uint64_t{64} << 40;
// One transaction changes two records for each volume of a consistency group.
inline constexpr size_t kMaxConsistencyGroupSize = CatalogWriter::kMaxAtomicChanges / 2;

}  // namespace steadydisk
