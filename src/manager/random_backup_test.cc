// Random backups and prunes under faults. The manager and the worker's prunes are real. A backup
// uses the real writer, with an image in place of its snapshot.

#include <absl/strings/match.h>

#include <map>
#include <random>
#include <set>
#include <string>
#include <thread>
#include <vector>

#include "backup/direct_client.h"
#include "base/checksum.h"
#include "catalog/catalog_writer.h"
#include "control/job_description.h"
#include "manager/manager_fixture.h"
#include "manager/worker_fake.h"
#include "repository/group_commit.h"
#include "repository/image_fixture.h"
#include "repository/memory_store_fake.h"
#include "worker/attempt.h"
#include "worker/repository_access.h"

namespace steadydisk {
namespace {

using repository::BackupHeader;

constexpr int kStepCount = 300;
constexpr uint64_t kBlockCount = 4;
constexpr uint32_t kScheduleKeepCount = 2;
// Below the hour for which prunes allow for backups that a restored catalog lacks.
constexpr int64_t kUntrackedOmissionSeconds = 2400;

uint64_t hash_text(const std::string& text) { return compute_hash(std::as_bytes(std::span(text))); }

repository::Image make_image(const std::string& identity) {
  repository::Image image(kBlockCount);
  for (uint64_t block = 0; !identity.empty() && block < kBlockCount; ++block) {
    image[block] = (hash_text(identity) >> (8 * block)) % 3;
  }
  return image;
}

struct BackupModel {
  BackupHeader header;
  uint64_t attempt_id = 0;
  bool is_confirmed = false;
};

struct PruneRequest {
  std::string volume;
  std::string snapshot;  // Empty selects by `keep_count`.
  uint32_t keep_count = 0;
  std::set<uint64_t> earlier_attempt_ids;
  uint64_t batch_id = 0;
};

// The volumes v1 and v2 are a consistency group.
class RandomBackupTest : public ManagerTest, public testing::WithParamInterface<int> {
 protected:
  void SetUp() override {
    worker_.slot_count = 8;
    start_cluster(3);
    create_volumes(3);
    ASSERT_TRUE(worker::initialize_repository(objects_, 0));
    start_request("change_repositories { add { name: 'r' url: 'file:///r' } }");
    ASSERT_TRUE(world_.run_until([&] { return !worker_.jobs.empty(); }));
    started_ids_.insert(worker_.jobs.begin()->first);
    worker_.finish_attempt(worker_.jobs.begin()->first);
    ASSERT_FALSE(wait_for_reply().has_failure());
    ASSERT_EQ(
        get_failure("set_consistency_group { names: 'v1' names: 'v2' consistency_group: 'g' }"),
        "");
    ASSERT_EQ(get_failure(fmt::format(
                  "change_schedules {{ set_schedule {{ name: 'daily' volumes: 'v0' volumes: 'v1' "
                  "volumes: 'v2' interval_seconds: 60 keep_count: 2 repository: 'r' "
                  "backup_keep_count: {} }} }}",
                  kScheduleKeepCount)),
              "");
    catalog_backup_ = etcd_.get_items();
  }

  void run_random_step() {
    const int action = draw_below(100);
    if (action < 62) {
      run_random_attempt();
    } else if (action < 74) {
      start_backup();
    } else if (action < 84) {
      start_prune();
    } else if (action < 89) {
      cancel_prune();
    } else if (action < 92) {
      cached_keys_.clear();
      for (const auto& [key, contents] : objects_.objects) {
        cached_keys_.insert(key);
      }
    } else if (action < 95) {
      manager_process_.shift_wall_clock(draw_below(4) == 0 ? 3600s : (draw_below(180) - 60) * 1s);
    } else if (action < 97) {
      history_ += "failover\n";
      restart_manager();
      get_status();
    } else if (action < 99) {
      catalog_backup_ = etcd_.get_items();
    } else {
      restore_catalog();
    }
  }

  // A confirmed backup restores exactly until a prune that may remove it has done so.
  void check_backups() {
    const std::pair state(objects_.written_bytes, objects_.objects.size());
    if (std::exchange(checked_state_, state) == state) {
      return;
    }
    for (auto& [id, backup] : backups_) {
      if (!backup.is_confirmed) {
        continue;
      }
      const Result<repository::Image> image = repository::restore_image(objects_, backup.header.id);
      if (image) {
        EXPECT_EQ(*image, make_image(backup.header.snapshot.identity)) << id;
        continue;
      }
      EXPECT_TRUE(is_removable(backup) && absl::StrContains(image.error().message, "been pruned"))
          << id << " of " << backup.header.snapshot.name << ": " << image.error().message;
      backup.is_confirmed = false;
      ++removal_count_;
    }
  }

  std::string history_;
  int removal_count_ = 0;

 private:
  int draw_below(size_t limit) { return static_cast<int>(random_() % limit); }
  int64_t get_unix_seconds() {
    return std::chrono::system_clock::to_time_t(
        manager_process_.get_runtime().loop.get_wall_time());
  }
  proto::AdminReply send_request(const std::string& text) {
    proto::AdminReply reply = run_request(text);
    history_ += fmt::format("{} {}\n", text, reply.failure().message());
    return reply;
  }

  size_t count_newer_snapshots(const BackupHeader& header, const std::string& schedule) const {
    std::set<std::string> identities;
    for (const auto& [id, other] : backups_) {
      const repository::SnapshotDescription& snapshot = other.header.snapshot;
      if (snapshot.volume == header.snapshot.volume &&
          (schedule.empty() || snapshot.schedule == schedule) &&
          std::pair(snapshot.epoch, other.header.id.number) >
              std::pair(header.snapshot.epoch, header.id.number)) {
        identities.insert(snapshot.identity);
      }
    }
    return identities.size();
  }

  bool is_removable(const BackupModel& backup) const {
    const repository::SnapshotDescription& snapshot = backup.header.snapshot;
    const auto is_selected = [&](const PruneRequest& prune) {
      return prune.volume == snapshot.volume &&
             prune.earlier_attempt_ids.contains(backup.attempt_id) &&
             (prune.snapshot.empty() ? count_newer_snapshots(backup.header, "") >= prune.keep_count
                                     : prune.snapshot == snapshot.name);
    };
    return std::ranges::any_of(prunes_, is_selected) ||
           (!snapshot.schedule.empty() &&
            count_newer_snapshots(backup.header, snapshot.schedule) >= kScheduleKeepCount);
  }

  void start_backup() {
    const std::string name = fmt::format("s{}", ++snapshot_count_);
    send_request(fmt::format("create_snapshots {{ snapshot: '{}' }}", name));
    send_request(fmt::format(
        "start_jobs {{ repository: 'r' backups {{ snapshots {{ snapshot: '{}' }} is_full: {} }} }}",
        name, draw_below(6) == 0));
    if (snapshot_count_ > 4) {
      send_request(fmt::format("delete_snapshots {{ snapshot: 's{}' }}", snapshot_count_ - 4));
    }
  }

  void start_prune() {
    PruneRequest prune{fmt::format("v{}", draw_below(3))};
    if (draw_below(2) == 0) {
      prune.snapshot = fmt::format("s{}", snapshot_count_ - draw_below(4));
    } else {
      prune.keep_count = 1 + draw_below(6);
    }
    const proto::AdminReply reply = send_request(
        fmt::format("start_jobs {{ repository: 'r' prunes {{ selections {{ volume: '{}' snapshot: "
                    "'{}' }} {} }} }}",
                    prune.volume, prune.snapshot,
                    prune.snapshot.empty() ? fmt::format("keep_count: {}", prune.keep_count) : ""));
    prune.batch_id = reply.job_listing().batch().id();
    for (const auto& [id, assignment] : worker_.assignments) {
      prune.earlier_attempt_ids.insert(id);
    }
    if (!reply.has_failure()) {
      prunes_.push_back(std::move(prune));
    }
  }

  // A cancellation without a warning means that the prune removes nothing.
  void cancel_prune() {
    if (prunes_.empty() || prunes_.back().batch_id == 0) {
      return;
    }
    const uint64_t batch_id = std::exchange(prunes_.back().batch_id, 0);
    if (!run_request(fmt::format("list_jobs {{ batch_id: {} }}", batch_id))
             .job_listing()
             .jobs()
             .empty() &&
        send_request(fmt::format("cancel_jobs {{ batch_id: {} }}", batch_id))
            .job_listing()
            .batch()
            .warnings()
            .empty()) {
      prunes_.pop_back();
    }
  }

  void restore_catalog() {
    history_ += "catalog restore\n";
    manager_process_.crash();
    world_.run_for(100ms);
    SimulatedEtcd::Items items = catalog_backup_;
    proto::ClusterRecord cluster;
    std::string& value = items.at(make_key(cluster)).value;
    ASSERT_TRUE(cluster.ParseFromString(value));
    cluster.set_is_restoring(true);
    cluster.set_is_from_backup(true);
    value = cluster.SerializeAsString();
    etcd_.set_items(std::move(items));
    restore_unix_seconds_ = get_unix_seconds();
    restart_manager();
    ASSERT_TRUE(wait_for_health("ok")) << get_status().DebugString();
    ASSERT_FALSE(send_request("change_repositories { resume_pruning_name: 'r' }").has_failure());
    for (PruneRequest& prune : prunes_) {
      prune.batch_id = 0;
    }
    for (const auto& [id, backup] : backups_) {
      untracked_keys_.insert(repository::format_object_key({backup.header.id}));
    }
  }

  Result<> write_backups(worker::Attempt& attempt) {
    const proto::Job& job = attempt.get_job();
    repository::GroupCommit commit{
        job.volumes_size() > 1 ? fmt::to_string(attempt.assignment.attempt_id()) : ""};
    for (const proto::JobVolume& volume : job.volumes()) {
      repository::BackupRequest request = repository::make_request(
          {volume.lineage(), volume.job_number()},
          volume.base_identity().empty() ? 0 : volume.base_job_number(), kBlockCount);
      request.header.snapshot = {.volume = volume.name(),
                                 .name = volume.snapshot(),
                                 .identity = volume.identity(),
                                 .cut_identity = "cut",
                                 .size_bytes = kBlockCount * kBlockSize,
                                 .schedule = job.schedule(),
                                 .epoch = volume.snapshot_epoch()};
      request.header.base_identity = volume.base_identity();
      request.header.group_commit_id = commit.id;
      const auto written =
          repository::write_image(attempt.store, request, make_image(volume.base_identity()),
                                  make_image(volume.identity()));
      if (objects_.objects.contains(repository::format_object_key({request.header.id}))) {
        backups_[repository::format_job_id(request.header.id)] = {request.header,
                                                                  attempt.assignment.attempt_id()};
      }
      if (!written && written.error().code == ErrorCode::kFenced) {
        return tl::unexpected(written.error());
      }
      if (!written) {
        if (written.error().code != ErrorCode::kUnavailable && request.base_job_number != 0) {
          attempt.result.add_damaged_backup_ids(
              repository::format_job_id({volume.lineage(), request.base_job_number}));
        }
        return make_error(ErrorCode::kUnavailable, "{}", written.error().message);
      }
      commit.members.push_back(request.header.id);
    }
    return commit.id.empty() ? Result<>() : repository::commit_group(attempt.store, commit);
  }

  // By `kind`, each listing of the attempt is cached (0), lacks the same random keys (1) or
  // manifests (2), or is complete.
  std::function<bool(const std::string&)> draw_omissions(int kind) {
    return [this, kind, salt = random_()](const std::string& key) {
      if (untracked_keys_.contains(key) &&
          get_unix_seconds() > restore_unix_seconds_ + kUntrackedOmissionSeconds) {
        return false;
      }
      const bool is_drawn = hash_text(key + fmt::to_string(salt)) % 4 == 0;
      return (kind == 0 && !cached_keys_.contains(key)) || (kind == 1 && is_drawn) ||
             (kind == 2 && is_drawn && key.ends_with("manifest"));
    };
  }

  // A released attempt stands for a paused worker, which has not learned of the release.
  void run_random_attempt() {
    world_.run_for(200ms);
    std::vector<uint64_t> ids;
    const bool includes_released = draw_below(3) == 0;
    for (const auto& [id, assignment] : worker_.assignments) {
      if (!started_ids_.contains(id) && (includes_released || worker_.jobs.contains(id))) {
        ids.push_back(id);
      }
    }
    if (ids.empty()) {
      // A retry has a delay, and an assignment that a failover has lost must expire.
      const size_t count = worker_.assignments.size();
      world_.run_until([&] { return worker_.assignments.size() > count; }, 5s);
      return;
    }
    const uint64_t id = ids[draw_below(ids.size())];
    started_ids_.insert(id);
    const proto::JobResult result = run_attempt(worker_.assignments.at(id));
    const proto::Job& job = worker_.assignments.at(id).job();
    history_ += fmt::format("attempt {}: {} of {} {}\n", id, get_job_kind(job),
                            format_job_subject(job), result.error());
    world_.run_for(kWorkerHeartbeatInterval + 100ms);  // The worker learns of a release.
    if (!worker_.jobs.contains(id)) {
      return;
    }
    worker_.finish_attempt(id, result);
    ASSERT_TRUE(world_.run_until([&] { return !worker_.jobs.contains(id); }));
    for (auto& [backup_id, backup] : backups_) {
      backup.is_confirmed |= backup.attempt_id == id && result.error_code() == 0;
    }
  }

  // Between two of its requests, one can fail, or other steps can run.
  proto::JobResult run_attempt(const proto::JobAssignment& assignment) {
    const auto hook = [this, test_thread = std::this_thread::get_id()]() -> Result<> {
      if (draw_below(200) == 0) {
        return make_error(ErrorCode::kUnavailable, "the request has failed");
      }
      // An upload has a thread of its own.
      if (std::this_thread::get_id() == test_thread && !is_nested_ && draw_below(100) == 0) {
        is_nested_ = true;
        for (int count = draw_below(8); count > 0; --count) {
          run_random_step();
        }
        is_nested_ = false;
      }
      return {};
    };
    // A nested attempt replaces the hook while it runs, so the store has only a reference.
    const auto outer_hook = std::exchange(objects_.hook, std::cref(hook));
    const int omission_kind = draw_below(10);
    const auto outer_omissions = std::exchange(objects_.is_unlisted, draw_omissions(omission_kind));
    worker::AttemptProgress progress;
    worker::Attempt attempt{assignment, objects_, progress};
    attempt.access_cluster = [&](worker::ClusterAction) { return write_backups(attempt); };
    if (const Result<> status = worker::run_job(attempt); !status) {
      set_job_error(attempt.result, status.error());
      // No object is ever lost.
      EXPECT_TRUE(omission_kind <= 2 || status.error().code != ErrorCode::kCorruption)
          << status.error().message;
    }
    objects_.hook = outer_hook;
    objects_.is_unlisted = outer_omissions;
    return attempt.result;
  }

  std::mt19937_64 random_{static_cast<uint64_t>(GetParam())};
  FakeWorker worker_{world_, "worker", addresses_};
  repository::MemoryStore objects_;
  std::map<std::string, BackupModel> backups_;  // By id, once the manifest has been written.
  std::vector<PruneRequest> prunes_;
  std::set<uint64_t> started_ids_;
  std::set<std::string> cached_keys_;
  SimulatedEtcd::Items catalog_backup_;
  std::set<std::string> untracked_keys_;  // The manifests that precede a catalog restore.
  int64_t restore_unix_seconds_ = 0;
  std::pair<uint64_t, size_t> checked_state_;  // Each write or deletion changes it.
  int snapshot_count_ = 0;
  bool is_nested_ = false;
};

TEST_P(RandomBackupTest, ConfirmedBackupRestoresUntilAPruneMayRemoveIt) {
  for (int step = 0; step < kStepCount && !HasFailure(); ++step) {
    run_random_step();
    check_backups();
  }
  EXPECT_GT(removal_count_, 0);
  EXPECT_FALSE(HasFailure()) << history_;
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomBackupTest, testing::Values(0, 1, 2, 3, 4, 5, 242));

}  // namespace
}  // namespace steadydisk
