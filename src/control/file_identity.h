#pragma once

#include <cstdint>

namespace steadydisk {

// Compares two values of proto::RegisterNode::file_identity, in which zero means unknown.
inline bool are_different_files(uint64_t first_identity, uint64_t second_identity) {
  return first_identity != 0 && second_identity != 0 && first_identity != second_identity;
}

}  // namespace steadydisk
