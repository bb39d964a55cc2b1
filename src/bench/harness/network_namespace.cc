#include "bench/harness/network_namespace.h"

#include <absl/strings/ascii.h>
#include <fcntl.h>
#include <sched.h>
#include <sys/mman.h>
#include <sys/wait.h>

#include <cstring>
#include <future>

#include "cluster/detached_process.h"
#include "posix/files.h"

namespace steadydisk::bench {
namespace {

std::string get_descriptor_path(const FileDescriptor& descriptor) {
  return fmt::format("/proc/{}/fd/{}", getpid(), descriptor.get());
}

Result<> write_text(const FileDescriptor& file, const std::string& path, const std::string& text) {
  return file.is_valid() ? write_bytes(file, path, std::as_bytes(std::span(text)))
                         : make_system_error(errno, "open", path);
}

Result<std::string> run_to_completion(const std::vector<std::string>& command,
                                      const std::string& input) {
  const FileDescriptor input_file(memfd_create("input", MFD_CLOEXEC));
  const FileDescriptor output_file(memfd_create("output", MFD_CLOEXEC));
  const std::string input_path = get_descriptor_path(input_file);
  const std::string output_path = get_descriptor_path(output_file);
  return write_text(input_file, input_path, input)
      .and_then([&] {
        return spawn_child(command, {input_path, output_path, output_path});
      })
      .and_then([&](pid_t pid) -> Result<std::string> {
        int status = -1;
        TEMP_FAILURE_RETRY(waitpid(pid, &status, 0));
        std::string output = read_file(output_path).value_or("");
        if (status != 0) {
          absl::StripAsciiWhitespace(&output);
          return make_error(ErrorCode::kFailedPrecondition, "{} failed: {}", command[0], output);
        }
        return output;
      });
}

}  // namespace

Result<NetworkNamespace> NetworkNamespace::create_namespace() {
  const auto unshare_network = []() -> Result<NetworkNamespace> {
    FileDescriptor descriptor(
        unshare(CLONE_NEWNET) == 0 ? open("/proc/thread-self/ns/net", O_RDONLY | O_CLOEXEC) : -1);
    if (!descriptor.is_valid()) {
      return make_error(ErrorCode::kFailedPrecondition, "cannot create a network namespace: {}",
                        std::strerror(errno));
    }
    return NetworkNamespace(std::move(descriptor));
  };
  return std::async(std::launch::async, unshare_network).get();
}

std::string NetworkNamespace::get_path() const { return get_descriptor_path(descriptor_); }

Result<> NetworkNamespace::enter_namespace() const {
  if (setns(descriptor_.get(), CLONE_NEWNET) != 0) {
    return make_system_error(errno, "enter", "a network namespace");
  }
  return {};
}

Result<std::string> NetworkNamespace::run_inside(
    const std::function<Result<std::string>()>& function) const {
  return std::async(std::launch::async, [&] { return enter_namespace().and_then(function); }).get();
}

Result<std::string> NetworkNamespace::run_command(const std::vector<std::string>& command,
                                                  const std::string& input) const {
  return run_inside([&] { return run_to_completion(command, input); });
}

Result<std::string> NetworkNamespace::read_kernel_file(const std::string& path) const {
  return run_inside([&] { return read_file(path); });
}

Result<> NetworkNamespace::write_kernel_file(const std::string& path,
                                             const std::string& value) const {
  const auto write_value = [&] {
    return write_text(FileDescriptor(open(path.c_str(), O_WRONLY | O_CLOEXEC)), path, value)
        .map([] { return std::string(); });
  };
  return run_inside(write_value).map([](const std::string& /*output*/) {});
}

}  // namespace steadydisk::bench
