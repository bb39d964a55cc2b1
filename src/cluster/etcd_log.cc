#include "cluster/etcd_log.h"

#include <google/protobuf/unknown_field_set.h>

#include <algorithm>
#include <cstring>
#include <string>
#include <string_view>

#include "posix/files.h"

namespace steadydisk {
namespace {

namespace fs = std::filesystem;

// The field numbers and record types of etcd's walpb.Record, Metadata and raftpb.Entry.
constexpr int kRecordTypeField = 1;
constexpr int kRecordDataField = 3;
constexpr int kClusterIdField = 2;
constexpr int kEntryTermField = 2;
constexpr uint64_t kMetadataType = 1;
constexpr uint64_t kEntryType = 2;
constexpr uint64_t kInitialTerm = 1;
constexpr size_t kMaxLogFileBytes = size_t{1} << 30;  // etcd starts a new file after 64 MB.

struct FieldValue {
  uint64_t number = 0;
  std::string bytes;
};

FieldValue find_field(std::string_view message, int field_number) {
  using google::protobuf::UnknownField;
  google::protobuf::UnknownFieldSet fields;
  fields.ParseFromArray(message.data(), static_cast<int>(message.size()));
  for (int index = 0; index < fields.field_count(); ++index) {
    const UnknownField& field = fields.field(index);
    if (field.number() == field_number && field.type() == UnknownField::TYPE_VARINT) {
      return {field.varint(), ""};
    }
    if (field.number() == field_number && field.type() == UnknownField::TYPE_LENGTH_DELIMITED) {
      return {0, field.length_delimited()};
    }
  }
  return {};
}

// Removes the next frame from `log`: a 56-bit length, a byte with the padding, and the record.
// Returns an empty record at the end.
std::string_view take_record(std::string_view& log) {
  uint64_t header = 0;
  if (log.size() < sizeof(header)) {
    return {};
  }
  std::memcpy(&header, log.data(), sizeof(header));
  const std::string_view record = log.substr(sizeof(header), header << 8 >> 8);
  log.remove_prefix(std::min(log.size(), sizeof(header) + record.size() + (header >> 56 & 7)));
  return record;
}

}  // namespace

std::optional<EtcdLogSummary> read_etcd_log(const fs::path& data_directory) {
  // Each file repeats the metadata.
  fs::path newest_path;
  std::error_code ignored_error;
  for (const auto& file : fs::directory_iterator(data_directory / "member/wal", ignored_error)) {
    if (file.path().extension() == ".wal") {
      newest_path = std::max(newest_path, file.path());
    }
  }
  const std::string contents = read_file(newest_path, kMaxLogFileBytes).value_or("");
  std::string_view log = contents;
  EtcdLogSummary summary;
  for (std::string_view record; !(record = take_record(log)).empty();) {
    const uint64_t type = find_field(record, kRecordTypeField).number;
    const std::string data = find_field(record, kRecordDataField).bytes;
    if (type == kMetadataType) {
      summary.cluster_id = find_field(data, kClusterIdField).number;
    } else if (type == kEntryType) {
      summary.is_unused = find_field(data, kEntryTermField).number == kInitialTerm;
      if (!summary.is_unused) {
        break;
      }
    }
  }
  return summary.cluster_id == 0 ? std::nullopt : std::optional(summary);
}

}  // namespace steadydisk
