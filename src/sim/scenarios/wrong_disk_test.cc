#include "sim/scenarios/cluster_fixture.h"

namespace steadydisk::sim {
namespace {

class WrongDiskTest : public ClusterFixture {
 protected:
  using Images = std::array<SimulatedDisk::Image, 2>;

  WrongDiskTest() : ClusterFixture(3) {}

  // Restarts two nodes on `images`, or on their own disks, and returns the former contents.
  Images restart_nodes(const std::optional<Images>& images = {}) {
    Images former_images;
    for (size_t index = 0; index < former_images.size(); ++index) {
      NodeHost& node = *cluster.get_nodes()[index];
      node.crash(CrashKind::kPowerLoss);
      former_images[index] = node.get_disk().get_image();
      if (images) {
        node.get_disk().restore_image((*images)[index]);
        node.set_damaged(true);
      }
    }
    cluster.get_nodes()[0]->start();
    cluster.get_nodes()[1]->start();
    world.run_for(5s);
    return former_images;
  }
};

TEST_F(WrongDiskTest, VolumeServesOnceTwoNodesHaveTheirRightDisksAgain) {
  const Images old_images = restart_nodes();
  ASSERT_TRUE(write_all_chunks(2));
  ASSERT_EQ(wait_until_healthy(), std::nullopt);
  restart_nodes(restart_nodes(old_images));
  EXPECT_TRUE(verify_volume());
}

// The old images catch up one after the other, and then alone store a write.
TEST_F(WrongDiskTest, RightDisksServeNoOlderDataOnceTheOldImagesHaveVoted) {
  const Images old_images = restart_nodes();
  ASSERT_TRUE(write_all_chunks(2));
  Images right_images;
  for (size_t index = 0; index < right_images.size(); ++index) {
    world.run_for(5s);
    NodeHost& node = *cluster.get_nodes()[index];
    node.crash(CrashKind::kPowerLoss);
    right_images[index] = node.get_disk().get_image();
    node.get_disk().restore_image(old_images[index]);
    node.set_damaged(true);
    node.start();
    world.run_for(5s);
    ASSERT_EQ(wait_until_healthy(), std::nullopt);
  }
  cluster.get_nodes()[2]->crash(CrashKind::kKill);
  ASSERT_TRUE(write_chunk(0, 3));
  volume.reset();
  get_gateway(0).crash(CrashKind::kKill);
  restart_nodes(right_images);
  cluster.get_nodes()[2]->start();
  world.run_for(30s);
  EXPECT_EQ(get_status().unavailable_group_count(), 1);
}

TEST_F(WrongDiskTest, VolumeStaysAttachedIfItsManagerAndGatewayRestartBesideOldImages) {
  restart_nodes();
  // The images are as new as the marks that the manager saves periodically.
  const Images old_images{cluster.get_nodes()[0]->get_disk().get_image(),
                          cluster.get_nodes()[1]->get_disk().get_image()};
  ASSERT_TRUE(execute_request("create_volumes { names: 'new' size_bytes: 4194304 }"));
  ASSERT_TRUE(execute_request("attach_volumes { names: 'new' gateway: 'gateway0' }"));
  ManagerHost& manager = *cluster.get_managers().front();
  volume.reset();
  for (Host* host : std::array<Host*, 3>{&manager, cluster.get_nodes()[2].get(), &get_gateway(0)}) {
    host->crash(CrashKind::kKill);
  }
  restart_nodes(old_images);
  manager.start();
  get_gateway(0).start();
  world.run_for(30s);
  EXPECT_EQ(execute_request("list_volumes { name: 'new' }").value().volumes(0).gateway(),
            "gateway0");
}

// No node is silent here, so only the recorded rollbacks tell this from the volume's deletion.
TEST_F(WrongDiskTest, VolumeStaysAttachedIfAllItsNodesStartOnOldImages) {
  restart_nodes();
  std::vector<SimulatedDisk::Image> old_images;
  for (const auto& node : cluster.get_nodes()) {
    old_images.push_back(node->get_disk().get_image());
  }
  ASSERT_TRUE(execute_request("create_volumes { names: 'new' size_bytes: 4194304 }"));
  ASSERT_TRUE(execute_request("attach_volumes { names: 'new' gateway: 'gateway0' }"));
  ManagerHost& manager = *cluster.get_managers().front();
  volume.reset();
  manager.crash(CrashKind::kKill);
  get_gateway(0).crash(CrashKind::kKill);
  for (size_t index = 0; index < old_images.size(); ++index) {
    NodeHost& node = *cluster.get_nodes()[index];
    node.crash(CrashKind::kPowerLoss);
    node.get_disk().restore_image(old_images[index]);
    node.set_damaged(true);
    node.start();
  }
  manager.start();
  get_gateway(0).start();
  world.run_for(30s);
  EXPECT_EQ(execute_request("list_volumes { name: 'new' }").value().volumes(0).gateway(),
            "gateway0");
}

TEST_F(WrongDiskTest, VolumeStaysAttachedIfItsOnlyCopyStartsLate) {
  const Images old_images = restart_nodes();
  ASSERT_TRUE(execute_request("create_volumes { names: 'new' size_bytes: 4194304 }"));
  ASSERT_TRUE(execute_request("attach_volumes { names: 'new' gateway: 'gateway0' }"));
  ASSERT_EQ(wait_until_healthy(), std::nullopt);
  ManagerHost& manager = *cluster.get_managers().front();
  NodeHost& late_node = *cluster.get_nodes()[2];
  manager.crash(CrashKind::kKill);
  late_node.crash(CrashKind::kKill);
  restart_nodes(old_images);
  manager.start();
  world.run_for(15s);
  late_node.start();
  world.run_for(5s);
  const Result<proto::AdminReply> reply = execute_request("list_volumes { name: 'new' }");
  ASSERT_TRUE(reply);
  EXPECT_EQ(reply->volumes(0).gateway(), "gateway0");

  // The next leader sees no rollback itself.
  manager.crash(CrashKind::kKill);
  restart_nodes();
  manager.start();
  world.run_for(15s);
  EXPECT_EQ(execute_request("list_volumes { name: 'new' }").value().volumes(0).gateway(),
            "gateway0");
}

}  // namespace
}  // namespace steadydisk::sim
