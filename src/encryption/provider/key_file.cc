#include "encryption/provider/key_file.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>
#include <openssl/err.h>
#include <openssl/evp.h>

#include <algorithm>
#include <charconv>
#include <set>
#include <utility>

#include "encryption/block_cipher.h"
#include "posix/files.h"

namespace steadydisk {
namespace {

namespace fs = std::filesystem;

constexpr size_t kWrappingKeyBytes = 32;

Result<> write_new_key(const fs::path& directory, uint64_t number) {
  const PlaintextKey source = PlaintextKey::generate_key();
  const std::string key(source.get_bytes().substr(0, kWrappingKeyBytes));
  return replace_file(
      directory / fmt::format("{:06}-{:016x}.key", number, compute_check_value(key)),
      absl::BytesToHexString(key) + "\n");
}

Result<std::string> read_key_file(const fs::path& path) {
  // A caller would take kNotFound for a missing volume.
  const Result<std::string> text = read_file(path);
  if (!text) {
    return make_error(ErrorCode::kFailedPrecondition, "{}", text.error().message);
  }
  if (std::error_code error;
      (fs::status(path, error).permissions() & fs::perms::others_all) != fs::perms::none) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "{} is accessible to all users; give it mode 0600", path.string());
  }
  const absl::string_view digits = absl::StripAsciiWhitespace(*text);
  if (digits.size() != 2 * kWrappingKeyBytes ||
      !std::ranges::all_of(digits, absl::ascii_isxdigit)) {
    return make_error(ErrorCode::kFailedPrecondition, "{} is not {} hexadecimal digits",
                      path.string(), 2 * kWrappingKeyBytes);
  }
  return absl::HexStringToBytes(digits);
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
  explicit KeyFileWrapper(fs::path directory) : directory_(std::move(directory)) {
    disable_core_dumps();
  }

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
    return read_keys().and_then([&](const Keys& keys) {
      const auto& [number, key] = *keys.rbegin();
      return compute_key_id(key) == current_id ? write_new_key(directory_, uint64_t{number} + 1)
                                               : Result<>();
    });
  }

  Result<std::string> describe_keys() override {
    return read_keys().map([](const Keys& keys) {
      std::string ids;
      for (const auto& [number, key] : keys) {
        ids += compute_key_id(key);
      }
      return fmt::format("key files (key_count={} digest={:016x})", keys.size(),
                         compute_check_value(ids));
    });
  }

 private:
  using Keys = std::set<std::pair<uint32_t, std::string>>;  // With the numbers of their files.

  // The result is not empty. A damaged file is no error if another has the key `sufficient_id`.
  Result<Keys> read_keys(std::string_view sufficient_id = {}) const {
    Keys keys;
    Result<> readable;
    std::error_code error;
    for (fs::directory_iterator entry(directory_, error);
         !error && entry != fs::directory_iterator(); entry.increment(error)) {
      if (entry->path().extension() != ".key") {
        continue;
      }
      const Result<std::string> key = read_key_file(entry->path());
      if (!key) {
        readable = tl::unexpected(key.error());
        continue;
      }
      if (compute_key_id(*key) == sufficient_id) {
        return Keys{{0, *key}};
      }
      const std::string name = entry->path().filename();
      uint32_t number = 0;
      std::from_chars(name.data(), name.data() + name.size(), number);
      keys.emplace(number, *key);
    }
    if (!readable) {
      return tl::unexpected(readable.error());
    }
    if (error || keys.empty()) {
      return make_error(ErrorCode::kFailedPrecondition, "cannot use key_directory={}: {}",
                        directory_.string(), error ? error.message() : "it has no .key file");
    }
    return keys;
  }

  // An empty `id` selects the newest key.
  Result<std::string> read_key(std::string_view id) const {
    return read_keys(id).and_then([&](const Keys& keys) -> Result<std::string> {
      const auto key = std::find_if(keys.rbegin(), keys.rend(), [&](const auto& entry) {
        return id.empty() || compute_key_id(entry.second) == id;
      });
      if (key == keys.rend()) {
        return make_error(ErrorCode::kFailedPrecondition,
                          "key_directory={} lacks the wrapping key '{}'", directory_.string(), id);
      }
      return key->second;
    });
  }

  fs::path directory_;
};

}  // namespace

Result<> create_key_directory(const fs::path& directory) {
  if (std::error_code error; !fs::is_empty(directory, error) && !error) {
    return make_error(ErrorCode::kAlreadyExists, "{} exists and is not empty", directory.string());
  }
  return create_private_directory(directory).and_then([&] { return write_new_key(directory, 1); });
}

std::unique_ptr<KeyWrapper> make_key_file_wrapper(fs::path directory) {
  return std::make_unique<KeyFileWrapper>(std::move(directory));
}

}  // namespace steadydisk
