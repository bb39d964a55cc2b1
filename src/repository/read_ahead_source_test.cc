#include "repository/read_ahead_source.h"

#include <gtest/gtest.h>

#include <numeric>

#include "repository/image_fixture.h"

namespace steadydisk::repository {
namespace {

// Replaces the end of `source` with an error.
class FailingSource final : public BlockSource {
 public:
  explicit FailingSource(BlockSource& source) : source_(source) {}

  Result<std::optional<BlockRun>> read_run() override {
    Result<std::optional<BlockRun>> run = source_.read_run();
    return *run ? run : make_error(ErrorCode::kCorruption, "the pack is corrupt");
  }

 private:
  BlockSource& source_;
};

class ReadAheadSourceTest : public testing::Test {
 protected:
  // Several batches, with a run of zeros after each run of 690 data blocks.
  ReadAheadSourceTest() {
    std::iota(image.begin(), image.end(), 2);
    for (size_t block = 0; block < image.size(); ++block) {
      image[block] = block % 700 < 690 ? image[block] : 0;
    }
  }

  Result<> apply_runs(BlockSource& source) {
    ReadAheadSource reader(source);
    return consume_runs(reader, [&](const BlockRun& run) {
      EXPECT_LE(run.data.size(), ReadAheadSource::kMaxRunBlockCount * kBlockSize);
      for (uint64_t block = run.blocks.begin; block < run.blocks.end; ++block) {
        EXPECT_EQ(block, block_count++);
        EXPECT_TRUE(run.data.empty() ? image[block] == 0
                                     : run.data.substr((block - run.blocks.begin) * kBlockSize,
                                                       kBlockSize) == make_block(image[block]));
      }
      return Result<>();
    });
  }

  Image image = Image(5000);
  const Image base = Image(5000, 1);
  uint64_t block_count = 0;
};

TEST_F(ReadAheadSourceTest, DeliversEveryBlockInOrder) {
  ImageSource source(base, image);
  EXPECT_TRUE(apply_runs(source));
  EXPECT_EQ(block_count, image.size());
}

TEST_F(ReadAheadSourceTest, ReportsAnErrorAfterTheRunsThatPrecedeIt) {
  ImageSource source(base, image);
  FailingSource failing_source(source);
  const Result<> result = apply_runs(failing_source);
  ASSERT_FALSE(result);
  EXPECT_EQ(result.error().code, ErrorCode::kCorruption);
  EXPECT_EQ(block_count, image.size());
}

}  // namespace
}  // namespace steadydisk::repository
