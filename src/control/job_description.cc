#include "control/job_description.h"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <span>

#include "base/checksum.h"
#include "base/utf8.h"

namespace steadydisk {
namespace {

constexpr size_t kMaxErrorBytes = 1000;

std::string join_names(const std::string& volume, const std::string& snapshot) {
  return snapshot.empty() ? volume : volume + "@" + snapshot;
}

}  // namespace

std::string make_lineage_prefix(const std::string& volume_name) {
  return fmt::format("{:016x}-", compute_hash(std::as_bytes(std::span(volume_name))));
}

std::string make_lineage_name(const std::string& volume_name, uint64_t cluster_id,
                              uint64_t volume_id) {
  return fmt::format("{}{}-{:x}", make_lineage_prefix(volume_name),
                     format_lineage_cluster(cluster_id), volume_id);
}

std::string format_lineage_cluster(uint64_t cluster_id) { return fmt::format("{:x}", cluster_id); }

std::string get_lineage_cluster(const std::string& lineage) {
  const std::pair<std::string, std::string> first_parts = absl::StrSplit(lineage, '-');
  return first_parts.second;
}

bool is_cluster_lineage(const std::string& lineage, uint64_t cluster_id) {
  return get_lineage_cluster(lineage) == format_lineage_cluster(cluster_id);
}

uint64_t hash_lineage_name(const std::string& lineage) {
  return compute_hash(std::as_bytes(std::span(lineage)));
}

uint64_t get_lineage_volume_id(const std::string& lineage) {
  uint64_t id = 0;
  return absl::SimpleHexAtoi(lineage.substr(lineage.rfind('-') + 1), &id) ? id : 0;
}

std::string make_id_prefix(const proto::BackupSelection& selection, uint32_t shard) {
  if (!selection.id().empty()) {
    return split_backup_id(selection.id()).first + "/";
  }
  return is_sharded(selection) ? fmt::format("{:02x}", shard)
                               : make_lineage_prefix(selection.volume());
}

std::pair<std::string, uint64_t> split_backup_id(const std::string& id) {
  const std::pair<std::string, std::string> parts = absl::StrSplit(id, absl::MaxSplits('/', 1));
  uint64_t number = 0;
  return {parts.first, absl::SimpleAtoi(parts.second, &number) ? number : 0};
}

std::string get_job_kind(const proto::Job& job) {
  const auto* field = proto::Job::descriptor()->FindFieldByNumber(job.kind_case());
  return field != nullptr ? field->name() : "unknown";
}

std::string format_selection(const proto::BackupSelection& selection) {
  return !selection.id().empty()
             ? selection.id()
             : join_names(is_sharded(selection) ? "*" : selection.volume(), selection.snapshot());
}

std::string format_job_subject(const proto::Job& job) {
  if (job.has_verify()) {
    return format_selection(job.verify().selection());
  }
  if (job.volumes().empty()) {
    return job.repository();
  }
  const std::string first = join_names(job.volumes(0).name(), job.volumes(0).snapshot());
  return job.volumes_size() == 1 ? first
                                 : fmt::format("{} and {} more", first, job.volumes_size() - 1);
}

void add_totals(const proto::JobTotals& addend, proto::JobTotals& sum) {
  sum.set_backup_count(sum.backup_count() + addend.backup_count());
  sum.set_data_bytes(sum.data_bytes() + addend.data_bytes());
  sum.set_refused_object_count(sum.refused_object_count() + addend.refused_object_count());
}

std::string format_job_error(const Error& error) {
  const bool is_utf8 = google::protobuf::internal::IsStructurallyValidUTF8(error.message);
  return truncate_utf8(is_utf8 ? error.message : absl::CHexEscape(error.message), kMaxErrorBytes);
}

void set_job_error(proto::JobResult& result, const Error& error) {
  result.set_error_code(static_cast<uint32_t>(error.code));
  result.set_error(format_job_error(error));
}

Result<> get_job_status(const proto::JobResult& result) {
  if (result.error_code() == 0) {
    return {};
  }
  return make_error(static_cast<ErrorCode>(result.error_code()), "{}",
                    truncate_utf8(result.error(), kMaxErrorBytes));
}

}  // namespace steadydisk
