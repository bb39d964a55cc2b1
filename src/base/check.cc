#include "base/check.h"

#include <cstdio>
#include <cstdlib>

namespace steadydisk {

void abort_on_failed_check(const char* file, int line, const char* condition,
                           std::string_view detail) {
  fmt::print(stderr, "{}:{}: invariant violated: {} {}\n", file, line, condition, detail);
  std::abort();
}

}  // namespace steadydisk
