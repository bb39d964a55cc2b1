#pragma once

#include <cstddef>

namespace steadydisk {

// Of a volume's wrapped key, in every format that stores one. Vault's rsa-4096 gives 693 bytes.
inline constexpr size_t kMaxWrappedKeyBytes = 4096;

}  // namespace steadydisk
