#include "bench/store/history_generator.h"

#include <limits>
#include <numeric>

#include "bench/store/store_host.h"
#include "store/paging/page_area.h"
#include "store/persistence/checkpoint_format.h"
#include "store/persistence/log_ring.h"
#include "store/versions/extent_record.h"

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
constexpr size_t kMaxPairsPerPage = 2 * kUnitsPerExtent;
constexpr uint32_t kBlocksPerMapPage = 8;  // The distance of the generated map pages.
constexpr size_t kPagesPerWrite = 1024;
constexpr size_t kMaxWritesInFlight = 4;

// Visits every pair of slots once, in a scattered order.
class PairSequence {
 public:
  explicit PairSequence(const Geometry& geometry)
      : first_slot_(geometry.first_slot),
        count_(geometry.slot_count / kBlocksPerUnit),
        stride_(static_cast<uint64_t>(static_cast<double>(count_) * 0.618034)) {
    while (std::gcd(stride_, count_) != 1) {
      ++stride_;
    }
  }

  void skip_pairs(uint64_t count) { pair_ = (pair_ + count * stride_) % count_; }
  Slot allocate_pair() {
    pair_ += stride_;
    pair_ -= pair_ >= count_ ? count_ : 0;
    return first_slot_ + pair_ * kBlocksPerUnit;
  }

 private:
  Slot first_slot_;
  uint64_t count_;
  uint64_t stride_;
  uint64_t pair_ = 0;
};

ExtentImage make_extent_image(uint32_t first_unit, Random& random, PairSequence& pairs,
                              size_t max_pair_count = std::numeric_limits<size_t>::max()) {
  static const Checksum checksum = compute_checksum(std::vector(kBlockSize, kConstantDataByte));
  size_t spare_pair_count = max_pair_count - kUnitsPerExtent;
  NewestVersions newest;
  ExtentImage image;
  for (uint32_t unit = 0; unit < kUnitsPerExtent; ++unit) {
    const uint8_t chance =
        (first_unit + unit) % kUnitsPerHotUnit == 0 ? kHotOverwriteChance : kColdOverwriteChance;
    absl::InlinedVector<StoredVersion, kNightCount + 1> versions;
    uint64_t bits = random.draw_bits();
    for (uint64_t day = 0; day <= kNightCount; ++day, bits >>= 8) {
      if (day == 0 || (static_cast<uint8_t>(bits) < chance && spare_pair_count > 0)) {
        spare_pair_count -= day == 0 ? 0 : 1;
        versions.push_back(
            {day * kIndexesPerDay + first_unit + unit + 1, pairs.allocate_pair(), checksum});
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

// A function of the page's number in the whole store, so that no file need hold it.
ExtentRecord make_page(const Geometry& geometry, const StoreShape& shape, uint64_t page_number) {
  Random random(page_number);
  PairSequence pairs(geometry);
  pairs.skip_pairs(page_number * kMaxPairsPerPage);
  return {make_extent_image(page_number * kUnitsPerExtent % shape.unit_count, random, pairs,
                            kMaxPairsPerPage)};
}

class HistoryGenerator {
 public:
  explicit HistoryGenerator(const MetadataVolume& volume)
      : device_(volume.open_device(host_.get_loop())),
        superblock_(volume.read_superblock()),
        geometry_(superblock_.block_count),
        pairs_(geometry_) {}

  void add_replica(MemberId member_id) {
    GroupState state{.head = {.position = {1, (kNightCount + 1) * kIndexesPerDay},
                              .snapshot_epoch = kNightCount}};
    for (SnapshotEpoch epoch = 1; epoch <= kNightCount; ++epoch) {
      state.snapshots.push_back({{epoch, epoch + 1}, epoch * kIndexesPerDay});
    }
    add_frame(change::DefineReplica{member_id, member_id, state});
  }

  void add_versions(MemberId member_id, uint32_t unit_count) {
    for (uint32_t unit = 0; unit < unit_count; unit += kUnitsPerExtent) {
      add_frame(change::DefineVersions{member_id,
                                       {unit * kBlocksPerUnit, kBlocksPerExtent},
                                       make_extent_image(unit, random_, pairs_)});
    }
  }

  void add_pages(MemberId member_id, const StoreShape& shape) {
    const uint32_t page_count = shape.unit_count / kUnitsPerExtent;
    change::DefinePages pages{{member_id, member_id}};
    for (uint32_t number = 0; number < page_count; ++number) {
      const uint32_t page_number = (member_id - 1) * page_count + number;
      const ExtentVersions extent = *load_extent_record(make_page(geometry_, shape, page_number));
      PageDescriptor descriptor = describe_page(extent, encode_extent(&extent));
      const auto block_count = static_cast<uint32_t>(count_page_blocks(descriptor.size_bytes));
      STEADYDISK_CHECK(block_count <= kBlocksPerMapPage);
      descriptor.blocks = {{1 + page_number * kBlocksPerMapPage, block_count}};
      pages.pages.push_back({static_cast<uint16_t>(number), std::move(descriptor)});
      paged_slots_.insert_slots(list_extent_slots(extent));
    }
    add_frame(pages);
    superblock_.format_version = kPagedMapVersion;
    superblock_.log_split_position = 0;
  }

  void finish_log() {
    for (size_t number = 0; number < paged_slots_.get_chunk_end(); ++number) {
      const std::span<const uint64_t> words = paged_slots_.get_chunk_words(number);
      add_frame(
          change::DefinePagedSlots{static_cast<uint16_t>(number), {words.begin(), words.end()}});
    }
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
  PairSequence pairs_;
  SlotBitmap paged_slots_;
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

void generate_history(const MetadataVolume& volume, const StoreShape& shape, bool is_paged) {
  HistoryGenerator generator(volume);
  for (MemberId member_id = 1; member_id <= shape.replica_count; ++member_id) {
    generator.add_replica(member_id);
    is_paged ? generator.add_pages(member_id, shape)
             : generator.add_versions(member_id, shape.unit_count);
  }
  generator.finish_log();
}

void read_generated_page(const Geometry& geometry, const StoreShape& shape, uint64_t first_block,
                         std::span<std::byte> destination) {
  const BlockRing& area = geometry.checkpoint_log;
  const uint64_t offset = first_block - area.first_block - LogRing::count_split_blocks(area);
  STEADYDISK_CHECK(offset % kBlocksPerMapPage == 0, "first_block={}", first_block);
  const ExtentVersions extent =
      *load_extent_record(make_page(geometry, shape, offset / kBlocksPerMapPage));
  const std::vector<std::byte> bytes = encode_extent(&extent);
  STEADYDISK_CHECK(bytes.size() <= destination.size(), "first_block={}", first_block);
  std::ranges::copy(bytes, destination.begin());
}

}  // namespace steadydisk::store_bench
