#pragma once

#include <fmt/format.h>

#include <cstdint>
#include <string>

#include "base/version.h"
#include "catalog/catalog.pb.h"

namespace steadydisk {

// Of a new catalog. ClusterRecord.format_version is also the cluster version.
inline constexpr uint32_t kCatalogFormatVersion = kNewestVersion;
// Deletion records overwrite each other in a ring of this size.
inline constexpr uint64_t kDeletionRecordCount = 256;

inline constexpr const char* kLeaderKey = "steadydisk/leader";
// A ManagerRecord's key is kManagerKeyBegin and the manager's name.
inline constexpr std::string_view kManagerKeyBegin = "steadydisk/manager/";
inline constexpr const char* kManagerKeyEnd = "steadydisk/manager0";
inline constexpr const char* kRecordKeyBegin = "steadydisk/catalog/";
inline constexpr const char* kRecordKeyEnd = "steadydisk/catalog0";
inline constexpr std::string_view kNodeKeyBegin = "steadydisk/catalog/node/";

// A record's key is kRecordKeyBegin, its kind, a slash and its identity.
inline std::string make_key(const proto::ClusterRecord& /*record*/) {
  return fmt::format("{}cluster/", kRecordKeyBegin);
}
inline std::string make_key(const proto::NodeRecord& record) {
  return fmt::format("{}{}", kNodeKeyBegin, record.id());
}
inline std::string make_key(const proto::GatewayRecord& record) {
  return fmt::format("{}gateway/{}", kRecordKeyBegin, record.name());
}
inline std::string make_key(const proto::VolumeRecord& record) {
  return fmt::format("{}volume/{}", kRecordKeyBegin, record.id());
}
inline std::string make_key(const proto::StripeRecord& record) {
  return fmt::format("{}stripe/{}/{}", kRecordKeyBegin, record.volume_id(), record.index());
}
inline std::string make_key(const proto::SnapshotRecord& record) {
  return fmt::format("{}snapshot/{}/{}", kRecordKeyBegin, record.volume_id(), record.name());
}
inline std::string make_key(const proto::Schedule& record) {
  return fmt::format("{}schedule/{}", kRecordKeyBegin, record.name());
}
inline std::string make_key(const proto::Repository& record) {
  return fmt::format("{}repository/{}", kRecordKeyBegin, record.name());
}
inline std::string make_key(const proto::LineageRecord& record) {
  return fmt::format("{}lineage/{}/{}", kRecordKeyBegin, record.repository(), record.volume_id());
}
inline std::string make_key(const proto::JobBatch& record) {
  return fmt::format("{}job_batch/{}", kRecordKeyBegin, record.id());
}
inline std::string make_key(const proto::JobRecord& record) {
  return fmt::format("{}job/{}", kRecordKeyBegin, record.id());
}
inline std::string make_key(const proto::Standby& record) {
  return fmt::format("{}standby/{}", kRecordKeyBegin, record.id());
}
inline std::string make_key(const proto::ReservedName& record) {
  return fmt::format("{}reserved_name/{}", kRecordKeyBegin, record.name());
}
inline std::string make_key(const proto::TenantRecord& record) {
  return fmt::format("{}tenant/{}", kRecordKeyBegin, record.name());
}
inline std::string make_key(const proto::RequestRecord& record) {
  return fmt::format("{}request/{} {}", kRecordKeyBegin, record.caller(), record.retry_key());
}
inline std::string make_key(const proto::DeletionRecord& record) {
  return fmt::format("{}deletion/{}", kRecordKeyBegin, record.sequence() % kDeletionRecordCount);
}

}  // namespace steadydisk
