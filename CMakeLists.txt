cmake_minimum_required(VERSION 3.25)
project(steadydisk VERSION 0.5.0 LANGUAGES C CXX)

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
add_compile_options(-Wall -Wextra -Werror -Wno-missing-field-initializers)
# GCC 12 reports false positives for these inside std::variant, std::optional and std::string.
add_compile_options(
  "$<$<CXX_COMPILER_ID:GNU>:-Wno-maybe-uninitialized;-Wno-restrict;-Wno-free-nonheap-object>")

# Thin archives refer to their objects, instead of copying them.
set(CMAKE_CXX_ARCHIVE_CREATE "<CMAKE_AR> qcT <TARGET> <LINK_FLAGS> <OBJECTS>")

option(BUILD_TESTING "Build the tests" ON)
option(USE_TCMALLOC "Link steadydisk with tcmalloc. Sanitizers need their own allocator" ON)
option(BUILD_FUZZERS "Link the fuzz targets with libFuzzer" OFF)
# It shortens a Clang build several times, but hides a missing #include, so the release preset leaves
# it off. See journal/build-time.md.
option(USE_PRECOMPILED_HEADERS "Precompile the headers of each layer" OFF)

find_package(absl REQUIRED)
find_package(fmt REQUIRED)
find_package(spdlog REQUIRED)
find_package(tl-expected REQUIRED)
find_package(Protobuf REQUIRED)
find_package(PkgConfig REQUIRED)
if(BUILD_TESTING)
  find_package(GTest REQUIRED)
  enable_testing()
endif()

include(cmake/component.cmake)
include(cmake/precompiled_headers.cmake)
add_subdirectory(src)
add_subdirectory(packaging)

# The system tests build it for their guests. This target gives clang-tidy its flags.
add_library(disk_verifier OBJECT EXCLUDE_FROM_ALL tests/support/disk_verifier.cc)

# glibc's allocator is slower, and maps each large buffer afresh. See journal/data-path.md.
if(USE_TCMALLOC)
  target_link_libraries(steadydisk PRIVATE tcmalloc_minimal)
  target_link_libraries(steadydisk-bench PRIVATE tcmalloc_minimal)
endif()
