#include "store/journal_format.h"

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
  uint32_t number;  // Within the record.
};

constexpr size_t kSectorSize = 512;
constexpr size_t kSectorsPerBlock = kBlockSize / kSectorSize;
constexpr size_t kPieceSize = kSectorSize - sizeof(SectorHeader);

size_t count_pieces(size_t payload_size) {
  return std::max<size_t>(1, (payload_size + kPieceSize - 1) / kPieceSize);
}

uint64_t hash_sector(std::span<const std::byte> sector, uint64_t store_id) {
  return compute_hash(sector.subspan(sizeof(SectorHeader::hash)), store_id);
}

enum class SectorKind : uint8_t {
  kCurrent,  // Written in this generation and this cycle of the ring.
  kOld,      // Intact, so no write of this cycle has reached it.
  kDamaged,
};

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
  return is_misdirected ? SectorKind::kDamaged : SectorKind::kOld;
}

}  // namespace

uint64_t count_journal_blocks(size_t payload_size) {
  return (count_pieces(payload_size) + kSectorsPerBlock - 1) / kSectorsPerBlock;
}

Buffer encode_journal_record(JournalIdentity identity, uint64_t position, uint64_t durable_position,
                             std::span<const std::byte> payload) {
  Buffer record = Buffer::allocate_zeroed(count_journal_blocks(payload.size()) * kBlockSize);
  const size_t piece_count = count_pieces(payload.size());
  SectorHeader header{0, identity.generation, position, durable_position,
                      static_cast<uint32_t>(payload.size())};
  for (; header.number < record.size() / kSectorSize; ++header.number) {
    const auto sector = record.get_bytes().subspan(header.number * kSectorSize, kSectorSize);
    const auto rest = payload.subspan(header.number % piece_count * kPieceSize);
    std::memcpy(sector.data(), &header, sizeof(header));
    std::copy_n(rest.begin(), std::min(rest.size(), kPieceSize), &sector[sizeof(header)]);
    const uint64_t hash = hash_sector(sector, identity.store_id);
    std::memcpy(sector.data(), &hash, sizeof(hash));
  }
  return record;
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

JournalReader::JournalReader(Buffer journal, JournalIdentity identity, uint64_t start_position)
    : journal_(std::move(journal)),
      identity_(identity),
      position_(start_position),
      end_position_(start_position + journal_.size() / kBlockSize) {}

std::optional<std::vector<std::byte>> JournalReader::read_record() {
  const std::optional<uint32_t> payload_size = find_payload_size();
  if (!payload_size) {
    return std::nullopt;
  }
  const size_t piece_count = count_pieces(*payload_size);
  const uint64_t block_count = count_journal_blocks(*payload_size);
  std::vector<std::byte> payload;
  for (size_t piece = 0; piece < piece_count; ++piece) {
    size_t number = piece;
    Sector sector = read_sector(number);
    while (sector.kind != SectorKind::kCurrent) {
      number += piece_count;
      if (number >= block_count * kSectorsPerBlock) {
        count_rare_path<"store.incomplete_record">();
        return std::nullopt;
      }
      sector = read_sector(number);
    }
    payload.insert(payload.end(), sector.piece, sector.piece + kPieceSize);
  }
  payload.resize(*payload_size);
  position_ += block_count;
  return payload;
}

Result<JournalReader::End> JournalReader::classify_end() const {
  const uint64_t sector_count = (end_position_ - position_) * kSectorsPerBlock;
  const uint64_t record_sector_count =
      count_journal_blocks(find_payload_size().value_or(0)) * kSectorsPerBlock;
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

std::optional<uint32_t> JournalReader::find_payload_size() const {
  for (uint64_t number = 0; number < kSectorsPerBlock; ++number) {
    const Sector sector = read_sector(number);
    if (sector.kind == SectorKind::kCurrent &&
        count_journal_blocks(sector.header.payload_size) <= end_position_ - position_) {
      return sector.header.payload_size;
    }
  }
  return std::nullopt;
}

}  // namespace steadydisk
