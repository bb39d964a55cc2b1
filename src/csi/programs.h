#pragma once

#include <string>
#include <vector>

#include "base/result.h"

// Runs the tools for file systems, and waits for their exit.
namespace steadydisk::csi {

struct ProgramResult {
  int exit_code = 0;  // Negative after a signal.
  std::string output;
};

struct ProgramOptions {
  std::string input;                   // A regular file at descriptor 0.
  std::vector<std::string> variables;  // Each is NAME=VALUE.
};

Result<ProgramResult> run_program(const std::vector<std::string>& command,
                                  const ProgramOptions& options = {});
// The error omits the arguments, because mount flags may be secret.
Result<> run_checked(const std::vector<std::string>& command, int max_exit_code = 0,
                     const ProgramOptions& options = {});

}  // namespace steadydisk::csi
