#include "daemon/memcpy_tunable.h"

#include <absl/strings/match.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <cstring>
#include <vector>

#include "posix/files.h"

namespace steadydisk {
namespace {

constexpr const char* kVariable = "GLIBC_TUNABLES";
constexpr const char* kTunable = "glibc.cpu.x86_rep_movsb_threshold";
constexpr size_t kThresholdBytes = size_t{1} << 30;  // Above the size of any copy.

// Zen 3 and Zen 4. On Zen 5 the instruction has no slow case, and is faster for a cold destination.
bool has_slow_rep_movsb() {
#ifdef __x86_64__
  return __builtin_cpu_is("amdfam19h");
#else
  return false;
#endif
}

}  // namespace

void restart_with_vector_memcpy() {
  const char* tunables = std::getenv(kVariable);
  if (!has_slow_rep_movsb() || (tunables != nullptr && absl::StrContains(tunables, kTunable))) {
    return;
  }
  std::string setting = fmt::format("{}={}", kTunable, kThresholdBytes);
  if (tunables != nullptr) {
    setting += fmt::format(":{}", tunables);
  }
  std::string command = read_file("/proc/self/cmdline").value_or("");
  std::vector<char*> arguments;
  for (size_t offset = 0; offset < command.size(); offset += std::strlen(&command[offset]) + 1) {
    arguments.push_back(&command[offset]);
  }
  arguments.push_back(nullptr);
  // The link itself would rename the process to "exe". An empty path fails to run.
  std::error_code ignored_error;
  const auto program = std::filesystem::read_symlink("/proc/self/exe", ignored_error);
  if (!command.empty() && setenv(kVariable, setting.c_str(), 1) == 0) {
    execv(program.c_str(), arguments.data());
  }
  spdlog::warn("TLS may be slower: cannot restart with {}={}: {}", kVariable, setting,
               std::strerror(errno));
}

}  // namespace steadydisk
