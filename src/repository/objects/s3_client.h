#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "base/time.h"

namespace steadydisk::repository {

// The client reads no credential or proxy from the environment, and follows no redirect.
struct S3Config {
  std::string endpoint;  // "https://HOST[:PORT]". Only a loopback address may use "http".
  std::string region = "us-east-1";
  std::string bucket;
  std::string access_key_id;
  std::string secret_access_key;
  std::string ca_file;  // Empty selects the system's certificate authorities.
  uint32_t max_attempt_count = 8;
  Duration initial_retry_delay = 200ms;
  // Ends an attempt that cannot connect, or that transfers less than 1 KiB/s, for this long.
  std::chrono::seconds stall_timeout = 30s;
  uint32_t list_page_size = 1000;
};

struct S3Request {
  std::string method;
  std::string key;  // A valid key, or empty for the bucket.
  // Unescaped. libcurl 7.88 signs the query as written, so it must be sorted.
  std::map<std::string, std::string> query;
  std::vector<std::string> headers;
  std::string_view body;
  size_t max_reply_bytes = 16 << 20;
  bool allows_retries = true;
};

// Signed requests to one bucket, over a persistent connection. One thread at a time may use it.
class S3Client {
 public:
  // Validates `config`, and sends nothing.
  static Result<S3Client> create_client(S3Config config);

  // Blocks, and returns the reply's body. It repeats `request`, which must be idempotent, after a
  // transient failure, and fails with kUnavailable after `max_attempt_count` attempts.
  Result<std::string> send_request(const S3Request& request);

 private:
  explicit S3Client(S3Config config);

  Result<std::string> send_attempt(const S3Request& request, const std::string& url);

  S3Config config_;
  std::unique_ptr<void, void (*)(void*)> handle_;
};

}  // namespace steadydisk::repository
