#pragma once

#include <functional>
#include <map>
#include <span>
#include <string>
#include <vector>

#include "repository/format/manifest.h"
#include "repository/objects/object_store.h"

namespace steadydisk::repository {

// Reads a listed object whole. One above `max_bytes` gives kCorruption.
Result<std::string> read_object(ObjectStore& store, const ObjectInfo& object, uint64_t max_bytes);

// Needs no listing.
Result<bool> has_object(ObjectStore& store, const std::string& key);

// The kUnavailable for an object that exists, but that a listing lacks. It shows no damage.
Error make_omission_error(const std::string& key);
bool is_omission_error(const Error& error);
// True for the kUnavailable about an object that is listed, but that a read has not found.
bool is_stale_listing_error(const Error& error);

struct LineageObject {
  ObjectName name;
  // Oldest first. Keys are never reused, so the first is the original, and readers use only it.
  std::vector<ObjectInfo> versions;
};

// Jobs that are known to have succeeded.
struct ExpectedJobs {
  std::vector<uint64_t> backup_numbers;
  uint64_t prune_number = 0;  // Zero for none. A later prune's tombstone may replace its own.
  // These count only if a read finds their manifest.
  std::vector<uint64_t> possible_backup_numbers;
};

// Storage with checksums reports a corrupt object as an outage. For a job whose object gives
// kUnavailable, this decides whether it counts as damaged. Without it, the caller gets the error.
using UnreadablePredicate = std::function<bool(const JobId&)>;

// One listing of a lineage's objects, with the contents of its tombstones. It ignores keys that
// this library does not create. The store must outlive it.
//
// A listing can omit objects, so a backup is gone only if a tombstone says so.
class Lineage {
 public:
  // Of an empty listing.
  Lineage(ObjectStore& store, std::string name) : store_(&store), name_(std::move(name)) {}

  static Result<Lineage> load_lineage(ObjectStore& store, const std::string& name,
                                      const UnreadablePredicate& may_be_unreadable = {});
  // Fails with kFenced if a job that is newer than `job` has written an object.
  static Result<Lineage> load_for_running_job(ObjectStore& store, const JobId& job);
  // Also fails with kFenced if the number of `job` has been used.
  static Result<Lineage> load_for_new_job(ObjectStore& store, const JobId& job);
  static Result<std::vector<Lineage>> load_lineages(
      ObjectStore& store, const std::string& name_prefix,
      const UnreadablePredicate& may_be_unreadable = {});
  // `objects` is a listing of `store`.
  static Result<std::vector<Lineage>> load_listed_lineages(
      ObjectStore& store, const std::vector<ObjectInfo>& objects,
      const UnreadablePredicate& may_be_unreadable);

  // No prune removes a locked backup, but every writer of a bucket can add a tombstone. This makes
  // the backups visible that are locked after `now_unix_seconds`, and returns their headers. They
  // include the late manifests of abandoned attempts, so no prune or backup may use the result.
  std::vector<BackupHeader> reveal_locked_backups(uint64_t now_unix_seconds);

  // By key, and thus by ascending job number.
  const std::map<std::string, LineageObject>& get_objects() const { return objects_; }
  const IntervalSet& get_pruned_jobs() const { return pruned_jobs_; }
  // The jobs that a cumulative tombstone has either covered, or kept as backups.
  const IntervalSet& get_examined_jobs() const { return examined_jobs_; }
  // An error if a corrupt tombstone was skipped. It must not prevent a restore.
  const Result<>& get_tombstone_status() const { return tombstone_status_; }
  // The ascending ids of the jobs that have a manifest and are not pruned.
  std::vector<JobId> get_backup_ids() const;
  // The ascending numbers of the jobs that have a pack, including interrupted and pruned ones.
  std::vector<uint64_t> list_pack_job_numbers() const;
  // The jobs that a later listing must account for.
  ExpectedJobs get_listed_jobs() const;
  // The jobs that are neither listed nor pruned, among `expected` and the backups that a listed
  // tombstone has kept.
  IntervalSet find_missing_jobs(const ExpectedJobs& expected) const;
  // Those of `job_numbers` that are neither listed nor pruned, and whose manifest a read finds.
  Result<std::vector<uint64_t>> find_unlisted_backups(std::span<const uint64_t> job_numbers) const;
  // Fails with kUnavailable if there is such a backup.
  Result<> check_backups_listed(std::span<const uint64_t> job_numbers) const;
  // Loads the lineage again, for a backup that a listing or a read has not found. Succeeds if it
  // has been pruned. Fails with kUnavailable if its manifest exists, and otherwise with
  // kCorruption.
  static Result<> confirm_pruned(ObjectStore& store, const JobId& id);

  // Fails with kNotFound if the backup is absent or pruned.
  Result<Manifest> read_manifest(uint64_t job_number) const;
  // Also fails unless each of its packs is listed with the expected size: with kUnavailable if an
  // unlisted one exists, and otherwise with kCorruption.
  Result<Manifest> read_complete_manifest(uint64_t job_number) const;
  // Fails with kCorruption if an object of `manifest`, which is from read_complete_manifest(), is
  // archived, or is behind a delete marker, where a lifecycle rule may delete it at any time.
  Result<> check_inheritable(const Manifest& manifest) const;
  // `pack` is from read_complete_manifest().
  const ObjectId& get_pack_id(const PackReference& pack) const;

  // Translates the failure to find the backup's object `key`. It loads the lineage again, to
  // distinguish a concurrent prune (kNotFound) from damage (kCorruption). A restarting server can
  // deny an existing object, so it gives kUnavailable if that listing or a read finds it.
  Error diagnose_read_error(uint64_t job_number, const std::string& key, Error error) const;

  ObjectStore& get_store() const { return *store_; }
  const std::string& get_name() const { return name_; }

 private:
  static std::vector<Lineage> group_objects(ObjectStore& store,
                                            const std::vector<ObjectInfo>& objects);
  static Result<Lineage> load_for_job(ObjectStore& store, const JobId& job, uint64_t max_number);
  Result<> read_tombstones(const UnreadablePredicate& may_be_unreadable);
  Result<> check_not_pruned(uint64_t job_number) const;

  ObjectStore* store_;
  std::string name_;
  std::map<std::string, LineageObject> objects_;
  IntervalSet pruned_jobs_;
  IntervalSet examined_jobs_;       // The ranges of the cumulative tombstones, with their gaps.
  uint64_t last_prune_number_ = 0;  // Of the newest cumulative tombstone.
  Result<> tombstone_status_;
};

}  // namespace steadydisk::repository
