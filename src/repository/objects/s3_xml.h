#pragma once

#include <optional>

#include "repository/objects/object_store.h"

// The XML documents of S3. The parsers are safe on arbitrary input.
namespace steadydisk::repository {

inline constexpr const char* kArchivedErrorCode = "InvalidObjectState";

struct VersionPage {
  std::vector<ObjectInfo> versions;       // In the server's order: a key's newest version first.
  std::vector<std::string> deleted_keys;  // Whose newest version is a delete marker.
  std::optional<ObjectId> next_marker;    // None on the last page.
};
Result<VersionPage> parse_version_page(std::string_view xml);

// Both fields are printable and bounded. They are empty if the body is no error document.
struct S3Error {
  std::string code;
  std::string message;
};
S3Error parse_s3_error(std::string_view xml);

// Returns the end of an object lock in COMPLIANCE mode, in Unix seconds, and otherwise zero.
uint64_t parse_retention(std::string_view xml);
std::string format_retention(uint64_t retain_until_unix_seconds);
std::string format_s3_time(uint64_t unix_seconds);

}  // namespace steadydisk::repository
