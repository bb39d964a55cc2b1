#include "posix/partial_file.h"

#include <gtest/gtest.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/prctl.h>
#include <sys/syscall.h>

#include <array>
#include <cstddef>
#include <cstdlib>
#include <filesystem>
#include <thread>

#include "posix/files.h"

namespace steadydisk {
namespace {

class PartialFileTest : public testing::Test {
 protected:
  PartialFileTest() : directory_(testing::TempDir() + "partial_file_XXXXXX") {
    EXPECT_NE(mkdtemp(directory_.data()), nullptr);
    path_ = directory_ + "/output";
  }
  ~PartialFileTest() override {
    std::error_code ignored_error;
    std::filesystem::remove_all(directory_, ignored_error);
  }

  PartialFile write_partial_file(std::string_view text) const {
    PartialFile file = PartialFile::open_file(path_).value();
    EXPECT_TRUE(write_bytes(file.get_descriptor(), path_, std::as_bytes(std::span(text))));
    return file;
  }

  std::string directory_;
  std::string path_;
};

TEST_F(PartialFileTest, HasOneHolder) {
  const PartialFile file = write_partial_file("first");
  EXPECT_FALSE(PartialFile::open_file(path_));
  ASSERT_TRUE(file.publish_file());
  EXPECT_EQ(read_file(path_), "first");
  EXPECT_FALSE(std::filesystem::exists(file.get_partial_path()));
  EXPECT_FALSE(PartialFile::open_file(path_));
}

TEST_F(PartialFileTest, NeitherPublishesNorRemovesItsSuccessor) {
  const PartialFile first_file = write_partial_file("first");
  std::filesystem::remove(first_file.get_partial_path());
  const PartialFile second_file = write_partial_file("second");
  EXPECT_FALSE(first_file.publish_file());
  first_file.remove_partial_path();
  EXPECT_FALSE(std::filesystem::exists(path_));
  ASSERT_TRUE(second_file.publish_file());
  EXPECT_EQ(read_file(path_), "second");
}

TEST_F(PartialFileTest, KeepsBothFilesIfThePathAppears) {
  const PartialFile file = write_partial_file("partial");
  ASSERT_TRUE(replace_file(path_, "other"));
  EXPECT_FALSE(file.publish_file());
  EXPECT_EQ(read_file(path_), "other");
  EXPECT_EQ(read_file(file.get_partial_path()), "partial");
}

TEST_F(PartialFileTest, DoesNotContinueASecondNameOfAFinishedFile) {
  const std::string finished_path = directory_ + "/finished";
  ASSERT_TRUE(replace_file(finished_path, "finished"));
  std::filesystem::create_hard_link(finished_path, path_ + ".partial");
  ASSERT_TRUE(write_partial_file("next").publish_file());
  EXPECT_EQ(read_file(finished_path), "finished");
  EXPECT_EQ(read_file(path_), "next");
}

// Makes the calling thread's file systems behave like one that has only a plain rename.
void refuse_links_and_rename_flags() {
  std::array<sock_filter, 8> instructions = {{
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr)),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_linkat, 0, 1),
      BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | EPERM),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_renameat2, 0, 3),
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, args[4])),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, 0, 1, 0),
      BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | EINVAL),
      BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW),
  }};
  const sock_fprog program{instructions.size(), instructions.data()};
  ASSERT_EQ(prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0), 0);
  ASSERT_EQ(prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &program), 0);
}

TEST_F(PartialFileTest, PublishesWithOnlyAPlainRenameAndReplacesNoFile) {
  std::thread([this] {
    refuse_links_and_rename_flags();
    const PartialFile file = write_partial_file("new");
    ASSERT_TRUE(replace_file(path_, "other"));
    EXPECT_FALSE(file.publish_file());
    EXPECT_EQ(read_file(path_), "other");
    std::filesystem::remove(path_);
    EXPECT_TRUE(file.publish_file());
    EXPECT_EQ(read_file(path_), "new");
  }).join();
}

}  // namespace
}  // namespace steadydisk
