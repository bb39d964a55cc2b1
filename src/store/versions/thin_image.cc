#include "store/versions/thin_image.h"

namespace steadydisk {
namespace {

constexpr uint64_t kRunFlag = 1 << 15;

}  // namespace

void append_thin_image(Interval extent_numbers, const ExtentImage& image,
                       std::vector<uint64_t>& words) {
  const uint64_t extent_count = extent_numbers.end - extent_numbers.begin;
  words.push_back(extent_numbers.begin | image.whole_trims.size() << 16 |
                  (extent_count > 1 ? kRunFlag | extent_count << 32
                                    : image.newest.size() << 32 | image.retained.size() << 48));
  for (const auto* array : {&image.whole_trims, &image.newest, &image.retained}) {
    words.insert(words.end(), array->begin(), array->end());
  }
}

std::optional<Interval> take_thin_image(std::span<const uint64_t>& words, ExtentImage& image) {
  uint64_t header = words.front();
  words = words.subspan(1);
  uint64_t extent_count = 1;
  if ((header & kRunFlag) != 0) {
    extent_count = header >> 32;
    header = static_cast<uint32_t>(header ^ kRunFlag);
  }
  const uint64_t first_number = static_cast<uint16_t>(header);
  for (auto* array : {&image.whole_trims, &image.newest, &image.retained}) {
    header >>= 16;
    const auto word_count = static_cast<uint16_t>(header);
    if (word_count > words.size()) {
      return std::nullopt;
    }
    array->assign(words.begin(), words.begin() + word_count);
    words = words.subspan(word_count);
  }
  if (extent_count == 0 || first_number + extent_count > kExtentsPerGroup) {
    return std::nullopt;
  }
  return Interval{first_number, first_number + extent_count};
}

}  // namespace steadydisk
