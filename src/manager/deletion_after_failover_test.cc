#include "manager/manager_fixture.h"

namespace steadydisk {
namespace {

TEST_F(ManagerTest, SnapshotDeletionWaitsForTheFirstReportOfItsGateway) {
  start_cluster(3);
  create_volumes(1);
  ASSERT_EQ(get_failure("attach_volumes { names: 'v0' gateway: 'gateway' }"), "");
  ASSERT_EQ(get_failure("create_snapshots { snapshot: 's' }"), "");
  gateway_process_.set_paused(true);
  restart_manager();
  start_request("delete_snapshots { names { volume: 'v0' snapshot: 's' } }");
  ASSERT_TRUE(world_.run_until([&] { return manager_->is_leader(); }, 10s));
  world_.run_for(1700ms);
  gateway_process_.set_paused(false);
  EXPECT_EQ(wait_for_reply().failure().message(), "");
}

}  // namespace
}  // namespace steadydisk
