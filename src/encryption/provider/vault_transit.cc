#include "encryption/provider/vault_transit.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <curl/curl.h>
#include <nlohmann/json.hpp>

#include <algorithm>
#include <array>
#include <regex>
#include <utility>

#include "base/check.h"
#include "posix/files.h"

namespace steadydisk {
namespace {

constexpr long kRedirectStatus = 307;
constexpr const char* kSecureOriginPattern = "https://[^/@]+";
constexpr const char* kOriginPattern = R"(https://[^/@]+|http://127(?:\.\d+){3}:\d+)";
constexpr long kRequestTimeoutMs = 5000;
constexpr size_t kMaxResponseBytes = 64 << 10;
constexpr size_t kMaxErrorBytes = 300;

size_t append_response(char* data, size_t /*element_bytes*/, size_t size_bytes, void* context) {
  auto& response = *static_cast<std::string*>(context);
  return response.append(data, size_bytes).size() <= kMaxResponseBytes ? size_bytes : 0;
}

// Empty unless `response` has a string at `pointer`.
std::string get_string(const nlohmann::json& response, const char* pointer) {
  const nlohmann::json::json_pointer path(pointer);
  return response.contains(path) && response[path].is_string() ? response[path].get<std::string>()
                                                               : "";
}

class VaultWrapper final : public KeyWrapper {
 public:
  VaultWrapper(VaultOptions options, std::string mount_url, std::string key_name)
      : options_(std::move(options)),
        mount_url_(std::move(mount_url)),
        key_name_(std::move(key_name)) {}

  Result<std::string> wrap_key(const PlaintextKey& key,
                               std::string_view /*wrapping_key_id*/) override {
    const std::string plaintext =
        absl::Base64Escape({key.get_bytes().data(), PlaintextKey::kSizeBytes});
    return post_request(mount_url_ + "/encrypt/" + key_name_, {{"plaintext", plaintext}})
        .map([](const nlohmann::json& response) {
          return get_string(response, "/data/ciphertext");
        });
  }

  Result<PlaintextKey> unwrap_key(const std::string& ciphertext, uint64_t check_value) override {
    return post_request(mount_url_ + "/decrypt/" + key_name_, {{"ciphertext", ciphertext}})
        .and_then([&](const nlohmann::json& response) {
          std::string bytes;  // Stays empty if it is malformed.
          absl::Base64Unescape(get_string(response, "/data/plaintext"), &bytes);
          return PlaintextKey::parse_key(bytes, check_value);
        });
  }

  Result<> prepare_rotation(std::string_view /*new_id*/) override {
    return post_request(options_.key_url + "/rotate", nlohmann::json::object())
        .map([](const nlohmann::json&) {});
  }

  Result<std::string> describe_keys() override { return "Vault " + options_.key_url; }

 private:
  Result<std::string> read_token() const {
    const Result<std::string> text = read_file(options_.token_path);
    if (!text) {
      return make_error(ErrorCode::kFailedPrecondition, "vault_token_file: {}",
                        text.error().message);
    }
    const absl::string_view token = absl::StripAsciiWhitespace(*text);
    if (token.empty() || !std::ranges::all_of(token, absl::ascii_isgraph)) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "vault_token_file={} does not hold one token",
                        options_.token_path.string());
    }
    return std::string(token);
  }

  Result<nlohmann::json> post_request(const std::string& url, const nlohmann::json& request,
                                      bool follows_redirect = true) const {
    const Result<std::string> token = read_token();
    if (!token) {
      return tl::unexpected(token.error());
    }
    // The handle keeps the thread's connection open.
    thread_local const std::unique_ptr<CURL, decltype(&curl_easy_cleanup)> kHandle(
        curl_easy_init(), curl_easy_cleanup);
    const std::unique_ptr<curl_slist, decltype(&curl_slist_free_all)> headers(
        curl_slist_append(nullptr, ("X-Vault-Token: " + *token).c_str()), curl_slist_free_all);
    const std::string body = request.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
    std::string response_text;
    CURL* curl = kHandle.get();
    STEADYDISK_CHECK(curl != nullptr);
    curl_easy_reset(curl);
    curl_easy_setopt(curl, CURLOPT_URL, url.c_str());
    curl_easy_setopt(curl, CURLOPT_PROXY, "");
    curl_easy_setopt(curl, CURLOPT_NOSIGNAL, 1L);
    curl_easy_setopt(curl, CURLOPT_TIMEOUT_MS, kRequestTimeoutMs);
    // An HTTP/2 connection to a dead server would be reused after a timeout.
    curl_easy_setopt(curl, CURLOPT_HTTP_VERSION, long{CURL_HTTP_VERSION_1_1});
    curl_easy_setopt(curl, CURLOPT_HTTPHEADER, headers.get());
    curl_easy_setopt(curl, CURLOPT_POSTFIELDS, body.c_str());
    curl_easy_setopt(curl, CURLOPT_WRITEFUNCTION, append_response);
    curl_easy_setopt(curl, CURLOPT_WRITEDATA, &response_text);
    if (!options_.ca_path.empty()) {
      curl_easy_setopt(curl, CURLOPT_CAINFO, options_.ca_path.c_str());
      curl_easy_setopt(curl, CURLOPT_CAPATH, nullptr);
    }
    if (const CURLcode code = curl_easy_perform(curl); code != CURLE_OK) {
      return make_error(ErrorCode::kUnavailable, "cannot reach Vault at {}: {}", url,
                        curl_easy_strerror(code));
    }
    long status = 0;
    curl_easy_getinfo(curl, CURLINFO_RESPONSE_CODE, &status);
    // A standby without request forwarding redirects to the active server, which gets the token.
    const char* location = nullptr;
    curl_easy_getinfo(curl, CURLINFO_REDIRECT_URL, &location);
    if (status == kRedirectStatus && follows_redirect && location != nullptr &&
        std::regex_match(location, std::regex(fmt::format("(?:{})/v1/.*", url.starts_with("https:")
                                                                              ? kSecureOriginPattern
                                                                              : kOriginPattern)))) {
      return post_request(location, request, /*follows_redirect=*/false);
    }
    auto response = nlohmann::json::parse(response_text, nullptr, /*allow_exceptions=*/false);
    if (status / 100 != 2) {
      return make_error(status >= 500 || status == 429 || status == kRedirectStatus
                            ? ErrorCode::kUnavailable
                            : ErrorCode::kFailedPrecondition,
                        "Vault has answered {} with status={}: {}", url, status,
                        absl::CEscape(get_string(response, "/errors/0").substr(0, kMaxErrorBytes)));
    }
    return response;
  }

  VaultOptions options_;
  std::string mount_url_;
  std::string key_name_;
};

}  // namespace

Result<std::unique_ptr<KeyWrapper>> make_vault_wrapper(const VaultOptions& options) {
  const std::regex pattern(fmt::format(R"(((?:{})/v1/[\w./-]+)/keys/([\w.-]+))", kOriginPattern));
  std::smatch match;
  if (!std::regex_match(options.key_url, match, pattern)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "vault_key_url={} is not https://HOST:PORT/v1/MOUNT/keys/NAME; only "
                      "127.0.0.0/8 may use http",
                      options.key_url);
  }
  if (options.token_path.empty()) {
    return make_error(ErrorCode::kInvalidArgument, "vault_key_url requires vault_token_file");
  }
  disable_core_dumps();
  curl_global_init(CURL_GLOBAL_DEFAULT);
  return std::make_unique<VaultWrapper>(options, match[1], match[2]);
}

}  // namespace steadydisk
