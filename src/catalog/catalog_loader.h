#pragma once

#include <optional>
#include <string>
#include <vector>

#include "catalog/catalog.pb.h"
#include "catalog/key_value_store.h"
#include "io/event_loop.h"

namespace steadydisk {

struct CatalogContents {
  std::optional<proto::ClusterRecord> cluster;  // None in a new cluster.
  std::vector<proto::NodeRecord> nodes;
  std::vector<proto::GatewayRecord> gateways;
  std::vector<proto::VolumeRecord> volumes;
  std::vector<proto::StripeRecord> stripes;
  std::vector<proto::SnapshotRecord> snapshots;
  std::vector<proto::DeletionRecord> deletions;
};

// Reads the catalog in pages, and retries while the store is unavailable. The contents are
// consistent if the caller leads from the first page to the last.
class CatalogLoader {
 public:
  // `on_done` fails with kCorruption or kUnsupportedVersion, and may destroy the loader.
  CatalogLoader(EventLoop& loop, KeyValueStore& store, Callback<Result<CatalogContents>> on_done);

 private:
  void read_page();
  void handle_page(const KeyValueStore::Page& page);
  Result<> decode_item(const KeyValueStore::Item& item);

  KeyValueStore& store_;
  Callback<Result<CatalogContents>> on_done_;
  std::string next_key_;
  CatalogContents contents_;
  Timer retry_timer_;
  Lifetime lifetime_;
};

}  // namespace steadydisk
