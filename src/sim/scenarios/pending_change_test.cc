// A change of an attachment waits, while a later request asks for the opposite.

#include "sim/scenarios/restore_evidence_fixture.h"

namespace steadydisk::sim {
namespace {

class PendingChangeTest : public RestoreEvidenceFixture {
 protected:
  void set_nodes_paused(bool is_paused) {
    for (NodeHost* node : list_nodes()) {
      node->get_process().set_paused(is_paused);
    }
  }
  // Calls `action` while the request waits. Returns whether the request has succeeded.
  bool run_waiting_request(const std::string& text, const std::function<void()>& action) {
    proto::AdminRequest request;
    EXPECT_TRUE(google::protobuf::TextFormat::ParseFromString(text, &request));
    const auto is_successful = std::make_shared<std::optional<bool>>();
    cluster.send_admin_request(request,
                               [is_successful](const auto& reply) { *is_successful = !!reply; });
    world.run_for(500ms);
    EXPECT_EQ(*is_successful, std::nullopt) << text;
    action();
    EXPECT_TRUE(world.run_until([&] { return is_successful->has_value(); }, 60s));
    return is_successful->value_or(false);
  }
  // Returns whether the first request has succeeded.
  bool run_during_stall(const std::string& first_text, const std::string& later_text) {
    set_nodes_paused(true);
    return run_waiting_request(first_text, [&] {
      EXPECT_TRUE(execute_request(later_text));
      set_nodes_paused(false);
    });
  }
  // The same while a new leader waits for the registration of gateway1.
  bool run_before_registration(const std::string& first_text, const std::string& later_text) {
    get_gateway(1).get_process().set_paused(true);
    cluster.get_managers().front()->crash(CrashKind::kKill);
    cluster.get_managers().front()->start();
    get_status();
    return run_waiting_request(first_text, [&] {
      EXPECT_TRUE(execute_request(later_text));
      get_gateway(1).get_process().set_paused(false);
    });
  }
  // Expects that only the later request succeeds.
  void run_during_gateway_pause(size_t gateway_index, const std::string& first_text,
                                const std::string& later_text) {
    const auto results = std::make_shared<std::map<std::string, bool>>();
    get_gateway(gateway_index).get_process().set_paused(true);
    for (const std::string& text : {first_text, later_text}) {
      proto::AdminRequest request;
      ASSERT_TRUE(google::protobuf::TextFormat::ParseFromString(text, &request));
      cluster.send_admin_request(
          request, [results, text](const auto& reply) { (*results)[text] = reply.has_value(); });
      world.run_for(300ms);
    }
    get_gateway(gateway_index).get_process().set_paused(false);
    ASSERT_TRUE(world.run_until([&] { return results->size() == 2; }, 60s));
    EXPECT_FALSE(results->at(first_text));
    EXPECT_TRUE(results->at(later_text));
  }
  void hand_over_volume() {
    ASSERT_TRUE(execute_request("migrate_volumes { names: 'v' gateway: 'gateway1' }"));
    ASSERT_TRUE(execute_request("migrate_volumes { names: 'v' action: FINISH }"));
  }
  void fence_destination_after_its_write() {
    world.get_network().set_partitioned("gateway1", "manager0", true);
    volume = open_export("v", 1);
    ASSERT_TRUE(write_chunk(0, 2));
    ASSERT_TRUE(execute_request("fence_gateway { name: 'gateway1' }"));
  }
  proto::VolumeRecord get_record() { return list_records<proto::VolumeRecord>("volume").at(0); }
  int count_snapshot_gateways() {
    return list_records<proto::SnapshotRecord>("snapshot").at(0).gateways_size();
  }
};

constexpr const char* kAttach = "attach_volumes { names: 'v' gateway: 'gateway1' }";
constexpr const char* kMigration = "migrate_volumes { names: 'v' gateway: 'gateway1' }";
constexpr const char* kReturn = "migrate_volumes { names: 'v' gateway: 'gateway0' }";
constexpr const char* kFence = "fence_gateway { name: 'gateway1' }";
constexpr const char* kAbort = "migrate_volumes { names: 'v' action: ABORT }";
constexpr const char* kFinish = "migrate_volumes { names: 'v' action: FINISH }";
constexpr const char* kSnapshotAttach = "attach_volumes { names: 'v@s' gateway: 'gateway1' }";

TEST_F(PendingChangeTest, DetachOrFenceCancelsAnAttach) {
  detach_volume("v");
  for (const char* text :
       {"detach_volumes { names: 'v' }", "detach_volumes { names: 'v' force: true }", kFence}) {
    EXPECT_FALSE(run_during_stall(kAttach, text)) << text;
    ASSERT_EQ(get_record().gateway(), "") << text;
  }
  EXPECT_TRUE(execute_request(kAttach));
}

TEST_F(PendingChangeTest, AbortOrFenceCancelsAMigration) {
  for (const char* text : {kFence, kAbort}) {
    EXPECT_FALSE(run_during_stall(kMigration, text)) << text;
    ASSERT_EQ(get_record().standby_gateway(), "") << text;
  }
  EXPECT_TRUE(execute_request(kMigration));
}

TEST_F(PendingChangeTest, AttachCancelsADetach) {
  volume.reset();
  run_during_gateway_pause(0, "detach_volumes { names: 'v' }",
                           "attach_volumes { names: 'v' gateway: 'gateway0' }");
  ASSERT_EQ(get_record().gateway(), "gateway0");
  EXPECT_TRUE(verify_export("v", 1));
}

TEST_F(PendingChangeTest, MigrationCancelsAnAbort) {
  ASSERT_TRUE(execute_request(kMigration));
  run_during_gateway_pause(1, kAbort, kMigration);
  ASSERT_EQ(get_record().standby_gateway(), "gateway1");
  volume = open_export("v", 1);
  EXPECT_TRUE(write_chunk(0, 2));
}

TEST_F(PendingChangeTest, FenceRefusesAnOlderRequestThatIsResentAfterAFailover) {
  for (const char* text : {kMigration, kAttach}) {
    const uint64_t next_id = execute_request("get_catalog_clock {}")->catalog_clock().next_id();
    ASSERT_TRUE(execute_request(kFence));
    cluster.get_managers().front()->crash(CrashKind::kKill);
    cluster.get_managers().front()->start();
    wait_for_merge();
    proto::CatalogClock clock = execute_request("get_catalog_clock {}")->catalog_clock();
    clock.set_next_id(next_id);
    EXPECT_FALSE(run_request("{} issue_clock {{ {} }}", text, clock.ShortDebugString())) << text;
    detach_volume("v");
  }
  EXPECT_TRUE(execute_request(kAttach));
}

TEST_F(PendingChangeTest, FenceOfAnotherGatewayCancelsNoAttach) {
  detach_volume("v");
  EXPECT_TRUE(run_during_stall(kAttach, "fence_gateway { name: 'gateway0' }"));
}

TEST_F(PendingChangeTest, DetachOrFenceCancelsTheAttachOfASnapshot) {
  ASSERT_TRUE(execute_request("create_snapshots { snapshot: 's' }"));
  for (const char* text : {"detach_volumes { names: 'v@s' force: true }", kFence}) {
    EXPECT_FALSE(run_before_registration(kSnapshotAttach, text)) << text;
    ASSERT_EQ(count_snapshot_gateways(), 0) << text;
  }
  EXPECT_TRUE(
      run_before_registration(kSnapshotAttach, "detach_volumes { names: 'v' force: true }"));
  EXPECT_EQ(count_snapshot_gateways(), 1);
}

TEST_F(PendingChangeTest, AttachCancelsTheDetachOfASnapshot) {
  ASSERT_TRUE(execute_request("create_snapshots { snapshot: 's' }"));
  ASSERT_TRUE(execute_request(kSnapshotAttach));
  const std::string detach = "detach_volumes { names: 'v@s' }";
  EXPECT_FALSE(
      run_before_registration(detach, "attach_volumes { names: 'v@s' gateway: 'gateway0' }"));
  ASSERT_EQ(count_snapshot_gateways(), 2);
  EXPECT_TRUE(run_before_registration(detach, "attach_volumes { names: 'v' gateway: 'gateway0' }"));
  EXPECT_EQ(count_snapshot_gateways(), 0);
}

TEST_F(PendingChangeTest, FinishFailsAfterAnAbortHasCancelledTheNextMigration) {
  ASSERT_TRUE(execute_request(kMigration));
  ASSERT_TRUE(execute_request(kFinish));
  EXPECT_FALSE(execute_request(kAbort));
  ASSERT_TRUE(execute_request(kFinish));
  ASSERT_FALSE(run_during_stall(kReturn, kAbort));
  EXPECT_FALSE(execute_request(kFinish));
}

TEST_F(PendingChangeTest, FinishFailsAfterAFenceHasCancelledTheNextMigration) {
  hand_over_volume();
  ASSERT_FALSE(run_during_stall(kReturn, "fence_gateway { name: 'gateway0' }"));
  EXPECT_FALSE(execute_request(kFinish));
  EXPECT_FALSE(execute_request(kAbort));  // It may be meant for the handover.
}

TEST_F(PendingChangeTest, FinishFailsWhileTheNextMigrationWaitsAndAfterItsTimeout) {
  hand_over_volume();
  set_nodes_paused(true);
  ASSERT_FALSE(run_waiting_request(kReturn, [&] { EXPECT_FALSE(execute_request(kFinish)); }));
  set_nodes_paused(false);
  EXPECT_FALSE(execute_request(kFinish));
  EXPECT_EQ(get_record().migration().outcome(), proto::MigrationRecord::CANCELLED);
}

TEST_F(PendingChangeTest, TimeoutOfAMigrationDoesNotCancelItsRepetition) {
  std::optional<bool> has_started;
  uint64_t migration_id = 0;
  set_nodes_paused(true);
  ASSERT_FALSE(run_waiting_request(kMigration, [&] {
    world.run_for(5s);
    migration_id = get_record().migration().id();
    proto::AdminRequest request;
    ASSERT_TRUE(google::protobuf::TextFormat::ParseFromString(kMigration, &request));
    cluster.send_admin_request(request, [&](const auto& reply) { has_started = !!reply; });
  }));
  EXPECT_EQ(get_record().migration().outcome(), proto::MigrationRecord::PENDING);
  set_nodes_paused(false);
  ASSERT_TRUE(world.run_until([&] { return has_started.has_value(); }, 60s));
  EXPECT_EQ(has_started, true);
  EXPECT_EQ(get_record().migration().id(), migration_id);
}

TEST_F(PendingChangeTest, EarlierAbortDoesNotCountForAMigrationThatAFenceHasEnded) {
  for (const char* text : {kMigration, kAbort, kAbort, kMigration}) {
    ASSERT_TRUE(execute_request(text)) << text;
  }
  ASSERT_NO_FATAL_FAILURE(fence_destination_after_its_write());
  EXPECT_FALSE(execute_request(kAbort));
}

TEST_F(PendingChangeTest, MigrationThatHasNotStartedHidesNoLateAbort) {
  ASSERT_TRUE(execute_request(kMigration));
  ASSERT_NO_FATAL_FAILURE(fence_destination_after_its_write());
  world.run_for(30s);  // The destination then counts as down.
  ASSERT_FALSE(execute_request(kMigration));
  ASSERT_EQ(get_record().migration().outcome(), proto::MigrationRecord::CANCELLED);
  EXPECT_FALSE(execute_request(kAbort));
}

TEST_F(PendingChangeTest, AbortSucceedsIfAFencedDestinationHasNotWritten) {
  for (const char* text : {kMigration, kFence, kAbort}) {
    ASSERT_TRUE(execute_request(text)) << text;
  }
  EXPECT_TRUE(write_chunk(0, 2));
}

TEST_F(PendingChangeTest, AbortOfAWaitingMigrationCanBeRepeated) {
  ASSERT_FALSE(run_during_stall(kMigration, kAbort));
  EXPECT_TRUE(execute_request(kAbort));
  cluster.get_managers().front()->crash(CrashKind::kKill);
  cluster.get_managers().front()->start();
  EXPECT_TRUE(execute_request(kAbort));
  EXPECT_TRUE(write_chunk(0, 2));
}

TEST_F(PendingChangeTest, DetachOfSeveralVolumesCancelsAnAttachThatCouldProceedMeanwhile) {
  volume.reset();
  ASSERT_TRUE(execute_request("create_volumes { names: 'w' size_bytes: 4194304 }"));
  set_nodes_paused(true);
  EXPECT_FALSE(run_waiting_request("attach_volumes { names: 'w' gateway: 'gateway1' }", [&] {
    world.get_network().set_link_blocked("manager0", "gateway0", true);
    world.schedule_event(100ms, [this] { set_nodes_paused(false); });
    world.schedule_event(900ms, [this] { world.get_network().heal_partitions(); });
    EXPECT_TRUE(execute_request("detach_volumes { names: ['v', 'w'] }"));
  }));
  for (const proto::VolumeRecord& record : list_records<proto::VolumeRecord>("volume")) {
    EXPECT_EQ(record.gateway(), "") << record.name();
  }
}

TEST_F(PendingChangeTest, RefusedDetachCancelsNoAttach) {
  ASSERT_TRUE(execute_request("create_volumes { names: 'w' size_bytes: 4194304 }"));
  set_nodes_paused(true);
  const bool is_attached =
      run_waiting_request("attach_volumes { names: 'w' gateway: 'gateway1' }", [&] {
        EXPECT_FALSE(execute_request("detach_volumes { names: ['v', 'w'] }"));
        set_nodes_paused(false);
      });
  EXPECT_TRUE(is_attached);
}

}  // namespace
}  // namespace steadydisk::sim
