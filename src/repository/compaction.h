#pragma once

#include <cstddef>
#include <span>

#include "repository/format/manifest.h"

namespace steadydisk::repository {

// Returns how many of the oldest `layers` an incremental backup inherits unchanged. It merges the
// others into one. Afterwards the first layer has more blocks than all later ones together, which
// bounds the dead blocks, and there are fewer than kMaxLayerCount. See journal/repository.md.
size_t count_inherited_layers(std::span<const Layer> layers);

}  // namespace steadydisk::repository
