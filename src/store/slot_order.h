#pragma once

#include <span>
#include <vector>

#include "group/block_version.h"
#include "store/versions/stored_version.h"

// A scan is ordered by block, then by index, which interleaves the versions of a page's blocks.
// The device is read and written in other orders. Each is a list of indexes into the scan's order.
namespace steadydisk {

using BlockOrder = std::vector<uint32_t>;

// Ascending by slot, so that adjacent slots share a read.
BlockOrder make_read_order(std::span<const StoredVersion> versions);

// The order in which the data `versions` of one merge get their slots: the newest version of each
// block by block, and then the replaced ones by index. The blocks of one write are then adjacent,
// and so is all current data.
BlockOrder make_allocation_order(std::span<const BlockVersion> versions);

// The blocks of `data` with the indexes of `order`. They are copied unless those are consecutive.
Buffer gather_blocks(const Buffer& data, std::span<const uint32_t> order);

}  // namespace steadydisk
