// Requests that are repeated, concurrent, or name an object by its id.

#include <gmock/gmock.h>

#include "manager/manager_fixture.h"

namespace steadydisk {
namespace {

using testing::HasSubstr;

constexpr const char* kCreate = "create_volumes { names: 'v' size_bytes: 4096 }";
constexpr const char* kDelete = "delete_volumes { names: 'v' if_exists: true }";
constexpr const char* kSnapshot = "create_snapshots { names { volume: 'v' snapshot: 's' } }";
constexpr const char* kDeleteSnapshot = "delete_snapshots { names { volume: 'v' snapshot: 's' } }";
constexpr const char* kAttach = "attach_volumes { names: 'v' gateway: 'gateway' }";
constexpr const char* kResize = "resize_volume { name: 'v' size_bytes: 8192 }";
constexpr const char* kOutdated = "since this one was issued";
constexpr const char* kDetach = "detach_volumes { names: 'v' force: true }";

class RequestOrderTest : public ManagerTest {
 protected:
  void SetUp() override {
    start_cluster(3);
    ASSERT_EQ(get_failure(kCreate), "");
  }

  void require_success(const std::string& text) { EXPECT_EQ(get_failure(text), "") << text; }
  ErrorCode get_error_code(const std::string& text) {
    return static_cast<ErrorCode>(run_request(text).failure().code());
  }
  uint64_t get_volume_id() { return run_request("list_volumes { name: 'v' }").volumes(0).id(); }
  int count_snapshots() { return run_request("list_snapshots {}").snapshots_size(); }

  proto::CatalogClock read_clock() { return run_request("get_catalog_clock {}").catalog_clock(); }
  // Repeats the request as AdminClient does: with its id and first clock, but the current time.
  proto::AdminRequest make_request(const std::string& text, proto::CatalogClock clock,
                                   uint64_t request_id) {
    proto::AdminRequest request;
    EXPECT_TRUE(google::protobuf::TextFormat::ParseFromString(text, &request));
    clock.set_leader_time_ns(manager_process_.get_time().time_since_epoch() / 1ns);
    *request.mutable_issue_clock() = clock;
    request.set_request_id(request_id);
    return request;
  }
  std::string get_delayed_failure(const std::string& text, const proto::CatalogClock& clock,
                                  uint64_t request_id = 1) {
    *request_.mutable_admin_request() = make_request(text, clock, request_id);
    reply_.reset();
    send_unanswered_request();
    return wait_for_reply().failure().message();
  }
  // The manager accepts them all before it starts a task. Returns the failures.
  std::vector<std::string> run_concurrently(const std::string& text, size_t count) {
    const proto::CatalogClock clock = read_clock();
    std::vector<std::string> failures;
    ManagerLink link(
        admin_process_.get_runtime(), addresses_,
        {[] {},
         [&](auto& message) { failures.push_back(message.admin_reply().failure().message()); }});
    world_.run_for(100ms);
    manager_process_.set_paused(true);
    for (size_t index = 0; index < count; ++index) {
      proto::ToManager message;
      *message.mutable_admin_request() =
          make_request(text, clock, world_.get_random("test").draw_bits());
      link.send(message);
    }
    world_.run_for(5ms);
    manager_process_.set_paused(false);
    EXPECT_TRUE(world_.run_until([&] { return failures.size() == count; }));
    return failures;
  }
  // The manager crashes once `is_started`, and the client does not repeat the request.
  void interrupt_request(const std::string& text, const std::function<bool()>& is_started) {
    start_request(text);
    ASSERT_TRUE(world_.run_until(is_started));
    ASSERT_FALSE(reply_);
    request_.Clear();
    restart_manager();
    world_.run_for(5s);
  }
  size_t count_request_bytes() const {
    size_t size_bytes = 0;
    for (const auto& [key, item] : etcd_.get_items()) {
      size_bytes += key.starts_with("steadydisk/catalog/request/") ? item.value.size() : 0;
    }
    return size_bytes;
  }
};

TEST_F(RequestOrderTest, ChangeWithoutAClockIsRefused) {
  *request_.mutable_admin_request() = make_request(kDelete, {}, 1);
  request_.mutable_admin_request()->clear_issue_clock();
  reply_.reset();
  send_unanswered_request();
  EXPECT_THAT(wait_for_reply().failure().message(), HasSubstr("without an issue_clock"));
  EXPECT_EQ(get_status().volume_count(), 1);
}

TEST_F(RequestOrderTest, ApiChangeOfAnExistingObjectNeedsARevision) {
  require_success(kSnapshot);
  const std::string caller = "caller { role: 'admin' } ";
  proto::CatalogClock clock;
  clock.set_is_expected_revision(true);
  for (const char* request : {kAttach, kDetach, kResize, kDeleteSnapshot, kDelete}) {
    const uint64_t request_id = world_.get_random("test").draw_bits();
    clock.set_next_id(0);
    EXPECT_THAT(get_delayed_failure(caller + request, clock, request_id),
                HasSubstr("needs expected_revision"));
    clock.set_next_id(run_request("list_volumes {}").revision());
    EXPECT_EQ(get_delayed_failure(caller + request, clock, request_id), "") << request;
  }
  EXPECT_EQ(get_status().volume_count(), 0);
}

TEST_F(RequestOrderTest, DelayedDeletionSparesAVolumeWithANewSizeOrLimit) {
  for (const char* request : {kResize, "limit_volumes { names: 'v' iops: 100 }"}) {
    const proto::CatalogClock clock = read_clock();
    require_success(request);
    EXPECT_THAT(get_delayed_failure(kDelete, clock), HasSubstr(kOutdated)) << request;
  }
}

TEST_F(RequestOrderTest, DetachWithoutAnEffectRefusesAnEarlierAttachAfterAFailover) {
  const proto::CatalogClock clock = read_clock();
  require_success(kDetach);
  restart_manager();
  read_clock();
  EXPECT_THAT(get_delayed_failure(kAttach, clock), HasSubstr(kOutdated));
}

TEST_F(RequestOrderTest, DeletionWithASubjectIdSparesALaterObjectOfThatName) {
  const uint64_t volume_id = get_volume_id();
  require_success(kDelete);
  require_success(kCreate);
  require_success(fmt::format("subject_id: {} {}", volume_id, kDelete));
  ASSERT_EQ(get_status().volume_count(), 1);

  const uint64_t snapshot_id = run_request(kSnapshot).snapshots(0).id();
  require_success(kDeleteSnapshot);
  require_success(kSnapshot);
  EXPECT_EQ(get_error_code(fmt::format("subject_id: {} {}", snapshot_id, kDeleteSnapshot)),
            ErrorCode::kNotFound);
  EXPECT_EQ(count_snapshots(), 1);
}

TEST_F(RequestOrderTest, DetachWithAnAttachmentIdSparesALaterAttachment) {
  require_success(kAttach);
  const std::string detachment = fmt::format(
      "subject_id: {} {}", run_request("list_volumes {}").volumes(0).attachment_id(), kDetach);
  require_success(detachment);
  require_success(detachment);
  require_success(kAttach);
  EXPECT_EQ(get_error_code(detachment), ErrorCode::kNotFound);
  EXPECT_EQ(run_request("list_volumes {}").volumes(0).gateway(), "gateway");
}

TEST_F(RequestOrderTest, RedundantRepetitionKeepsTheLaterStamp) {
  require_success(kAttach);
  const proto::CatalogClock clock = read_clock();
  ASSERT_EQ(get_delayed_failure(kDetach, clock), "");
  // The repetition arrives after the attach has been accepted, and before it has taken effect.
  proto::ToManager attachment;
  *attachment.mutable_admin_request() = make_request(kAttach, read_clock(), 2);
  manager_process_.set_paused(true);
  world_.schedule_event(5ms, [&] { manager_process_.set_paused(false); });
  admin_link_.send(attachment);
  get_delayed_failure(kDetach, clock);
  world_.run_for(1s);
  EXPECT_THAT(get_delayed_failure(kDetach, clock), HasSubstr(kOutdated));
  EXPECT_EQ(run_request("list_volumes {}").volumes(0).gateway(), "gateway");
}

TEST_F(RequestOrderTest, RepeatedSnapshotAttachDoesNotUndoALaterCommand) {
  require_success(kSnapshot);
  const char* attachment = "attach_volumes { names: 'v@s' gateway: 'gateway' }";
  for (const char* detachment :
       {"detach_volumes { names: 'v@s' }", "fence_gateway { name: 'gateway' }"}) {
    const proto::CatalogClock clock = read_clock();
    ASSERT_EQ(get_delayed_failure(attachment, clock), "");
    require_success(detachment);
    EXPECT_THAT(get_delayed_failure(attachment, clock), HasSubstr(kOutdated)) << detachment;
  }
}

TEST_F(RequestOrderTest, SnapshotAttachWaitsUntilTheGatewayHasTheKey) {
  require_success(kSnapshot);
  const char* attachment = "attach_volumes { names: 'v@s' gateway: 'gateway' }";
  gateway_.heartbeat.add_missing_key_volume_ids(get_volume_id());
  EXPECT_THAT(get_failure(attachment), HasSubstr("does not serve it yet"));
  gateway_.heartbeat.add_typed_alarms()->set_kind(proto::Alarm::KEY_UNAVAILABLE);
  EXPECT_TRUE(wait_for_health("degraded"));
  gateway_.heartbeat.Clear();
  require_success(attachment);
}

TEST_F(RequestOrderTest, EqualLaterRequestDoesNotHideAConflictingOne) {
  const proto::CatalogClock clock = read_clock();
  for (const char* request : {kAttach, kDetach, kAttach}) {
    require_success(request);
  }
  EXPECT_THAT(get_delayed_failure(kAttach, clock), HasSubstr(kOutdated));
}

TEST_F(RequestOrderTest, RequestThatAgreesWithALaterOneOutdatesItsOpposite) {
  for (const auto& [first, second, opposite] :
       {std::tuple(kResize, "resize_volume { name: 'v' size_bytes: 16384 }", kDelete),
        std::tuple(kAttach, kAttach, kDetach)}) {
    const proto::CatalogClock old_clock = read_clock();
    require_success(first);
    const proto::CatalogClock clock = read_clock();
    EXPECT_EQ(get_delayed_failure(second, old_clock, 1), "");
    EXPECT_THAT(get_delayed_failure(opposite, clock, 2), HasSubstr(kOutdated));
  }
}

TEST_F(RequestOrderTest, LargeRequestWithoutAnEffectOutdatesItsOppositeAfterAFailover) {
  std::string names;
  for (int index = 0; index < 64; ++index) {
    names += fmt::format("names: 'v{}' ", index);
  }
  require_success("create_volumes {" + names + "size_bytes: 4096 }");
  const std::string attachment = "attach_volumes { names: 'v' " + names + "gateway: 'gateway' }";
  require_success(attachment);
  const proto::CatalogClock clock = read_clock();
  require_success(attachment);
  restart_manager();
  ASSERT_TRUE(wait_for_health("ok"));
  EXPECT_THAT(get_delayed_failure(kDetach, clock), HasSubstr(kOutdated));
}

TEST_F(RequestOrderTest, RepeatedDeletionSparesAVolumeThatHasBeenUsedSince) {
  const proto::CatalogClock clock = read_clock();
  // Tasks wait for the nodes' reports, so the crash follows only the acceptance.
  kill_node(0);
  restart_manager();
  *request_.mutable_admin_request() = make_request(kDelete, clock, 1);
  reply_.reset();
  ASSERT_TRUE(world_.run_until(
      [&] { return etcd_.get_items().contains("steadydisk/catalog/deletion/1"); }));
  request_.Clear();
  restart_manager();
  start_node(0);
  require_success(kAttach);
  require_success(kDetach);
  EXPECT_THAT(get_delayed_failure(kDelete, clock), HasSubstr(kOutdated));
  EXPECT_EQ(get_status().volume_count(), 1);
}

TEST_F(RequestOrderTest, DelayedTenantCommandDoesNotUndoALaterOne) {
  const char* creation = "change_tenant { name: 't' }";
  const char* deletion = "change_tenant { name: 't' is_deletion: true }";
  require_success(creation);
  const proto::CatalogClock clock = read_clock();
  require_success("change_tenant { name: 't' quota { volume_count: 100 } }");
  restart_manager();
  read_clock();
  for (const char* request : {"change_tenant { name: 't' quota { volume_count: 1 } }", deletion}) {
    EXPECT_THAT(get_delayed_failure(request, clock), HasSubstr(kOutdated)) << request;
  }
  require_success(deletion);
  EXPECT_THAT(get_delayed_failure(creation, clock), HasSubstr(kOutdated));
}

TEST_F(RequestOrderTest, DelayedSnapshotOfManyVolumesOmitsOrRefusesNewerOnes) {
  const proto::CatalogClock clock = read_clock();
  require_success("create_volumes { names: 'new' size_bytes: 4096 consistency_group: 'g' }");
  EXPECT_THAT(
      get_delayed_failure("create_snapshots { consistency_group: 'g' snapshot: 'a' }", clock),
      HasSubstr(kOutdated));
  EXPECT_EQ(get_delayed_failure("create_snapshots { snapshot: 'b' }", clock, 2), "");
  EXPECT_EQ(count_snapshots(), 1);
}

TEST_F(RequestOrderTest, DelayedDeletionInAConsistencyGroupSparesALaterMember) {
  require_success("create_volumes { names: 'other' size_bytes: 4096 consistency_group: 'g' }");
  require_success("create_snapshots { snapshot: 's' }");
  const char* deletion = "delete_snapshots { consistency_group: 'g' snapshot: 's' }";
  const proto::CatalogClock clock = read_clock();
  ASSERT_EQ(get_delayed_failure(deletion, clock), "");
  require_success("set_consistency_group { names: 'v' consistency_group: 'g' }");
  EXPECT_THAT(get_delayed_failure(deletion, clock), HasSubstr(kOutdated));
  EXPECT_EQ(count_snapshots(), 1);
}

TEST_F(RequestOrderTest, ResentCreationDoesNotUndoADeletionUnderTheNextLeader) {
  const proto::CatalogClock clock = read_clock();
  ASSERT_EQ(get_delayed_failure(kSnapshot, clock), "");
  restart_manager();
  require_success(kDeleteSnapshot);
  world_.run_for(5s);
  EXPECT_THAT(get_delayed_failure(kSnapshot, clock), HasSubstr(kOutdated));
}

TEST_F(RequestOrderTest, UnansweredCreationIsNotRepeatedAfterADeletion) {
  const std::string snapshot = std::string("retry_key: 'a' ") + kSnapshot;
  require_success(kAttach);
  gateway_process_.set_paused(true);  // The answer waits for it.
  const Instant crash_time = manager_process_.get_time() + 200ms;
  interrupt_request(snapshot, [&] { return manager_process_.get_time() >= crash_time; });
  gateway_process_.set_paused(false);
  require_success(kDeleteSnapshot);
  require_success(kDetach);
  require_success(kDelete);
  world_.run_for(1min);
  const std::string creation = std::string("retry_key: 'b' ") + kCreate;
  interrupt_request(creation, [&] { return count_replicas() > 0; });
  restart_manager();
  EXPECT_THAT(get_failure(snapshot), HasSubstr("another request has deleted"));
  require_success(kDelete);
  restart_manager();
  EXPECT_THAT(get_failure(creation), HasSubstr("another request has deleted"));
  EXPECT_EQ(get_status().volume_count(), 0);
}

TEST_F(RequestOrderTest, UnansweredScheduleChangeHasOneEffect) {
  const std::string creation =
      "change_schedules { set_schedule { name: 'a' interval_seconds: 1 keep_count: 1 } }";
  const std::string deletion = "retry_key: 'b' change_schedules { delete_name: 'a' }";
  require_success(creation);
  world_.run_for(3s);
  groups_.is_commit_paused = true;  // Each change takes effect, and then waits for the groups.
  ASSERT_EQ(get_error_code("retry_key: 'a' " + creation), ErrorCode::kUnavailable);
  ASSERT_EQ(get_error_code(deletion), ErrorCode::kUnavailable);
  groups_.is_commit_paused = false;
  restart_manager();
  require_success(deletion);
  EXPECT_EQ(get_error_code("retry_key: 'a' " + creation), ErrorCode::kFailedPrecondition);
  EXPECT_EQ(run_request("change_schedules {}").schedules_size(), 0);
}

TEST_F(RequestOrderTest, RepeatedGatewayRemovalWaitsForItsFences) {
  require_success(kAttach);
  gateway_process_.set_paused(true);
  for (int index = 0; index < 3; ++index) {
    kill_node(index);
  }
  world_.run_for(10s);
  const char* removal = "retry_key: 'a' fence_gateway { name: 'gateway' remove: true }";
  ASSERT_EQ(get_error_code(removal), ErrorCode::kUnavailable);
  restart_manager();
  EXPECT_EQ(get_error_code(removal), ErrorCode::kUnavailable);
  for (int index = 0; index < 3; ++index) {
    start_node(index);
  }
  require_success(removal);
}

TEST_F(RequestOrderTest, DeletionInAConsistencyGroupDoesNotRefuseOtherSnapshots) {
  require_success("create_volumes { names: 'other' size_bytes: 4096 consistency_group: 'g' }");
  const proto::CatalogClock clock = read_clock();
  const proto::AdminRequest creation = make_request(kSnapshot, clock, 1);
  require_success("delete_snapshots { consistency_group: 'g' snapshot: 's' if_exists: true }");
  require_success(creation.ShortDebugString());
  EXPECT_THAT(
      get_delayed_failure("create_snapshots { names { volume: 'other' snapshot: 's' } }", clock),
      HasSubstr(kOutdated));
}

TEST_F(RequestOrderTest, EqualConcurrentRequestsAllSucceed) {
  for (const char* request :
       {kAttach, kDetach,
        "create_snapshots { names { volume: 'v' snapshot: 's' } if_not_exists: true }",
        "attach_volumes { names: 'v@s' gateway: 'gateway' }", "detach_volumes { names: 'v@s' }",
        "delete_snapshots { snapshot: 's' if_exists: true }", kDelete,
        "change_tenant { name: 't' }"}) {
    EXPECT_THAT(run_concurrently(request, 3), testing::Each("")) << request;
  }
}

TEST_F(RequestOrderTest, CreationReportsASnapshotThatIsDeletedBeforeItsReply) {
  require_success(kAttach);
  gateway_process_.set_paused(true);
  ManagerLink link(admin_process_.get_runtime(), addresses_, {[] {}, [](auto&) {}});
  proto::ToManager deletion;
  *deletion.mutable_admin_request() = make_request(kDeleteSnapshot, {}, 1);
  *deletion.mutable_admin_request()->mutable_issue_clock() = make_latest_clock();
  world_.schedule_event(200ms, [&] { link.send(deletion); });
  const proto::AdminReply reply = run_request(kSnapshot);
  ASSERT_EQ(count_snapshots(), 0);
  ASSERT_EQ(reply.snapshots_size(), 1);
  EXPECT_EQ(reply.snapshots(0).name(), "s");
}

TEST_F(RequestOrderTest, CloneAcceptsAnExistingVolumeOnlyWithTheSizeOfItsOrigin) {
  require_success(kSnapshot);
  require_success("create_volumes { names: 'large' size_bytes: 8192 }");
  require_success("create_volumes { names: 'equal' size_bytes: 4096 }");
  const std::string fields = "origin { volume: 'v' snapshot: 's' } if_not_exists: true }";
  EXPECT_EQ(get_error_code("create_volumes { names: 'large' " + fields), ErrorCode::kAlreadyExists);
  require_success("create_volumes { names: 'equal' " + fields);
}

TEST_F(RequestOrderTest, ImportMeetsTheSnapshotQuotaAtItsStart) {
  require_success("change_tenant { name: 't' quota { snapshot_count: 1 } }");
  require_success("create_volumes { names: 't/v' size_bytes: 4096 }");
  require_success("create_snapshots { snapshot: 's' }");
  EXPECT_EQ(get_error_code(
                "change_import { volume: 't/v' snapshot: 'i' identity: 'i' size_bytes: 4096 }"),
            ErrorCode::kNoSpace);
}

// After kNotFound, the command would create the volume.
TEST_F(RequestOrderTest, ImportMeetsTheSnapshotLimitsBeforeItsVolumeIsCreated) {
  const std::string import =
      "change_import { volume: 't/new' snapshot: 'i' identity: 'i' size_bytes: 4096 }";
  require_success("change_tenant { name: 't' quota { snapshot_count: 1 } }");
  require_success("create_volumes { names: 't/v' size_bytes: 4096 }");
  EXPECT_EQ(get_error_code(import), ErrorCode::kNotFound);
  require_success("create_snapshots { names { volume: 't/v' snapshot: 's' } }");
  EXPECT_EQ(get_error_code(import), ErrorCode::kNoSpace);
  require_success("change_tenant { name: 't' quota { snapshot_count: 2 } }");
  limits_.snapshot_count = 1;
  restart_manager();
  EXPECT_EQ(get_error_code(import), ErrorCode::kFailedPrecondition);
}

TEST_F(RequestOrderTest, RequestIdLastsADayUnderAnyPermittedClockOffset) {
  const std::string deletion = std::string("retry_key: 'a' ") + kDelete;
  manager_process_.shift_wall_clock(-1h);
  require_success(deletion);
  require_success(kCreate);
  manager_process_.shift_wall_clock(1h + 24h);
  require_success("retry_key: 'b' change_tenant { name: 't' }");
  require_success(deletion);
  EXPECT_EQ(get_status().volume_count(), 1);
}

TEST_F(RequestOrderTest, RecordedAnswersOfACallerAreBounded) {
  const std::string refusal = fmt::format(
      "retry_key: 'a' create_volumes {{ names: '{}' size_bytes: 4096 }}", std::string(30'000, 'x'));
  for (int count = 0; count < 2; ++count) {
    EXPECT_EQ(get_error_code(refusal), ErrorCode::kInvalidArgument);
  }
  EXPECT_LT(count_request_bytes(), 1024);

  std::string names;
  for (int index = 0; index < 200; ++index) {
    names += fmt::format("names: '{:0>128}' ", index);
  }
  for (int index = 0; index < 330; ++index) {
    require_success(
        fmt::format("retry_key: '{}' create_volumes {{ {} size_bytes: 4096 if_not_exists: true }}",
                    index, names));
    if (index == 200) {
      restart_manager();
    }
  }
  EXPECT_LT(count_request_bytes(), (8 << 20) + 330 * 100);
  EXPECT_GT(count_request_bytes(), 7 << 20);
}

}  // namespace
}  // namespace steadydisk
