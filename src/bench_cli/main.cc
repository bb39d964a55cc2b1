#include "bench_cli/bench_command.h"

int main(int argc, char** argv) {
  return steadydisk::run_command_line(argc, argv, steadydisk::add_bench_commands);
}
