#include "bench/harness/host.h"

#include <linux/magic.h>
#include <sys/mman.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <atomic>
#include <csignal>
#include <cstring>
#include <ctime>
#include <fstream>
#include <sstream>

#include "config/units.h"
#include "posix/descriptor.h"

namespace steadydisk::bench {
namespace {

std::atomic<bool> has_received_signal = false;

}  // namespace

void prepare_process() {
  for (const int signal_number : {SIGINT, SIGTERM, SIGHUP, SIGPIPE}) {
    std::signal(signal_number, [](int) { has_received_signal = true; });
  }
  raise_descriptor_limit();
}

bool is_interrupted() { return has_received_signal; }

bool is_on_tmpfs(const std::filesystem::path& directory) {
  struct statfs file_system {};
  return statfs(directory.c_str(), &file_system) == 0 && file_system.f_type == TMPFS_MAGIC;
}

Result<> check_available_memory(uint64_t required_bytes) {
  std::ifstream file("/proc/meminfo");
  std::string word;
  while (file >> word && word != "MemAvailable:") {
  }
  uint64_t available_kib = 0;
  file >> available_kib;
  if (required_bytes > available_kib * 1024) {
    return make_error(ErrorCode::kNoSpace, "the benchmark needs {} of memory, but {} is available",
                      format_size(required_bytes), format_size(available_kib * 1024));
  }
  return {};
}

void prefault_free_memory(uint64_t size_bytes) {
  void* memory = mmap(nullptr, size_bytes, PROT_READ | PROT_WRITE,
                      MAP_PRIVATE | MAP_ANONYMOUS | MAP_POPULATE, -1, 0);
  if (memory != MAP_FAILED) {
    munmap(memory, size_bytes);
  }
}

Result<> check_available_space(const std::filesystem::path& directory, uint64_t file_bytes,
                               uint64_t memory_bytes) {
  struct statfs file_system {};
  if (statfs(directory.c_str(), &file_system) != 0) {
    return make_error(ErrorCode::kInvalidArgument, "cannot use directory={}: {}",
                      directory.string(), std::strerror(errno));
  }
  const uint64_t free_bytes = file_system.f_bavail * file_system.f_bsize;
  Result<> result =
      check_available_memory(memory_bytes + (is_on_tmpfs(directory) ? file_bytes : 0));
  if (file_bytes > free_bytes) {
    result = make_error(ErrorCode::kNoSpace, "the benchmark needs {} in {}, but {} is free",
                        format_size(file_bytes), directory.string(), format_size(free_bytes));
  }
  if (!result) {
    result.error().message += "; lower --scale or choose another --directory";
  }
  return result;
}

Result<std::filesystem::path> create_temporary_directory(const std::filesystem::path& parent) {
  std::string path = std::filesystem::absolute(parent / "steadydisk-bench-XXXXXX");
  if (mkdtemp(path.data()) == nullptr) {
    return make_error(ErrorCode::kIoError, "cannot create a directory in {}: {}", parent.string(),
                      std::strerror(errno));
  }
  return path;
}

double read_cpu_seconds(pid_t pid) {
  clockid_t clock = 0;
  timespec time{};
  if (clock_getcpuclockid(pid, &clock) != 0 || clock_gettime(clock, &time) != 0) {
    return 0;
  }
  return time.tv_sec + time.tv_nsec * 1e-9;
}

double read_resident_mebibytes(pid_t pid) {
  uint64_t mapped_page_count = 0;
  uint64_t resident_page_count = 0;
  std::ifstream(fmt::format("/proc/{}/statm", pid)) >> mapped_page_count >> resident_page_count;
  return static_cast<double>(resident_page_count * getpagesize()) / (1 << 20);
}

uint64_t count_descriptors(pid_t pid) {
  std::error_code ignored_error;
  return std::distance(
      std::filesystem::directory_iterator(fmt::format("/proc/{}/fd", pid), ignored_error), {});
}

uint64_t read_sent_tcp_segment_count() {
  // Each protocol has a line of column names and a line of values.
  std::ifstream file("/proc/net/snmp");
  std::string line;
  while (std::getline(file, line) && !line.starts_with("Tcp:")) {
  }
  std::istringstream names(line);
  for (std::string name, value; names >> name && file >> value;) {
    if (name == "OutSegs") {
      return std::stoull(value);
    }
  }
  return 0;
}

}  // namespace steadydisk::bench
