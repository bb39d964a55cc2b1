#pragma once

namespace CLI {  // NOLINT(readability-identifier-naming)
class App;
}

namespace steadydisk {

struct CommandContext;

// Returns the exit status: 0 on success, 1 if the command failed, and 2 for a usage error.
// `add_bench_commands` fills the group `bench`. Without it, `bench` executes the benchmark program.
int run_command_line(int argc, char** argv,
                     void (*add_bench_commands)(CLI::App&, CommandContext&) = nullptr);

}  // namespace steadydisk
