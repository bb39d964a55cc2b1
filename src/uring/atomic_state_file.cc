#include "uring/atomic_state_file.h"

#include <fcntl.h>

#include <array>
#include <cstring>

#include "base/checksum.h"
#include "uring/posix.h"

namespace steadydisk {
namespace {

// Precedes the contents.
struct StateFileHeader {
  uint32_t magic;
  uint32_t version;
  uint64_t contents_hash;
};

constexpr uint32_t kMagic = 0x46534453;  // "SDSF"
constexpr uint32_t kVersion = 1;

Result<> replace_file(const std::string& path, const std::string& contents) {
  const std::string temporary_path = path + ".tmp";
  const FileDescriptor file(
      open(temporary_path.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_NOFOLLOW | O_CLOEXEC, 0600));
  if (!file.is_valid()) {
    return make_system_error(errno, "create", temporary_path);
  }
  const auto bytes = std::as_bytes(std::span(contents));
  const StateFileHeader header{kMagic, kVersion, compute_hash(bytes)};
  return write_bytes(file, temporary_path, std::as_bytes(std::span(&header, 1)))
      .and_then([&] { return write_bytes(file, temporary_path, bytes); })
      .and_then([&] { return rename_durably(file, temporary_path, path, 0); });
}

Result<std::string> extract_contents(const std::string& path, std::string text) {
  StateFileHeader header{};
  if (text.size() >= sizeof(header)) {
    std::memcpy(&header, text.data(), sizeof(header));
    text.erase(0, sizeof(header));
  }
  if (header.magic == kMagic && header.version != kVersion) {
    return make_error(ErrorCode::kUnsupportedVersion, "state file {} has version={}, expected {}",
                      path, header.version, kVersion);
  }
  if (header.magic != kMagic ||
      header.contents_hash != compute_hash(std::as_bytes(std::span(text)))) {
    return make_error(ErrorCode::kCorruption, "state file {} fails its checksum", path);
  }
  return text;
}

}  // namespace

Result<std::string> AtomicStateFile::load() {
  const FileDescriptor file(open(path_.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file.is_valid()) {
    return errno == ENOENT ? Result<std::string>() : make_system_error(errno, "open", path_);
  }
  std::string text;
  std::array<char, 16 << 10> chunk{};
  while (const ssize_t size = TEMP_FAILURE_RETRY(read(file.get(), chunk.data(), chunk.size()))) {
    if (size < 0) {
      return make_system_error(errno, "read", path_);
    }
    text.append(chunk.data(), size);
  }
  return extract_contents(path_, std::move(text));
}

void AtomicStateFile::save(std::string contents, Callback<Result<>> on_done) {
  queued_contents_ = std::move(contents);
  queued_callbacks_.push_back(std::move(on_done));
  if (running_callbacks_.empty()) {
    start_save();
  }
}

void AtomicStateFile::start_save() {
  running_callbacks_ = std::exchange(queued_callbacks_, {});
  auto on_done = lifetime_.bind([this](const Result<>& result) { finish_save(result); });
  writer_ = std::jthread([this, contents = std::move(queued_contents_), on_done] {
    loop_.post(
        [on_done = on_done, result = replace_file(path_, contents)]() mutable { on_done(result); });
  });
}

void AtomicStateFile::finish_save(const Result<>& result) {
  for (auto& callback : std::exchange(running_callbacks_, {})) {
    // Deferred one by one, because any of them may destroy this object.
    loop_.defer(
        lifetime_.bind([callback = std::move(callback), result]() mutable { callback(result); }));
  }
  if (!queued_callbacks_.empty()) {
    start_save();
  }
}

}  // namespace steadydisk
