#pragma once

#include <optional>
#include <string>
#include <vector>

#include "catalog/catalog.pb.h"
#include "catalog/catalog_mirror.h"
#include "catalog/record_checker.h"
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
  std::vector<proto::Repository> repositories;
  std::vector<proto::LineageRecord> lineages;
  std::vector<proto::JobBatch> batches;
  std::vector<proto::JobRecord> jobs;
  std::vector<proto::Standby> standbys;
  std::vector<proto::TenantRecord> tenants;
  std::vector<proto::RequestRecord> requests;
  std::vector<proto::ReservedName> reserved_names;
  // By stored key, the new values of the records whose text was not UTF-8.
  EncodedCatalog converted_records;
};

// Decodes a catalog in steps. The records of one kind are in no particular order. It sets
// is_restoring if the catalog has a defect that a merge repairs.
class CatalogLoader {
 public:
  // `records` must not change before `on_done`, which fails with kCorruption or
  // kUnsupportedVersion, never runs inside the constructor, and may destroy the loader.
  CatalogLoader(EventLoop& loop, const EncodedCatalog& records,
                Callback<Result<CatalogContents>> on_done);

 private:
  void decode_next_records();
  template <typename Record>
  Result<> decode_record(const EncodedCatalog::value_type& item, Record& record);
  template <typename Record>
  Result<> decode_record_with_text(const EncodedCatalog::value_type& item,
                                   std::vector<Record>& records);
  Result<> decode_item(const EncodedCatalog::value_type& item);

  const EncodedCatalog& records_;
  EncodedCatalog::const_iterator next_;
  Callback<Result<CatalogContents>> on_done_;
  CatalogContents contents_;
  RecordChecker checker_;
  Timer timer_;
};

}  // namespace steadydisk
