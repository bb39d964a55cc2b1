#include "catalog/catalog_loader.h"

#include <string_view>
#include <utility>

#include "catalog/catalog_keys.h"
#include "catalog/id_ranges.h"
#include "catalog/record_text.h"

namespace steadydisk {
namespace {

constexpr int kMaxRecordsPerStep = 2000;
constexpr Duration kStepInterval = 1us;

}  // namespace

CatalogLoader::CatalogLoader(EventLoop& loop, const EncodedCatalog& records,
                             Callback<Result<CatalogContents>> on_done)
    : records_(records), next_(records.begin()), on_done_(std::move(on_done)), timer_(loop) {
  timer_.start(0s, [this] { decode_next_records(); });
}

void CatalogLoader::decode_next_records() {
  for (int count = 0; count < kMaxRecordsPerStep && next_ != records_.end(); ++count) {
    if (Result<> decoded = decode_item(*next_++); !decoded) {
      std::exchange(on_done_, nullptr)(tl::unexpected(decoded.error()));
      return;
    }
  }
  if (next_ == records_.end()) {
    if (contents_.cluster) {
      abandon_unrecorded_ids(*contents_.cluster);
    }
    if (checker_.needs_merge()) {
      contents_.cluster->set_is_restoring(true);
    }
    std::exchange(on_done_, nullptr)(std::move(contents_));
  } else {
    timer_.start(kStepInterval, [this] { decode_next_records(); });
  }
}

template <typename Record>
Result<> CatalogLoader::decode_record(const EncodedCatalog::value_type& item, Record& record) {
  if (!record.ParseFromString(item.second) || make_key(record) != item.first) {
    return make_error(ErrorCode::kCorruption, "load catalog: key={} does not hold a valid {}",
                      item.first, record.GetTypeName());
  }
  if (const char* field = checker_.find_invalid_field(record)) {
    return make_error(ErrorCode::kCorruption, "load catalog: key={} has an invalid {} in {{{}}}",
                      item.first, field, record.ShortDebugString());
  }
  return {};
}

// Releases before 0.2.1 stored the names of certificates, and truncated messages, unchecked.
template <typename Record>
Result<> CatalogLoader::decode_record_with_text(const EncodedCatalog::value_type& item,
                                                std::vector<Record>& records) {
  if (decode_record(item, records.emplace_back())) {
    return {};
  }
  const std::string key = convert_to_utf8(item.first);
  if (key != item.first && records_.contains(key)) {
    records.pop_back();
    return {};
  }
  const std::string& value = contents_.converted_records[item.first] =
      convert_record_to_utf8(*Record::descriptor(), item.second);
  return decode_record({key, value}, records.back());
}

Result<> CatalogLoader::decode_item(const EncodedCatalog::value_type& item) {
  std::string_view kind = item.first;
  kind.remove_prefix(std::string_view(kRecordKeyBegin).size());
  kind = kind.substr(0, kind.find('/'));
  // The cluster record sorts first, so the version is checked before any other record is decoded.
  if (kind == "cluster") {
    Result<> decoded = decode_record(item, contents_.cluster.emplace());
    const uint32_t version = contents_.cluster->format_version();
    if (decoded && (version < kOldestVersion || version > kCatalogFormatVersion)) {
      return make_error(
          ErrorCode::kUnsupportedVersion,
          "load catalog: format_version={} is not among the supported versions {} to {}", version,
          kOldestVersion, kCatalogFormatVersion);
    }
    return decoded;
  }
  if (!contents_.cluster) {
    return make_error(ErrorCode::kCorruption,
                      "load catalog: key={} exists without a cluster record", item.first);
  }
  if (kind == "node") {
    return decode_record(item, contents_.nodes.emplace_back());
  }
  if (kind == "gateway") {
    return decode_record(item, contents_.gateways.emplace_back());
  }
  if (kind == "volume") {
    return decode_record(item, contents_.volumes.emplace_back());
  }
  if (kind == "stripe") {
    return decode_record(item, contents_.stripes.emplace_back());
  }
  if (kind == "snapshot") {
    return decode_record(item, contents_.snapshots.emplace_back());
  }
  if (kind == "schedule") {
    return decode_record_with_text(item, contents_.schedules);
  }
  if (kind == "repository") {
    return decode_record(item, contents_.repositories.emplace_back());
  }
  if (kind == "lineage") {
    return decode_record(item, contents_.lineages.emplace_back());
  }
  if (kind == "job_batch") {
    return decode_record(item, contents_.batches.emplace_back());
  }
  if (kind == "job") {
    return decode_record(item, contents_.jobs.emplace_back());
  }
  if (kind == "standby") {
    return decode_record(item, contents_.standbys.emplace_back());
  }
  if (kind == "tenant") {
    return decode_record(item, contents_.tenants.emplace_back());
  }
  if (kind == "reserved_name") {
    return decode_record(item, contents_.reserved_names.emplace_back());
  }
  if (kind == "request") {
    return decode_record_with_text(item, contents_.requests);
  }
  if (kind == "deletion") {
    return decode_record(item, contents_.deletions.emplace_back());
  }
  return make_error(ErrorCode::kCorruption, "load catalog: key={} has an unknown kind", item.first);
}

}  // namespace steadydisk
