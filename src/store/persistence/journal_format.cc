#include "store/persistence/journal_format.h"

#include <algorithm>
#include <cstring>

#include "base/checksum.h"
#include "base/rare_path.h"
#include "group/types.h"

namespace steadydisk {
namespace {

struct SectorHeader {
  uint64_t hash;  // Of the rest of the sector, seeded with the store id.
  uint64_t generation;
  uint64_t record_position;
  uint64_t durable_position;
  uint32_t payload_size;
  uint32_t number : 24;  // Within the record.
  uint32_t inline_block_count : 8;
};

constexpr size_t kSectorSize = 512;
constexpr size_t kSectorsPerBlock = kBlockSize / kSectorSize;
constexpr size_t kPieceSize = kSectorSize - sizeof(SectorHeader);

size_t count_pieces(size_t payload_size) {
  return std::max<size_t>(1, (payload_size + kPieceSize - 1) / kPieceSize);
}

size_t count_data_pieces(size_t inline_block_count) {
  return inline_block_count == 0 ? 0 : count_pieces(inline_block_count * kBlockSize);
}

// The sectors before the inline data.
size_t count_payload_sectors(size_t payload_size, size_t inline_block_count) {
  return count_journal_blocks(payload_size, inline_block_count) * kSectorsPerBlock -
         count_data_pieces(inline_block_count);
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

uint64_t count_journal_blocks(size_t payload_size, size_t inline_block_count) {
  // Inline data takes the padding, in which a small payload would otherwise have its copies.
  const size_t min_copy_count = inline_block_count == 0 ? 1 : 2;
  const size_t sector_count =
      min_copy_count * count_pieces(payload_size) + count_data_pieces(inline_block_count);
  return (sector_count + kSectorsPerBlock - 1) / kSectorsPerBlock;
}

Buffer encode_journal_record(JournalIdentity identity, uint64_t position, uint64_t durable_position,
                             std::span<const std::byte> payload,
                             std::span<const std::byte> inline_data) {
  const auto inline_block_count = static_cast<uint32_t>(inline_data.size() / kBlockSize);
  Buffer record = Buffer::allocate_zeroed(count_journal_blocks(payload.size(), inline_block_count) *
                                          kBlockSize);
  const size_t piece_count = count_pieces(payload.size());
  const size_t payload_sector_count = count_payload_sectors(payload.size(), inline_block_count);
  SectorHeader header{
      0, identity.generation, position, durable_position, static_cast<uint32_t>(payload.size()),
      0, inline_block_count};
  for (; header.number < record.size() / kSectorSize; ++header.number) {
    const auto sector = record.get_bytes().subspan(header.number * kSectorSize, kSectorSize);
    const auto rest =
        header.number < payload_sector_count
            ? payload.subspan(header.number % piece_count * kPieceSize)
            : inline_data.subspan((header.number - payload_sector_count) * kPieceSize);
    std::memcpy(sector.data(), &header, sizeof(header));
    std::copy_n(rest.begin(), std::min(rest.size(), kPieceSize), &sector[sizeof(header)]);
    const uint64_t hash = hash_sector(sector, identity.store_id);
    std::memcpy(sector.data(), &hash, sizeof(hash));
  }
  return record;
}

Buffer encode_unwritten_block(JournalIdentity identity) {
  return encode_journal_record({identity.store_id}, 0, 0,
                               std::as_bytes(std::span(&identity.generation, 1)));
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

struct JournalReader::RecordSize {
  size_t payload_size = 0;
  size_t inline_block_count = 0;

  uint64_t count_blocks() const { return count_journal_blocks(payload_size, inline_block_count); }
};

JournalReader::JournalReader(Buffer journal, JournalIdentity identity, uint64_t start_position)
    : journal_(std::move(journal)),
      identity_(identity),
      position_(start_position),
      end_position_(start_position + journal_.size() / kBlockSize) {}

std::optional<JournalRecord> JournalReader::read_record() {
  const std::optional<RecordSize> size = find_record_size();
  if (!size) {
    return std::nullopt;
  }
  const size_t piece_count = count_pieces(size->payload_size);
  const size_t sector_count = count_payload_sectors(size->payload_size, size->inline_block_count);
  std::vector<std::byte> payload;
  uint64_t durable_position = 0;
  for (size_t piece = 0; piece < piece_count; ++piece) {
    size_t number = piece;
    Sector sector = read_sector(number);
    while (sector.kind != SectorKind::kCurrent) {
      number += piece_count;
      if (number >= sector_count) {
        count_rare_path<"store.incomplete_record">();
        return std::nullopt;
      }
      sector = read_sector(number);
    }
    durable_position = sector.header.durable_position;
    payload.insert(payload.end(), sector.piece, sector.piece + kPieceSize);
  }
  payload.resize(size->payload_size);
  JournalRecord record{.payload = std::move(payload),
                       .inline_data = read_inline_data(*size),
                       .is_inline = size->inline_block_count > 0,
                       .position = position_,
                       .durable_position = durable_position};
  for (uint64_t number = 0; number < size->count_blocks() * kSectorsPerBlock; ++number) {
    record.has_unwritten_sector |= read_sector(number).kind == SectorKind::kOld;
  }
  position_ += size->count_blocks();
  return record;
}

Result<JournalReader::End> JournalReader::classify_end() const {
  const uint64_t sector_count = (end_position_ - position_) * kSectorsPerBlock;
  const uint64_t record_sector_count =
      find_record_size().value_or(RecordSize{}).count_blocks() * kSectorsPerBlock;
  // No record starts at the end of the ring until a checkpoint has moved that end.
  bool is_unacknowledged = sector_count == 0;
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

std::optional<JournalReader::RecordSize> JournalReader::find_record_size() const {
  for (uint64_t number = 0; number < kSectorsPerBlock; ++number) {
    const Sector sector = read_sector(number);
    const RecordSize size{sector.header.payload_size, sector.header.inline_block_count};
    if (sector.kind == SectorKind::kCurrent && size.count_blocks() <= end_position_ - position_) {
      return size;
    }
  }
  return std::nullopt;
}

Buffer JournalReader::read_inline_data(const RecordSize& size) const {
  if (size.inline_block_count == 0) {
    return {};
  }
  Buffer data = Buffer::allocate(size.inline_block_count * kBlockSize);
  uint64_t number = count_payload_sectors(size.payload_size, size.inline_block_count);
  for (size_t offset = 0; offset < data.size(); offset += kPieceSize) {
    const Sector sector = read_sector(number++);
    if (sector.kind != SectorKind::kCurrent) {
      count_rare_path<"store.incomplete_inline_data">();
      return {};
    }
    std::memcpy(data.data() + offset, sector.piece, std::min(kPieceSize, data.size() - offset));
  }
  return data;
}

}  // namespace steadydisk
