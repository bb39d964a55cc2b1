#include "csi/ext4_repair.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <unistd.h>

#include <algorithm>
#include <array>

#include "csi/programs.h"
#include "posix/descriptor.h"

namespace steadydisk::csi {
namespace {

constexpr int kCorrectedExitCode = 1;

// An e2fsck.conf(5) with which -p repairs every problem. -y would also confirm "Ignore error?" and
// "Force rewrite?" after a failed read, and so overwrite intact blocks, whereas -p exits there.
std::string make_repair_config() {
  // A problem's code is that of its pass plus an index.
  constexpr std::array kPassCodes{0x000000, 0x010000, 0x011000, 0x012000, 0x013000, 0x014000,
                                  0x020000, 0x030000, 0x031000, 0x040000, 0x050000, 0x060000};
  constexpr int kMaxProblemsPerPass = 256;
  std::string config = "[problems]\n";
  for (const int pass_code : kPassCodes) {
    for (int index = 0; index < kMaxProblemsPerPass; ++index) {
      config += fmt::format("0x{:06x} = {{\npreen_ok = true\n}}\n", pass_code + index);
    }
  }
  return config;
}

}  // namespace

Result<SuperblockState> read_superblock_state(const std::string& device_path) {
  constexpr off_t kSuperblockOffset = 1024;
  constexpr size_t kBlockCountOffset = 0x04;
  constexpr size_t kHighBlockCountOffset = 0x150;
  constexpr size_t kFreeBlockCountOffset = 0x0c;
  constexpr size_t kBlockSizeShiftOffset = 0x18;
  constexpr size_t kMagicOffset = 0x38;
  constexpr size_t kStateOffset = 0x3a;
  constexpr uint8_t kErrorState = 0x2;
  constexpr size_t kCompatibleFeaturesOffset = 0x5c;
  constexpr uint8_t kJournalFeature = 0x4;
  std::array<uint8_t, 1024> superblock{};
  if (const FileDescriptor device(open(device_path.c_str(), O_RDONLY | O_CLOEXEC));
      pread(device.get(), superblock.data(), superblock.size(), kSuperblockOffset) !=
      std::ssize(superblock)) {
    return make_error(ErrorCode::kIoError, "cannot read the superblock of {}", device_path);
  }
  const auto read_little_endian = [&](size_t offset, size_t byte_count) {
    uint64_t value = 0;
    for (size_t index = 0; index < byte_count; ++index) {
      value |= uint64_t{superblock[offset + index]} << (8 * index);
    }
    return value;
  };
  if (read_little_endian(kMagicOffset, 2) != EXT4_SUPER_MAGIC) {
    return SuperblockState();
  }
  const uint64_t block_bytes = uint64_t{1024} << (superblock[kBlockSizeShiftOffset] % 8);
  const uint64_t block_count =
      read_little_endian(kBlockCountOffset, 4) | read_little_endian(kHighBlockCountOffset, 4) << 32;
  return SuperblockState{(superblock[kCompatibleFeaturesOffset] & kJournalFeature) == 0,
                         (superblock[kStateOffset] & kErrorState) != 0, block_count * block_bytes,
                         read_little_endian(kFreeBlockCountOffset, 4) * block_bytes};
}

Result<> repair_recorded_error(const std::string& device_path) {
  return run_checked({"e2fsck", "-p", device_path}, kCorrectedExitCode);
}

Result<> repair_and_add_journal(const std::string& device_path, uint64_t device_bytes) {
  // Larger steps are left to the kernel, because resize2fs may move blocks for them, and an
  // interruption could then lose data.
  constexpr uint64_t kMaxGrowthBytes = 4 * kMinBytesForJournal;
  // A crash leaves the blocks and inodes of synchronized files marked as free. An interrupted
  // tune2fs leaves a part of the journal in a file system that is marked as clean, hence -f.
  return run_checked({"e2fsck", "-f", "-p", device_path}, kCorrectedExitCode,
                     {make_repair_config(), {"E2FSCK_CONFIG=/proc/self/fd/0"}})
      .and_then([&] { return read_superblock_state(device_path); })
      .and_then([&](const SuperblockState& state) -> Result<SuperblockState> {
        const uint64_t size_bytes = std::min(device_bytes, state.size_bytes + kMaxGrowthBytes);
        if (state.free_bytes >= kMinBytesForJournal || size_bytes <= state.size_bytes) {
          return state;
        }
        return run_checked({"resize2fs", device_path, fmt::format("{}K", size_bytes >> 10)})
            .and_then([&] { return read_superblock_state(device_path); });
      })
      .and_then([&](const SuperblockState& state) -> Result<> {
        if (state.free_bytes < kMinBytesForJournal) {
          return make_error(ErrorCode::kFailedPrecondition,
                            "the file system of {} could lose synchronized files without a "
                            "journal, which needs free_bytes={}, and it has {}; expand the volume "
                            "by 16 MiB, or mount it read-only",
                            device_path, kMinBytesForJournal, state.free_bytes);
        }
        return run_checked({"tune2fs", "-J", "size=4", device_path});
      });
}

}  // namespace steadydisk::csi
