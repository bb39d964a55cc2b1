#include "posix/cpu_quota.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <cmath>
#include <fstream>

namespace steadydisk {
namespace {

TEST(CpuQuotaTest, ReadsTheLowestQuotaOfBothCgroupVersions) {
  const std::filesystem::path root = testing::TempDir() + "quota-" + std::to_string(getpid());
  const auto write_file = [&](const std::string& path, const std::string& text) {
    std::filesystem::create_directories((root / path).parent_path());
    std::ofstream(root / path) << text;
  };
  write_file("proc/self/cgroup", "0::/a/b\n");
  write_file("sys/fs/cgroup/a/b/cpu.max", "max 100000\n");
  EXPECT_TRUE(std::isinf(read_cpu_quota(root).cpu_count));
  write_file("sys/fs/cgroup/a/cpu.max", "75000 100000\n");
  write_file("sys/fs/cgroup/a/cpu.stat", "nr_periods 9\nnr_throttled 7\nthrottled_usec 5\n");
  EXPECT_EQ(read_cpu_quota(root).cpu_count, 0.75);
  EXPECT_EQ(read_cpu_quota(root).throttled_period_count, 7);

  write_file("proc/self/cgroup", "5:cpu,cpuacct:/c\n");
  write_file("sys/fs/cgroup/cpu,cpuacct/cpu.cfs_quota_us", "-1\n");
  write_file("sys/fs/cgroup/cpu,cpuacct/cpu.cfs_period_us", "100000\n");
  write_file("sys/fs/cgroup/cpu,cpuacct/c/cpu.cfs_quota_us", "100000\n");
  write_file("sys/fs/cgroup/cpu,cpuacct/c/cpu.cfs_period_us", "50000\n");
  EXPECT_EQ(read_cpu_quota(root).cpu_count, 2);
  std::filesystem::remove_all(root);
}

}  // namespace
}  // namespace steadydisk
