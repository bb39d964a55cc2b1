#include "manager/manager_fixture.h"

namespace steadydisk {
namespace {

TEST_F(ManagerTest, RefusedReplicaCreationIsRepeated) {
  start_cluster(3);
  hosts_[0].store.refuses_creations = true;
  start_request("create_volumes { names: 'v' size_bytes: 4096 }");
  world_.run_for(1s);
  hosts_[0].store.refuses_creations = false;
  EXPECT_EQ(wait_for_reply().failure().message(), "");
}

}  // namespace
}  // namespace steadydisk
