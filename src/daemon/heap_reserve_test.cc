#include "daemon/heap_reserve.h"

#include <gtest/gtest.h>
#include <sys/resource.h>

#include <vector>

#include "daemon/huge_page_heap.h"
#include "simio/simulated_process.h"

namespace steadydisk {
namespace {

constexpr size_t kBlockBytes = 16 << 10;

int64_t count_page_faults() {
  rusage usage{};
  getrusage(RUSAGE_THREAD, &usage);
  return usage.ru_minflt;
}

TEST(HeapReserveTest, BurstOfAllocationsCausesFewPageFaults) {
  if (!has_tcmalloc()) {
    GTEST_SKIP() << "the build has USE_TCMALLOC=OFF";
  }
  prepare_huge_page_heap();
  SimulatedWorld world;
  SimulatedProcess process(world, "node");
  std::vector<std::vector<std::byte>> blocks;
  blocks.reserve(8192);
  while (get_free_heap_bytes() > HeapReserve::kReserveBytes / 8) {
    blocks.emplace_back(kBlockBytes);
  }
  HeapReserve reserve(process);
  for (int burst_index = 0; burst_index < 12; ++burst_index) {
    world.run_for(1s);
    const int64_t initial_fault_count = count_page_faults();
    for (size_t size = 0; size < HeapReserve::kReserveBytes; size += kBlockBytes) {
      blocks.emplace_back(kBlockBytes);
    }
    // A burst touches 768 pages.
    EXPECT_LT(count_page_faults() - initial_fault_count, 77) << "burst_index=" << burst_index;
  }
}

}  // namespace
}  // namespace steadydisk
