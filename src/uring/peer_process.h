#pragma once

#include "base/client_address.h"
#include "posix/descriptor.h"

// The process that has connected a Unix socket.
namespace steadydisk {

ClientAddress identify_peer_process(const FileDescriptor& socket);
// A pidfd, which is readable once the process has exited. May fail with kNotFound if it already
// has.
Result<FileDescriptor> open_peer_process(const FileDescriptor& socket);

}  // namespace steadydisk
