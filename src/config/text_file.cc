#include "config/text_file.h"

#include <array>
#include <cerrno>
#include <cstring>
#include <fstream>

namespace steadydisk {
namespace {

constexpr size_t kMaxFileBytes = 1 << 20;

}  // namespace

Result<std::string> read_text_file(const std::filesystem::path& path) {
  std::ifstream file(path, std::ios::binary);
  std::string contents;
  std::array<char, 4096> chunk;
  while (file && contents.size() <= kMaxFileBytes) {
    file.read(chunk.data(), chunk.size());
    contents.append(chunk.data(), file.gcount());
  }
  if (contents.size() > kMaxFileBytes) {
    return make_error(ErrorCode::kInvalidArgument, "cannot read {}: it exceeds {} bytes",
                      path.string(), kMaxFileBytes);
  }
  if (!file.eof()) {
    return make_error(errno == ENOENT ? ErrorCode::kNotFound : ErrorCode::kIoError,
                      "cannot read {}: {}", path.string(), std::strerror(errno));
  }
  return contents;
}

Result<> write_text_file(const std::filesystem::path& path, std::string_view contents) {
  const std::string temporary_path = path.string() + ".new";
  std::ofstream file(temporary_path, std::ios::binary);
  file << contents;
  file.close();
  if (!file || std::rename(temporary_path.c_str(), path.c_str()) != 0) {
    return make_error(ErrorCode::kIoError, "cannot write {}: {}", path.string(),
                      std::strerror(errno));
  }
  return {};
}

}  // namespace steadydisk
