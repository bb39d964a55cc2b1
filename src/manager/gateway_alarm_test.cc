#include <gmock/gmock.h>

#include "control/alarms.h"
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
    const uint64_t volume_id = run_request("list_volumes {}").volumes(0).id();
    proto::GatewayHeartbeat& heartbeat = gateway.heartbeat;
    heartbeat.add_fencing_volume_ids(volume_id);
    add_alarm(heartbeat, proto::Alarm::EXPORT_ENDED, volume_id, "export v0 has ended");
    add_alarm(heartbeat, proto::Alarm::EXPORT_ENDED, volume_id + 1, "export other/v0 has ended");
    add_alarm(heartbeat, proto::Alarm::COMMITTED_WRITES_LOST, volume_id + 2, "other/v1 is stalled");
    add_alarm(heartbeat, proto::Alarm::STATE_FILE_UNWRITABLE, 0, "cannot save the state file");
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
