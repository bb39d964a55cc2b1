#pragma once

#include <fmt/format.h>

#include <string_view>

namespace steadydisk {

[[noreturn]] void abort_on_failed_check(const char* file, int line, const char* condition,
                                        std::string_view detail);

}  // namespace steadydisk

// Aborts, in every build type, if an internal invariant does not hold. Never use it on input.
// The optional arguments are a format string and its values.
#define STEADYDISK_CHECK(condition, ...)                                  \
  do {                                                                    \
    if (!(condition)) [[unlikely]] {                                      \
      ::steadydisk::abort_on_failed_check(__FILE__, __LINE__, #condition, \
                                          ::fmt::format("" __VA_ARGS__)); \
    }                                                                     \
  } while (false)
