#include "posix/partial_file.h"

#include <gtest/gtest.h>

#include <cstdlib>
#include <filesystem>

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

}  // namespace
}  // namespace steadydisk
