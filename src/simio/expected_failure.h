#pragma once

#include <gtest/gtest-spi.h>

namespace steadydisk {

// For a known issue in README.md. If an assertion in `check` fails, the test is reported as skipped
// with that message, and its other assertions still apply. Otherwise the test fails.
inline void run_expected_failure(const std::function<void()>& check) {
  testing::TestPartResultArray results;
  {
    const testing::ScopedFakeTestPartResultReporter reporter(&results);
    check();
  }
  ASSERT_GT(results.size(), 0)
      << "an expected failure has passed; remove its marker, and its row in README.md";
  GTEST_SKIP() << "expected failure: " << results.GetTestPartResult(0).message();
}

}  // namespace steadydisk
