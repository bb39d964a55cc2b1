// Requests that wait before their first effect, while later ones are accepted.

#include <gmock/gmock.h>

#include <map>
#include <string>

#include "manager/manager_fixture.h"
#include "simio/expected_failure.h"

namespace steadydisk {
namespace {

using testing::HasSubstr;

// v0 and v1 form the consistency group "g", and have the snapshots "a" and "b".
class WaitingRequestTest : public ManagerTest {
 protected:
  void SetUp() override {
    start_cluster(3);
    create_volumes(2, "consistency_group: 'g'");
    for (const char* name : {"a", "b"}) {
      ASSERT_EQ(get_failure(fmt::format("create_snapshots {{ snapshot: '{}' }}", name)), "");
    }
  }

  void set_quorum_paused(bool is_paused) {
    groups_.is_commit_paused = is_paused;  // The third fake node would commit alone.
    hosts_[0].process.set_paused(is_paused);
    hosts_[1].process.set_paused(is_paused);
  }
  // Its reply is appended to `failures_`.
  proto::ToManager start_background_request(const std::string& text) {
    proto::ToManager message;
    proto::AdminRequest& request = *message.mutable_admin_request();
    EXPECT_TRUE(google::protobuf::TextFormat::ParseFromString(text, &request));
    request.set_request_id(++request_count_);
    *request.mutable_issue_clock() = make_latest_clock();
    background_link_.send(message);
    world_.run_for(100ms);
    return message;
  }
  void resend_background_request(proto::ToManager message) {
    proto::CatalogClock& clock = *message.mutable_admin_request()->mutable_issue_clock();
    clock.set_leader_time_ns(make_latest_clock().leader_time_ns());
    clock.set_is_resent(true);
    background_link_.send(message);
    world_.run_for(100ms);
  }
  void start_waiting_revert() {
    set_quorum_paused(true);
    start_background_request("revert_volumes { consistency_group: 'g' snapshot: 'a' }");
    ASSERT_TRUE(failures_.empty());
  }
  void resume_quorum() {
    set_quorum_paused(false);
    world_.run_for(5s);
  }
  proto::VolumeInfo get_volume(int index) { return run_request("list_volumes {}").volumes(index); }

  std::map<uint64_t, std::string> failures_;  // By request, from 1.

 private:
  uint64_t request_count_ = 0;
  ManagerLink background_link_{admin_process_.get_runtime(),
                               addresses_,
                               {[] {},
                                [this](const auto& message) {
                                  failures_[message.admin_reply().request_id()] =
                                      message.admin_reply().failure().message();
                                }}};
};

TEST_F(WaitingRequestTest, RevertIsListedAndCanBeAborted) {
  start_waiting_revert();
  EXPECT_EQ(get_volume(1).copy().snapshot(), "v1@a");
  EXPECT_EQ(get_volume(1).copy().operation(), "pending revert");
  EXPECT_THAT(get_failure("abort_reverts { consistency_group: 'g' snapshot: 'b' }"),
              HasSubstr("is being reverted to"));
  EXPECT_EQ(get_failure("abort_reverts { consistency_group: 'g' snapshot: 'a' }"), "");
  resume_quorum();
  EXPECT_THAT(failures_[1], HasSubstr("has cancelled the revert"));
  EXPECT_EQ(get_volume(0).state(), "detached");
}

TEST_F(WaitingRequestTest, AttachCancelsTheRevertOfItsWholeGroup) {
  start_waiting_revert();
  start_background_request("attach_volumes { names: 'v1' gateway: 'gateway' }");
  EXPECT_THAT(failures_[1], HasSubstr("has cancelled the revert"));
  resume_quorum();
  EXPECT_EQ(get_volume(0).state(), "detached");
  EXPECT_EQ(get_volume(1).state(), "attached");
}

TEST_F(WaitingRequestTest, ResizeCancelsTheRevert) {
  start_waiting_revert();
  start_background_request("resize_volume { name: 'v1' size_bytes: 17179869184 }");
  resume_quorum();
  EXPECT_THAT(failures_[1], HasSubstr("has cancelled the revert"));
}

TEST_F(WaitingRequestTest, ResendOfAnEarlierResizeDoesNotCancelTheRevert) {
  proto::ToManager resize =
      start_background_request("resize_volume { name: 'v1' size_bytes: 17179869184 }");
  resize.mutable_admin_request()->mutable_issue_clock()->set_next_id(get_volume(1).id() + 1);
  world_.run_for(5s);
  ASSERT_EQ(failures_.extract(1).mapped(), "");
  start_waiting_revert();
  resend_background_request(resize);
  resume_quorum();
  EXPECT_EQ(failures_.at(1), "");
  EXPECT_EQ(failures_.at(2), "");
}

TEST_F(WaitingRequestTest, ResendOfTheFirstOfTwoResizesDoesNotCancelTheRevert) {
  proto::ToManager resize =
      start_background_request("resize_volume { name: 'v1' size_bytes: 17179869184 }");
  resize.mutable_admin_request()->mutable_issue_clock()->set_next_id(get_volume(1).id() + 1);
  world_.run_for(5s);
  ASSERT_EQ(failures_.extract(1).mapped(), "");
  ASSERT_EQ(get_failure("resize_volume { name: 'v1' size_bytes: 17179869184 }"), "");
  start_waiting_revert();
  resend_background_request(resize);
  resume_quorum();
  const std::string failure = failures_.at(2);
  run_expected_failure([&] { EXPECT_EQ(failure, ""); });
}

TEST_F(WaitingRequestTest, TargetOfTheRevertCannotBeDeleted) {
  start_waiting_revert();
  EXPECT_THAT(get_failure("delete_snapshots { names { volume: 'v0' snapshot: 'a' } }"),
              HasSubstr("is the target of a revert"));
  resume_quorum();
  EXPECT_EQ(failures_.at(1), "");
}

TEST_F(WaitingRequestTest, RevertDoesNotReplaceALaterOne) {
  start_waiting_revert();
  EXPECT_EQ(get_failure("revert_volumes { names { volume: 'v1' snapshot: 'b' } }"), "");
  resume_quorum();
  EXPECT_EQ(get_volume(0).state(), "detached");
  EXPECT_EQ(get_volume(1).copy().snapshot(), "v1@b");
}

TEST_F(WaitingRequestTest, JoinCancelsAnEarlierLeave) {
  ASSERT_EQ(get_failure("attach_volumes { names: 'v0' gateway: 'gateway' }"), "");
  set_quorum_paused(true);
  start_background_request("detach_volumes { names: 'v0' force: true }");
  start_background_request("set_consistency_group { names: 'v1' }");
  start_background_request("set_consistency_group { names: 'v1' consistency_group: 'g' }");
  resume_quorum();
  EXPECT_THAT(failures_[2], HasSubstr("has cancelled"));
  EXPECT_EQ(failures_.at(3), "");
  EXPECT_EQ(get_volume(1).consistency_group(), "g");
}

}  // namespace
}  // namespace steadydisk
