// Delayed deletions that release 0.1.0 leaves unordered. RequestDelayer drops those that would
// reach such a leader, so the random simulation does not show them.

#include "admin/admin_client.h"
#include "manager/manager_fixture.h"
#include "simio/expected_failure.h"
#include "simio/simulated_network.h"

namespace steadydisk {
namespace {

struct ReusedName {
  const char* creation;
  const char* deletion;
};

class FirstReleaseCommandTest : public ManagerTest, public testing::WithParamInterface<ReusedName> {
 protected:
  void create_object(FormatVersion manager_version) {
    manager_process_.get_runtime().versions = VersionState(kOldestVersion);
    start_cluster(3);
    manager_process_.get_runtime().versions = VersionState(manager_version);
    restart_manager();
    create_volumes(1);
    ASSERT_EQ(get_failure(GetParam().creation), "");
    ASSERT_TRUE(google::protobuf::TextFormat::ParseFromString(GetParam().deletion, &deletion_));
  }
  void replace_object() {
    ASSERT_EQ(get_failure(GetParam().deletion), "");
    ASSERT_EQ(get_failure(GetParam().creation), "");
    ASSERT_TRUE(has_object());
  }
  bool has_object() {
    return !run_request("list_volumes {}").volumes(0).gateway().empty() ||
           run_request("list_snapshots {}").snapshots_size() > 0;
  }
  bool has_object_after_delayed_deletion() {
    AdminClient client(client_process_.get_runtime(), addresses_);
    world_.run_for(500ms);
    // A newer manager is asked for its clock first. That query passes, and the request does not.
    world_.get_network().set_host_delay("manager", 10ms);
    client.send_request(deletion_, [](const auto&) {});
    world_.run_for(manager_process_.get_runtime().versions.get_supported_version() < 2 ? 0ms : 5ms);
    world_.get_network().set_link_blocked("client", "manager", true);
    world_.get_network().set_host_delay("manager", 0ms);
    world_.run_for(100ms);
    replace_object();
    world_.get_network().heal_partitions();
    world_.run_for(5s);
    return has_object();
  }

  SimulatedProcess client_process_{world_, "client"};
  proto::AdminRequest deletion_;
};

TEST_P(FirstReleaseCommandTest, NewerLeaderSparesTheNewerObject) {
  ASSERT_NO_FATAL_FAILURE(create_object(kNewestVersion));
  EXPECT_TRUE(has_object_after_delayed_deletion());
}

TEST_P(FirstReleaseCommandTest, LeaderOfTheFirstReleaseSparesTheNewerObject) {
  ASSERT_NO_FATAL_FAILURE(create_object(kOldestVersion));
  const bool is_spared = has_object_after_delayed_deletion();
  run_expected_failure([&] { EXPECT_TRUE(is_spared); });
}

// That command line sends its request again after each reconnection.
TEST_P(FirstReleaseCommandTest, RepetitionByTheFirstReleaseSparesTheNewerObject) {
  ASSERT_NO_FATAL_FAILURE(create_object(kNewestVersion));
  client_process_.get_runtime().versions = VersionState(kOldestVersion);
  bool is_connected = false;
  bool is_command_started = false;
  proto::ToManager message;
  *message.mutable_admin_request() = deletion_;
  message.mutable_admin_request()->set_request_id(1);
  ManagerLink link(client_process_.get_runtime(), addresses_,
                   {[&] {
                      is_connected = true;
                      if (is_command_started) {
                        link.send(message);
                      }
                    },
                    [](auto&) {}});
  ASSERT_TRUE(world_.run_until([&] { return is_connected; }));
  world_.get_network().set_partitioned("client", "manager", true);
  is_command_started = true;
  link.send(message);
  world_.get_network().reset_connections("client");
  ASSERT_NO_FATAL_FAILURE(replace_object());
  world_.run_for(1s);
  world_.get_network().heal_partitions();
  world_.run_for(4s);
  const bool is_spared = has_object();
  run_expected_failure([&] { EXPECT_TRUE(is_spared); });
}

INSTANTIATE_TEST_SUITE_P(
    Objects, FirstReleaseCommandTest,
    testing::Values(ReusedName{"create_snapshots { names { volume: 'v0' snapshot: 's' } }",
                               "delete_snapshots { names { volume: 'v0' snapshot: 's' } }"},
                    ReusedName{"attach_volumes { names: 'v0' gateway: 'gateway' }",
                               "detach_volumes { names: 'v0' force: true }"}),
    [](const auto& parameter) { return parameter.index == 0 ? "Snapshot" : "Attachment"; });

}  // namespace
}  // namespace steadydisk
