#pragma once

#include <string>

#include "posix/descriptor.h"

// The kernel's state of a TCP connection, which outlives the process that has accepted it.
namespace steadydisk {

// Identifies a connected socket within one boot. Empty after an error.
std::string make_socket_id(const FileDescriptor& socket);
// False if the peer has closed or reset the connection, or the kernel has discarded its state,
// which it keeps for kClosedSocketLifetime after the local close. True after an error, and in
// another network namespace.
bool is_socket_open_at_peer(const std::string& socket_id);

}  // namespace steadydisk
