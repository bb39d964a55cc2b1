#pragma once

#include <string>

// The benchmarks are a program of their own, so that daemons load neither them nor libnbd. Its path
// is the main program's plus "-bench".
namespace steadydisk {

// Works in either program.
std::string get_main_program_path();
// Only for the main program.
std::string get_bench_program_path();

}  // namespace steadydisk
