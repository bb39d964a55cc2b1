#include "store/persistence/journal_format.h"

#include <algorithm>
#include <cstring>

#include "base/checksum.h"
#include "base/rare_path.h"
#include "group/types.h"
#include "store/persistence/xor_bytes.h"

namespace steadydisk {
namespace {

// The loss that a record's parity covers. The values are stored.
enum class Parity : uint8_t { kNone = 0, kSector = 2, kBlock = 3 };

struct SectorHeader {
  uint64_t hash;  // Of the rest of the sector, seeded with the store id.
  uint64_t generation;
  uint64_t record_position;
  uint64_t durable_position;
  uint32_t payload_size;
  uint32_t number : 22;  // Within the record.
  uint32_t parity : 2;   // A Parity.
  uint32_t inline_block_count : 8;
};

constexpr size_t kSectorSize = 512;
constexpr size_t kSectorsPerBlock = kBlockSize / kSectorSize;
constexpr size_t kPieceSize = kSectorSize - sizeof(SectorHeader);
constexpr size_t kDataSectorsPerParitySector = 64;
constexpr uint64_t kMinBlockParityBlockCount = 2;

size_t count_pieces(size_t payload_size) {
  return std::max<size_t>(1, (payload_size + kPieceSize - 1) / kPieceSize);
}

Parity select_parity(size_t payload_size, size_t inline_block_count, FormatVersion version) {
  if (version >= kJournalBlockParityVersion) {
    return Parity::kBlock;
  }
  const bool fits_block_twice =
      inline_block_count == 0 && 2 * count_pieces(payload_size) <= kSectorsPerBlock;
  return version < kJournalParityVersion || fits_block_twice ? Parity::kNone : Parity::kSector;
}

size_t count_min_parity_sectors(Parity parity, size_t data_sector_count) {
  const size_t count = 1 + data_sector_count / kDataSectorsPerParitySector;
  return parity == Parity::kNone     ? 0
         : parity == Parity::kSector ? count
                                     : std::max(count, kSectorsPerBlock);
}

uint64_t hash_sector(std::span<const std::byte> sector, uint64_t store_id) {
  return compute_hash(sector.subspan(sizeof(SectorHeader::hash)), store_id);
}

enum class SectorKind : uint8_t {
  kCurrent,  // Written in this generation and this cycle of the ring.
  kOld,      // Intact, so no write of this cycle has reached it.
  kDamaged,
};

bool has_inherited_ring(uint64_t generation) {
  return generation == kInitialGeneration ||
         (generation & (kParallelWriteGenerationBit | kInheritedRingGenerationBit)) != 0;
}

// `number` counts sectors since formatting.
SectorKind classify_sector(std::span<const std::byte> sector, JournalIdentity identity,
                           uint64_t ring_sector_count, uint64_t number) {
  SectorHeader header{};
  std::memcpy(&header, sector.data(), sizeof(header));
  if (header.hash != hash_sector(sector, identity.store_id)) {
    return SectorKind::kDamaged;
  }
  const uint64_t written_number = header.record_position * kSectorsPerBlock + header.number;
  if (header.generation == identity.generation && written_number == number) {
    return SectorKind::kCurrent;
  }
  const bool is_misdirected =
      header.generation != 0 && written_number % ring_sector_count != number % ring_sector_count;
  uint64_t generation = header.generation;
  if (generation == 0) {
    std::memcpy(&generation, &sector[sizeof(header)], sizeof(generation));
  }
  const bool is_foreign =
      generation != identity.generation && !has_inherited_ring(identity.generation);
  return is_misdirected || is_foreign ? SectorKind::kDamaged : SectorKind::kOld;
}

}  // namespace

// The sectors of a record hold its payload, its inline data and its parity, in this order. Sectors
// whose numbers are equal modulo the parity count form a class, whose pieces XOR to zero. With
// Parity::kBlock, the sectors of a block are thus in different classes.
struct RecordLayout {
  RecordLayout(size_t payload_size, size_t inline_block_count, Parity parity)
      : payload_piece_count(count_pieces(payload_size)),
        data_size(inline_block_count * kBlockSize) {
    const size_t data_count = data_size == 0 ? 0 : count_pieces(data_size);
    const size_t min_payload_count = payload_piece_count * (data_size == 0 ? 1 : 2);
    const size_t min_parity_count = count_min_parity_sectors(parity, data_count);
    block_count = (min_payload_count + data_count + min_parity_count + kSectorsPerBlock - 1) /
                  kSectorsPerBlock;
    // The spare sectors hold further parity with Parity::kSector, and otherwise the payload.
    data_start = parity == Parity::kSector ? min_payload_count
                                           : count_sectors() - data_count - min_parity_count;
    parity_start = data_start + data_count;
  }
  explicit RecordLayout(const SectorHeader& header)
      : RecordLayout(header.payload_size, header.inline_block_count,
                     static_cast<Parity>(header.parity)) {}

  size_t count_sectors() const { return block_count * kSectorsPerBlock; }
  size_t count_parity_sectors() const { return count_sectors() - parity_start; }

  size_t payload_piece_count;
  size_t data_size;
  size_t block_count;
  size_t data_start;
  size_t parity_start;
};

uint64_t count_journal_blocks(size_t payload_size, size_t inline_block_count,
                              FormatVersion version) {
  return RecordLayout(payload_size, inline_block_count,
                      select_parity(payload_size, inline_block_count, version))
      .block_count;
}

Buffer encode_journal_record(JournalIdentity identity, uint64_t position, uint64_t durable_position,
                             std::span<const std::byte> payload,
                             std::span<const std::byte> inline_data, FormatVersion version) {
  SectorHeader header{.generation = identity.generation,
                      .record_position = position,
                      .durable_position = durable_position,
                      .payload_size = static_cast<uint32_t>(payload.size()),
                      .parity = static_cast<uint32_t>(
                          select_parity(payload.size(), inline_data.size() / kBlockSize, version)),
                      .inline_block_count = static_cast<uint32_t>(inline_data.size() / kBlockSize)};
  const RecordLayout layout(header);
  Buffer record = Buffer::allocate(layout.block_count * kBlockSize);
  for (size_t number = 0; number < layout.count_sectors(); ++number, ++header.number) {
    const auto sector = record.get_bytes().subspan(number * kSectorSize, kSectorSize);
    if (number < layout.parity_start) {
      const auto rest = number < layout.data_start
                            ? payload.subspan(number % layout.payload_piece_count * kPieceSize)
                            : inline_data.subspan((number - layout.data_start) * kPieceSize);
      const auto piece = sector.subspan(sizeof(header));
      std::fill(std::copy_n(rest.begin(), std::min(rest.size(), kPieceSize), piece.begin()),
                piece.end(), std::byte{0});
    } else {
      std::ranges::fill(sector, std::byte{0});
      const size_t stride = layout.count_parity_sectors();
      for (size_t distance = stride; distance <= number; distance += stride) {
        xor_bytes<kSectorSize>(sector.data(), sector.data() - distance * kSectorSize);
      }
    }
    std::memcpy(sector.data(), &header, sizeof(header));
    const uint64_t hash = hash_sector(sector, identity.store_id);
    std::memcpy(sector.data(), &hash, sizeof(hash));
  }
  return record;
}

Buffer encode_journal_padding(JournalIdentity identity, uint64_t position,
                              uint64_t durable_position, uint64_t block_count,
                              FormatVersion version) {
  Buffer padding = Buffer::allocate(block_count * kBlockSize);
  for (uint64_t index = 0; index < block_count;) {
    // Only a record without parity fits the ring's last block.
    const Buffer record =
        encode_journal_record(identity, position + index, durable_position, {}, {},
                              index + 1 < block_count ? version : kOldestVersion);
    std::ranges::copy(record.get_bytes(), padding.data() + index * kBlockSize);
    index += record.size() / kBlockSize;
  }
  return padding;
}

Buffer encode_unwritten_block(JournalIdentity identity) {
  return encode_journal_record({identity.store_id}, 0, 0,
                               std::as_bytes(std::span(&identity.generation, 1)), {},
                               kOldestVersion);
}

bool is_journal_block_intact(std::span<const std::byte> block, JournalIdentity identity,
                             uint64_t ring_block_count, uint64_t position, bool is_live) {
  for (size_t sector = 0; sector < kSectorsPerBlock; ++sector) {
    const SectorKind kind =
        classify_sector(block.subspan(sector * kSectorSize, kSectorSize), identity,
                        ring_block_count * kSectorsPerBlock, position * kSectorsPerBlock + sector);
    if (kind == SectorKind::kDamaged || (is_live && kind == SectorKind::kOld)) {
      return false;
    }
  }
  return true;
}

struct JournalReader::Sector {
  SectorKind kind;
  SectorHeader header;
  const std::byte* piece;
};

JournalReader::JournalReader(Buffer journal, JournalIdentity identity, uint64_t start_position,
                             FormatVersion version)
    : journal_(std::move(journal)),
      identity_(identity),
      has_block_parity_(version >= kJournalBlockParityVersion),
      position_(start_position),
      end_position_(start_position + journal_.size() / kBlockSize) {}

std::optional<JournalRecord> JournalReader::read_record() {
  // The ring's last block can only be padding here, so its contents do not matter.
  if (has_block_parity_ && position_ < end_position_ &&
      (position_ + 1) % (journal_.size() / kBlockSize) == 0) {
    return JournalRecord{.position = position_++};
  }
  const std::optional<Sector> first = find_header_sector();
  if (!first) {
    return std::nullopt;
  }
  const RecordLayout layout(first->header);
  std::vector<std::byte> payload(layout.payload_piece_count * kPieceSize);
  for (size_t piece = 0; piece < layout.payload_piece_count; ++piece) {
    for (size_t number = piece;
         !read_piece(layout, number, std::span(payload).subspan(piece * kPieceSize, kPieceSize));) {
      number += layout.payload_piece_count;
      if (number >= layout.data_start) {
        count_rare_path<"store.incomplete_record">();
        return std::nullopt;
      }
    }
  }
  payload.resize(first->header.payload_size);
  JournalRecord record{.payload = std::move(payload),
                       .inline_data = read_inline_data(layout),
                       .is_inline = layout.data_size > 0,
                       .position = position_,
                       .durable_position = first->header.durable_position};
  for (uint64_t number = 0; number < layout.count_sectors(); ++number) {
    record.has_unwritten_sector |= read_sector(number).kind == SectorKind::kOld;
  }
  position_ += layout.block_count;
  return record;
}

Result<JournalReader::End> JournalReader::classify_end() const {
  // A recovery was interrupted while it reset the ring, so this generation has no record.
  if (has_block_parity_ && (identity_.generation & kInheritedRingGenerationBit) != 0) {
    return End::kClean;
  }
  const uint64_t sector_count = (end_position_ - position_) * kSectorsPerBlock;
  const std::optional<Sector> first = find_header_sector();
  const uint64_t min_sector_count =
      (has_block_parity_ ? kMinBlockParityBlockCount : 1) * kSectorsPerBlock;
  const uint64_t record_sector_count =
      first ? RecordLayout(first->header).count_sectors() : min_sector_count;
  // No record passes the end of the ring until a checkpoint has moved that end.
  bool is_unacknowledged = sector_count < min_sector_count;
  for (uint64_t number = 0; number < sector_count; ++number) {
    const Sector sector = read_sector(number);
    if (sector.kind == SectorKind::kCurrent && sector.header.durable_position > position_) {
      return make_error(ErrorCode::kCorruption,
                        "the journal record at position={} is unreadable, and the record at "
                        "position={} proves that it was durable",
                        position_, sector.header.record_position);
    }
    is_unacknowledged |= number < record_sector_count && sector.kind == SectorKind::kOld;
  }
  return is_unacknowledged ? End::kClean : End::kDamaged;
}

JournalReader::Sector JournalReader::read_sector(uint64_t number) const {
  const uint64_t absolute_number = position_ * kSectorsPerBlock + number;
  const auto bytes = journal_.get_bytes().subspan(
      absolute_number % (journal_.size() / kSectorSize) * kSectorSize, kSectorSize);
  Sector sector{
      .kind = classify_sector(bytes, identity_, journal_.size() / kSectorSize, absolute_number),
      .piece = &bytes[sizeof(SectorHeader)]};
  std::memcpy(&sector.header, bytes.data(), sizeof(sector.header));
  return sector;
}

std::optional<JournalReader::Sector> JournalReader::find_header_sector() const {
  for (uint64_t number = 0; number < kMinBlockParityBlockCount * kSectorsPerBlock; ++number) {
    const Sector sector = read_sector(number);
    if (sector.kind == SectorKind::kCurrent && sector.header.record_position == position_ &&
        RecordLayout(sector.header).block_count <= end_position_ - position_) {
      return sector;
    }
  }
  return std::nullopt;
}

bool JournalReader::read_piece(const RecordLayout& layout, size_t number,
                               std::span<std::byte> piece) const {
  if (const Sector sector = read_sector(number); sector.kind == SectorKind::kCurrent) {
    std::memcpy(piece.data(), sector.piece, piece.size());
    return true;
  }
  const size_t stride = layout.count_parity_sectors();
  if (stride == 0) {
    return false;
  }
  std::array<std::byte, kPieceSize> sum{};
  for (size_t other = number % stride; other < layout.count_sectors(); other += stride) {
    const Sector sector = read_sector(other);
    if (sector.kind == SectorKind::kCurrent) {
      xor_bytes<kPieceSize>(sum.data(), sector.piece);
    } else if (other != number) {
      return false;
    }
  }
  count_rare_path<"store.sector_rebuilt">();
  std::memcpy(piece.data(), sum.data(), piece.size());
  return true;
}

Buffer JournalReader::read_inline_data(const RecordLayout& layout) const {
  if (layout.data_size == 0) {
    return {};
  }
  Buffer data = Buffer::allocate(layout.data_size);
  for (size_t offset = 0; offset < data.size(); offset += kPieceSize) {
    if (!read_piece(layout, layout.data_start + offset / kPieceSize,
                    data.get_bytes().subspan(offset, std::min(kPieceSize, data.size() - offset)))) {
      count_rare_path<"store.incomplete_inline_data">();
      return {};
    }
  }
  return data;
}

}  // namespace steadydisk
