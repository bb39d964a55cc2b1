#include "repository/objects/s3_xml.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/time/time.h>
#include <pugixml.hpp>

#include <algorithm>

namespace steadydisk::repository {
namespace {

// Returns a null node, whose children are empty, unless `xml` is well-formed with that root.
pugi::xml_node load_root(pugi::xml_document& document, std::string_view xml, const char* name) {
  return document.load_buffer(xml.data(), xml.size()) ? document.child(name) : pugi::xml_node();
}

std::string sanitize_text(std::string_view text) {
  constexpr size_t kMaxTextBytes = 300;
  std::string result(text.substr(0, kMaxTextBytes));
  std::ranges::replace_if(
      result, [](char character) { return !absl::ascii_isprint(character); }, '?');
  return result;
}

tl::unexpected<Error> make_listing_error(std::string_view element) {
  return make_error(ErrorCode::kIoError, "the reply to ListObjectVersions has no valid <{}>",
                    element);
}

}  // namespace

Result<VersionPage> parse_version_page(std::string_view xml) {
  pugi::xml_document document;
  const pugi::xml_node root = load_root(document, xml, "ListVersionsResult");
  if (!root) {
    return make_listing_error("ListVersionsResult");
  }
  VersionPage page;
  for (const pugi::xml_node& version : root.children("Version")) {
    ObjectInfo& object = page.versions.emplace_back();
    object.id = {version.child_value("Key"), version.child_value("VersionId")};
    const std::string_view storage_class = version.child_value("StorageClass");
    object.is_archived = storage_class == "GLACIER" || storage_class == "DEEP_ARCHIVE";
    if (object.id.key.empty()) {
      return make_listing_error("Key");
    }
    if (!absl::SimpleAtoi(version.child_value("Size"), &object.size_bytes)) {
      return make_listing_error("Size");
    }
  }
  for (const pugi::xml_node& marker : root.children("DeleteMarker")) {
    if (std::string_view(marker.child_value("IsLatest")) == "true") {
      page.deleted_keys.emplace_back(marker.child_value("Key"));
    }
  }
  bool is_truncated = false;
  if (!absl::SimpleAtob(root.child_value("IsTruncated"), &is_truncated)) {
    return make_listing_error("IsTruncated");
  }
  if (is_truncated) {
    page.next_marker = {root.child_value("NextKeyMarker"), root.child_value("NextVersionIdMarker")};
    if (page.next_marker->key.empty()) {
      return make_listing_error("NextKeyMarker");
    }
  }
  return page;
}

S3Error parse_s3_error(std::string_view xml) {
  pugi::xml_document document;
  const pugi::xml_node root = load_root(document, xml, "Error");
  return {sanitize_text(root.child_value("Code")), sanitize_text(root.child_value("Message"))};
}

uint64_t parse_retention(std::string_view xml) {
  pugi::xml_document document;
  const pugi::xml_node root = load_root(document, xml, "Retention");
  absl::Time time;
  if (std::string_view(root.child_value("Mode")) != "COMPLIANCE" ||
      !absl::ParseTime(absl::RFC3339_full, root.child_value("RetainUntilDate"), &time, nullptr)) {
    return 0;
  }
  return std::max<int64_t>(absl::ToUnixSeconds(time), 0);
}

std::string format_retention(uint64_t retain_until_unix_seconds) {
  return fmt::format(
      "<Retention xmlns=\"http://s3.amazonaws.com/doc/2006-03-01/\"><Mode>COMPLIANCE</Mode>"
      "<RetainUntilDate>{}</RetainUntilDate></Retention>",
      format_s3_time(retain_until_unix_seconds));
}

std::string format_s3_time(uint64_t unix_seconds) {
  return absl::FormatTime("%Y-%m-%dT%H:%M:%SZ", absl::FromUnixSeconds(unix_seconds),
                          absl::UTCTimeZone());
}

}  // namespace steadydisk::repository
