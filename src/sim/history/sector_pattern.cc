#include "sim/history/sector_pattern.h"

#include <array>
#include <cstring>

#include "volume/volume.h"

namespace steadydisk::sim {
namespace {

using SectorWords = std::array<uint64_t, kSectorSize / sizeof(uint64_t)>;

constexpr uint64_t kLabelMagic = 0x5ec70a1b;
constexpr uint64_t kOddMultiplier = 0x9e3779b97f4a7c15;

SectorWords make_sector(WriteId id, SectorAddress sector) {
  SectorWords words;
  words[0] = kLabelMagic << 32 | id;
  words[1] = sector;
  uint64_t word = (sector * kOddMultiplier + id) * kOddMultiplier;
  for (size_t index = 4; index < words.size(); ++index) {
    words[index] = word += kOddMultiplier;
  }
  // In an inline journal record, a sector header can separate the two words of one label.
  words[2] = words[0];
  words[3] = words[1];
  return words;
}

WriteId decode_sector(std::span<const std::byte> bytes, SectorAddress sector) {
  if (bytes.size() < kSectorSize) {
    return kCorruptValue;
  }
  const WriteId id = decode_label(bytes).value;
  const SectorWords expected = id == kCorruptValue ? SectorWords{} : make_sector(id, sector);
  if (std::memcmp(bytes.data(), expected.data(), kSectorSize) != 0) {
    return kCorruptValue;
  }
  return id == kCorruptValue ? kZeroValue : id;
}

}  // namespace

Buffer encode_sectors(WriteId id, Interval sectors) {
  Buffer data = Buffer::allocate((sectors.end - sectors.begin) * kSectorSize);
  for (SectorAddress sector = sectors.begin; sector < sectors.end; ++sector) {
    std::memcpy(data.data() + (sector - sectors.begin) * kSectorSize,
                make_sector(id, sector).data(), kSectorSize);
  }
  return data;
}

SectorLabel decode_label(std::span<const std::byte> bytes) {
  std::array<uint64_t, 2> words{};
  std::memcpy(words.data(), bytes.data(), sizeof(words));
  return words[0] >> 32 == kLabelMagic ? SectorLabel{static_cast<WriteId>(words[0]), words[1]}
                                       : SectorLabel{};
}

std::vector<WriteId> decode_sectors(const std::vector<Buffer>& buffers,
                                    SectorAddress first_sector) {
  std::vector<WriteId> values;
  for (const Buffer& buffer : buffers) {
    for (size_t offset = 0; offset < buffer.size(); offset += kSectorSize) {
      values.push_back(
          decode_sector(buffer.get_bytes().subspan(offset), first_sector + values.size()));
    }
  }
  return values;
}

}  // namespace steadydisk::sim
