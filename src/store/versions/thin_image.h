#pragma once

#include <optional>
#include <span>
#include <vector>

#include "store/versions/stored_version.h"

// The image of a whole extent that has few versions. One header word holds the extent's number and
// the word counts of an ExtentImage's three arrays, in 16 bits each. The arrays follow.
namespace steadydisk {

// The most whole trims, runs and retained versions of a thin extent.
inline constexpr size_t kMaxThinEntryCount = 15;
// The size of a change::DefineThinExtents without images.
inline constexpr size_t kThinRecordHeaderBytes = 16;

void append_thin_image(uint32_t extent_number, const ExtentImage& image,
                       std::vector<uint64_t>& words);
// Moves the first image of the nonempty `words` to `image`, and returns its extent's number. None
// if the header is malformed.
std::optional<uint32_t> take_thin_image(std::span<const uint64_t>& words, ExtentImage& image);

}  // namespace steadydisk
