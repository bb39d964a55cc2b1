#include <gmock/gmock.h>

#include "manager/manager_fixture.h"

namespace steadydisk {
namespace {

using testing::AllOf;
using testing::HasSubstr;
using testing::Not;

// The errors of requests that time out quote the alarms of a gateway, which serves several tenants.
class GatewayAlarmTest : public ManagerTest {
 protected:
  void SetUp() override {
    start_cluster(3);
    create_volumes(1);
  }

  // The volume "v0" never finishes its fence on `gateway`.
  void stall_gateway(FakeGateway& gateway) {
    gateway.heartbeat.add_fencing_volume_ids(run_request("list_volumes {}").volumes(0).id());
    gateway.heartbeat.add_alarms("export v0 has ended: it is fenced");
    gateway.heartbeat.add_alarms("export other/v0 has ended: it is fenced");
    gateway.heartbeat.add_alarms(
        "volume other/v1 is stalled: group_id=9 has lost committed writes");
    gateway.heartbeat.add_alarms("cannot save the state file: no space");
    world_.run_for(1s);
  }

  void expect_only_own_alarms(const std::string& request) {
    EXPECT_THAT(get_failure(request), AllOf(HasSubstr("export v0 has ended"),
                                            HasSubstr("state file"), Not(HasSubstr("other/"))));
  }
};

TEST_F(GatewayAlarmTest, AttachNamesNoOtherVolume) {
  stall_gateway(gateway_);
  expect_only_own_alarms("attach_volumes { names: 'v0' gateway: 'gateway' }");
}

TEST_F(GatewayAlarmTest, MigrationNamesNoOtherVolume) {
  SimulatedProcess process(world_, "destination");
  FakeGateway destination(process, addresses_);
  ASSERT_EQ(get_failure("attach_volumes { names: 'v0' gateway: 'gateway' }"), "");
  stall_gateway(destination);
  expect_only_own_alarms("migrate_volumes { names: 'v0' gateway: 'destination' }");
}

}  // namespace
}  // namespace steadydisk
