#include "store/persistence/device_signature.h"

#include <algorithm>
#include <string_view>

#include "store/persistence/log_parity.h"

namespace steadydisk {
namespace {

// ECMA-119 puts volume descriptors of 2 KiB from 32 KiB on. The root directory follows them here.
constexpr uint32_t kDescriptorBlock = 8;
constexpr uint32_t kRootDirectoryBlock = 9;
constexpr size_t kDescriptorSize = 2048;
static_assert(kRootDirectoryBlock < kBlocksPerSuperblockCopy - LogParity::kBlockCount);

using Bytes = std::span<std::byte>;

void write_text(Bytes destination, std::string_view text) {
  std::ranges::copy(std::as_bytes(std::span(text)), destination.begin());
}

// In little-endian and then in big-endian order.
template <typename Integer>
void write_both_byte_orders(Bytes destination, Integer value) {
  const auto bytes = std::as_bytes(std::span(&value, 1));
  std::ranges::reverse_copy(bytes, std::ranges::copy(bytes, destination.begin()).out);
}

// libblkid requires this record in the descriptor and in the root directory. It lacks the
// directory flag, without which Linux refuses a mount.
void write_root_record(Bytes record) {
  record[0] = std::byte{34};  // The record's size.
  write_both_byte_orders<uint32_t>(record.subspan(2), kRootDirectoryBlock);
  write_both_byte_orders<uint32_t>(record.subspan(10), kBlockSize);
  record[32] = std::byte{1};  // The size of its name, which is a zero byte.
}

}  // namespace

void write_device_signature(StoreDevice& device, Callback<> on_done) {
  const Buffer blocks = Buffer::allocate_zeroed(2 * kBlockSize);
  const Bytes primary = blocks.get_bytes();
  write_text(primary, "\001CD001\001");
  write_text(primary.subspan(40), fmt::format("{:32}", "steadydisk"));
  write_both_byte_orders<uint32_t>(primary.subspan(80), kRootDirectoryBlock + 1);  // Volume size.
  // Linux also refuses a logical block size above 2 KiB.
  write_both_byte_orders<uint16_t>(primary.subspan(128), kBlockSize);
  write_root_record(primary.subspan(156));
  write_text(blocks.get_bytes().subspan(kDescriptorSize), "\377CD001\001");  // The terminator.
  write_root_record(blocks.get_bytes().subspan(kBlockSize));
  device.write_blocks(kDescriptorBlock, {blocks}, IoClass::kBackground, std::move(on_done));
}

}  // namespace steadydisk
