#pragma once

#include <sys/uio.h>

#include <cstdint>
#include <optional>
#include <span>
#include <string>

#include "base/result.h"

// A benchmark's store file, on tmpfs, that keeps blocks of zeros as holes. It loses no data, but
// unlike a store's usual file it can run out of space. No setting selects it: only a file that
// create_sparse_file() has made ends with its marker, after the last whole block.
namespace steadydisk {

// Fails unless `path` is on tmpfs and does not exist. `size_bytes` is a multiple of 4 KiB.
Result<> create_sparse_file(const std::string& path, uint64_t size_bytes);

// Returns the bytes written, or -1 with errno set. Returns nothing, and writes nothing, unless
// `vectors` have a block of zeros and the file has the marker at `size_bytes`.
std::optional<ssize_t> write_sparse_blocks(int descriptor, uint64_t size_bytes,
                                           std::span<const iovec> vectors, uint64_t offset);

}  // namespace steadydisk
