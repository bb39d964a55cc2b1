#pragma once

#include <cstdint>
#include <memory>
#include <utility>

#include "base/check.h"
#include "encryption/block_cipher.h"
#include "group/layout.h"

namespace steadydisk {

// Converts between a volume's data and what one of its groups stores.
struct GroupCipher {
  VolumeLayout layout;  // Without a key check value, no data is converted.
  uint32_t group_index = 0;
  std::shared_ptr<const BlockCipher> block_cipher;  // No request starts while it is missing.

  // `data` is whole blocks of one stripe unit, and is not modified.
  Buffer encrypt_blocks(BlockNumber first, Buffer data) const {
    return layout.is_encrypted()
               ? get_cipher().encrypt_blocks(layout.get_volume_block({group_index, first}), data)
               : std::move(data);
  }
  Buffer decrypt_blocks(BlockNumber first, Buffer data) const {
    return layout.is_encrypted()
               ? get_cipher().decrypt_blocks(layout.get_volume_block({group_index, first}), data)
               : std::move(data);
  }
  const BlockCipher& get_cipher() const {
    STEADYDISK_CHECK(block_cipher != nullptr, "key_check_value={:x}", layout.key_check_value);
    return *block_cipher;
  }
};

}  // namespace steadydisk
