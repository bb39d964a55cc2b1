#include "store/paging/page_area.h"

#include "store/persistence/log_ring.h"
#include "store/versions/extent_record.h"

namespace steadydisk {
namespace {

constexpr uint64_t kMaxTransferBlockCount = 256;

void append_block_numbers(const PageBlocks& blocks, std::vector<Slot>& numbers) {
  for (const PageBlockRun& run : blocks) {
    for (uint32_t offset = 0; offset < run.count; ++offset) {
      numbers.push_back(run.first + offset);
    }
  }
}

Result<ExtentVersions> decode_page(std::span<const std::byte> bytes, uint64_t expected_hash) {
  ExtentRecord record;
  if (compute_hash(bytes) == expected_hash && Decoder(bytes).decode(record)) {
    if (std::optional<ExtentVersions> extent = load_extent_record(record)) {
      return *std::move(extent);
    }
  }
  return make_error(ErrorCode::kCorruption, "a map page of size_bytes={} does not match hash={:#x}",
                    bytes.size(), expected_hash);
}

}  // namespace

PageDescriptor describe_page(const ExtentVersions& extent, std::span<const std::byte> bytes) {
  const VersionUsage usage = extent.get_usage();
  return {.size_bytes = static_cast<uint32_t>(bytes.size()),
          .slot_count = static_cast<uint32_t>(usage.slot_count),
          .retained_slot_count = static_cast<uint32_t>(usage.retained_slot_count),
          .retained_version_count = static_cast<uint32_t>(extent.count_retained_versions()),
          .highest_index = extent.get_highest_index(),
          .hash = compute_hash(bytes)};
}

PageArea::PageArea(StoreDevice& device, const Superblock& superblock)
    : device_(device),
      area_(Geometry(superblock.block_count).checkpoint_log),
      start_(*superblock.log_split_position + LogRing::count_split_blocks(area_) - 1),
      allocator_(1, area_.block_count - LogRing::count_split_blocks(area_)) {}

bool PageArea::claim_blocks_concurrently(const PagedMap& map) {
  std::vector<Slot> numbers;
  for (uint32_t number = map.find_next_number(0); number < kExtentsPerGroup;
       number = map.find_next_number(number + 1)) {
    const PageDescriptor& descriptor = map.find_page(number)->descriptor;
    if (numbers.size() + count_page_blocks(descriptor.size_bytes) > get_block_count()) {
      return false;
    }
    append_block_numbers(descriptor.blocks, numbers);
  }
  return !allocator_.claim_slots_concurrently(numbers);
}

bool PageArea::write_page(const ExtentVersions& extent, uint64_t reserved_block_count,
                          Callback<PageDescriptor> on_done) {
  const std::vector<std::byte> bytes = encode_extent(&extent);
  const uint64_t block_count = count_page_blocks(bytes.size());
  if (block_count + reserved_block_count > get_free_block_count()) {
    return false;
  }
  PageDescriptor descriptor = describe_page(extent, bytes);
  for (const Slot number : allocator_.allocate_slots(block_count)) {
    PageBlocks& blocks = descriptor.blocks;
    if (blocks.empty() || blocks.back().first + blocks.back().count != number) {
      blocks.push_back({number});
    }
    ++blocks.back().count;
  }
  const Buffer page = Buffer::allocate(block_count * kBlockSize);
  std::fill(std::ranges::copy(bytes, page.data()).out, page.data() + page.size(), std::byte{0});
  std::vector<BlockWrite> writes;
  visit_device_runs(descriptor.blocks, page, [&](uint64_t first_block, Buffer part) {
    writes.push_back({first_block, part.size() / kBlockSize, {std::move(part)}});
  });
  device_.write_scattered_blocks(
      std::move(writes), IoClass::kBackground,
      [descriptor = std::move(descriptor), on_done = std::move(on_done)]() mutable {
        on_done(std::move(descriptor));
      });
  return true;
}

void PageArea::read_page(const PageDescriptor& descriptor, IoClass io_class,
                         Callback<Result<ExtentVersions>> on_done) {
  struct Read {
    Buffer bytes;
    uint64_t hash = 0;
    Callback<Result<ExtentVersions>> on_done;
    size_t pending_count = 0;
    Result<> result;
  };
  const Buffer blocks = Buffer::allocate(count_page_blocks(descriptor.size_bytes) * kBlockSize);
  const auto read = std::make_shared<Read>(
      Read{blocks.get_slice(0, descriptor.size_bytes), descriptor.hash, std::move(on_done)});
  visit_device_runs(descriptor.blocks, blocks, [&](uint64_t first_block, Buffer part) {
    ++read->pending_count;
    device_.read_blocks(first_block, std::move(part), io_class, [read](const Result<>& result) {
      if (!result) {
        read->result = result;
      }
      if (--read->pending_count == 0) {
        read->on_done(read->result.and_then(
            [&] { return decode_page(read->bytes.get_bytes(), read->hash); }));
      }
    });
  });
}

void PageArea::free_blocks(const PageBlocks& blocks) {
  std::vector<Slot> numbers;
  append_block_numbers(blocks, numbers);
  allocator_.free_slots(numbers);
}

void PageArea::visit_device_runs(const PageBlocks& blocks, const Buffer& bytes,
                                 absl::FunctionRef<void(uint64_t, Buffer)> function) const {
  size_t offset = 0;
  for (PageBlockRun run : blocks) {
    while (run.count > 0) {
      const uint64_t count = std::min({uint64_t{run.count}, kMaxTransferBlockCount,
                                       area_.count_blocks_before_wrap(start_ + run.first)});
      function(get_device_block(run.first), bytes.get_slice(offset, count * kBlockSize));
      offset += count * kBlockSize;
      run.first += count;
      run.count -= count;
    }
  }
}

}  // namespace steadydisk
