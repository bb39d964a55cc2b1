#include "replication/consensus/copy_delay.h"

#include <gtest/gtest.h>

namespace steadydisk {
namespace {

class CopyDelayTest : public testing::Test {
 protected:
  // One entry commits every 100 ms. Returns the number of samples in which the voter is delayed.
  int run_samples(int sample_count, LogIndex missing_entry_count) {
    int delayed_count = 0;
    for (int count = 0; count < sample_count; ++count) {
      now_ += 100ms;
      ++commit_index_;
      delay_.record_indexes(commit_index_ - missing_entry_count, commit_index_, now_);
      delayed_count += delay_.is_delayed() ? 1 : 0;
    }
    return delayed_count;
  }

  CopyDelay delay_;
  LogIndex commit_index_ = 100;
  Instant now_;
};

TEST_F(CopyDelayTest, VoterThatProgressesStaysDelayedUntilItIsWithinTheLimit) {
  EXPECT_EQ(run_samples(100, 9), 0);
  run_samples(20, 15);
  EXPECT_EQ(run_samples(100, 15), 100);
  run_samples(20, 9);
  EXPECT_EQ(run_samples(100, 9), 0);
}

TEST_F(CopyDelayTest, VoterWithAllEntriesNeedsNoFurtherSample) {
  run_samples(20, 15);
  EXPECT_EQ(run_samples(1, 0), 0);
  EXPECT_FALSE(delay_.is_measuring());
}

}  // namespace
}  // namespace steadydisk
