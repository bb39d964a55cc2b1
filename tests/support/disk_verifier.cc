// Runs in a guest. Writes and reads /dev/vda until a request fails or returns wrong data, and keeps
// the slowest thread's round count in /progress.

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <chrono>
#include <cstdint>
#include <cstdio>
#include <cstring>
#include <fstream>
#include <random>
#include <thread>

namespace {

constexpr size_t kThreadCount = 8;
constexpr size_t kBlocksPerThread = 128;
// A buffer is checked again this many rounds after its read. Only the device writes it, so it is
// stale after a migration unless the device has marked it dirty.
constexpr size_t kBuffersPerThread = 256;

struct alignas(4096) Block {
  std::array<uint64_t, 1024> words;
};

std::array<std::array<Block, kBuffersPerThread>, kThreadCount> buffers;
std::array<std::atomic<uint64_t>, kThreadCount> round_counts;

void check_condition(bool is_true, const char* failure, size_t thread_index) {
  if (!is_true) {
    std::fprintf(stderr, "thread_index=%zu: %s\n", thread_index, failure);
    _exit(1);
  }
}

void run_thread(int disk, size_t thread_index) {
  std::minstd_rand random(thread_index + 1);
  std::array<uint64_t, kBlocksPerThread> disk_values{};
  std::array<uint64_t, kBuffersPerThread> buffer_values{};
  const auto get_offset = [&](size_t index) {
    return static_cast<off_t>((index * kThreadCount + thread_index) * 4 * sizeof(Block));
  };
  for (uint64_t round = 1;; round_counts[thread_index] = round++) {
    size_t index = random() % kBlocksPerThread;
    Block written;
    written.words.fill(disk_values[index] = round * kThreadCount + thread_index);
    check_condition(pwrite(disk, &written, sizeof(Block), get_offset(index)) == sizeof(Block),
                    "a write has failed", thread_index);

    Block& buffer = buffers[thread_index][round % kBuffersPerThread];
    uint64_t& expected = buffer_values[round % kBuffersPerThread];
    const auto is_expected = [&](uint64_t word) { return word == expected; };
    check_condition(std::ranges::all_of(buffer.words, is_expected),
                    "a buffer has lost the data of its read", thread_index);
    index = random() % kBlocksPerThread;
    expected = disk_values[index];
    check_condition(pread(disk, &buffer, sizeof(Block), get_offset(index)) == sizeof(Block) &&
                        std::ranges::all_of(buffer.words, is_expected),
                    "a read has failed or returned wrong data", thread_index);
  }
}

}  // namespace

int main() {
  // The kernel zeroes a page at its first use, which would mark it dirty.
  std::memset(buffers.data(), 0, sizeof(buffers));
  const int disk = open("/dev/vda", O_RDWR | O_DIRECT);
  for (size_t index = 0; index < kThreadCount; ++index) {
    std::thread(run_thread, disk, index).detach();
  }
  while (true) {
    std::ofstream("/progress.new") << *std::min_element(round_counts.begin(), round_counts.end());
    std::rename("/progress.new", "/progress");
    std::this_thread::sleep_for(std::chrono::milliseconds(50));
  }
}
