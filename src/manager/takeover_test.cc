// Random takeovers between two sites. The volumes v0 and v1 of one real manager are the sites, and
// the real planning code of the worker reads their backups as those of two clusters.

#include <array>
#include <map>
#include <optional>
#include <random>
#include <string>
#include <vector>

#include "control/job_description.h"
#include "control/standby_rules.h"
#include "manager/manager_fixture.h"
#include "manager/worker_fake.h"
#include "repository/memory_store_fake.h"
#include "worker/standby_source.h"

namespace steadydisk {
namespace {

constexpr int kStepCount = 600;
constexpr uint64_t kSizeBytes = uint64_t{1} << 30;

// By site, the number of its writes that some contents include, or have replaced with consent.
using WriteCounts = std::array<int, 2>;

struct SnapshotModel {
  int site_index = 0;  // That has taken it.
  int term = 0;        // Of that site, at the time.
  WriteCounts write_counts{};
  int64_t unix_seconds = 0;  // By that site's clock.
};

struct BackupModel {
  int site_index = 0;
  std::string identity;
  uint64_t epoch = 0;
  int term = 0;  // Of the site, if it was an owner that backed up the snapshot of its promotion.
};

struct Poll {
  proto::JobResult result;
  worker::Cut cut;
  bool is_requested = false;
};

struct Site {
  std::string volume;
  int term = 0;  // Each promotion starts a higher one.
  bool has_written = false;
  WriteCounts write_counts{};
  std::string promoted_identity;
  int64_t clock_offset_seconds = 0;
};

class TakeoverTest : public ManagerTest, public testing::WithParamInterface<int> {
 protected:
  void SetUp() override {
    worker_.slot_count = 16;
    groups_.are_reverts_instant = true;
    start_cluster(3);
    create_volumes(2);
    start_request("change_repositories { add { name: 'r' url: 'file:///r' } }");
    ASSERT_TRUE(world_.run_until([&] { return !worker_.jobs.empty(); }));
    finish_attempt(worker_.jobs.begin()->first, {});
    ASSERT_FALSE(wait_for_reply().has_failure());
    sites_[draw_below(2)].clock_offset_seconds = draw_below(2) * 600;
    demote_site(1);
  }

  void run_random_step() {
    const int index = draw_below(2);
    const int action = draw_below(20);
    if (action < 5) {
      run_poll_step(index);
    } else if (action < 9) {
      finish_backup(index);
    } else if (action < 10) {
      start_backup(index, draw_snapshot(index));
    } else if (action < 11) {
      draw_below(2) == 0 ? prune_backup() : delete_snapshot(index);
    } else if (action < 12) {
      draw_below(8) == 0 ? restart_manager() : world_.run_for(1s);
    } else if (find_standby(index)) {
      if (action < 15) {
        promote_site(index, action == 14 ? draw_promotion_snapshot(index) : "");
      } else if (action < 16) {
        request_snapshot(index, draw_snapshot(1 - index));
      }
    } else if (action < 15) {
      write_volume(index);
    } else if (action < 18) {
      create_snapshot(index);
    } else {
      demote_site(index);
    }
  }

  std::string history_;
  int promotion_count_ = 0;

 private:
  int draw_below(size_t limit) { return static_cast<int>(random_() % limit); }

  // Returns the reply of a request that the manager has accepted.
  std::optional<proto::AdminReply> try_request(const std::string& text) {
    proto::AdminReply reply = run_request(text);
    history_ += fmt::format("{} {}\n", text, reply.failure().message());
    return reply.has_failure() ? std::nullopt : std::optional(std::move(reply));
  }
  std::optional<proto::AdminReply> change_standby(int index, const std::string& fields) {
    return try_request(
        fmt::format("change_standbys {{ volumes: '{}' {} }}", sites_[index].volume, fields));
  }
  std::optional<proto::Standby> find_standby(int index) {
    const proto::AdminReply reply =
        run_request(fmt::format("change_standbys {{ volumes: '{}' }}", sites_[index].volume));
    return reply.standbys().empty() ? std::nullopt : std::optional(reply.standbys(0));
  }
  proto::AdminReply list_snapshots(int index) {
    return run_request(fmt::format("list_snapshots {{ volume: '{}' }}", sites_[index].volume));
  }
  std::string draw_snapshot(int index) {
    const proto::AdminReply reply = list_snapshots(index);
    return reply.snapshots().empty() ? "none"
                                     : reply.snapshots(draw_below(reply.snapshots_size())).name();
  }
  std::string draw_promotion_snapshot(int index) {
    const std::optional<proto::Standby> other = find_standby(1 - index);
    return other && draw_below(2) == 0 ? other->members(0).snapshot()
                                       : find_standby(index).value().members(0).snapshot();
  }

  // Registers the snapshots that the site has just taken.
  void record_snapshots(int index) {
    const Site& site = sites_[index];
    const proto::AdminReply reply = list_snapshots(index);
    for (const proto::SnapshotInfo& info : reply.snapshots()) {
      snapshots_.try_emplace(
          info.identity(), SnapshotModel{index, site.term, site.write_counts,
                                         info.created_unix_seconds() + site.clock_offset_seconds});
    }
  }

  void write_volume(int index) {
    Site& site = sites_[index];
    if (try_request(
            fmt::format("attach_volumes {{ names: '{}' gateway: 'gateway' }}", site.volume))) {
      ++site.write_counts[index];
      site.has_written = true;
      ASSERT_EQ(get_failure(fmt::format("detach_volumes {{ names: '{}' }}", site.volume)), "");
    }
  }

  void create_snapshot(int index) {
    const std::string name = fmt::format("s{}", snapshots_.size());
    ASSERT_TRUE(
        try_request(fmt::format("create_snapshots {{ names {{ volume: '{}' snapshot: '{}' }} }}",
                                sites_[index].volume, name)));
    record_snapshots(index);
    if (draw_below(4) != 0) {
      start_backup(index, name);
    }
  }

  void delete_snapshot(int index) {
    try_request(fmt::format("delete_snapshots {{ names {{ volume: '{}' snapshot: '{}' }} }}",
                            sites_[index].volume, draw_snapshot(index)));
  }

  void start_backup(int index, const std::string& snapshot) {
    try_request(
        fmt::format("start_jobs {{ repository: 'r' backups {{ snapshots {{ volume: '{}' snapshot: "
                    "'{}' }} }} }}",
                    sites_[index].volume, snapshot));
  }

  std::optional<uint64_t> find_attempt(int index, proto::Job::KindCase kind) {
    world_.run_for(200ms);
    for (const auto& [id, job] : worker_.jobs) {
      if (job.kind_case() == kind && job.volumes(0).name() == sites_[index].volume) {
        return id;
      }
    }
    return std::nullopt;
  }
  void finish_attempt(uint64_t id, const proto::JobResult& result) {
    if (worker_.jobs.contains(id)) {  // A new leader releases the polls of the former one.
      worker_.finish_attempt(id, result);
    }
    ASSERT_TRUE(world_.run_until([&] { return !worker_.jobs.contains(id); }));
  }

  void finish_backup(int index) {
    const std::optional<uint64_t> id = find_attempt(index, proto::Job::kBackup);
    if (!id) {
      return;
    }
    const Site& site = sites_[index];
    const proto::JobVolume volume = worker_.jobs.at(*id).volumes(0);
    const repository::BackupHeader header{
        {make_lineage_name("db", index + 1, volume.lineage_volume_id()), volume.job_number()},
        {.volume = "db",
         .name = volume.snapshot(),
         .identity = volume.identity(),
         .cut_identity = volume.identity(),
         .created_unix_seconds =
             static_cast<uint64_t>(snapshots_.at(volume.identity()).unix_seconds),
         .size_bytes = kSizeBytes,
         .epoch = volume.snapshot_epoch()},
        volume.base_identity()};
    const std::string key = repository::format_object_key({header.id});
    store_fake_.objects[key] = repository::encode_manifest({header, {{}}});
    // Like a tombstone, it shows that the lineage exists after a prune.
    store_fake_.objects[repository::format_object_key({header.id, repository::ObjectKind::kPack})];
    backups_[key] = {index, volume.identity(), volume.snapshot_epoch(),
                     volume.identity() == site.promoted_identity ? site.term : 0};
    history_ += fmt::format("{} has backed up {}\n", site.volume, volume.snapshot());
    finish_attempt(*id, {});
  }

  void prune_backup() {
    if (!backups_.empty()) {
      const auto backup = std::next(backups_.begin(), draw_below(backups_.size()));
      history_ += fmt::format("pruned {} of v{}\n", backup->first, backup->second.site_index);
      store_fake_.objects.erase(backup->first);
      backups_.erase(backup);
    }
  }

  void demote_site(int index) {
    const std::array<std::string, 3> sources = {"", format_lineage_cluster(2 - index), "unknown"};
    if (!change_standby(index, fmt::format("action: DEMOTE repository: 'r' max_lag_seconds: 20 "
                                           "source_cluster: '{}'",
                                           sources[draw_below(8) == 0 ? 2 : draw_below(2)]))) {
      return;
    }
    while (find_standby(index).value().state() == proto::Standby::DEMOTING) {
      world_.run_for(100ms);
    }
    record_snapshots(index);
    if (draw_below(2) == 0) {
      start_backup(index, find_standby(index).value().members(0).snapshot());
    }
  }

  Poll read_repository(int index, proto::StandbyJob job) {
    proto::Standby& standby = *job.mutable_standby();
    standby.mutable_members(0)->set_volume("db");
    standby.set_created_unix_seconds(standby.created_unix_seconds() +
                                     sites_[index].clock_offset_seconds);
    job.set_own_cluster(format_lineage_cluster(index + 1));
    Poll poll;
    const Result<worker::Cut> cut =
        worker::read_source(store_fake_, job, *poll.result.mutable_standby_report())
            .and_then([&](const worker::Source& source) {
              return worker::select_next_cut(job, source.candidates, source.published_identities);
            });
    if (!cut) {
      set_job_error(poll.result, cut.error());
    }
    poll.cut = cut.value_or(worker::Cut());
    poll.is_requested = !poll.cut.empty() && poll.cut[0].snapshot.name == job.requested_snapshot();
    history_ += fmt::format("v{} has listed the repository {}\n", index, poll.result.error());
    return poll;
  }

  // A poll takes two steps, so its listing can be of any age when it reports.
  void run_poll_step(int index) {
    const std::optional<uint64_t> id = find_attempt(index, proto::Job::kStandby);
    if (!id) {
      return;
    }
    const proto::StandbyJob job = worker_.jobs.at(*id).standby();
    if (!polls_.contains(*id)) {
      polls_[*id] = read_repository(index, job);
      return;
    }
    Poll& poll = polls_[*id];
    if (!poll.cut.empty() &&
        find_standby(index).value_or(proto::Standby()).id() == job.standby().id()) {
      import_cut(index, *id, job, poll);
    }
    history_ += fmt::format("v{} has ended its poll\n", index);
    finish_attempt(*id, poll.result);
  }

  void import_cut(int index, uint64_t attempt_id, const proto::StandbyJob& job, Poll& poll) {
    Site& site = sites_[index];
    const repository::BackupHeader& target = poll.cut[0];
    const SnapshotModel& model = snapshots_.at(target.snapshot.identity);
    const worker::ImportPlan plan =
        worker::plan_import(job.volumes(0), {}, target, worker::select_local_name(job, poll.cut));
    const auto send_request = [&](const std::string& text) {
      return try_request(fmt::format("job_attempt_id: {} {}", attempt_id, text));
    };
    if (!plan.is_imported) {
      const auto begun = send_request(fmt::format(
          "change_import {{ volume: '{0}' snapshot: '{1}' identity: '{2}' cut_identity: "
          "'{2}' size_bytes: {3} created_unix_seconds: {4} }}",
          site.volume, plan.snapshot, target.snapshot.identity, kSizeBytes, model.unix_seconds));
      if (!begun) {
        set_job_error(poll.result, {ErrorCode::kUnavailable, "the import was refused"});
        return;
      }
      const uint64_t grant = begun->import_state().grant();
      ASSERT_TRUE(send_request(fmt::format(
          "change_import {{ action: START_WRITES volume: '{}' grant: {} }}", site.volume, grant)));
      ASSERT_TRUE(send_request(fmt::format(
          "create_snapshots {{ names {{ volume: '{}' snapshot: '{}' }} import_grant: {} }}",
          site.volume, plan.snapshot, grant)));
    }
    if (is_at_demotion(job.standby()) && !poll.is_requested && site.has_written &&
        target.snapshot.identity != job.standby().members(0).identity()) {
      EXPECT_GT(model.term, site.term)
          << site.volume << " imports " << target.snapshot.name << " of a former owner";
    }
    site.write_counts = {std::max(site.write_counts[0], model.write_counts[0]),
                         std::max(site.write_counts[1], model.write_counts[1])};
    proto::Standby& advanced = *poll.result.mutable_advanced_standby();
    advanced.set_source_snapshot(target.snapshot.name);
    advanced.set_source_epoch(target.snapshot.epoch);
    proto::Standby::Member& member = *advanced.add_members();
    member.set_snapshot(plan.snapshot);
    member.set_identity(target.snapshot.identity);
    member.set_backup_id(repository::format_job_id(target.id));
  }

  // Like the command, which a timeout or the operator ends after a random number of polls.
  void request_snapshot(int index, const std::string& snapshot) {
    change_standby(index, fmt::format("requested_snapshot: '{}' requester_id: {}", snapshot,
                                      history_.size() + 1));
    for (int count = draw_below(12); count > 0 && find_standby(index).value().is_request_pending();
         --count) {
      run_poll_step(index);
    }
  }

  // The other site's confirmed backups must not show writes or a takeover that this site ignores.
  void check_own_contents_are_current(int index) {
    const Site& site = sites_[index];
    const BackupModel* newest = nullptr;
    for (const auto& [key, backup] : backups_) {
      if (backup.site_index != index) {
        EXPECT_LE(snapshots_.at(backup.identity).write_counts[1 - index],
                  site.write_counts[1 - index])
            << site.volume << " lacks the writes of " << key;
        newest = newest == nullptr || backup.epoch >= newest->epoch ? &backup : newest;
      }
    }
    if (newest != nullptr && snapshots_.at(newest->identity).site_index == index) {
      EXPECT_LT(newest->term, site.term) << site.volume << " ignores a takeover";
    }
  }

  void promote_site(int index, const std::string& snapshot) {
    Site& site = sites_[index];
    request_snapshot(index, snapshot);
    const auto reply = change_standby(
        index, fmt::format("action: PROMOTE expected_source_snapshot: '{}'", snapshot));
    if (!reply) {
      return;
    }
    const proto::Standby& standby = reply->standbys(0);
    if (snapshot.empty() && is_at_demotion(standby)) {
      check_own_contents_are_current(index);
    }
    EXPECT_TRUE(snapshot.empty() || has_cut_name(standby, snapshot));
    for (int count = 0; find_standby(index); ++count) {
      ASSERT_LT(count, 100) << "the promotion does not end";
      world_.run_for(100ms);
    }
    const proto::VolumeInfo volume =
        run_request(fmt::format("list_volumes {{ name: '{}' }}", site.volume)).volumes(0);
    EXPECT_EQ(volume.revert_epoch(), standby.members(0).snapshot_epoch());
    site.term = ++promotion_count_ + 1;
    site.promoted_identity = standby.members(0).identity();
    if (draw_below(2) == 0) {
      start_backup(index, standby.members(0).snapshot());
    }
  }

  std::mt19937_64 random_{static_cast<uint64_t>(GetParam())};
  FakeWorker worker_{world_, "worker", addresses_};
  repository::MemoryStore store_fake_;
  std::array<Site, 2> sites_{{{.volume = "v0", .term = 1}, {.volume = "v1"}}};
  std::map<std::string, SnapshotModel> snapshots_;  // By identity.
  std::map<std::string, BackupModel> backups_;      // By the manifest's key.
  std::map<uint64_t, Poll> polls_;                  // By attempt id.
};

TEST_P(TakeoverTest, NoSiteUsesOutdatedContentsUnlessTheOperatorNamesThem) {
  for (int step = 0; step < kStepCount && !HasFailure(); ++step) {
    run_random_step();
  }
  EXPECT_GT(promotion_count_, 0);
  EXPECT_FALSE(HasFailure()) << history_;
}

INSTANTIATE_TEST_SUITE_P(Seeds, TakeoverTest, testing::Range(0, 20));

}  // namespace
}  // namespace steadydisk
