#include "posix/process_memory.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <fstream>

namespace steadydisk {
namespace {

class MemoryLimitTest : public testing::Test {
 protected:
  void TearDown() override { std::filesystem::remove_all(root); }
  void write_file(const std::string& path, const std::string& contents) const {
    std::filesystem::create_directories((root / path).parent_path());
    std::ofstream(root / path) << contents;
  }

  const std::filesystem::path root = testing::TempDir() + "cgroup-" + std::to_string(getpid());
};

TEST_F(MemoryLimitTest, IsTheLowestOfTheHostAndEachAncestor) {
  write_file("proc/self/cgroup", "0::/a.slice/b:c.service\n");
  write_file("sys/fs/cgroup/a.slice/b:c.service/memory.max", "max\n");
  EXPECT_EQ(read_memory_limit(root), sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE));
  write_file("sys/fs/cgroup/a.slice/memory.max", "3000\n");
  EXPECT_EQ(read_memory_limit(root), 3000);
  write_file("sys/fs/cgroup/a.slice/b:c.service/memory.high", "2000\n");
  EXPECT_EQ(read_memory_limit(root), 2000);
}

TEST_F(MemoryLimitTest, ContainerOfCgroupVersion1MountsOnlyItsOwnCgroup) {
  write_file("proc/self/cgroup", "5:cpu,cpuacct:/other\n4:memory:/docker/1\n0::/\n");
  write_file("sys/fs/cgroup/memory/memory.limit_in_bytes", "4096\n");
  EXPECT_EQ(read_memory_limit(root), 4096);
}

TEST(ResidentBytesTest, CountsTouchedPages) {
  const uint64_t initial_bytes = read_resident_bytes();
  const std::string pages(size_t{64} << 20, 'x');
  EXPECT_GT(read_resident_bytes(), initial_bytes + pages.size() / 2);
  EXPECT_EQ(pages.find('y'), std::string::npos);
}

}  // namespace
}  // namespace steadydisk
