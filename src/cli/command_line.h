#pragma once

namespace steadydisk {

// Returns the exit status: 0 on success, 1 if the command failed, and 2 for a usage error.
int run_command_line(int argc, const char* const* argv);

}  // namespace steadydisk
