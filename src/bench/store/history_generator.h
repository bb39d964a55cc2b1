#pragma once

#include "bench/store/metadata_device.h"
#include "bench/store/store_load.h"

namespace steadydisk::store_bench {

inline constexpr SnapshotEpoch kNightCount = 7;

// Volumes that fill about half of the device, in as many replicas as a host of its size has.
StoreShape make_history_shape(uint64_t capacity_bytes);

// Appends to the checkpoint log of a newly formatted `volume` the state after kNightCount nightly
// snapshots, with each unit in a random pair of slots. Writing that history would take hours.
// With `is_paged`, all versions are in map pages, which are not written.
void generate_history(const MetadataVolume& volume, const StoreShape& shape, bool is_paged);
// The contents of such a page.
void read_generated_page(const Geometry& geometry, const StoreShape& shape, uint64_t first_block,
                         std::span<std::byte> destination);

}  // namespace steadydisk::store_bench
