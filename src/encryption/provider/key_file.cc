#include "encryption/provider/key_file.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>
#include <openssl/err.h>
#include <openssl/evp.h>

#include <algorithm>
#include <utility>
#include <vector>

#include "encryption/block_cipher.h"
#include "posix/files.h"

namespace steadydisk {
namespace {

namespace fs = std::filesystem;

constexpr size_t kWrappingKeyBytes = 32;

std::string generate_key_line() {
  return absl::BytesToHexString(
             {PlaintextKey::generate_key().get_bytes().data(), kWrappingKeyBytes}) +
         "\n";
}

std::string compute_key_id(const std::string& wrapping_key) {
  return fmt::format("file:{:016x}", compute_check_value(wrapping_key));
}

// The result is empty if `input` fails the integrity check.
std::string run_key_wrap(const std::string& wrapping_key, std::string_view input,
                         bool is_wrapping) {
  const CipherContext context(EVP_CIPHER_CTX_new());
  std::string output(input.size() + EVP_MAX_BLOCK_LENGTH, '\0');
  int output_bytes = 0;
  if (!context ||
      EVP_CipherInit_ex2(context.get(), EVP_aes_256_wrap(), get_unsigned_data(wrapping_key),
                         nullptr, is_wrapping ? 1 : 0, nullptr) != 1 ||
      EVP_CipherUpdate(context.get(), reinterpret_cast<unsigned char*>(output.data()),
                       &output_bytes, get_unsigned_data(input),
                       static_cast<int>(input.size())) != 1) {
    ERR_clear_error();
    return "";
  }
  output.resize(output_bytes);
  return output;
}

class KeyFileWrapper final : public KeyWrapper {
 public:
  explicit KeyFileWrapper(fs::path path) : path_(std::move(path)) { disable_core_dumps(); }

  Result<std::string> wrap_key(const PlaintextKey& key, std::string_view wrapping_key_id) override {
    return read_key(wrapping_key_id).map([&](const std::string& wrapping_key) {
      return compute_key_id(wrapping_key) + ":" +
             absl::Base64Escape(run_key_wrap(wrapping_key, key.get_bytes(), /*is_wrapping=*/true));
    });
  }

  Result<PlaintextKey> unwrap_key(const std::string& ciphertext, uint64_t check_value) override {
    return read_key(get_wrapping_key_id(ciphertext)).and_then([&](const std::string& wrapping_key) {
      std::string wrapped_bytes;  // Stays empty if it is malformed.
      absl::Base64Unescape(ciphertext.substr(ciphertext.rfind(':') + 1), &wrapped_bytes);
      return PlaintextKey::parse_key(
          run_key_wrap(wrapping_key, wrapped_bytes, /*is_wrapping=*/false), check_value);
    });
  }

  Result<> add_wrapping_key(std::string_view current_id) override {
    // Two concurrent replacements would lose a key that one of them has reported as durable.
    return lock_directory(fs::absolute(path_).parent_path()).and_then([&](const FileDescriptor&) {
      return read_keys().and_then([&](const std::vector<std::string>& keys) {
        std::string text;
        for (const std::string& key : keys) {
          text += absl::BytesToHexString(key) + "\n";
        }
        return compute_key_id(keys.back()) == current_id
                   ? replace_file(path_, text + generate_key_line())
                   : Result<>();
      });
    });
  }

  Result<std::string> describe_keys() override {
    return read_keys().map([](const std::vector<std::string>& keys) {
      std::string ids;
      for (const std::string& key : keys) {
        ids += compute_key_id(key);
      }
      return fmt::format("key file (key_count={} digest={:016x})", keys.size(),
                         compute_check_value(ids));
    });
  }

 private:
  // The result is not empty.
  Result<std::vector<std::string>> read_keys() const {
    // A caller would take kNotFound for a missing volume.
    const Result<std::string> text = read_file(path_);
    if (!text) {
      return make_error(ErrorCode::kFailedPrecondition, "key_file: {}", text.error().message);
    }
    if (std::error_code error;
        (fs::status(path_, error).permissions() & fs::perms::others_all) != fs::perms::none) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "key_file={} is accessible to all users; give it mode 0600",
                        path_.string());
    }
    std::vector<std::string> keys;
    for (const absl::string_view line : absl::StrSplit(absl::StripAsciiWhitespace(*text), '\n')) {
      if (line.size() != 2 * kWrappingKeyBytes ||
          !std::ranges::all_of(line, absl::ascii_isxdigit)) {
        return make_error(ErrorCode::kFailedPrecondition,
                          "line {} of key_file={} is not {} hexadecimal digits", keys.size() + 1,
                          path_.string(), 2 * kWrappingKeyBytes);
      }
      keys.push_back(absl::HexStringToBytes(line));
    }
    return keys;
  }

  // An empty `id` selects the newest key.
  Result<std::string> read_key(std::string_view id) const {
    return read_keys().and_then([&](const std::vector<std::string>& keys) -> Result<std::string> {
      const auto key = id.empty() ? keys.end() - 1 : std::ranges::find(keys, id, compute_key_id);
      if (key == keys.end()) {
        return make_error(ErrorCode::kFailedPrecondition, "key_file={} lacks the wrapping key '{}'",
                          path_.string(), id);
      }
      return *key;
    });
  }

  fs::path path_;
};

}  // namespace

Result<> create_key_file(const fs::path& path) {
  return lock_directory(fs::absolute(path).parent_path())
      .and_then([&](const FileDescriptor&) -> Result<> {
        if (std::error_code error;
            fs::symlink_status(path, error).type() != fs::file_type::not_found) {
          return make_error(ErrorCode::kAlreadyExists, "{} exists", path.string());
        }
        return replace_file(path, generate_key_line());
      });
}

std::unique_ptr<KeyWrapper> make_key_file_wrapper(fs::path path) {
  return std::make_unique<KeyFileWrapper>(std::move(path));
}

}  // namespace steadydisk
