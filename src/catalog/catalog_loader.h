#pragma once

#include <deque>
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
  std::vector<proto::Schedule> schedules;
};

// Reads the catalog in pages, a large one several at a time, and retries while the store is
// unavailable. The contents are consistent if no other manager commits from the first page to the
// last. The records of one kind are in no particular order.
class CatalogLoader {
 public:
  // `on_done` fails with kCorruption or kUnsupportedVersion, and may destroy the loader.
  CatalogLoader(EventLoop& loop, KeyValueStore& store, Callback<Result<CatalogContents>> on_done);

 private:
  struct KeyRange {
    std::string begin_key;
    std::string end_key;
  };

  void read_pages();
  void handle_page(KeyRange range, const KeyValueStore::Page& page);
  void split_range(KeyRange range);
  Result<> decode_item(const KeyValueStore::Item& item);

  KeyValueStore& store_;
  Callback<Result<CatalogContents>> on_done_;
  std::deque<KeyRange> unread_ranges_;
  size_t pending_read_count_ = 0;
  CatalogContents contents_;
  Timer retry_timer_;
  Lifetime lifetime_;
};

}  // namespace steadydisk
