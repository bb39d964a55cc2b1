#include "uring/atomic_state_file.h"

#include <cstring>
#include <limits>

#include "base/checksum.h"
#include "posix/files.h"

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

std::string prepend_header(const std::string& contents) {
  const StateFileHeader header{kMagic, kVersion, compute_hash(std::as_bytes(std::span(contents)))};
  return std::string(reinterpret_cast<const char*>(&header), sizeof(header)) + contents;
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
  Result<std::string> text = read_file(path_, std::numeric_limits<size_t>::max());
  if (!text) {
    return text.error().code == ErrorCode::kNotFound ? Result<std::string>() : text;
  }
  return extract_contents(path_, std::move(*text));
}

void AtomicStateFile::save_parts(Parts contents, Callback<Result<>> on_done) {
  queued_contents_ = std::move(contents);
  queued_callbacks_.push_back(std::move(on_done));
  if (running_callbacks_.empty()) {
    start_save();
  }
}

void AtomicStateFile::start_save() {
  running_callbacks_ = std::exchange(queued_callbacks_, {});
  auto on_done = lifetime_.bind([this](const Result<>& result) { finish_save(result); });
  auto job = [this, contents = std::move(queued_contents_), on_done] {
    const std::string text = prepend_header(join_parts(contents));
    loop_.post(
        [on_done = on_done, result = replace_file(path_, text)]() mutable { on_done(result); });
  };
  writer_.submit_job(std::move(job), /*is_urgent=*/false);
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
