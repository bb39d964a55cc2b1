#include "store/versions/thin_image.h"

namespace steadydisk {

void append_thin_image(uint32_t extent_number, const ExtentImage& image,
                       std::vector<uint64_t>& words) {
  words.push_back(extent_number | image.whole_trims.size() << 16 | image.newest.size() << 32 |
                  image.retained.size() << 48);
  for (const auto* array : {&image.whole_trims, &image.newest, &image.retained}) {
    words.insert(words.end(), array->begin(), array->end());
  }
}

std::optional<uint32_t> take_thin_image(std::span<const uint64_t>& words, ExtentImage& image) {
  uint64_t header = words.front();
  words = words.subspan(1);
  const uint32_t extent_number = static_cast<uint16_t>(header);
  for (auto* array : {&image.whole_trims, &image.newest, &image.retained}) {
    header >>= 16;
    const auto word_count = static_cast<uint16_t>(header);
    if (word_count > words.size()) {
      return std::nullopt;
    }
    array->assign(words.begin(), words.begin() + word_count);
    words = words.subspan(word_count);
  }
  return extent_number < kExtentsPerGroup ? std::optional(extent_number) : std::nullopt;
}

}  // namespace steadydisk
