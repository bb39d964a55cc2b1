#pragma once

#include <functional>
#include <string>
#include <vector>

#include "posix/descriptor.h"

namespace steadydisk::bench {

// An anonymous network namespace. The kernel deletes it with its last descriptor and process.
// Every method blocks, and any thread may call it.
class NetworkNamespace {
 public:
  static Result<NetworkNamespace> create_namespace();

  // Valid in other processes too, while this object exists.
  std::string get_path() const;
  // Moves the calling thread here, and so the threads and processes that it starts later.
  Result<> enter_namespace() const;
  // Runs `command` here with `input` as its standard input, and returns its output.
  Result<std::string> run_command(const std::vector<std::string>& command,
                                  const std::string& input = "") const;
  // Both take a path in /proc that depends on the caller's namespace.
  Result<std::string> read_kernel_file(const std::string& path) const;
  Result<> write_kernel_file(const std::string& path, const std::string& value) const;

 private:
  explicit NetworkNamespace(FileDescriptor descriptor) : descriptor_(std::move(descriptor)) {}

  Result<std::string> run_inside(const std::function<Result<std::string>()>& function) const;

  FileDescriptor descriptor_;
};

}  // namespace steadydisk::bench
