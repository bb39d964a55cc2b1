#include "frontend/vhost_user/block_command.h"

#include <algorithm>

#include "base/checksum.h"
#include "base/tenant_name.h"
#include "volume/block_device.h"

namespace steadydisk::vhost_user {
namespace {

using Kind = BlockCommand::Kind;

constexpr uint32_t kSectorsPerBlock = 8;
constexpr uint32_t kMaxZeroedSectors = (1 << 30) / kSectorSize;

BlockCommand make_command(Kind kind, uint64_t sector, uint64_t size_bytes) {
  if (sector > UINT64_MAX / kSectorSize) {
    return {Kind::kInvalid};
  }
  return {size_bytes == 0 ? Kind::kNoOperation : kind, sector * kSectorSize, size_bytes};
}

Result<BlockCommand> parse_zeroing_command(const GuestMemory& memory, const ScatterList& input,
                                           uint32_t allowed_flags) {
  virtio_blk_discard_write_zeroes range{};
  if (input.get_size() != BlockCommand::kDataOffset + sizeof(range)) {
    return BlockCommand{Kind::kUnsupported};
  }
  return input.read_bytes(memory, BlockCommand::kDataOffset, get_writable_object_bytes(range))
      .map([&] {
        if ((range.flags & ~allowed_flags) != 0) {
          return BlockCommand{Kind::kUnsupported};
        }
        return make_command(Kind::kWriteZeroes, range.sector,
                            uint64_t{range.num_sectors} * kSectorSize);
      });
}

}  // namespace

virtio_blk_config make_device_config(uint64_t size_bytes) {
  virtio_blk_config config{};
  config.capacity = size_bytes / kSectorSize;
  // With its header and status, a request fits QEMU's default queue, and kMaxRequestBytes.
  config.seg_max = 126;
  config.size_max = kMaxRequestBytes / 128;
  config.blk_size = kSectorSize;
  config.physical_block_exp = std::countr_zero(kSectorsPerBlock);
  config.min_io_size = kSectorsPerBlock;
  config.wce = 0;  // With a write-through cache, a guest's commit needs no flush request.
  config.num_queues = kMaxQueueCount;
  config.max_discard_sectors = kMaxZeroedSectors;
  config.max_discard_seg = 1;
  config.discard_sector_alignment = kSectorsPerBlock;
  config.max_write_zeroes_sectors = kMaxZeroedSectors;
  config.max_write_zeroes_seg = 1;
  config.write_zeroes_may_unmap = 1;
  return config;
}

std::string make_serial(std::string_view volume_name) {
  std::string serial(volume_name);
  std::ranges::replace(serial, kTenantSeparator, '+');
  if (serial.size() <= VIRTIO_BLK_ID_BYTES) {
    return serial;
  }
  return fmt::format("{:.11}-{:08x}", serial,
                     static_cast<uint32_t>(compute_hash(std::as_bytes(std::span(serial)))));
}

Result<BlockCommand> parse_block_command(const GuestMemory& memory, const DescriptorChain& chain) {
  virtio_blk_outhdr header{};
  if (chain.readable.get_size() < sizeof(header) || chain.writable.get_size() == 0) {
    return make_error(ErrorCode::kInvalidArgument,
                      "a request lacks its header or status: readable_bytes={} writable_bytes={}",
                      chain.readable.get_size(), chain.writable.get_size());
  }
  if (Result<> read = chain.readable.read_bytes(memory, 0, get_writable_object_bytes(header));
      !read) {
    return tl::unexpected(std::move(read.error()));
  }
  const uint64_t input_bytes = chain.readable.get_size() - sizeof(header);
  const uint64_t output_bytes = chain.writable.get_size() - 1;
  switch (header.type) {
    case VIRTIO_BLK_T_IN:
      return input_bytes == 0 ? make_command(Kind::kRead, header.sector, output_bytes)
                              : BlockCommand{Kind::kInvalid};
    case VIRTIO_BLK_T_OUT:
      return output_bytes == 0 ? make_command(Kind::kWrite, header.sector, input_bytes)
                               : BlockCommand{Kind::kInvalid};
    case VIRTIO_BLK_T_FLUSH:
      return BlockCommand{Kind::kNoOperation};
    case VIRTIO_BLK_T_GET_ID:
      return BlockCommand{Kind::kGetSerial, 0,
                          std::min<uint64_t>(output_bytes, VIRTIO_BLK_ID_BYTES)};
    case VIRTIO_BLK_T_DISCARD:
      return parse_zeroing_command(memory, chain.readable, 0);
    case VIRTIO_BLK_T_WRITE_ZEROES:
      return parse_zeroing_command(memory, chain.readable, VIRTIO_BLK_WRITE_ZEROES_FLAG_UNMAP);
    default:
      return BlockCommand{Kind::kUnsupported};
  }
}

}  // namespace steadydisk::vhost_user
