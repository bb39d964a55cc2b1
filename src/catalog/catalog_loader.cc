#include "catalog/catalog_loader.h"

#include <string_view>
#include <utility>

#include "catalog/catalog_keys.h"

namespace steadydisk {
namespace {

constexpr size_t kPageSize = 4000;
constexpr size_t kMaxPendingReads = 8;
constexpr Duration kRetryDelay = 100ms;

template <typename Record>
Result<> decode_record(const KeyValueStore::Item& item, Record& record) {
  if (!record.ParseFromString(item.value) || make_key(record) != item.key) {
    return make_error(ErrorCode::kCorruption, "load catalog: key={} does not hold a valid {}",
                      item.key, record.GetTypeName());
  }
  return {};
}

}  // namespace

CatalogLoader::CatalogLoader(EventLoop& loop, KeyValueStore& store,
                             Callback<Result<CatalogContents>> on_done)
    : store_(store), on_done_(std::move(on_done)), retry_timer_(loop) {
  unread_ranges_.push_back({kRecordKeyBegin, kRecordKeyEnd});
  read_pages();
}

void CatalogLoader::read_pages() {
  for (; pending_read_count_ < kMaxPendingReads && !unread_ranges_.empty(); ++pending_read_count_) {
    const KeyRange range = std::move(unread_ranges_.front());
    unread_ranges_.pop_front();
    store_.read_range(range.begin_key, range.end_key, kPageSize,
                      lifetime_.bind([this, range](const Result<KeyValueStore::Page>& page) {
                        --pending_read_count_;
                        if (page) {
                          handle_page(range, *page);
                        } else {
                          unread_ranges_.push_back(range);
                          retry_timer_.start(kRetryDelay, [this] { read_pages(); });
                        }
                      }));
  }
}

void CatalogLoader::handle_page(KeyRange range, const KeyValueStore::Page& page) {
  for (const KeyValueStore::Item& item : page.items) {
    if (Result<> decoded = decode_item(item); !decoded) {
      lifetime_.reset();
      retry_timer_.cancel();
      std::exchange(on_done_, nullptr)(tl::unexpected(decoded.error()));
      return;
    }
  }
  if (page.has_more) {
    range.begin_key = page.items.back().key + '\0';
    split_range(std::move(range));
  }
  read_pages();
  if (pending_read_count_ == 0) {
    std::exchange(on_done_, nullptr)(std::move(contents_));
  }
}

// For each page, etcd counts every key of the range, so paging through one long range takes
// quadratic time. The numerous kinds of keys continue with a decimal volume id.
void CatalogLoader::split_range(KeyRange range) {
  for (const std::string_view kind : {"snapshot", "stripe", "volume"}) {
    for (int digits = 10; digits < 100; ++digits) {
      std::string key = fmt::format("{}{}/{}", kRecordKeyBegin, kind, digits);
      if (range.begin_key < key && key < range.end_key) {
        unread_ranges_.push_back({std::exchange(range.begin_key, key), key});
      }
    }
  }
  unread_ranges_.push_back(std::move(range));
}

Result<> CatalogLoader::decode_item(const KeyValueStore::Item& item) {
  std::string_view kind = item.key;
  kind.remove_prefix(std::string_view(kRecordKeyBegin).size());
  kind = kind.substr(0, kind.find('/'));
  // The cluster record sorts first, so the version is checked before any other record is decoded.
  if (kind == "cluster") {
    Result<> decoded = decode_record(item, contents_.cluster.emplace());
    if (decoded && contents_.cluster->format_version() != kCatalogFormatVersion) {
      return make_error(ErrorCode::kUnsupportedVersion,
                        "load catalog: format_version={} is not the supported version {}",
                        contents_.cluster->format_version(), kCatalogFormatVersion);
    }
    return decoded;
  }
  if (!contents_.cluster) {
    return make_error(ErrorCode::kCorruption,
                      "load catalog: key={} exists without a cluster record", item.key);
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
    return decode_record(item, contents_.schedules.emplace_back());
  }
  if (kind == "deletion") {
    return decode_record(item, contents_.deletions.emplace_back());
  }
  return make_error(ErrorCode::kCorruption, "load catalog: key={} has an unknown kind", item.key);
}

}  // namespace steadydisk
