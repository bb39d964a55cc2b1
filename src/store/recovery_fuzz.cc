#include <spdlog/spdlog.h>

#include "store/persistence/checkpoint_format.h"
#include "store/persistence/journal_format.h"
#include "store/store_test_harness.h"

namespace steadydisk {
namespace {

void store_blocks(SimulatedDisk::Image& image, const BlockRing& ring, uint64_t position,
                  const Buffer& blocks) {
  for (size_t offset = 0; offset < blocks.size(); offset += kBlockSize) {
    image[ring.get_block(position + offset / kBlockSize)] = blocks.get_slice(offset, kBlockSize);
  }
}

// The input becomes a checkpoint frame and a journal record with valid hashes, and may then
// damage one sector or block. Opening must fail cleanly or yield a consistent store.
void recover_input(std::span<const std::byte> input) {
  struct Parameters {
    uint16_t frame_size;
    uint16_t damaged_sector;
    uint8_t inline_block_count;
    uint8_t format_version;
    uint8_t damage_kind;
    uint8_t journal_start;
  } parameters{};
  if (input.size() < sizeof(parameters) || input.size() > 16384) {
    return;
  }
  std::memcpy(&parameters, input.data(), sizeof(parameters));
  input = input.subspan(sizeof(parameters));
  const auto changes = input.first(parameters.frame_size % (input.size() + 1));

  StoreTestHarness harness;
  const Geometry& geometry = harness.geometry;
  Superblock superblock{.store_id = 1, .block_count = Geometry::kMinBlockCount};
  superblock.format_version = std::array{kNewestVersion, kJournalParityVersion, kRelease02Version,
                                         kOldestVersion}[parameters.format_version % 4];
  superblock.journal_start = parameters.journal_start;
  std::vector<std::byte> frame;
  Encoder(frame).encode(std::vector(changes.begin(), changes.end()));
  superblock.log_end = count_pages(frame.size());

  const std::vector<std::byte> inline_data(parameters.inline_block_count %
                                           (kMaxTransferBlocks + 1) * kBlockSize);
  SimulatedDisk::Image image;
  store_blocks(image, geometry.checkpoint_log, 0,
               encode_pages(frame, PassMark{}, superblock.last_page_hash));
  store_blocks(image, geometry.journal, superblock.journal_start,
               encode_journal_record({superblock.store_id, superblock.generation},
                                     superblock.journal_start, 0, input.subspan(changes.size()),
                                     inline_data, superblock.format_version));
  image[0] = image[kBlocksPerSuperblockCopy] = encode_superblock(superblock);
  harness.disk.restore_image(std::move(image));
  if (const uint64_t block = parameters.damaged_sector / 8; block < geometry.first_slot) {
    const auto& damages = SimulatedDisk::kBlockDamages;
    if (const size_t index = parameters.damage_kind % (damages.size() + 1);
        index < damages.size()) {
      harness.disk.damage_block(block, damages[index]);
    } else {
      harness.overwrite_sector(block, parameters.damaged_sector % 8);
    }
  }

  if (harness.open_store()) {
    const Result<> consistency = harness.store->check_consistency();
    STEADYDISK_CHECK(consistency, "{}", consistency.error().message);
    harness.world.run_for(1s);
    const Result<> result = harness.restart_store();
    STEADYDISK_CHECK(result, "{}", result.error().message);
  }
}

}  // namespace
}  // namespace steadydisk

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  spdlog::set_level(spdlog::level::off);
  steadydisk::recover_input(std::as_bytes(std::span(data, size)));
  return 0;
}
