#include "sim/history/sector_pattern.h"

#include <absl/container/flat_hash_map.h>

#include <array>
#include <cstring>

#include "volume/volume.h"

namespace steadydisk::sim {
namespace {

using SectorWords = std::array<uint64_t, kSectorSize / sizeof(uint64_t)>;

constexpr uint64_t kLabelMagic = 0x5ec70a1b;
constexpr uint64_t kOddMultiplier = 0x9e3779b97f4a7c15;

using LabelWords = std::array<uint64_t, 2>;

// XTS encrypts each label by itself, as one 16-byte unit.
absl::flat_hash_map<LabelWords, SectorLabel>& get_encrypted_labels() {
  static absl::flat_hash_map<LabelWords, SectorLabel> labels;
  return labels;
}

LabelWords read_label_words(std::span<const std::byte> bytes) {
  LabelWords words{};
  std::memcpy(words.data(), bytes.data(), sizeof(words));
  return words;
}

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
  const LabelWords words = read_label_words(bytes);
  if (words[0] >> 32 == kLabelMagic) {
    return {static_cast<WriteId>(words[0]), words[1]};
  }
  const auto& labels = get_encrypted_labels();
  const auto entry = labels.empty() ? labels.end() : labels.find(words);
  return entry == labels.end() ? SectorLabel{} : entry->second;
}

void register_ciphertext(const Buffer& ciphertext, const Buffer& plaintext) {
  for (size_t sector_offset = 0; sector_offset < plaintext.size(); sector_offset += kSectorSize) {
    for (const size_t offset : {sector_offset, sector_offset + sizeof(LabelWords)}) {
      const SectorLabel label = decode_label(plaintext.get_bytes().subspan(offset));
      get_encrypted_labels()[read_label_words(ciphertext.get_bytes().subspan(offset))] = label;
    }
  }
}

void clear_ciphertext_labels() { get_encrypted_labels().clear(); }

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
