#pragma once

#include <cstdint>
#include <string>
#include <utility>

#include "base/result.h"
#include "base/time.h"
#include "base/version.h"
#include "control/jobs.pb.h"

// What the manager and the workers agree on.
namespace steadydisk {

inline constexpr FormatVersion kJobVersion = 4;
inline constexpr Duration kWorkerHeartbeatInterval = 1s;
// Each worker runs up to this many queries besides its jobs, so none waits for a transfer.
inline constexpr size_t kQuerySlotCount = 4;
inline constexpr int kMaxWarningCount = 10;  // Of an attempt, and of a batch.
// Of the lineages that a prune's attempt finds, and that the catalog lacks.
inline constexpr int kMaxReportedLineageCount = 1000;

// A lineage's name starts with a hash of its volume's name. So one listing finds a volume's
// backups, and the first two digits split a repository into even shards.
inline constexpr uint32_t kShardCount = 256;
std::string make_lineage_prefix(const std::string& volume_name);
std::string make_lineage_name(const std::string& volume_name, uint64_t cluster_id,
                              uint64_t volume_id);
// The part of a lineage's name that identifies its cluster.
std::string format_lineage_cluster(uint64_t cluster_id);
std::string get_lineage_cluster(const std::string& lineage);
bool is_cluster_lineage(const std::string& lineage, uint64_t cluster_id);
uint64_t hash_lineage_name(const std::string& lineage);
// Zero if the name is malformed.
uint64_t get_lineage_volume_id(const std::string& lineage);
// The ids of the selected backups start with it. `shard` counts only if is_sharded(selection).
std::string make_id_prefix(const proto::BackupSelection& selection, uint32_t shard);
// Returns the lineage and the job number, which is zero if it is malformed.
std::pair<std::string, uint64_t> split_backup_id(const std::string& id);

inline bool is_query(const proto::Job& job) { return job.has_list() || job.has_initialize(); }
// Any other job has one attempt, and ends with its leader.
inline bool is_durable(const proto::Job& job) { return !is_query(job) && !job.has_standby(); }
// Without a volume or an id, it covers all shards.
inline bool is_sharded(const proto::BackupSelection& selection) {
  return selection.volume().empty() && selection.id().empty();
}
// A lost manifest has no snapshot name, so only such a selection is known to include it.
inline bool selects_whole_lineages(const proto::BackupSelection& selection) {
  return selection.snapshot().empty() && selection.id().empty();
}

// The job number of the oldest object that a LineageRecord or a LineageState expects, or zero.
uint64_t get_oldest_expected_job(const auto& lineage) {
  return lineage.prune_job_number() != 0 || lineage.backup_job_numbers().empty()
             ? lineage.prune_job_number()
             : lineage.backup_job_numbers(0);
}

// Such as "backup".
std::string get_job_kind(const proto::Job& job);
// Such as "db@monday".
std::string format_selection(const proto::BackupSelection& selection);
std::string format_job_subject(const proto::Job& job);

void add_totals(const proto::JobTotals& addend, proto::JobTotals& sum);

// Bounds the message, and makes it valid UTF-8.
std::string format_job_error(const Error& error);
void set_job_error(proto::JobResult& result, const Error& error);
Result<> get_job_status(const proto::JobResult& result);

}  // namespace steadydisk
