#include "repository/objects/s3_client.h"

#include <absl/strings/escaping.h>
#include <absl/strings/match.h>
#include <absl/time/clock.h>
#include <arpa/inet.h>
#include <curl/curl.h>
#include <openssl/evp.h>

#include <algorithm>
#include <array>

#include "base/backoff.h"
#include "base/check.h"
#include "repository/objects/s3_xml.h"

namespace steadydisk::repository {
namespace {

constexpr Duration kMaxRetryDelay = 10s;
constexpr size_t kMaxErrorBytes = 64 << 10;
constexpr long kMinBytesPerSecond = 1024;

std::string take_curl_string(char* text) {
  std::string result = text == nullptr ? "" : text;
  curl_free(text);
  return result;
}

// Returns `endpoint` as "SCHEME://HOST[:PORT]". Errors omit it, since it may contain a password.
Result<std::string> normalize_endpoint(const std::string& endpoint) {
  const std::unique_ptr<CURLU, void (*)(CURLU*)> url(curl_url(), curl_url_cleanup);
  const bool is_parsed = curl_url_set(url.get(), CURLUPART_URL, endpoint.c_str(), 0) == CURLUE_OK;
  const auto get_part = [&](CURLUPart part) {
    char* text = nullptr;
    curl_url_get(url.get(), part, &text, CURLU_NO_DEFAULT_PORT);
    return take_curl_string(text);
  };
  const std::string scheme = get_part(CURLUPART_SCHEME);
  const std::string host = get_part(CURLUPART_HOST);
  const std::string port = get_part(CURLUPART_PORT);
  if (!is_parsed || (scheme != "https" && scheme != "http") || get_part(CURLUPART_PATH) != "/" ||
      !get_part(CURLUPART_USER).empty() || !get_part(CURLUPART_QUERY).empty()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the S3 endpoint must have the form https://HOST[:PORT]");
  }
  in_addr address{};
  const bool is_loopback = host == "localhost" || host == "[::1]" ||
                           (inet_pton(AF_INET, host.c_str(), &address) == 1 &&
                            ntohl(address.s_addr) >> IN_CLASSA_NSHIFT == IN_LOOPBACKNET);
  if (scheme == "http" && !is_loopback) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the S3 endpoint must use https, since host={} is not a loopback address",
                      host);
  }
  return fmt::format("{}://{}{}{}", scheme, host, port.empty() ? "" : ":", port);
}

std::string compute_digest(const EVP_MD* algorithm, std::string_view bytes) {
  std::string digest(EVP_MD_get_size(algorithm), '\0');
  STEADYDISK_CHECK(EVP_Digest(bytes.data(), bytes.size(),
                              reinterpret_cast<unsigned char*>(digest.data()), nullptr, algorithm,
                              nullptr) == 1);
  return digest;
}

// radosgw requires x-amz-content-sha256, and object lock requires Content-MD5.
S3Request add_body_headers(S3Request request) {
  request.headers.push_back("x-amz-content-sha256: " +
                            absl::BytesToHexString(compute_digest(EVP_sha256(), request.body)));
  if (request.method == "PUT") {
    request.headers.push_back("Content-MD5: " +
                              absl::Base64Escape(compute_digest(EVP_md5(), request.body)));
    request.headers.emplace_back("Content-Type: application/octet-stream");
  }
  return request;
}

struct ReplyBuffer {
  std::string body;
  size_t max_bytes = 0;
};

size_t append_reply_bytes(char* bytes, size_t /*element_size*/, size_t size, void* context) {
  auto& reply = *static_cast<ReplyBuffer*>(context);
  if (size > reply.max_bytes - reply.body.size()) {
    return 0;
  }
  reply.body.append(bytes, size);
  return size;
}

ErrorCode classify_reply(long status, const S3Error& error) {
  if (error.code == "NoSuchKey" || error.code == "NoSuchVersion") {
    return ErrorCode::kNotFound;
  }
  if (status == 507 || absl::StrContains(error.code, "QuotaExceeded")) {
    return ErrorCode::kNoSpace;
  }
  // A stopping MinIO answers with 499, and Amazon S3 with 307 until a new bucket is in DNS. The
  // last two codes mean that the body was damaged on its way.
  if ((status >= 500 && status != 501) || status == 307 || status == 408 || status == 429 ||
      status == 499 || error.code == "RequestTimeout" || error.code == "OperationAborted" ||
      error.code == "IncompleteBody" || error.code == "BadDigest") {
    return ErrorCode::kUnavailable;
  }
  // An archived object stays unreadable, although the credentials permit the read.
  if (error.code == kArchivedErrorCode) {
    return ErrorCode::kCorruption;
  }
  // MinIO reports an object lock with status 400.
  if (status == 401 || status == 403 || absl::StrContains(error.message, "WORM protected")) {
    return ErrorCode::kPermissionDenied;
  }
  return status == 416 ? ErrorCode::kCorruption : ErrorCode::kFailedPrecondition;
}

}  // namespace

S3Client::S3Client(S3Config config)
    : config_(std::move(config)), handle_(curl_easy_init(), curl_easy_cleanup) {
  STEADYDISK_CHECK(handle_ != nullptr);
}

Result<S3Client> S3Client::create_client(S3Config config) {
  const Result<std::string> endpoint = normalize_endpoint(config.endpoint);
  if (!endpoint) {
    return tl::unexpected(endpoint.error());
  }
  config.endpoint = *endpoint;
  if (!validate_key(config.bucket) || absl::StrContains(config.bucket, '/') ||
      !validate_key(config.region)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "bucket='{}' and region='{}' must consist of letters, digits and '._-'",
                      config.bucket, config.region);
  }
  if (config.access_key_id.empty() || config.secret_access_key.empty()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "bucket={} needs an access_key_id and a secret_access_key", config.bucket);
  }
  return S3Client(std::move(config));
}

Result<std::string> S3Client::send_request(const S3Request& request) {
  std::string url = fmt::format("{}/{}{}{}", config_.endpoint, config_.bucket,
                                request.key.empty() ? "" : "/", request.key);
  char separator = '?';
  for (const auto& [name, value] : request.query) {
    url += fmt::format("{}{}={}", std::exchange(separator, '&'), name,
                       take_curl_string(curl_easy_escape(handle_.get(), value.c_str(), 0)));
  }
  const S3Request complete_request = add_body_headers(request);
  for (uint32_t attempt_count = 1;; ++attempt_count) {
    Result<std::string> body = send_attempt(complete_request, url);
    if (body) {
      return body;
    }
    if (body.error().code != ErrorCode::kUnavailable || !request.allows_retries ||
        attempt_count >= config_.max_attempt_count) {
      return make_error(body.error().code, "{} {} failed (attempt_count={}): {}", request.method,
                        url, attempt_count, body.error().message);
    }
    absl::SleepFor(absl::FromChrono(
        compute_backoff(config_.initial_retry_delay, attempt_count - 1, kMaxRetryDelay)));
  }
}

Result<std::string> S3Client::send_attempt(const S3Request& request, const std::string& url) {
  std::unique_ptr<curl_slist, void (*)(curl_slist*)> headers(nullptr, curl_slist_free_all);
  for (const std::string& header : request.headers) {
    headers.reset(curl_slist_append(headers.release(), header.c_str()));
  }
  ReplyBuffer reply{.max_bytes = std::max(request.max_reply_bytes, kMaxErrorBytes)};
  std::array<char, CURL_ERROR_SIZE> error_text{};
  CURLcode code = CURLE_OK;
  const auto set_option = [&](CURLoption option, auto value) {
    code = code == CURLE_OK ? curl_easy_setopt(handle_.get(), option, value) : code;
  };
  const long stall_seconds = config_.stall_timeout.count();
  set_option(CURLOPT_URL, url.c_str());
  set_option(CURLOPT_CUSTOMREQUEST, request.method.c_str());
  set_option(CURLOPT_HTTPHEADER, headers.get());
  set_option(CURLOPT_AWS_SIGV4, fmt::format("aws:amz:{}:s3", config_.region).c_str());
  set_option(CURLOPT_USERNAME, config_.access_key_id.c_str());
  set_option(CURLOPT_PASSWORD, config_.secret_access_key.c_str());
  set_option(CURLOPT_PROXY, "");
  set_option(CURLOPT_SSLVERSION, long{CURL_SSLVERSION_TLSv1_3});
  set_option(CURLOPT_NOSIGNAL, 1L);
  set_option(CURLOPT_CONNECTTIMEOUT, stall_seconds);
  set_option(CURLOPT_LOW_SPEED_TIME, stall_seconds);
  set_option(CURLOPT_LOW_SPEED_LIMIT, kMinBytesPerSecond);
  set_option(CURLOPT_ERRORBUFFER, error_text.data());
  set_option(CURLOPT_WRITEFUNCTION, append_reply_bytes);
  set_option(CURLOPT_WRITEDATA, &reply);
  if (!config_.ca_file.empty()) {
    set_option(CURLOPT_CAINFO, config_.ca_file.c_str());
    set_option(CURLOPT_CAPATH, static_cast<const char*>(nullptr));
  }
  if (request.method == "PUT") {
    // With a null pointer, libcurl would read the body from standard input.
    set_option(CURLOPT_POSTFIELDS, request.body.empty() ? "" : request.body.data());
    set_option(CURLOPT_POSTFIELDSIZE_LARGE, static_cast<curl_off_t>(request.body.size()));
  }
  code = code == CURLE_OK ? curl_easy_perform(handle_.get()) : code;
  long status = 0;
  curl_easy_getinfo(handle_.get(), CURLINFO_RESPONSE_CODE, &status);
  curl_easy_reset(handle_.get());  // It keeps the connection, and drops the pointers to locals.

  if (code == CURLE_WRITE_ERROR) {
    return make_error(ErrorCode::kIoError, "the reply with status={} exceeds max_bytes={}", status,
                      reply.max_bytes);
  }
  if (code != CURLE_OK) {
    const bool is_permanent =
        code == CURLE_PEER_FAILED_VERIFICATION || code == CURLE_SSL_CACERT_BADFILE;
    return make_error(is_permanent ? ErrorCode::kFailedPrecondition : ErrorCode::kUnavailable, "{}",
                      error_text[0] == '\0' ? curl_easy_strerror(code) : error_text.data());
  }
  if (status / 100 != 2) {
    const S3Error error = parse_s3_error(reply.body);
    return make_error(classify_reply(status, error), "status={} code='{}' message='{}'", status,
                      error.code, error.message);
  }
  const auto is_range = [](const std::string& header) { return header.starts_with("Range:"); };
  if (status != 206 && std::ranges::any_of(request.headers, is_range)) {
    return make_error(ErrorCode::kIoError, "the server ignored the Range header (status={})",
                      status);
  }
  return std::move(reply.body);
}

}  // namespace steadydisk::repository
