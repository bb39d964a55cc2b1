// Requests that outlive a connection or a leader, and those of release 0.1.0.

#include <gmock/gmock.h>

#include "admin/admin_client.h"
#include "catalog/catalog_keys.h"
#include "manager/manager_fixture.h"
#include "simio/simulated_network.h"

namespace steadydisk {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

constexpr const char* kAttach = "attach_volumes { names: 'v0' gateway: 'gateway' }";
constexpr const char* kDetach = "detach_volumes { names: 'v0' force: true }";
constexpr const char* kSnapshot = "create_snapshots { names { volume: 'v0' snapshot: 's' } }";
constexpr const char* kDeleteSnapshot = "delete_snapshots { names { volume: 'v0' snapshot: 's' } }";
constexpr const char* kSnapshotAll = "create_snapshots { snapshot: 's' }";
constexpr const char* kOutdated = "since this one was issued";

proto::AdminRequest parse_request(const std::string& text) {
  proto::AdminRequest request;
  EXPECT_TRUE(google::protobuf::TextFormat::ParseFromString(text, &request));
  return request;
}

class ResentRequestTest : public ManagerTest {
 protected:
  void SetUp() override {
    start_cluster(3);
    create_volumes(2);
  }

  void require_success(const std::string& text) { EXPECT_EQ(get_failure(text), "") << text; }
  void install_manager(FormatVersion version) {
    manager_process_.get_runtime().versions = VersionState(version);
    restart_manager();
    world_.run_for(3s);
  }
  std::string get_gateway() { return run_request("list_volumes {}").volumes(0).gateway(); }
  std::vector<std::string> list_snapshot_volumes() {
    const proto::AdminReply reply = run_request("list_snapshots {}");
    std::vector<std::string> names;
    std::ranges::transform(reply.snapshots(), std::back_inserter(names),
                           &proto::SnapshotInfo::volume);
    return names;
  }
  void connect_client() {
    client_.emplace(client_process_.get_runtime(), addresses_,
                    AdminTimeouts{.leader_timeout = 10min});
    world_.run_for(500ms);
  }
  void send_request(const std::string& text) {
    result_.reset();
    client_->send_request(parse_request(text), [this](auto reply) { result_ = std::move(reply); });
  }
  // The manager runs the request, and the client is partitioned before the reply.
  void lose_reply(const std::string& text) {
    connect_client();
    const uint64_t commit_count = get_leader_record().sequence();
    send_request(text);
    ASSERT_TRUE(world_.run_until([&] { return get_leader_record().sequence() > commit_count; }));
    world_.get_network().set_partitioned("client", "manager", true);
    world_.run_for(2s);
    ASSERT_FALSE(result_);
  }
  // Empty for a success.
  std::string resend_request() {
    world_.get_network().heal_partitions();
    EXPECT_TRUE(world_.run_until([&] { return result_.has_value(); }));
    return result_.value() ? "" : result_->error().message;
  }
  proto::LeaderRecord get_leader_record() const {
    proto::LeaderRecord record;
    EXPECT_TRUE(record.ParseFromString(etcd_.get_items().at(kLeaderKey).value));
    return record;
  }

  SimulatedProcess client_process_{world_, "client"};
  std::optional<AdminClient> client_;
  std::optional<Result<proto::AdminReply>> result_;
};

TEST_F(ResentRequestTest, CreationDoesNotUndoADeletionUnderAFormerLeader) {
  for (const auto& [creation, deletion] : std::vector<std::pair<std::string, std::string>>{
           {kSnapshot, kDeleteSnapshot},
           {"create_volumes { names: 'new' size_bytes: 4096 }", "delete_volumes { names: 'new' }"},
           {"change_tenant { name: 't' }", "change_tenant { name: 't' is_deletion: true }"},
           {"change_schedules { set_schedule { name: 'n' interval_seconds: 9999 keep_count: 1 } }",
            "change_schedules { delete_name: 'n' }"}}) {
    ASSERT_NO_FATAL_FAILURE(lose_reply(creation));
    require_success(deletion);
    install_manager(kNewestVersion);
    EXPECT_THAT(resend_request(), HasSubstr(kOutdated)) << creation;
  }
}

TEST_F(ResentRequestTest, CreationSucceedsDespiteTheDeletionOfOlderObjects) {
  require_success("create_snapshots { names { volume: 'v0' snapshot: 'old' } }");
  ASSERT_NO_FATAL_FAILURE(lose_reply(kSnapshot));
  require_success("delete_snapshots { snapshot: 'old' }");
  require_success("delete_volumes { names: 'v1' }");
  install_manager(kNewestVersion);
  EXPECT_EQ(resend_request(), "");
}

TEST_F(ResentRequestTest, CreationIgnoresOtherNamesThatItsLeaderHasDeleted) {
  ASSERT_NO_FATAL_FAILURE(lose_reply("change_tenant { name: 't' }"));
  require_success("change_tenant { name: 'other' is_deletion: true if_exists: true }");
  EXPECT_EQ(resend_request(), "");
}

TEST_F(ResentRequestTest, SnapshotOfAllVolumesOmitsOneThatItHadTaken) {
  ASSERT_NO_FATAL_FAILURE(lose_reply(kSnapshotAll));
  require_success(kDeleteSnapshot);
  install_manager(kNewestVersion);
  EXPECT_EQ(resend_request(), "");
  EXPECT_THAT(list_snapshot_volumes(), ElementsAre("v1"));
}

TEST_F(ResentRequestTest, SnapshotOfAllVolumesSurvivesConcurrentDeletions) {
  groups_.is_commit_paused = true;
  connect_client();
  send_request(kSnapshotAll);
  world_.run_for(100ms);
  require_success(kDeleteSnapshot);
  require_success("delete_volumes { names: 'v0' }");
  groups_.is_commit_paused = false;
  EXPECT_EQ(resend_request(), "");
  EXPECT_THAT(list_snapshot_volumes(), ElementsAre("v1"));
}

TEST_F(ResentRequestTest, AcceptedSnapshotIsReportedAsExisting) {
  const char* request =
      "create_snapshots { names { volume: 'v0' snapshot: 's' } if_not_exists: true }";
  EXPECT_EQ(run_request(request).existing_snapshots_size(), 0);
  EXPECT_EQ(run_request(request).existing_snapshots_size(), 1);
  const proto::AdminReply reply = run_request("create_snapshots { snapshot: 's' resume: true }");
  ASSERT_EQ(reply.existing_snapshots_size(), 1);
  EXPECT_EQ(reply.existing_snapshots(0).volume(), "v0");
}

TEST_F(ResentRequestTest, DeposedLeaderAnswersNoQuery) {
  for (const char* query : {"get_status {}", "check_node_stop { names: 'node-0' }"}) {
    const uint64_t commit_count = get_leader_record().sequence();
    ASSERT_TRUE(world_.run_until([&] { return get_leader_record().sequence() > commit_count; }));
    const std::unique_ptr<KeyValueStore> store = etcd_.create_client(client_process_);
    store->commit_transaction({}, {{kLeaderKey, std::string()}}, [](const auto&) {});
    world_.run_for(50ms);
    start_request(query);
    world_.run_for(200ms);
    EXPECT_FALSE(reply_) << query;
    world_.run_for(10s);
  }
}

class UnfinalizedRequestTest : public ResentRequestTest {
 protected:
  void SetUp() override {
    manager_process_.get_runtime().versions = VersionState(kRelease04Version);
    ResentRequestTest::SetUp();
    install_manager(kNewestVersion);
    require_success(kAttach);
  }
};

TEST_F(UnfinalizedRequestTest, DetachIsRepeatedAfterAFailoverWithinTheRelease) {
  ASSERT_NO_FATAL_FAILURE(lose_reply(kDetach));
  install_manager(kNewestVersion);
  EXPECT_EQ(resend_request(), "");
}

}  // namespace
}  // namespace steadydisk
