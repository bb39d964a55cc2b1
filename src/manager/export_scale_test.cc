#include <algorithm>
#include <string>

#include "catalog/catalog_keys.h"
#include "manager/manager_fixture.h"

namespace steadydisk {
namespace {

// One gateway with many exports.
class ExportScaleTest : public ManagerTest {
 protected:
  void create_attached_volumes(int count) {
    start_cluster(3);
    for (int index = 0; index < count; ++index) {
      names_ += fmt::format("names: 'v{}' ", index);
    }
    ASSERT_EQ(get_failure("create_volumes {" + names_ + "size_bytes: 4096 }"), "");
    ASSERT_EQ(get_failure("attach_volumes {" + names_ + "gateway: 'gateway' }"), "");
  }

  int count_stored_attachments() const {
    return static_cast<int>(std::ranges::count_if(etcd_.get_items(), [](const auto& entry) {
      proto::VolumeRecord record;
      return entry.first.starts_with(std::string(kRecordKeyBegin) + "volume/") &&
             record.ParseFromString(entry.second.value) && !record.gateway().empty();
    }));
  }

  std::string names_;
};

TEST_F(ExportScaleTest, DetachOfManySnapshotsLeavesOtherPlainNamesAllowed) {
  create_attached_volumes(40);
  for (int index = 0; index < 420; ++index) {
    ASSERT_EQ(get_failure(fmt::format("create_snapshots {{ snapshot: 's{}' }}", index)), "");
  }
  ASSERT_EQ(get_failure("detach_volumes {" + names_ + "}"), "");
  ASSERT_EQ(get_failure("create_volumes { names: 'new' size_bytes: 4096 }"), "");
  const proto::AdminReply reply = run_request("attach_volumes { names: 'new' gateway: 'gateway' }");
  ASSERT_EQ(reply.exports_size(), 1);
  EXPECT_FALSE(reply.exports(0).is_plain_name_refused());
}

// etcd commits between any two steps, so a transaction has the changes of one step.
TEST_F(ExportScaleTest, GatewayFenceDetachesInBoundedSteps) {
  create_attached_volumes(200);
  etcd_.get_options().latency = {1us, 1us};
  int attachment_count = count_stored_attachments();
  ASSERT_EQ(attachment_count, 200);
  start_request("fence_gateway { name: 'gateway' }");
  while (attachment_count > 0) {
    const KeyValueStore::Revision revision = etcd_.get_revision();
    ASSERT_TRUE(world_.run_until([&] { return etcd_.get_revision() != revision; }));
    const int previous_count = std::exchange(attachment_count, count_stored_attachments());
    ASSERT_LE(previous_count - attachment_count, 64);
  }
  EXPECT_FALSE(wait_for_reply().has_failure());
}

TEST_F(ExportScaleTest, GatewayGetsNoAttachmentBetweenTheStepsOfItsFence) {
  create_attached_volumes(600);
  start_request("fence_gateway { name: 'gateway' }");
  ASSERT_TRUE(world_.run_until([&] { return count_stored_attachments() < 600; }));
  const std::string attachment = "attach_volumes { names: 'v599' gateway: 'gateway' }";
  EXPECT_NE(get_failure(attachment).find("has fenced gateway"), std::string::npos);
  world_.run_for(10s);
  EXPECT_EQ(count_stored_attachments(), 0);
  EXPECT_EQ(get_failure(attachment), "");
}

}  // namespace
}  // namespace steadydisk
