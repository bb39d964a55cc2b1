#pragma once

#include <algorithm>
#include <atomic>
#include <cstddef>
#include <cstdint>
#include <map>
#include <string_view>

namespace steadydisk {

// Every count_rare_path() site linked into the program, by name, including those never reached.
std::map<std::string_view, std::atomic<uint64_t>>& get_rare_path_counters();

template <size_t Size>
struct RarePathName {
  constexpr RarePathName(const char (&literal)[Size]) { std::copy_n(literal, Size, text); }
  char text[Size]{};
};

template <RarePathName Name>
inline std::atomic<uint64_t>& rare_path_counter = get_rare_path_counters()[Name.text];

// Counts one execution of a branch that ordinary load does not reach, so that the simulator can
// report what it never tested. Usage: count_rare_path<"store.torn_tail">().
template <RarePathName Name>
void count_rare_path() {
  rare_path_counter<Name>.fetch_add(1, std::memory_order_relaxed);
}

}  // namespace steadydisk
