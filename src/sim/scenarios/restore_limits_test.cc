#include "catalog/record_limits.h"
#include "sim/scenarios/restore_fixture.h"

namespace steadydisk::sim {
namespace {

// The consistency group "g" is full, and the attached volume "v" is outside it.
class RestoreLimitsTest : public RestoreFixture {
 protected:
  void SetUp() override {
    RestoreFixture::SetUp();
    std::string names;
    for (size_t index = 0; index < kMaxConsistencyGroupSize; ++index) {
      names += fmt::format("names: 'm{}' ", index);
    }
    ASSERT_TRUE(
        execute_request("create_volumes { " + names + "size_bytes: 4096 consistency_group: 'g' }"));
  }

  void expect_full_group() {
    EXPECT_TRUE(create_snapshot("all"));
    const auto reply = execute_request("create_snapshots { snapshot: 's' consistency_group: 'g' }");
    ASSERT_TRUE(reply) << reply.error().message;
    EXPECT_EQ(reply->snapshots_size(), kMaxConsistencyGroupSize);
    EXPECT_TRUE(verify_export("v@s", 1));
  }
};

TEST_F(RestoreLimitsTest, MemberThatWasExchangedAfterTheBackupDoesNotOverfillTheGroup) {
  take_backup();
  ASSERT_TRUE(execute_request("set_consistency_group { names: 'm5' }"));
  ASSERT_TRUE(execute_request("set_consistency_group { names: 'v' consistency_group: 'g' }"));
  restore_backup();
  expect_full_group();
}

TEST_F(RestoreLimitsTest, GroupThatIsAlreadyTooLargeIsRepaired) {
  SimulatedEtcd::Items items = cluster.get_etcd().get_items();
  std::map<std::string, proto::VolumeRecord> volumes;
  for (const auto& [key, item] : items) {
    if (proto::VolumeRecord record; key.find("/volume/") != std::string::npos) {
      ASSERT_TRUE(record.ParseFromString(item.value));
      volumes[record.name()] = record;
    }
  }
  volumes["v"].set_consistency_group("g");
  volumes["v"].set_consistency_group_id(volumes["m0"].consistency_group_id());
  items[make_key(volumes["v"])].value = volumes["v"].SerializeAsString();
  cluster.get_etcd().set_items(items);
  take_backup();
  restore_backup();
  expect_full_group();
}

}  // namespace
}  // namespace steadydisk::sim
