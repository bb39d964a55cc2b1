// Each test leaves a job one source of evidence, so that no other check can replace the tested one.

#include <gmock/gmock.h>

#include <cstdint>
#include <functional>
#include <string>
#include <string_view>
#include <vector>

#include "backup/direct_client.h"
#include "control/job_description.h"
#include "repository/image_fixture.h"
#include "repository/memory_store_fake.h"
#include "repository/prune.h"
#include "simio/simulated_process.h"
#include "simio/simulated_world.h"
#include "worker/attempt.h"
#include "worker/repository_access.h"

namespace steadydisk::worker {
namespace {

using repository::Image;
using repository::ObjectId;
using repository::ObjectInfo;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr const char* kMarkerKey = "steadydisk-repository";

// Lists each pack with the attributes that a bucket's lifecycle rule sets.
class LifecycleStore final : public repository::ObjectStore {
 public:
  explicit LifecycleStore(ObjectStore& store) : store_(store) {}

  Result<> put_object(const std::string& key, std::string_view contents,
                      uint64_t retain_until_unix_seconds) override {
    return store_.put_object(key, contents, retain_until_unix_seconds);
  }
  Result<std::string> get_object(const ObjectId& id, Interval bytes) override {
    return store_.get_object(id, bytes);
  }
  Result<std::vector<ObjectInfo>> list_objects(const std::string& prefix) override {
    return store_.list_objects(prefix).map([&](std::vector<ObjectInfo> objects) {
      for (ObjectInfo& object : objects) {
        const bool is_pack = object.id.key.ends_with(".pack");
        object.has_delete_marker = is_pack && are_packs_expired;
        object.is_archived = is_pack && are_packs_archived;
      }
      return objects;
    });
  }
  Result<> delete_object(const ObjectId& id) override { return store_.delete_object(id); }
  Result<> extend_lock(const ObjectId& id, uint64_t retain_until_unix_seconds) override {
    return store_.extend_lock(id, retain_until_unix_seconds);
  }
  Result<uint64_t> read_lock_end(const ObjectId& id) override { return store_.read_lock_end(id); }

  bool are_packs_expired = false;
  bool are_packs_archived = false;

 private:
  ObjectStore& store_;
};

// Starts with the full backup 1, which no index, tombstone or other backup names.
class RepositoryFaultTest : public testing::Test {
 protected:
  RepositoryFaultTest() {
    STEADYDISK_CHECK(initialize_repository(store_, 0));
    STEADYDISK_CHECK(
        write_image(store_, repository::make_request({lineage_, 1}, 0, 2), {}, image_));
  }

  proto::JobResult run_attempt() {
    const auto access_cluster = [&](ClusterAction action) {
      Result<> result = action({.runtime = process_.get_runtime()});
      on_transfer_end_();
      return result;
    };
    Attempt attempt{assignment_, lifecycle_store_, progress_, access_cluster};
    if (const Result<> status = run_job(attempt); !status) {
      set_job_error(attempt.result, status.error());
    }
    return attempt.result;
  }
  proto::JobVolume& add_job_volume() {
    proto::JobVolume& volume = *assignment_.mutable_job()->add_volumes();
    volume.set_lineage(lineage_);
    volume.set_job_number(10);
    return volume;
  }
  // The prune selects no backup.
  proto::JobVolume& assign_removal() {
    assignment_.set_prune_stage(proto::JobAssignment::REMOVE);
    assignment_.mutable_job()->mutable_prune();
    return add_job_volume();
  }
  // Its snapshot is that of backup 1, so it reads nothing from the cluster.
  void assign_repeated_backup() {
    assignment_.mutable_job()->mutable_backup();
    proto::JobVolume& volume = add_job_volume();
    volume.set_identity("1");
    volume.set_base_identity("1");
    volume.set_base_snapshot("snapshot");
    volume.set_base_job_number(1);
  }
  void assign_verification() {
    assignment_.mutable_job()->mutable_verify()->mutable_selection()->set_volume("disk");
  }
  void omit_jobs_from_listings(uint64_t end_job_number) {
    store_.is_unlisted = [end_job_number](const std::string& key) {
      const auto name = repository::parse_object_key(key);
      return name && name->job.number < end_job_number;
    };
  }
  void expect_backup_restorable() {
    store_.is_unlisted = nullptr;
    EXPECT_EQ(repository::restore_image(store_, {lineage_, 1}).value_or(Image()), image_);
  }
  proto::LineageState& get_state() { return (*assignment_.mutable_lineages())[lineage_]; }

  const std::string lineage_ = make_lineage_name("disk", 1, 1);
  const Image image_{9, 1};
  SimulatedWorld world_{1};
  SimulatedProcess process_{world_, "worker"};
  repository::MemoryStore store_;
  LifecycleStore lifecycle_store_{store_};
  proto::JobAssignment assignment_;
  AttemptProgress progress_;
  std::function<void()> on_transfer_end_ = [] {};
};

TEST_F(RepositoryFaultTest, PruneExpectsTheBase) {
  assign_removal().set_base_job_number(1);
  omit_jobs_from_listings(2);
  EXPECT_THAT(run_attempt().error(), HasSubstr("has omitted"));
  expect_backup_restorable();
}

TEST_F(RepositoryFaultTest, PruneExpectsTheBackupsOfTheCatalog) {
  assign_removal();
  get_state().add_backup_job_numbers(1);
  omit_jobs_from_listings(2);
  EXPECT_THAT(run_attempt().error(), HasSubstr("has omitted"));
  expect_backup_restorable();
}

TEST_F(RepositoryFaultTest, PruneExpectsTheTombstoneOfThePreviousPrune) {
  ASSERT_TRUE(repository::prune_lineage(store_, {lineage_, 2}, {}, 0));
  assign_removal();
  get_state().set_prune_job_number(2);
  omit_jobs_from_listings(3);
  EXPECT_THAT(run_attempt().error(), HasSubstr("has omitted"));
  expect_backup_restorable();
}

TEST_F(RepositoryFaultTest, PruneExpectsTheBackupsOfItsFirstListing) {
  assign_removal();
  const std::string tombstone_key =
      repository::format_object_key({{lineage_, 10}, repository::ObjectKind::kTombstone});
  store_.is_unlisted = [&](const std::string& key) {
    return store_.objects.contains(tombstone_key) && key != tombstone_key;
  };
  EXPECT_THAT(run_attempt().error(), HasSubstr("has omitted"));
  expect_backup_restorable();
}

TEST_F(RepositoryFaultTest, PruneExpectsItsOwnTombstone) {
  assign_removal();
  omit_jobs_from_listings(UINT64_MAX);
  EXPECT_THAT(run_attempt().error(), HasSubstr("the listing is incomplete"));
  expect_backup_restorable();
}

TEST_F(RepositoryFaultTest, PruneKeepsAnUnlistedBackupBelowTheFirstTrackedJobNumber) {
  assign_removal();
  get_state().set_first_tracked_job_number(5);
  omit_jobs_from_listings(2);
  EXPECT_EQ(run_attempt().error(), "");
  expect_backup_restorable();
}

TEST_F(RepositoryFaultTest, BackupFailsIfTheMarkerDisappearsDuringTheJob) {
  assign_repeated_backup();
  ASSERT_EQ(run_attempt().error(), "");
  on_transfer_end_ = [&] { ASSERT_EQ(store_.objects.erase(kMarkerKey), 1); };
  EXPECT_THAT(run_attempt().error(), HasSubstr(kMarkerKey));
}

TEST_F(RepositoryFaultTest, VerificationFailsIfTheMarkerDisappearsDuringTheJob) {
  assign_verification();
  ASSERT_EQ(run_attempt().error(), "");
  on_transfer_end_ = [&] { ASSERT_EQ(store_.objects.erase(kMarkerKey), 1); };
  EXPECT_THAT(run_attempt().error(), HasSubstr(kMarkerKey));
}

TEST_F(RepositoryFaultTest, RepeatedBackupDoesNotReuseAnExpiredBase) {
  assign_repeated_backup();
  lifecycle_store_.are_packs_expired = true;
  const proto::JobResult result = run_attempt();
  EXPECT_THAT(result.error(), HasSubstr("has a delete marker"));
  EXPECT_THAT(result.damaged_backup_ids(), ElementsAre(lineage_ + "/1"));
}

TEST_F(RepositoryFaultTest, IncrementInheritsNoArchivedPack) {
  lifecycle_store_.are_packs_archived = true;
  const auto increment =
      write_image(lifecycle_store_, repository::make_request({lineage_, 2}, 1, 2), image_, {9, 2});
  ASSERT_FALSE(increment);
  EXPECT_THAT(increment.error().message, HasSubstr("archive storage class"));
}

TEST_F(RepositoryFaultTest, VerificationWarnsOfAnExpiredPack) {
  assign_verification();
  EXPECT_THAT(run_attempt().warnings(), IsEmpty());
  lifecycle_store_.are_packs_expired = true;
  EXPECT_THAT(run_attempt().warnings(), ElementsAre(HasSubstr("has a delete marker")));
}

TEST_F(RepositoryFaultTest, VerificationReportsALostCommitOfABackupInTheCatalog) {
  auto request = repository::make_request({lineage_, 2}, 0, 2);
  request.header.snapshot.cut_identity = "cut";
  request.header.group_commit_id = "2";
  ASSERT_TRUE(write_image(store_, request, {}, image_));
  assign_verification();
  EXPECT_THAT(run_attempt().damaged_backup_ids(), IsEmpty());
  get_state().add_backup_job_numbers(2);
  EXPECT_THAT(run_attempt().damaged_backup_ids(), ElementsAre(lineage_ + "/2"));
}

}  // namespace
}  // namespace steadydisk::worker
