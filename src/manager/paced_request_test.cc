// A request for many volumes reaches its last one long after its admission.

#include <gmock/gmock.h>

#include "admin/admin_client.h"
#include "manager/manager_fixture.h"

namespace steadydisk {
namespace {

class PacedRequestTest : public ManagerTest {
 protected:
  static constexpr int kVolumeCount = 2000;

  void SetUp() override {
    start_cluster(3);
    for (int index = 1; index < kVolumeCount; ++index) {
      names_ += fmt::format("names: 'a{}' ", index);
    }
    names_ += "names: 'z' ";
    require_success("create_volumes {" + names_ + "size_bytes: 4096 }");
  }

  void require_success(const std::string& text) { ASSERT_EQ(get_failure(text), ""); }
  void start_batch(const std::string& body, const std::string& fields) {
    proto::AdminRequest request;
    ASSERT_TRUE(google::protobuf::TextFormat::ParseFromString(body + "{" + names_ + fields + "}",
                                                              &request));
    client_.send_request(request, [this](auto reply) { result_ = std::move(reply); });
    world_.run_for(100ms);
  }
  void expect_refusal_for_last_volume() {
    ASSERT_FALSE(result_) << "the later requests have not overtaken the batch";
    ASSERT_TRUE(world_.run_until([&] { return result_.has_value(); }, 1min));
    EXPECT_THAT(*result_ ? "" : result_->error().message, testing::EndsWith("failed for: z"));
  }
  proto::VolumeInfo get_last_volume() {
    return run_request("list_volumes { name: 'z' }").volumes().at(0);
  }

  std::string names_;
  SimulatedProcess client_process_{world_, "client"};
  AdminClient client_{client_process_.get_runtime(), addresses_, AdminTimeouts{}};
  std::optional<Result<proto::AdminReply>> result_;
  SimulatedProcess second_process_{world_, "second"};
  FakeGateway second_{second_process_, addresses_};
};

TEST_F(PacedRequestTest, DeletionSparesAVolumeThatWasAttachedSince) {
  start_batch("delete_volumes", "");
  require_success("attach_volumes { names: 'z' gateway: 'gateway' }");
  require_success("detach_volumes { names: 'z' force: true }");
  expect_refusal_for_last_volume();
  EXPECT_EQ(get_status().volume_count(), 1);
}

TEST_F(PacedRequestTest, LimitDoesNotReplaceALaterOne) {
  start_batch("limit_volumes", "iops: 5");
  require_success("limit_volumes { names: 'z' iops: 9000 }");
  expect_refusal_for_last_volume();
  EXPECT_EQ(get_last_volume().limits().iops(), 9000);
}

TEST_F(PacedRequestTest, ForcedDetachSparesAVolumeThatHasMigratedSince) {
  require_success("attach_volumes {" + names_ + "gateway: 'gateway' }");
  start_batch("detach_volumes", "force: true");
  require_success("migrate_volumes { names: 'z' gateway: 'second' }");
  require_success("migrate_volumes { names: 'z' action: FINISH }");
  expect_refusal_for_last_volume();
  EXPECT_EQ(get_last_volume().gateway(), "second");
}

TEST_F(PacedRequestTest, FinishSparesALaterMigration) {
  require_success("attach_volumes {" + names_ + "gateway: 'gateway' }");
  require_success("migrate_volumes {" + names_ + "gateway: 'second' }");
  start_batch("migrate_volumes", "action: FINISH");
  require_success("migrate_volumes { names: 'z' action: FINISH }");
  require_success("migrate_volumes { names: 'z' gateway: 'gateway' }");
  expect_refusal_for_last_volume();
  EXPECT_EQ(get_last_volume().gateway(), "second");
}

}  // namespace
}  // namespace steadydisk
