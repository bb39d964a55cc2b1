#pragma once

#include <string>
#include <string_view>

#include "frontend/vhost_user/descriptor_chain.h"

// The virtio-blk device: its features, its configuration and its requests.
namespace steadydisk::vhost_user {

// A running guest depends on these, so no release may remove one.
inline constexpr uint64_t kDeviceFeatures =
    make_feature(VIRTIO_F_VERSION_1) | kIndirectFeature | kEventIndexFeature |
    make_feature(VIRTIO_BLK_F_SIZE_MAX) | make_feature(VIRTIO_BLK_F_SEG_MAX) |
    make_feature(VIRTIO_BLK_F_BLK_SIZE) | make_feature(VIRTIO_BLK_F_TOPOLOGY) |
    make_feature(VIRTIO_BLK_F_FLUSH) | make_feature(VIRTIO_BLK_F_CONFIG_WCE) |
    make_feature(VIRTIO_BLK_F_MQ) | make_feature(VIRTIO_BLK_F_DISCARD) |
    make_feature(VIRTIO_BLK_F_WRITE_ZEROES);

virtio_blk_config make_device_config(uint64_t size_bytes);
// The guest's /dev/disk/by-id/virtio-SERIAL. A name that does not fit ends with its hash.
std::string make_serial(std::string_view volume_name);

struct BlockCommand {
  enum class Kind : uint8_t {
    kRead,
    kWrite,
    kWriteZeroes,  // Also a discard.
    kNoOperation,  // A flush, since every completed write is durable, or an empty range.
    kGetSerial,
    kUnsupported,
    kInvalid,
  };
  // A write's data starts here in DescriptorChain::readable.
  static constexpr size_t kDataOffset = sizeof(virtio_blk_outhdr);

  Kind kind = Kind::kInvalid;
  uint64_t offset = 0;
  uint64_t size_bytes = 0;
};

// Fails if the chain lacks a header or a status byte. The caller checks the command's range.
Result<BlockCommand> parse_block_command(const GuestMemory& memory, const DescriptorChain& chain);

}  // namespace steadydisk::vhost_user
