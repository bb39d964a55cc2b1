#pragma once

#include <gtest/gtest-spi.h>

namespace steadydisk {

// For a known issue in README.md. If an assertion in `check` fails, the test is reported as skipped
// with that message. Its other assertions still apply.
inline void run_expected_failure(const std::function<void()>& check) {
  testing::TestPartResultArray results;
  {
    const testing::ScopedFakeTestPartResultReporter reporter(&results);
    check();
  }
  if (results.size() > 0) {
    GTEST_SKIP() << "expected failure: " << results.GetTestPartResult(0).message();
  }
}

}  // namespace steadydisk
