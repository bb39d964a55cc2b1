#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include "cli/command_line.h"

int main(int argc, char** argv) {
  // spdlog's default is standard output, where a warning would corrupt the output of --json.
  spdlog::set_default_logger(spdlog::stderr_logger_mt("cli"));
  return steadydisk::run_command_line(argc, argv);
}
