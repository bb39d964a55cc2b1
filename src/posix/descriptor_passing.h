#pragma once

#include <cstddef>
#include <optional>
#include <span>
#include <vector>

#include "posix/descriptor.h"

// File descriptors as ancillary data on a Unix stream socket. Neither function blocks.
namespace steadydisk {

inline constexpr size_t kMaxPassedDescriptorCount = 32;

// Fails unless the socket accepts all of `bytes`, which must not be empty.
Result<> send_with_descriptors(const FileDescriptor& socket, std::span<const std::byte> bytes,
                               std::span<const int> descriptors);

// Returns the byte count, which is zero at the end of the stream, or nothing if no byte has
// arrived. Appends to `descriptors`. Fails if the kernel has discarded a descriptor.
Result<std::optional<size_t>> receive_with_descriptors(const FileDescriptor& socket,
                                                       std::span<std::byte> destination,
                                                       std::vector<FileDescriptor>& descriptors);

}  // namespace steadydisk
