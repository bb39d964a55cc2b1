#include "tls/credential_files.h"

#include <absl/strings/str_split.h>
#include <sys/stat.h>

#include <algorithm>

#include "posix/files.h"

namespace steadydisk::tls {
namespace {

constexpr size_t kMinTicketKeySize = 32;

// The first word of each line that is not a comment.
std::vector<std::string> list_first_words(const std::string& text) {
  std::vector<std::string> words;
  for (const absl::string_view line : absl::StrSplit(text, '\n', absl::SkipWhitespace())) {
    const std::string word(
        *absl::StrSplit(line, absl::ByAnyChar(" \t\r\f\v"), absl::SkipEmpty()).begin());
    if (!word.starts_with('#')) {
      words.push_back(word);
    }
  }
  return words;
}

}  // namespace

Result<CredentialFiles> read_credential_files(const std::filesystem::path& directory) {
  const Result<std::string> certificate = read_file(directory / kCertificateFile);
  const Result<std::string> key = read_secret_file(directory / kKeyFile);
  const Result<std::string> authorities = read_file(directory / kAuthorityFile);
  // Required, or an incomplete copy would readmit revoked peers. etcd's authority revokes nothing.
  const Result<std::string> revocations = directory.filename() == kEtcdDirectory
                                              ? Result<std::string>()
                                              : read_file(directory / kRevocationFile);
  for (const auto* contents : {&certificate, &key, &authorities, &revocations}) {
    if (!*contents) {
      return tl::unexpected(contents->error());
    }
  }
  return CredentialFiles{directory, *authorities, *certificate, *key, *revocations};
}

Result<std::vector<std::string>> read_ticket_keys(const std::filesystem::path& directory) {
  const std::filesystem::path path = directory / kTicketKeyFile;
  Result<std::vector<std::string>> keys = read_secret_file(path).map(list_first_words);
  const auto is_short = [](const std::string& key) { return key.size() < kMinTicketKeySize; };
  if (keys && (keys->empty() || std::ranges::any_of(*keys, is_short))) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{} must have one key of at least {} characters on each line", path.string(),
                      kMinTicketKeySize);
  }
  return keys;
}

Result<std::string> read_secret_file(const std::filesystem::path& path) {
  struct stat status {};
  if (stat(path.c_str(), &status) == 0 && (status.st_mode & S_IRWXO) != 0) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "{} has mode {:04o}, so every user can access it: run chmod 600 on it",
                      path.string(), status.st_mode & ALLPERMS);
  }
  return read_file(path);
}

}  // namespace steadydisk::tls
