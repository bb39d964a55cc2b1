#include <gmock/gmock.h>

#include "sim/scenarios/cluster_fixture.h"

namespace steadydisk::sim {
namespace {

constexpr const char* kAttach = "attach_volumes { names: 'v' gateway: 'gateway0' }";
constexpr const char* kDetach = "detach_volumes { names: 'v' force: true }";
constexpr const char* kCreate = "create_volumes { names: 'v' size_bytes: 4194304 }";
constexpr const char* kDelete = "delete_volumes { names: 'v' }";
constexpr const char* kSnapshot = "create_snapshots { names { volume: 'v' snapshot: 's' } }";
constexpr const char* kDeleteSnapshot = "delete_snapshots { snapshot: 's' }";
constexpr const char* kMigrate = "migrate_volumes { names: 'v' gateway: 'gateway1' }";
constexpr const char* kAbort = "migrate_volumes { names: 'v' action: ABORT }";
constexpr const char* kProtect = "protect_snapshots { names: 'v@s' is_protected: true }";
constexpr const char* kSchedule =
    "change_schedules { set_schedule { name: 'n' interval_seconds: 86400 keep_count: 1 } }";

struct DelayedRequest {
  const char* name;
  std::vector<const char*> earlier_requests;
  const char* request;
  std::vector<const char*> overtaking_requests;
  bool is_refused = true;
};

class DelayedRequestTest : public ClusterFixture,
                           public testing::WithParamInterface<DelayedRequest> {
 protected:
  DelayedRequestTest() : ClusterFixture(4) {}

  void execute_requests(const std::vector<const char*>& requests) {
    for (const char* request : requests) {
      const Result<proto::AdminReply> reply = execute_request(request);
      ASSERT_TRUE(reply) << request << ": " << reply.error().message;
    }
  }
  // The link is blocked while the reply with the catalog's clock is in flight.
  void send_and_delay_request(const DelayedRequest& delayed) {
    execute_requests(delayed.earlier_requests);
    proto::AdminRequest request;
    ASSERT_TRUE(google::protobuf::TextFormat::ParseFromString(delayed.request, &request));
    world.get_network().set_host_delay("manager0", 10ms);
    client.send_request(request,
                        [this](const Result<proto::AdminReply>& reply) { result = reply; });
    world.run_for(5ms);
    world.get_network().set_link_blocked("operator", "manager0", true);
    world.get_network().set_host_delay("manager0", 0ms);
    world.run_for(100ms);
    execute_requests(delayed.overtaking_requests);
    ASSERT_FALSE(result);
  }
  void deliver_and_check_request(const DelayedRequest& delayed) {
    world.get_network().heal_partitions();
    ASSERT_TRUE(world.run_until([&] { return result.has_value(); }));
    ASSERT_EQ(!result->has_value(), delayed.is_refused);
    if (delayed.is_refused) {
      EXPECT_THAT(result->error().message, testing::HasSubstr("since this one was issued"));
    }
  }

  SimulatedProcess process{world, "operator"};
  AdminClient client{process.get_runtime(), {"manager0:7000"}, {.leader_timeout = 60s}};
  std::optional<Result<proto::AdminReply>> result;
};

TEST_P(DelayedRequestTest, ActsOnlyOnWhatItWasIssuedAgainst) {
  send_and_delay_request(GetParam());
  deliver_and_check_request(GetParam());
}

TEST_P(DelayedRequestTest, ActsOnlyOnWhatItWasIssuedAgainstAfterAFailover) {
  send_and_delay_request(GetParam());
  cluster.get_managers()[0]->crash(CrashKind::kKill);
  cluster.get_managers()[0]->start();
  deliver_and_check_request(GetParam());
}

TEST_F(DelayedRequestTest, CreationDoesNotUndoALaterDeletion) {
  const DelayedRequest delayed{"", {}, kSnapshot, {kSnapshot, kDeleteSnapshot}};
  send_and_delay_request(delayed);
  deliver_and_check_request(delayed);
}

TEST_F(DelayedRequestTest, RequestStartsOnlyWhileItsClientIsWaiting) {
  world.get_network().set_host_delay("manager0", 10ms);
  for (const bool is_waiting : {false, true}) {
    std::optional<AdminClient> other(std::in_place, process.get_runtime(),
                                     std::vector<std::string>{"manager0:7000"});
    world.run_for(1s);
    proto::AdminRequest request;
    request.mutable_create_snapshots()->set_snapshot("s");
    other->send_request(request, [](const auto&) {});
    world.run_for(5ms);
    world.get_network().set_link_blocked("operator", "manager0", true);
    world.run_for(5s);
    if (!is_waiting) {
      other.reset();
    }
    world.get_network().heal_partitions();
    world.run_for(3s);
    EXPECT_EQ(execute_request("list_snapshots {}")->snapshots_size(), is_waiting ? 1 : 0);
  }
}

const DelayedRequest kDelayedRequests[] = {
    {"Detach", {}, kDetach, {kDetach, kAttach}},
    {"Attach", {kDetach}, kAttach, {kAttach, kDetach}},
    {"FenceGateway", {}, "fence_gateway { name: 'gateway0' }", {kDetach, kAttach}},
    {"StartMigration", {}, kMigrate, {kDetach, kAttach}},
    {"AbortMigration", {kMigrate}, kAbort, {kAbort, kMigrate}},
    {"FinishMigration",
     {kMigrate},
     "migrate_volumes { names: 'v' action: FINISH }",
     {kAbort, kMigrate}},
    {"DeleteVolume", {kDetach}, kDelete, {kDelete, kCreate}},
    {"Resize", {kDetach}, "resize_volume { name: 'v' size_bytes: 8388608 }", {kDelete, kCreate}},
    {"CreateSnapshot", {kDetach}, kSnapshot, {kDelete, kCreate}},
    {"DeleteSnapshot", {kSnapshot}, kDeleteSnapshot, {kDeleteSnapshot, kSnapshot}},
    {"Clone",
     {kSnapshot},
     "create_volumes { names: 'c' origin { volume: 'v' snapshot: 's' } }",
     {kDeleteSnapshot, kSnapshot}},
    {"Revert",
     {kSnapshot, kDetach},
     "revert_volumes { names { volume: 'v' snapshot: 's' } }",
     {kAttach, kDetach}},
    {"Unprotect", {kSnapshot}, "protect_snapshots { names: 'v@s' }", {kProtect}},
    {"DetachSnapshot",
     {kSnapshot},
     "detach_volumes { names: 'v@s' force: true }",
     {"attach_volumes { names: 'v@s' gateway: 'gateway1' }"}},
    {"Limit",
     {},
     "limit_volumes { names: 'v' iops: 100 }",
     {"limit_volumes { names: 'v' iops: 900 }"}},
    {"ResumeNode",
     {},
     "change_nodes { names: 'node0' action: RESUME }",
     {"change_nodes { names: 'node0' action: DRAIN }"}},
    {"DeleteSchedule", {kSchedule}, "change_schedules { delete_name: 'n' }", {kSchedule}},
    {"DetachAfterUnrelatedChanges",
     {},
     kDetach,
     {kSnapshot, "limit_volumes { names: 'v' iops: 900 }"},
     false},
    {"DetachAfterDetach", {}, kDetach, {kDetach}, false},
    {"AttachAfterAttach", {kDetach}, kAttach, {kAttach}, false},
};

INSTANTIATE_TEST_SUITE_P(Requests, DelayedRequestTest, testing::ValuesIn(kDelayedRequests),
                         [](const auto& parameter) { return parameter.param.name; });

}  // namespace
}  // namespace steadydisk::sim
