#include "cluster/program_paths.h"

#include <absl/strings/strip.h>

#include <filesystem>

namespace steadydisk {
namespace {

constexpr const char* kBenchSuffix = "-bench";

std::string get_own_path() {
  std::error_code ignored_error;  // An empty path fails to run.
  return std::filesystem::read_symlink("/proc/self/exe", ignored_error);
}

}  // namespace

std::string get_main_program_path() {
  return std::string(absl::StripSuffix(get_own_path(), kBenchSuffix));
}

std::string get_bench_program_path() { return get_own_path() + kBenchSuffix; }

}  // namespace steadydisk
