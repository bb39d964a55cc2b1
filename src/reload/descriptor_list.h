#pragma once

#include <fcntl.h>

#include <cstdint>
#include <utility>
#include <vector>

#include "posix/descriptor.h"

namespace steadydisk::reload {

// The file descriptors of one message. Their indexes count from 1, so that zero stands for none.
struct DescriptorList {
  // An invalid descriptor gets an index for which take_descriptor() fails.
  uint32_t add_descriptor(FileDescriptor descriptor) {
    if (!descriptor.is_valid()) {
      is_incomplete = true;
      return UINT32_MAX;
    }
    descriptors.push_back(std::move(descriptor));
    return descriptors.size();
  }
  uint32_t add_duplicate(const FileDescriptor& descriptor) {
    return add_descriptor(FileDescriptor(fcntl(descriptor.get(), F_DUPFD_CLOEXEC, 0)));
  }
  // The result is invalid if the list has no such descriptor.
  FileDescriptor take_descriptor(uint32_t index) {
    return index >= 1 && index <= descriptors.size() ? std::move(descriptors[index - 1])
                                                     : FileDescriptor();
  }

  std::vector<FileDescriptor> descriptors;
  bool is_incomplete = false;
};

}  // namespace steadydisk::reload
