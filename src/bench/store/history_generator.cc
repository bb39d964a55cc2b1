#include "bench/store/history_generator.h"

#include <numeric>

#include "bench/store/store_host.h"
#include "store/persistence/checkpoint_format.h"

namespace steadydisk::store_bench {
namespace {

constexpr double kVolumeFraction = 0.46;
// Room for the versions that the benchmark's own writes retain, which matters on a small device.
constexpr uint64_t kSpareBytes = uint64_t{3} << 30;
constexpr double kBytesPerReplica = 4e12 / 750;
constexpr uint32_t kMinReplicaCount = 8;
constexpr uint32_t kUnitsPerExtent = kBlocksPerExtent / kBlocksPerUnit;
constexpr LogIndex kIndexesPerDay = 1 << 24;
// The chances in 256 that a day overwrites a unit. They give 0.87 retained versions for each block.
constexpr uint8_t kHotOverwriteChance = 102;
constexpr uint8_t kColdOverwriteChance = 14;
constexpr size_t kPagesPerWrite = 1024;
constexpr size_t kMaxWritesInFlight = 4;

class HistoryGenerator {
 public:
  explicit HistoryGenerator(const MetadataVolume& volume)
      : device_(volume.open_device(host_.get_loop())),
        superblock_(volume.read_superblock()),
        geometry_(superblock_.block_count),
        pair_count_(geometry_.slot_count / kBlocksPerUnit),
        pair_stride_(static_cast<uint64_t>(static_cast<double>(pair_count_) * 0.618034)),
        checksum_(compute_checksum(std::vector(kBlockSize, kConstantDataByte))) {
    while (std::gcd(pair_stride_, pair_count_) != 1) {
      ++pair_stride_;
    }
  }

  void add_replica(MemberId member_id, uint32_t unit_count) {
    GroupState state{.head = {.position = {1, (kNightCount + 1) * kIndexesPerDay},
                              .snapshot_epoch = kNightCount}};
    for (SnapshotEpoch epoch = 1; epoch <= kNightCount; ++epoch) {
      state.snapshots.push_back({{epoch, epoch + 1}, epoch * kIndexesPerDay});
    }
    add_frame(change::DefineReplica{member_id, member_id, state});
    for (uint32_t unit = 0; unit < unit_count; unit += kUnitsPerExtent) {
      add_frame(change::DefineVersions{
          member_id, {unit * kBlocksPerUnit, kBlocksPerExtent}, make_extent_image(unit)});
    }
  }

  void finish_log() {
    write_pages(bytes_.size());
    ++superblock_.write_count;
    for (uint64_t copy = 0; copy < kSuperblockCopyCount; ++copy) {
      write_blocks(copy * kBlocksPerSuperblockCopy, encode_superblock(superblock_));
    }
    while (in_flight_count_ > 0) {
      host_.get_loop().run();
    }
  }

 private:
  ExtentImage make_extent_image(uint32_t first_unit) {
    NewestVersions newest;
    ExtentImage image;
    for (uint32_t unit = 0; unit < kUnitsPerExtent; ++unit) {
      const uint8_t chance =
          (first_unit + unit) % kUnitsPerHotUnit == 0 ? kHotOverwriteChance : kColdOverwriteChance;
      absl::InlinedVector<StoredVersion, kNightCount + 1> versions;
      uint64_t bits = random_.draw_bits();
      for (uint64_t day = 0; day <= kNightCount; ++day, bits >>= 8) {
        if (day == 0 || static_cast<uint8_t>(bits) < chance) {
          versions.push_back(
              {day * kIndexesPerDay + first_unit + unit + 1, allocate_pair(), checksum_});
        }
      }
      for (uint32_t block = 0; block < kBlocksPerUnit; ++block) {
        const uint32_t offset = unit * kBlocksPerUnit + block;
        for (StoredVersion& version : versions) {
          if (&version == &versions.back()) {
            newest.set_run({offset, offset + 1, version});
          } else {
            KeyedVersion::make_from_version(offset, version).append_words(image.retained);
          }
          ++version.slot;
        }
      }
    }
    newest.encode_image(0, kBlocksPerExtent, image);
    return image;
  }

  Slot allocate_pair() {
    pair_ += pair_stride_;
    pair_ -= pair_ >= pair_count_ ? pair_count_ : 0;
    return geometry_.first_slot + pair_ * kBlocksPerUnit;
  }

  void add_frame(const Change& change) {
    const size_t start = bytes_.size();
    Encoder encoder(bytes_);
    encoder.encode(FrameSize{});
    encoder.encode(change);
    const FrameSize size = bytes_.size() - start - sizeof(FrameSize);
    std::memcpy(&bytes_[start], &size, sizeof(size));
    if (bytes_.size() >= kPagesPerWrite * kPagePayloadSize) {
      write_pages(kPagesPerWrite * kPagePayloadSize);
    }
  }

  void write_pages(size_t size) {
    const Buffer pages =
        encode_pages(std::span(bytes_).first(size), std::nullopt, superblock_.last_page_hash);
    bytes_.erase(bytes_.begin(), bytes_.begin() + static_cast<ptrdiff_t>(size));
    write_blocks(geometry_.checkpoint_log.get_block(superblock_.log_end), pages);
    superblock_.log_end += pages.size() / kBlockSize;
  }

  void write_blocks(uint64_t first_block, const Buffer& blocks) {
    UringEventLoop& loop = host_.get_loop();
    ++in_flight_count_;
    device_->write(first_block * kBlockSize, {blocks}, Device::Durability::kVolatile,
                   [this, &loop](const Result<>& result) {
                     unwrap_result(result);
                     --in_flight_count_;
                     loop.stop();
                   });
    // One iteration submits the write, which then overlaps the generation.
    loop.post_completion([&loop] { loop.stop(); });
    do {
      loop.run();
    } while (in_flight_count_ >= kMaxWritesInFlight);
  }

  StoreHost host_;
  std::unique_ptr<Device> device_;
  Superblock superblock_;
  const Geometry geometry_;
  Random random_{1};
  const uint64_t pair_count_;
  uint64_t pair_stride_;
  uint64_t pair_ = 0;
  const Checksum checksum_;
  std::vector<std::byte> bytes_;
  size_t in_flight_count_ = 0;
};

}  // namespace

StoreShape make_history_shape(uint64_t capacity_bytes) {
  const auto capacity = static_cast<double>(capacity_bytes);
  const uint32_t replica_count =
      std::max(kMinReplicaCount, static_cast<uint32_t>(capacity / kBytesPerReplica));
  const auto extent_count = static_cast<uint32_t>((capacity - kSpareBytes) * kVolumeFraction /
                                                  replica_count / kExtentSize);
  return {replica_count, extent_count * kUnitsPerExtent, /*has_constant_data=*/true};
}

void generate_history(const MetadataVolume& volume, const StoreShape& shape) {
  HistoryGenerator generator(volume);
  for (MemberId member_id = 1; member_id <= shape.replica_count; ++member_id) {
    generator.add_replica(member_id, shape.unit_count);
  }
  generator.finish_log();
}

}  // namespace steadydisk::store_bench
