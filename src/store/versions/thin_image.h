#pragma once

#include <optional>
#include <span>
#include <vector>

#include "base/interval_set.h"
#include "store/versions/stored_version.h"

// The image of a whole extent that has few versions. One header word holds the extent's number and
// the word counts of an ExtentImage's three arrays, in 16 bits each. The arrays follow.
//
// The image of a run of extents has only whole trims. Bit 15 of its header is set, and the number
// of extents replaces the last two counts.
namespace steadydisk {

// The most whole trims, runs and retained versions of a thin extent.
inline constexpr size_t kMaxThinEntryCount = 15;
// The same for an extent that has only whole trims.
inline constexpr size_t kMaxThinWholeTrimCount = 0xffff;
// The size of a change::DefineThinExtents without images.
inline constexpr size_t kThinRecordHeaderBytes = 16;

void append_thin_image(Interval extent_numbers, const ExtentImage& image,
                       std::vector<uint64_t>& words);
// Moves the first image of the nonempty `words` to `image`, and returns its extents' numbers. None
// if the header is malformed.
std::optional<Interval> take_thin_image(std::span<const uint64_t>& words, ExtentImage& image);

}  // namespace steadydisk
