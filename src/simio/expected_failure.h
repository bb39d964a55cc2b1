#pragma once

#include <gtest/gtest-spi.h>

namespace steadydisk {

// For a known issue in docs/known-issues.md that only some seeds show. If an assertion in `check`
// fails, the test is reported as skipped with that message. Its other assertions still apply.
// Returns whether one has failed.
inline bool run_intermittent_failure(const std::function<void()>& check) {
  testing::TestPartResultArray results;
  {
    const testing::ScopedFakeTestPartResultReporter reporter(&results);
    check();
  }
  if (results.size() > 0) {
    [&] { GTEST_SKIP() << "expected failure: " << results.GetTestPartResult(0).message(); }();
  }
  return results.size() > 0;
}

// The same for an issue that every seed shows. The test fails if `check` passes.
inline void run_expected_failure(const std::function<void()>& check) {
  EXPECT_TRUE(run_intermittent_failure(check))
      << "an expected failure has passed; remove its marker, and its line in docs/known-issues.md";
}

}  // namespace steadydisk
