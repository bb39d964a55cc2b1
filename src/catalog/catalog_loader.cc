#include "catalog/catalog_loader.h"

#include <string_view>
#include <utility>

#include "catalog/catalog_keys.h"

namespace steadydisk {
namespace {

constexpr size_t kPageSize = 2000;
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
    : store_(store), on_done_(std::move(on_done)), next_key_(kRecordKeyBegin), retry_timer_(loop) {
  read_page();
}

void CatalogLoader::read_page() {
  store_.read_range(next_key_, kRecordKeyEnd, kPageSize,
                    lifetime_.bind([this](const Result<KeyValueStore::Page>& page) {
                      if (page) {
                        handle_page(*page);
                      } else {
                        retry_timer_.start(kRetryDelay, [this] { read_page(); });
                      }
                    }));
}

void CatalogLoader::handle_page(const KeyValueStore::Page& page) {
  for (const KeyValueStore::Item& item : page.items) {
    if (Result<> decoded = decode_item(item); !decoded) {
      std::exchange(on_done_, nullptr)(tl::unexpected(decoded.error()));
      return;
    }
  }
  if (page.has_more) {
    next_key_ = page.items.back().key + '\0';
    read_page();
  } else {
    std::exchange(on_done_, nullptr)(std::move(contents_));
  }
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
  if (kind == "deletion") {
    return decode_record(item, contents_.deletions.emplace_back());
  }
  return make_error(ErrorCode::kCorruption, "load catalog: key={} has an unknown kind", item.key);
}

}  // namespace steadydisk
