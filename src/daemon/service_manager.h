#pragma once

#include <cstdint>
#include <optional>

#include "posix/descriptor.h"

// What a change of a systemd service's main process requires.
namespace steadydisk {

// Forks a process that the service manager adopts. In that process, it returns a pipe for
// report_detached_result(). In the caller, it waits for that result, and returns it or nothing.
// No thread may have started.
Result<std::optional<FileDescriptor>> detach_process();
// Does nothing if `pipe` is invalid.
void report_detached_result(FileDescriptor pipe, const Result<>& result);

// Does nothing without NOTIFY_SOCKET. See sd_notify(3).
void announce_main_process(uint32_t process_id);

}  // namespace steadydisk
