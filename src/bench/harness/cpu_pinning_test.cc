#include "bench/harness/cpu_pinning.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <thread>

namespace steadydisk::bench {
namespace {

TEST(CpuPinningTest, DaemonsGetDisjointCpusOnlyIfEnoughRemain) {
  const CpuList cpus = {1, 2, 4, 5, 6, 8, 9};
  const auto assignment = assign_cpus(cpus, 2, 1, 2).value_or(CpuAssignment{});
  EXPECT_EQ(assignment.node_cpus, (std::vector<CpuList>{{9}, {8}}));
  EXPECT_EQ(assignment.gateway_cpus, (std::vector<CpuList>{{6, 5, 4}}));
  EXPECT_EQ(assignment.shared_cpus, (CpuList{1, 2}));
  EXPECT_FALSE(assign_cpus(cpus, 2, 1, 3));
}

TEST(CpuPinningTest, AllowedCpusApplyToOtherThreads) {
  const CpuList cpus = list_allowed_cpus();
  std::thread([&] { set_allowed_cpus(getpid(), {cpus.back()}); }).join();
  EXPECT_EQ(list_allowed_cpus(), CpuList{cpus.back()});
  set_allowed_cpus(getpid(), cpus);
}

}  // namespace
}  // namespace steadydisk::bench
