#pragma once

#include <cstdio>
#include <cstdlib>
#include <string>

#include "backup/stream_file.h"

// For tests: streams in memory.
namespace steadydisk::backup {

// `bytes` must outlive the file.
inline File open_string(std::string& bytes) {
  return File(fmemopen(bytes.data(), bytes.size(), "r"));
}

inline std::string write_to_string(absl::FunctionRef<void(std::FILE*)> write) {
  char* data = nullptr;
  size_t size = 0;
  write(File(open_memstream(&data, &size)).get());
  std::string bytes(data, size);
  std::free(data);
  return bytes;
}

}  // namespace steadydisk::backup
