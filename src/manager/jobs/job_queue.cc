#include "manager/jobs/job_queue.h"

#include <algorithm>

#include "control/job_description.h"

namespace steadydisk {
namespace {

constexpr size_t kMaxBatchCount = 10'000;
constexpr int64_t kBatchRetentionSeconds = int64_t{7} * 24 * 3600;
constexpr int kMaxBatchErrorCount = 10;

std::vector<std::string> list_locks(const proto::Job& job) {
  std::vector<std::string> locks;
  for (const proto::JobVolume& volume : job.volumes()) {
    locks.push_back(volume.lineage_volume_id() == 0
                        ? volume.name()
                        : fmt::format("{} {}", job.repository(), volume.lineage_volume_id()));
  }
  return locks;
}

void add_result(const proto::Job& job, const proto::JobResult& result, proto::JobBatch& batch) {
  if (const Result<> status = get_job_status(result)) {
    batch.set_succeeded_count(batch.succeeded_count() + 1);
  } else {
    batch.set_failed_count(batch.failed_count() + 1);
    if (batch.errors_size() < kMaxBatchErrorCount) {
      batch.add_errors(fmt::format("{}: {}", format_job_subject(job), status.error().message));
    }
    if (batch.first_error_code() == 0) {
      batch.set_first_error_code(result.error_code());
    }
  }
  for (const std::string& warning : result.warnings()) {
    if (batch.warnings_size() < kMaxWarningCount) {
      batch.add_warnings(fmt::format("{}: {}", format_job_subject(job), warning));
    }
  }
  add_totals(result.totals(), *batch.mutable_totals());
}

}  // namespace

void JobQueue::load_records(const CatalogContents& contents, Instant attempt_expiry_time) {
  for (const proto::JobBatch& batch : contents.batches) {
    batches_[batch.id()] = batch;
    batch_ids_by_request_[batch.request_id()] = batch.id();
  }
  for (const proto::JobRecord& record : contents.jobs) {
    insert_job(record).expiry_time = attempt_expiry_time;
  }
}

uint64_t JobQueue::add_batch(const std::string& kind, const std::string& repository,
                             uint64_t request_id) {
  for (auto oldest = batches_.begin(); oldest != batches_.end();) {
    const proto::JobBatch& batch = oldest->second;
    if (batches_.size() < kMaxBatchCount &&
        batch.created_unix_seconds() + kBatchRetentionSeconds > context_.get_unix_seconds()) {
      break;
    }
    if (batch.succeeded_count() + batch.failed_count() < batch.job_count()) {
      ++oldest;
      continue;
    }
    context_.state.get_writer().erase_record(batch);
    batch_ids_by_request_.erase(batch.request_id());
    oldest = batches_.erase(oldest);
  }
  const uint64_t id = context_.state.allocate_id();
  proto::JobBatch& batch = batches_[id];
  batch.set_id(id);
  batch.set_opening_request_id(request_id);
  batch.set_kind(kind);
  batch.set_repository(repository);
  batch.set_created_unix_seconds(context_.get_unix_seconds());
  batch.mutable_totals();
  return id;
}

void JobQueue::seal_batch(uint64_t batch_id, uint64_t request_id) {
  proto::JobBatch& batch = batches_.at(batch_id);
  batch.set_request_id(request_id);
  batch.clear_opening_request_id();
  batch_ids_by_request_[request_id] = batch_id;
  context_.state.get_writer().put_record(batch);
}

const proto::JobBatch* JobQueue::find_batch(uint64_t batch_id) const {
  const auto batch = batches_.find(batch_id);
  return batch == batches_.end() ? nullptr : &batch->second;
}

const proto::JobBatch* JobQueue::find_sealed_batch(uint64_t request_id) const {
  const auto id = batch_ids_by_request_.find(request_id);
  return request_id == 0 || id == batch_ids_by_request_.end() ? nullptr : find_batch(id->second);
}

const proto::JobBatch* JobQueue::find_unsealed_batch(uint64_t request_id) const {
  const auto batch = std::ranges::find_if(
      batches_, [&](const auto& item) { return item.second.opening_request_id() == request_id; });
  return request_id == 0 || batch == batches_.end() ? nullptr : &batch->second;
}

uint64_t JobQueue::allocate_id(const proto::Job& job) {
  if (is_durable(job)) {
    return context_.state.allocate_id();
  }
  if (last_volatile_id_ == 0) {
    // Above the catalog's ids, and apart from those of other leaders.
    last_volatile_id_ = uint64_t{1} << 63 | context_.state.get_writer().get_session_id() >> 2;
  }
  return ++last_volatile_id_;
}

JobEntry& JobQueue::add_job(proto::Job job, uint64_t batch_id, int64_t deadline_unix_seconds) {
  proto::JobRecord record;
  record.set_id(allocate_id(job));
  record.set_batch_id(batch_id);
  record.set_deadline_unix_seconds(deadline_unix_seconds);
  *record.mutable_job() = std::move(job);
  if (batch_id != 0) {
    proto::JobBatch& batch = batches_.at(batch_id);
    batch.set_job_count(batch.job_count() + 1);
    context_.state.get_writer().reserve_changes(2);
    context_.state.get_writer().put_record(batch);
  }
  JobEntry& entry = insert_job(std::move(record));
  save_job(entry);
  return entry;
}

JobEntry& JobQueue::insert_job(proto::JobRecord record) {
  const uint64_t id = record.id();
  JobEntry& entry = jobs_[id];
  entry.record = std::move(record);
  for (const proto::JobVolume& volume : entry.record.job().volumes()) {
    jobs_by_volume_[{volume.lineage_volume_id(), id}] = &entry;
  }
  if (entry.record.job().has_restore()) {
    restore_ids_.emplace(entry.record.job().restore().source().volume(), id);
  }
  if (entry.record.job().has_prune() && entry.record.job().volumes().empty()) {
    discovery_ids_.insert(id);
  }
  if (entry.record.attempt_id() != 0) {
    acquire_locks(entry);
  } else {
    mark_ready(id);
  }
  return entry;
}

void JobQueue::save_job(const JobEntry& entry) {
  if (is_durable(entry.record.job())) {
    context_.state.get_writer().put_record(entry.record);
  }
}

JobQueue::JobClass JobQueue::get_job_class(const proto::Job& job) {
  if (is_query(job)) {
    return kQuery;
  }
  return job.has_standby() ? kStandby : kDurable;
}

JobQueue::ReadyKey JobQueue::make_ready_key(const proto::JobRecord& record) {
  const proto::Job& job = record.job();
  // A prune keeps its lineages from its selection to its removal, unless an attempt fails.
  return {record.has_prune_selection() ? 0 : record.deadline_unix_seconds(),
          job.volumes().empty() ? 0 : job.volumes(0).snapshot_epoch(), record.id()};
}

void JobQueue::mark_ready(uint64_t job_id) {
  if (const JobEntry* entry = find_job(job_id)) {
    ready_ids_[get_job_class(entry->record.job())].insert(make_ready_key(entry->record));
  }
}

JobEntry* JobQueue::take_ready_job(bool selects_query) {
  while (!delayed_ids_.empty() && delayed_ids_.begin()->first <= context_.get_time()) {
    mark_ready(delayed_ids_.extract(delayed_ids_.begin()).mapped());
  }
  if (selects_query) {
    return take_job_of_class(kQuery);
  }
  // A standby's next poll is always due before a batch or a nightly backup.
  const bool prefers_standby = attempt_counts_[kStandby] == attempt_counts_[kDurable]
                                   ? last_started_class_ == kDurable
                                   : attempt_counts_[kStandby] < attempt_counts_[kDurable];
  JobEntry* entry = take_job_of_class(prefers_standby ? kStandby : kDurable);
  return entry != nullptr ? entry : take_job_of_class(prefers_standby ? kDurable : kStandby);
}

JobEntry* JobQueue::take_job_of_class(JobClass job_class) {
  auto& ready_ids = ready_ids_[job_class];
  while (!ready_ids.empty()) {
    JobEntry& entry = jobs_.at(std::get<2>(ready_ids.extract(ready_ids.begin()).value()));
    const std::vector<std::string> locks = list_locks(entry.record.job());
    const auto held_lock = std::ranges::find_if(
        locks, [&](const std::string& lock) { return blocked_ids_.contains(lock); });
    if (held_lock == locks.end()) {
      return &entry;
    }
    blocked_ids_[*held_lock].push_back(entry.record.id());
  }
  return nullptr;
}

void JobQueue::start_attempt(JobEntry& entry, uint64_t attempt_id, const std::string& worker) {
  entry.record.set_attempt_id(attempt_id);
  entry.record.set_worker(worker);
  if (const JobClass job_class = get_job_class(entry.record.job()); job_class != kQuery) {
    last_started_class_ = job_class;
  }
  acquire_locks(entry);
  save_job(entry);
}

void JobQueue::acquire_locks(JobEntry& entry) {
  attempts_[entry.record.attempt_id()] = &entry;
  ++attempt_counts_[get_job_class(entry.record.job())];
  for (const std::string& lock : list_locks(entry.record.job())) {
    blocked_ids_.try_emplace(lock);
  }
}

void JobQueue::end_attempt(JobEntry& entry) {
  if (attempts_.erase(entry.record.attempt_id()) == 0) {
    return;
  }
  --attempt_counts_[get_job_class(entry.record.job())];
  for (const std::string& lock : list_locks(entry.record.job())) {
    for (const uint64_t id : blocked_ids_[lock]) {
      mark_ready(id);
    }
    blocked_ids_.erase(lock);
  }
  entry.record.clear_attempt_id();
  entry.record.clear_worker();
  entry.done_fraction = 0;
  entry.blocked_duration = 0s;
  entry.wait_reason.clear();
}

void JobQueue::retry_job(JobEntry& entry, const std::string& error, Duration delay) {
  end_attempt(entry);
  entry.record.set_failure_count(entry.record.failure_count() + 1);
  entry.record.set_last_error(error);
  save_job(entry);
  defer_job(entry, delay);
}

void JobQueue::continue_job(JobEntry& entry) {
  end_attempt(entry);
  save_job(entry);
  mark_ready(entry.record.id());
}

void JobQueue::defer_job(JobEntry& entry, Duration delay) {
  delayed_ids_.emplace(context_.get_time() + delay, entry.record.id());
}

void JobQueue::advance_deadline(JobEntry& entry, int64_t deadline_unix_seconds) {
  if (deadline_unix_seconds >= entry.record.deadline_unix_seconds()) {
    return;
  }
  const bool was_ready =
      ready_ids_[get_job_class(entry.record.job())].erase(make_ready_key(entry.record)) > 0;
  entry.record.set_deadline_unix_seconds(deadline_unix_seconds);
  save_job(entry);
  if (was_ready) {
    mark_ready(entry.record.id());
  }
}

void JobQueue::finish_job(JobEntry& entry, const proto::JobResult& result) {
  end_attempt(entry);
  const auto owner = jobs_.extract(entry.record.id());
  const proto::JobRecord& record = owner.mapped().record;
  ready_ids_[get_job_class(record.job())].erase(make_ready_key(record));
  restore_ids_.erase({record.job().restore().source().volume(), record.id()});
  discovery_ids_.erase(record.id());
  for (const proto::JobVolume& volume : record.job().volumes()) {
    jobs_by_volume_.erase({volume.lineage_volume_id(), record.id()});
  }
  if (!is_durable(record.job())) {
    owner.mapped().on_result(result);
    return;
  }
  if (const auto batch = batches_.find(record.batch_id()); batch != batches_.end()) {
    add_result(record.job(), result, batch->second);
    context_.state.get_writer().reserve_changes(2);
    context_.state.get_writer().put_record(batch->second);
  }
  context_.state.get_writer().erase_record(record);
}

void JobQueue::fail_job(JobEntry& entry, const Error& error) {
  proto::JobResult result;
  set_job_error(result, error);
  if (entry.record.has_started_removal()) {
    result.add_warnings("the prune had started to remove its backups, and may still finish");
  }
  finish_job(entry, result);
}

JobEntry* JobQueue::find_job(uint64_t job_id) {
  const auto entry = jobs_.find(job_id);
  return entry == jobs_.end() ? nullptr : &entry->second;
}

JobEntry* JobQueue::find_attempt(uint64_t attempt_id) const {
  const auto entry = attempts_.find(attempt_id);
  return entry == attempts_.end() ? nullptr : entry->second;
}

std::vector<JobEntry*> JobQueue::list_volume_jobs(VolumeId volume_id) const {
  std::vector<JobEntry*> entries;
  for (auto next = jobs_by_volume_.lower_bound({volume_id, 0});
       next != jobs_by_volume_.end() && next->first.first == volume_id; ++next) {
    entries.push_back(next->second);
  }
  return entries;
}

std::vector<const JobEntry*> JobQueue::list_restores(const std::string& source_volume) const {
  std::vector<const JobEntry*> entries;
  for (auto next = restore_ids_.lower_bound({source_volume, 0});
       next != restore_ids_.end() && next->first == source_volume; ++next) {
    entries.push_back(&jobs_.at(next->second));
  }
  return entries;
}

std::vector<const JobEntry*> JobQueue::list_discoveries(const std::string& repository) const {
  std::vector<const JobEntry*> entries;
  for (const uint64_t id : discovery_ids_) {
    if (const JobEntry& entry = jobs_.at(id); entry.record.job().repository() == repository) {
      entries.push_back(&entry);
    }
  }
  return entries;
}

}  // namespace steadydisk
