#include "repository/objects/s3_store.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>

#include <algorithm>
#include <set>

#include "repository/objects/s3_xml.h"

namespace steadydisk::repository {
namespace {

class S3Store final : public ObjectStore {
 public:
  S3Store(S3Client client, std::string key_prefix, uint32_t page_size)
      : client_(std::move(client)), key_prefix_(std::move(key_prefix)), page_size_(page_size) {}

  Result<> put_object(const std::string& key, std::string_view contents,
                      uint64_t retain_until_unix_seconds) override {
    S3Request request{.method = "PUT", .body = contents};
    if (retain_until_unix_seconds != 0) {
      request.headers = {
          "x-amz-object-lock-mode: COMPLIANCE",
          "x-amz-object-lock-retain-until-date: " + format_s3_time(retain_until_unix_seconds)};
    }
    return discard_body(send_object_request({key, ""}, std::move(request)));
  }

  Result<std::string> get_object(const ObjectId& id, Interval bytes) override {
    const uint64_t size_bytes = bytes.end - bytes.begin;
    Result<std::string> body = send_object_request(
        id, {.method = "GET",
             .headers = {fmt::format("Range: bytes={}-{}", bytes.begin, bytes.end - 1)},
             .max_reply_bytes = size_bytes});
    if (!body && absl::StrContains(body.error().message, kArchivedErrorCode)) {
      return make_error(body.error().code, "{}{} is in an archive storage class: {}", key_prefix_,
                        id.key, body.error().message);
    }
    if (body ? body->size() < size_bytes : body.error().code == ErrorCode::kCorruption) {
      return make_error(ErrorCode::kCorruption, "{}{} is truncated: it ends before offset={}",
                        key_prefix_, id.key, bytes.end);
    }
    if (body && body->size() > size_bytes) {
      return make_error(ErrorCode::kIoError, "GET {}{} returned {} bytes for size_bytes={}",
                        key_prefix_, id.key, body->size(), size_bytes);
    }
    return body;
  }

  Result<std::string> probe_object(const std::string& key) override {
    return send_object_request(
        {key, ""}, {.method = "GET", .headers = {"Range: bytes=0-0"}, .allows_retries = false});
  }

  Result<std::vector<ObjectInfo>> list_objects(const std::string& prefix) override {
    const std::string full_prefix = key_prefix_ + prefix;
    S3Request request{.method = "GET"};
    request.query = {
        {"versions", ""}, {"prefix", full_prefix}, {"max-keys", std::to_string(page_size_)}};
    std::vector<ObjectInfo> objects;
    std::set<std::pair<std::string, std::string>> markers;
    std::set<std::string> deleted_keys;
    while (true) {
      Result<VersionPage> page = client_.send_request(request).and_then(parse_version_page);
      if (!page) {
        return tl::unexpected(page.error());
      }
      deleted_keys.insert(page->deleted_keys.begin(), page->deleted_keys.end());
      for (ObjectInfo& object : page->versions) {
        object.has_delete_marker = deleted_keys.contains(object.id.key);
        if (object.id.key.starts_with(full_prefix) && validate_key(object.id.key)) {
          object.id.key.erase(0, key_prefix_.size());
          objects.push_back(std::move(object));
        }
      }
      if (!page->next_marker) {
        break;
      }
      if (!markers.emplace(page->next_marker->key, page->next_marker->version_id).second) {
        return make_error(ErrorCode::kIoError, "the listing of prefix='{}' repeats a page",
                          full_prefix);
      }
      request.query["key-marker"] = page->next_marker->key;
      request.query.erase("version-id-marker");
      if (!page->next_marker->version_id.empty()) {
        request.query["version-id-marker"] = page->next_marker->version_id;
      }
    }
    std::ranges::reverse(objects);
    std::ranges::stable_sort(objects, [](const ObjectInfo& left, const ObjectInfo& right) {
      return left.id.key < right.id.key;
    });
    return objects;
  }

  Result<> delete_object(const ObjectId& id) override {
    const Result<> result = discard_body(send_object_request(id, {.method = "DELETE"}));
    if (result || result.error().code == ErrorCode::kNotFound) {
      return {};
    }
    return result.error().code == ErrorCode::kPermissionDenied
               ? classify_refusal(id, result.error())
               : result;
  }

  Result<> extend_lock(const ObjectId& id, uint64_t retain_until_unix_seconds) override {
    const std::string body = format_retention(retain_until_unix_seconds);
    Result<> result = discard_body(
        send_object_request(id, {.method = "PUT", .query = {{"retention", ""}}, .body = body}));
    // Servers refuse to shorten a lock, each with a different error.
    if (!result && result.error().code != ErrorCode::kUnavailable) {
      if (read_lock_end(id).value_or(0) >= retain_until_unix_seconds) {
        return {};
      }
    }
    return result;
  }

  Result<uint64_t> read_lock_end(const ObjectId& id) override {
    return read_retention(id).map(parse_retention);
  }

 private:
  Result<std::string> read_retention(const ObjectId& id) {
    return send_object_request(id, {.method = "GET", .query = {{"retention", ""}}});
  }

  // A lock and a missing permission can have the same status and code.
  Result<> classify_refusal(const ObjectId& id, const Error& refusal) {
    const std::string message = absl::AsciiStrToLower(refusal.message);
    if (absl::StrContains(message, "worm protected") || absl::StrContains(message, "object lock")) {
      return tl::unexpected(refusal);
    }
    const Result<std::string> retention = read_retention(id);
    if (!retention && retention.error().code == ErrorCode::kUnavailable) {
      return tl::unexpected(retention.error());
    }
    if (retention && absl::StrContains(*retention, "<RetainUntilDate>")) {
      return tl::unexpected(refusal);
    }
    return make_error(ErrorCode::kFailedPrecondition,
                      "a prune needs the permissions s3:DeleteObjectVersion and "
                      "s3:GetObjectRetention: {}",
                      refusal.message);
  }

  static Result<> discard_body(const Result<std::string>& reply) {
    return reply ? Result<>() : tl::unexpected(reply.error());
  }

  Result<std::string> send_object_request(const ObjectId& id, S3Request request) {
    request.key = key_prefix_ + id.key;
    if (!id.version_id.empty()) {
      request.query["versionId"] = id.version_id;
    }
    return validate_key(id.key).and_then([&] { return client_.send_request(request); });
  }

  S3Client client_;
  std::string key_prefix_;
  uint32_t page_size_;
};

}  // namespace

Result<std::unique_ptr<ObjectStore>> make_s3_store(const S3Config& config,
                                                   const std::string& root) {
  Result<S3Client> client = (root.empty() ? Result<>() : validate_key(root)).and_then([&] {
    return S3Client::create_client(config);
  });
  if (!client) {
    return tl::unexpected(client.error());
  }
  return std::make_unique<S3Store>(std::move(*client), root.empty() ? "" : root + "/",
                                   config.list_page_size);
}

}  // namespace steadydisk::repository
