#pragma once

#include <array>
#include <string_view>

#include "io/device.h"

namespace steadydisk {

// A new data file has zeros below this offset, so that the store finds it blank.
inline constexpr uint64_t kFillPatternOffset = 128 << 10;

// Every other block of a new data file. It identifies a block that was never written. Zeros do not,
// since a device also returns them for a block whose mapping it has lost.
inline constexpr auto kFillPatternBlock = [] {
  constexpr std::string_view kText = "steadydisk:free\n";
  std::array<std::byte, Device::kDeviceBlockSize> block{};
  for (size_t offset = 0; offset < block.size(); ++offset) {
    block[offset] = static_cast<std::byte>(kText[offset % kText.size()]);
  }
  return block;
}();

}  // namespace steadydisk
