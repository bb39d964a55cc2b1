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
constexpr std::string_view kDescriptionPrefix = "key files";

using Keys = std::set<std::pair<uint64_t, std::string>>;  // With the numbers of their files.

std::string generate_wrapping_key() {
  return std::string(PlaintextKey::generate_key().get_bytes().substr(0, kWrappingKeyBytes));
}

Result<> write_keys(const KeyDirectories& directories, const Keys& keys) {
  Result<> result;
  for (const fs::path& directory : directories) {
    result = result.and_then([&] { return create_private_directory(directory); });
    for (const auto& entry : keys) {
      const std::string& key = entry.second;
      const fs::path path =
          directory / fmt::format("{:06}-{:016x}.key", entry.first, compute_check_value(key));
      // The newest file is always written, since an interrupted call may not have synced it.
      if (std::error_code error; entry == *keys.rbegin() || !fs::exists(path, error)) {
        result =
            result.and_then([&] { return replace_file(path, absl::BytesToHexString(key) + "\n"); });
      }
    }
  }
  return result;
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

// The result is not empty. A damaged file is no error if another has the key `sufficient_id`.
Result<Keys> read_keys(const fs::path& directory, std::string_view sufficient_id = {}) {
  Keys keys;
  Result<> readable;
  std::error_code error;
  for (fs::directory_iterator entry(directory, error); !error && entry != fs::directory_iterator();
       entry.increment(error)) {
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
    uint64_t number = 0;
    std::from_chars(name.data(), name.data() + name.size(), number);
    keys.emplace(number, *key);
  }
  if (!readable) {
    return tl::unexpected(readable.error());
  }
  if (error || keys.empty()) {
    return make_error(ErrorCode::kFailedPrecondition, "cannot use key_directory={}: {}",
                      directory.string(), error ? error.message() : "it has no .key file");
  }
  return keys;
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

  Result<> prepare_rotation(std::string_view new_id) override {
    return read_key("").and_then([&](const std::string& key) -> Result<> {
      if (compute_key_id(key) != new_id) {
        return make_error(ErrorCode::kFailedPrecondition,
                          "the newest wrapping key of the leading manager's key_directory={} is "
                          "'{}', but that of the deployment directory is '{}'",
                          directory_.string(), compute_key_id(key), new_id);
      }
      return {};
    });
  }

  Result<std::string> describe_keys() override {
    return read_keys(directory_).map([](const Keys& keys) {
      std::string description(kDescriptionPrefix);
      for (const auto& [number, key] : keys) {
        description += " " + compute_key_id(key);
      }
      return description;
    });
  }

 private:
  // An empty `id` selects the newest key.
  Result<std::string> read_key(std::string_view id) const {
    return read_keys(directory_, id).and_then([&](const Keys& keys) -> Result<std::string> {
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

Result<> create_key_directories(const KeyDirectories& directories) {
  for (const fs::path& directory : directories) {
    if (std::error_code error; !fs::is_empty(directory, error) && !error) {
      return make_error(ErrorCode::kAlreadyExists, "{} exists and is not empty",
                        directory.string());
    }
  }
  return write_keys(directories, {{1, generate_wrapping_key()}});
}

Result<std::string> add_key_file(const KeyDirectories& directories, std::string_view current_id) {
  Keys keys;
  for (const fs::path& directory : directories) {
    if (std::error_code error; !fs::exists(directory, error) || fs::is_empty(directory, error)) {
      continue;
    }
    Result<Keys> directory_keys = read_keys(directory);
    if (!directory_keys) {
      return tl::unexpected(directory_keys.error());
    }
    keys.merge(*directory_keys);
  }
  const auto is_current = [&](const auto& entry) {
    return compute_key_id(entry.second) == current_id;
  };
  if (std::ranges::none_of(keys, is_current)) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "{} lacks the wrapping key '{}': it is outdated, or of another cluster",
                      directories.front().string(), current_id);
  }
  // The newest key can be that of another site, so a file says which key it was created to replace.
  const auto make_marker_name = [&] {
    return fmt::format("{:016x}.replaces-{}", compute_check_value(keys.rbegin()->second),
                       current_id.substr(current_id.find(':') + 1));
  };
  if (std::ranges::none_of(directories, [&](const fs::path& directory) {
        std::error_code error;
        return fs::exists(directory / make_marker_name(), error);
      })) {
    keys.emplace(keys.rbegin()->first + 1, generate_wrapping_key());
  }
  return write_keys(directories, keys)
      .and_then([&] { return replace_file(directories.front() / make_marker_name(), ""); })
      .map([&] { return compute_key_id(keys.rbegin()->second); });
}

bool has_key_file(std::string_view description, std::string_view id) {
  return description.starts_with(kDescriptionPrefix) &&
         description.find(id) != std::string_view::npos;
}

std::unique_ptr<KeyWrapper> make_key_file_wrapper(fs::path directory) {
  return std::make_unique<KeyFileWrapper>(std::move(directory));
}

}  // namespace steadydisk
