#pragma once

#include <sys/types.h>

#include <cstdint>
#include <filesystem>

#include "base/result.h"

namespace steadydisk::bench {

// Raises the descriptor limit, and makes SIGINT, SIGTERM, SIGHUP and SIGPIPE set a flag, so that
// the benchmark can stop its cluster before it exits.
void prepare_process();
bool is_interrupted();

bool is_on_tmpfs(const std::filesystem::path& directory);
Result<> check_available_memory(uint64_t required_bytes);
// Touches and frees that much memory. A virtual machine's kernel may initialize memory only at its
// first use, which stops every CPU for milliseconds. See journal/loop-stalls.md.
void prefault_free_memory(uint64_t size_bytes);
// On tmpfs, `file_bytes` also count as memory.
Result<> check_available_space(const std::filesystem::path& directory, uint64_t file_bytes,
                               uint64_t memory_bytes);
Result<std::filesystem::path> create_temporary_directory(const std::filesystem::path& parent);

// User and system time of all threads. Zero if the process does not exist.
double read_cpu_seconds(pid_t pid);
// Both are zero if the process does not exist.
double read_resident_mebibytes(pid_t pid);
uint64_t count_descriptors(pid_t pid);
// Cumulative, over all processes of this network namespace.
uint64_t read_sent_tcp_segment_count();

}  // namespace steadydisk::bench
