// Reverts, imports and lost grants, whose records are packed below cluster version 4.

#include <gmock/gmock.h>

#include "catalog/catalog_mark.h"
#include "catalog/grant_margin.h"
#include "catalog/revert_intent.h"
#include "sim/scenarios/restore_evidence_fixture.h"

namespace steadydisk::sim {
namespace {

// Each test starts with the newest release on all hosts, at the previous cluster version.
class PackedFieldsTest : public RestoreEvidenceFixture {
 protected:
  void SetUp() override {
    restart_manager(kRelease04Version);
    ASSERT_NO_FATAL_FAILURE(RestoreEvidenceFixture::SetUp());
    restart_manager(kNewestVersion);
    ASSERT_EQ(get_status().upgrade().cluster_version(), kRelease04Version);
  }
  Host& get_manager() { return *cluster.get_managers().front(); }
  void restart_manager(FormatVersion version) {
    get_manager().crash(CrashKind::kKill);
    get_manager().install_version(version);
    get_manager().start();
    wait_for_merge();
    world.run_for(10s);
  }
  void finalize_upgrade() { ASSERT_TRUE(execute_request("finalize_upgrade {}")); }
  proto::VolumeRecord get_record(const std::string& name = "v") {
    const auto records = list_records<proto::VolumeRecord>("volume");
    return records.at(std::ranges::find(records, name, &proto::VolumeRecord::name) -
                      records.begin());
  }

  // A new leader's fence, an attach and a detach raise the grant of "v" to `grant`.
  void detach_with_grant(uint64_t grant) {
    detach_volume("v");
    get_manager().crash(CrashKind::kKill);
    world.run_for(1s);
    proto::VolumeRecord record = get_record();
    record.set_grant(grant - kLostGrantReach - 3);
    put_record(record);
    get_manager().start();
    wait_for_merge();
    ASSERT_TRUE(attach_volume("v"));
    detach_volume("v");
    ASSERT_EQ(get_record().grant(), grant);
  }

  // Returns the grant of an attach to gateway1, which has reached no node and is then killed.
  uint64_t lose_attach() {
    for (NodeHost* node : list_nodes()) {
      world.get_network().set_partitioned("gateway1", node->get_name(), true);
    }
    EXPECT_FALSE(execute_request("attach_volumes { names: 'v' gateway: 'gateway1' }"));
    const uint64_t lost_grant = get_record().grant();
    get_gateway(1).crash(CrashKind::kKill);
    return lost_grant;
  }
  bool is_lost_attach_fenced() {
    const uint64_t lost_grant = lose_attach();
    start_restore();
    return does_fence_exceed(lost_grant);
  }
  bool does_fence_exceed(uint64_t lost_grant) {
    wait_for_merge();
    world.run_for(10s);
    EXPECT_TRUE(execute_request("fence_gateway { name: 'gateway1' }"));
    return get_record().grant() > lost_grant && !get_record().is_fence_pending();
  }

  // Below cluster version 4, it reads as the prepared grant of a joint revert.
  static constexpr uint64_t kAmbiguousGrant = (uint64_t{1} << 40) + (uint64_t{1} << 20);
};

TEST_F(PackedFieldsTest, FenceCoversALostAttachAfterAnyGrant) {
  ASSERT_NO_FATAL_FAILURE(detach_with_grant(kAmbiguousGrant));
  finalize_upgrade();
  take_backup();
  EXPECT_TRUE(is_lost_attach_fenced());
}

TEST_F(PackedFieldsTest, BackupWithAPackedMarkLearnsOfAnAttachAfterTheRise) {
  detach_volume("v");
  get_manager().crash(CrashKind::kKill);
  world.run_for(1s);
  proto::VolumeRecord record = get_record();
  proto::CatalogMark mark = get_catalog_mark(record);
  record.clear_catalog_mark();
  store_catalog_mark(record, std::move(mark), kRelease02Version);
  ASSERT_FALSE(record.has_catalog_mark());
  put_record(record);
  take_backup();
  restart_manager(kNewestVersion);
  finalize_upgrade();
  EXPECT_TRUE(is_lost_attach_fenced());
  EXPECT_TRUE(get_record().has_catalog_mark());
}

// A new mark under the restored catalog would get the revision of the lost attach's mark.
TEST_F(PackedFieldsTest, ImportUnderARestoredCatalogDoesNotHideALostAttach) {
  detach_volume("v");
  finalize_upgrade();
  ASSERT_TRUE(execute_request(
      "change_import { volume: 'v' snapshot: 's' identity: 'i' size_bytes: 4194304 }"));
  const uint64_t grant = get_record().grant();
  take_backup();
  ASSERT_TRUE(run_request("change_import {{ action: CANCEL volume: 'v' grant: {} }}", grant));
  const uint64_t lost_grant = lose_attach();
  crash_nodes(list_nodes());
  start_restore();
  wait_for_merge();
  EXPECT_FALSE(
      run_request("change_import {{ action: START_WRITES volume: 'v' grant: {} }}", grant));
  std::ranges::for_each(list_nodes(), &Host::start);
  EXPECT_TRUE(does_fence_exceed(lost_grant));
}

TEST_F(PackedFieldsTest, ImportThatSpansTheRiseIsFinishedAfterARestore) {
  ASSERT_TRUE(create_snapshot("s"));
  const std::string stream = export_stream("s", "");
  ASSERT_TRUE(execute_request("create_volumes { names: 'copy' size_bytes: 4194304 }"));
  ASSERT_TRUE(run_request(
      "change_import {{ volume: 'copy' snapshot: 's' identity: '{}' size_bytes: 4194304 }}",
      execute_request("list_snapshots { volume: 'v' }").value().snapshots(0).identity()));
  ASSERT_TRUE(run_request("change_import {{ action: START_WRITES volume: 'copy' grant: {} }}",
                          get_record("copy").grant()));
  ASSERT_TRUE(is_import_unfinished(get_record("copy")));
  take_backup();
  finalize_upgrade();
  EXPECT_FALSE(attach_volume("copy"));
  ASSERT_TRUE(import_stream(stream));
  restore_backup();
  ASSERT_TRUE(attach_volume("copy"));
  EXPECT_TRUE(verify_export("copy", 1));
}

// The volumes "a" and "b" have the snapshot "s", at a cluster version that serves no guest.
class PackedRevertTest : public PackedFieldsTest {
 protected:
  void SetUp() override {
    create_old_catalog(kRelease02Version);
    ASSERT_TRUE(execute_request(
        "create_volumes { names: ['a', 'b'] size_bytes: 4194304 consistency_group: 'g' }"));
    ASSERT_TRUE(execute_request("create_snapshots { consistency_group: 'g' snapshot: 's' }"));
    world.run_for(10s);
    take_backup();
  }

  // Returns while the fences of `phase` have yet to commit.
  void start_revert(proto::RevertIntent::Phase phase) {
    for (NodeHost* node : list_nodes()) {
      world.get_network().set_host_delay(node->get_name(), 30ms);
    }
    proto::AdminRequest request;
    request.mutable_revert_volumes()->set_consistency_group("g");
    request.mutable_revert_volumes()->set_snapshot("s");
    cluster.send_admin_request(request,
                               [this](const auto& reply) { has_succeeded_ = reply.has_value(); });
    ASSERT_TRUE(world.run_until(
        [&] { return unpack_revert_intent(get_record("a").grant()).phase() == phase; }, 10s));
  }

  void expect_reverted() {
    world.run_for(30s);
    EXPECT_TRUE(has_succeeded_);
    const uint64_t epoch =
        execute_request("list_snapshots { volume: 'a' }").value().snapshots(0).epoch();
    for (const char* name : {"a", "b"}) {
      EXPECT_EQ(get_volume(name).revert_epoch(), epoch) << name;
      ASSERT_TRUE(attach_volume(name));
      EXPECT_TRUE(verify_export(name, 0));
    }
  }

 private:
  bool has_succeeded_ = false;
};

TEST_F(PackedRevertTest, RiseInTheFirstPhasePreparesTheVolumesAgain) {
  start_revert(proto::RevertIntent::PREPARED);
  finalize_upgrade();
  expect_reverted();
  EXPECT_EQ(get_record("a").revert_intent().phase(), proto::RevertIntent::STARTED);
}

TEST_F(PackedRevertTest, RiseWaitsUntilEveryGroupHasStarted) {
  start_revert(proto::RevertIntent::STARTED);
  const Result<proto::AdminReply> refusal = execute_request("finalize_upgrade {}");
  ASSERT_FALSE(refusal);
  EXPECT_THAT(refusal.error().message, testing::HasSubstr("a revert has not reached"));
  ASSERT_TRUE(world.run_until(
      [&] { return !get_record("a").is_fence_pending() && !get_record("b").is_fence_pending(); },
      30s));
  finalize_upgrade();
  world.run_for(1s);
  restore_backup();
  expect_reverted();
}

}  // namespace
}  // namespace steadydisk::sim
