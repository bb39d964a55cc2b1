#include "base/rare_path.h"
#include "sim/scenarios/backup_fixture.h"

namespace steadydisk::sim {
namespace {

// Between the snapshots "a" and "b", every second chunk is written or trimmed.
class BackupTest : public BackupFixture {
 protected:
  BackupTest() : BackupFixture(4, 64 << 20) {}

  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(ClusterFixture::SetUp());
    ASSERT_TRUE(execute_request("create_snapshots { snapshot: 'a' }"));
    seeds_a = acknowledged_seeds;
    for (uint32_t chunk = 0; chunk < kChunkCount; chunk += 2) {
      ASSERT_TRUE(write_chunk(chunk, chunk % 8));
      changed_bytes.insert({uint64_t{chunk} * kChunkBytes, uint64_t{chunk + 1} * kChunkBytes});
    }
    ASSERT_TRUE(execute_request("create_snapshots { snapshot: 'b' }"));
    seeds_b = acknowledged_seeds;
    ASSERT_TRUE(write_all_chunks(9));
  }

  Seeds seeds_a{};
  Seeds seeds_b{};
  IntervalSet changed_bytes;
};

TEST_F(BackupTest, MemberWithAGapDoesNotAnswerAChangeQuery) {
  const std::vector<NodeHost*> voters = list_voters();
  size_t step_count = 0;
  cluster.set_message_observer([&](Host&, MessageType type) {
    step_count += type == get_message_type<FetchReply>() ? 1 : 0;
  });
  voters[0]->crash(CrashKind::kPowerLoss);
  ASSERT_TRUE(world.run_until([&] { return step_count >= 4; }));
  cluster.set_message_observer(nullptr);
  voters[1]->get_process().set_paused(true);
  voters[2]->get_process().set_paused(true);
  world.run_for(100ms);

  const uint64_t refusal_count = get_rare_path_counters()["replication.changes_in_gap"];
  const std::unique_ptr<Volume> snapshot = open_export("v@b");
  std::optional<Volume::Changes> answer;
  snapshot->query_changes("a", 0, snapshot->get_size(),
                          [&](auto changes) { answer = changes.value(); });
  world.run_for(2s);
  EXPECT_FALSE(answer);
  EXPECT_GT(get_rare_path_counters()["replication.changes_in_gap"], refusal_count);
  voters[1]->get_process().set_paused(false);
  voters[2]->get_process().set_paused(false);
  ASSERT_TRUE(world.run_until([&] { return answer.has_value(); }));
  EXPECT_EQ(answer->changed_bytes, changed_bytes);
}

TEST_F(BackupTest, LaterTransfersOpenNoConnection) {
  const std::string stream = export_stream("a", "");
  ASSERT_TRUE(import_stream(stream));
  size_t hello_count = 0;
  cluster.set_message_observer(
      [&](Host&, MessageType type) { hello_count += type == get_message_type<Hello>() ? 1 : 0; });
  EXPECT_EQ(export_stream("a", ""), stream);
  EXPECT_TRUE(import_stream(export_stream("b", "a")));
  cluster.set_message_observer(nullptr);
  EXPECT_EQ(hello_count, 0);
}

TEST_F(BackupTest, ExportThatWaitsForItsReadsSendsFewPings) {
  for (const auto& node : cluster.get_nodes()) {
    node->get_disk().set_hanging(true);
    world.schedule_event(500ms, [&node] { node->get_disk().set_hanging(false); });
  }
  size_t ping_count = 0;
  cluster.set_message_observer(
      [&](Host&, MessageType type) { ping_count += type == get_message_type<Ping>() ? 1 : 0; });
  export_stream("a", "");
  cluster.set_message_observer(nullptr);
  EXPECT_LT(ping_count, 200);
}

class BackupFaultTest : public BackupTest, public testing::WithParamInterface<size_t> {};

// Each of the four transfers loses a node and the manager at its record number GetParam().
TEST_P(BackupFaultTest, StreamsRestoreThroughCrashes) {
  size_t crash_count = 0;
  size_t record_count = 0;
  environment.on_progress = [&](std::string_view phase, uint64_t, uint64_t) {
    if (phase == "verifying" || record_count++ != GetParam()) {
      return;
    }
    for (Host* host :
         std::initializer_list<Host*>{cluster.get_nodes()[(crash_count++ + GetParam()) % 4].get(),
                                      cluster.get_managers().front().get()}) {
      host->crash(CrashKind::kPowerLoss);
      world.schedule_event(1500ms, [host] { host->start(); });
    }
  };
  for (const auto& [snapshot, base] : {std::pair("a", ""), std::pair("b", "a")}) {
    record_count = 0;
    const std::string stream = export_stream(snapshot, base);
    ASSERT_EQ(wait_until_healthy(), std::nullopt);
    record_count = 0;
    const auto summary = import_stream(stream);
    ASSERT_TRUE(summary) << summary.error().message;
    ASSERT_EQ(wait_until_healthy(), std::nullopt);
  }
  EXPECT_EQ(crash_count, 4);
  ASSERT_TRUE(execute_request("attach_volumes { names: 'copy' gateway: 'gateway0' }"));
  for (const auto& [name, seeds] :
       {std::pair("copy@a", seeds_a), {"copy@b", seeds_b}, {"copy", seeds_b}}) {
    const std::unique_ptr<Volume> handle = open_export(name);
    start_reads(*handle, seeds);
    EXPECT_TRUE(wait_for_requests()) << name;
  }
}

INSTANTIATE_TEST_SUITE_P(Records, BackupFaultTest, testing::Range<size_t>(0, 4));

TEST_F(BackupTest, AbortFencesARunningImportAndRestoresTheBase) {
  ASSERT_TRUE(import_stream(export_stream("a", "")));
  const std::string stream = export_stream("b", "a");
  backup::Environment other_environment = environment;
  size_t record_count = 0;
  environment.on_progress = [&](std::string_view phase, uint64_t, uint64_t) {
    if (phase == "importing" && ++record_count == 20) {
      EXPECT_TRUE(backup::abort_import(other_environment, "copy"));
    }
  };
  EXPECT_FALSE(import_stream(stream));
  EXPECT_EQ(execute_request("list_snapshots { volume: 'copy' }")->snapshots_size(), 1);
  ASSERT_TRUE(execute_request("attach_volumes { names: 'copy' gateway: 'gateway0' }"));
  const std::unique_ptr<Volume> handle = open_export("copy");
  start_reads(*handle, seeds_a);
  EXPECT_TRUE(wait_for_requests());
}

}  // namespace
}  // namespace steadydisk::sim
