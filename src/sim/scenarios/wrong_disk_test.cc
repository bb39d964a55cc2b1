#include "sim/scenarios/restore_evidence_fixture.h"
#include "simio/expected_failure.h"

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

  // The group waits for the third voter, which is down when the right disks return.
  void start_right_disks_without_third_voter() {
    const Images old_images = restart_nodes();
    ASSERT_TRUE(write_all_chunks(2));
    ASSERT_EQ(wait_until_healthy(), std::nullopt);
    const Images right_images = restart_nodes(old_images);
    cluster.get_nodes()[2]->crash(CrashKind::kKill);
    restart_nodes(right_images);
  }
};

TEST_F(WrongDiskTest, VolumeServesOnceTwoNodesHaveTheirRightDisksAgain) {
  const Images old_images = restart_nodes();
  ASSERT_TRUE(write_all_chunks(2));
  ASSERT_EQ(wait_until_healthy(), std::nullopt);
  restart_nodes(restart_nodes(old_images));
  EXPECT_TRUE(verify_volume());
}

TEST_F(WrongDiskTest, RightDisksServeAfterASecondRestart) {
  ASSERT_NO_FATAL_FAILURE(start_right_disks_without_third_voter());
  restart_nodes();
  cluster.get_nodes()[2]->start();
  EXPECT_TRUE(verify_volume());
}

// An image may have acknowledged a write before any manager saw it.
TEST_F(WrongDiskTest, RightDisksAwaitTheThirdVoterAfterASecondRestart) {
  ASSERT_NO_FATAL_FAILURE(start_right_disks_without_third_voter());
  restart_nodes();
  world.run_for(30s);
  EXPECT_EQ(get_status().unavailable_group_count(), 1);
}

TEST_F(WrongDiskTest, ImagesOfTheWaitingRightDisksCountAsRolledBack) {
  ASSERT_NO_FATAL_FAILURE(start_right_disks_without_third_voter());
  const Images waiting_images = restart_nodes();
  NodeHost& third_node = *cluster.get_nodes()[2];
  third_node.start();
  ASSERT_EQ(wait_until_healthy(), std::nullopt);
  third_node.crash(CrashKind::kKill);
  ASSERT_TRUE(write_chunk(0, 3));
  volume.reset();
  get_gateway(0).crash(CrashKind::kKill);
  restart_nodes(waiting_images);
  third_node.start();
  world.run_for(30s);
  EXPECT_EQ(get_status().unavailable_group_count(), 1);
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

// Nodes 0 and 1 run on old images, which alone may store a write. Their right disks then return,
// while the catalog still has the former disks of both.
class SupersededDiskTest : public RestoreEvidenceFixture {
 protected:
  SupersededDiskTest() : RestoreEvidenceFixture(3) {}

  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(RestoreEvidenceFixture::SetUp());
    other_images_ = {get_node(0).get_disk().get_image(), get_node(1).get_disk().get_image()};
    ASSERT_TRUE(write_all_chunks(2));
    world.run_for(5s);
  }

  NodeHost& get_node(size_t index) { return *cluster.get_nodes()[index]; }
  void exchange_disk(size_t index) {
    NodeHost& node = get_node(index);
    node.crash(CrashKind::kPowerLoss);
    SimulatedDisk& disk = node.get_disk();
    disk.restore_image(std::exchange(other_images_.at(index), disk.get_image()));
    node.set_damaged(true);
  }
  void set_reports_blocked(size_t index, bool is_blocked) {
    for (const auto& manager : cluster.get_managers()) {
      world.get_network().set_link_blocked(get_node(index).get_name(), manager->get_name(),
                                           is_blocked);
    }
  }
  void set_third_voter_partitioned(size_t index, bool is_partitioned) {
    world.get_network().set_partitioned(get_node(index).get_name(), get_node(2).get_name(),
                                        is_partitioned);
  }
  // The catalog gets the image's mark, but its voter lacks the answer of node 2.
  void start_old_image_without_vote(size_t index) {
    exchange_disk(index);
    set_third_voter_partitioned(index, true);
    get_node(index).start();
    world.run_for(10s);
  }
  void restart_managers() {
    for (const auto& manager : cluster.get_managers()) {
      manager->crash(CrashKind::kKill);
      manager->start();
    }
    world.run_for(10s);
  }
  int count_superseded_members() {
    int member_count = 0;
    for (const proto::NodeRecord& record : list_records<proto::NodeRecord>("node")) {
      member_count += record.former_disk().superseded_member_ids_size();
    }
    return member_count;
  }
  // Returns whether the write is acknowledged. Stops the gateway and all nodes afterwards.
  bool write_to_old_images() {
    world.run_for(20s);
    get_node(2).crash(CrashKind::kKill);
    const bool is_acknowledged = write_chunk(0, 3);
    volume.reset();
    get_gateway(0).crash(CrashKind::kKill);
    pending_count = 0;
    errors.clear();
    exchange_disk(0);
    exchange_disk(1);
    world.get_network().heal_partitions();
    return is_acknowledged;
  }
  // Returns whether the volume serves. Older data fails the test.
  bool start_right_disks_and_read() {
    std::ranges::for_each(list_nodes(), &Host::start);
    get_gateway(0).start();
    world.run_for(30s);
    if (get_status().unavailable_group_count() > 0) {
      return false;
    }
    volume = open_export("v");
    return verify_volume();
  }

 private:
  std::array<SimulatedDisk::Image, 2> other_images_;
};

TEST_F(SupersededDiskTest, ListedVotersCountAsRolledBack) {
  for (const int index : {0, 1}) {
    start_old_image_without_vote(index);
    set_third_voter_partitioned(index, false);
    ASSERT_TRUE(world.run_until([&] { return count_superseded_members() > index; }, 20s));
    set_reports_blocked(index, true);  // The manager never learns that the voter has caught up.
    world.run_for(20s);
  }
  ASSERT_TRUE(write_to_old_images());
  ASSERT_EQ(count_superseded_members(), 2);
  EXPECT_FALSE(start_right_disks_and_read());
}

// Node 0 has the answer of the right disk of node 1, but is listed only after the backup.
TEST_F(SupersededDiskTest, RestoreOfTwoEmptyListsYieldsNoOlderData) {
  start_old_image_without_vote(0);
  set_reports_blocked(0, true);
  set_third_voter_partitioned(0, false);
  world.run_for(10s);
  start_old_image_without_vote(1);
  ASSERT_EQ(count_superseded_members(), 0);
  take_backup();
  world.get_network().heal_partitions();
  write_to_old_images();
  start_restore();
  EXPECT_TRUE(start_right_disks_and_read());
}

// The first restore leaves a stale list for node 0, and the second one for node 1.
TEST_F(SupersededDiskTest, TwoRestoresOfOneEmptyListEachYieldNoOlderData) {
  start_old_image_without_vote(0);
  take_backup();
  set_third_voter_partitioned(0, false);
  ASSERT_EQ(wait_until_healthy(), std::nullopt);
  set_reports_blocked(0, true);
  start_restore();
  wait_for_merge();

  start_old_image_without_vote(1);
  take_backup();
  set_third_voter_partitioned(1, false);
  ASSERT_TRUE(write_to_old_images());
  start_restore();
  EXPECT_FALSE(start_right_disks_and_read());
}

TEST_F(SupersededDiskTest, RightDisksServeAfterALeaderChangeBetweenTwoOldImages) {
  start_old_image_without_vote(0);
  restart_managers();
  start_old_image_without_vote(1);
  ASSERT_FALSE(write_to_old_images());
  EXPECT_TRUE(start_right_disks_and_read());
}

TEST_F(SupersededDiskTest, RightDisksServeIfTheSecondImageRegistersFirstWithTheNewLeader) {
  start_old_image_without_vote(0);
  set_reports_blocked(0, true);
  restart_managers();
  start_old_image_without_vote(1);
  set_reports_blocked(0, false);
  ASSERT_FALSE(write_to_old_images());
  EXPECT_TRUE(start_right_disks_and_read());
}

// The catalog then equals the second backup of TwoRestoresOfOneEmptyListEachYieldNoOlderData.
TEST_F(SupersededDiskTest, RightDisksServeIfTheFirstImageStopsBeforeALeaderChange) {
  start_old_image_without_vote(0);
  get_node(0).crash(CrashKind::kKill);
  restart_managers();
  start_old_image_without_vote(1);
  ASSERT_FALSE(write_to_old_images());
  run_expected_failure([&] { EXPECT_TRUE(start_right_disks_and_read()); });
}

// The voter has its confirmation, so it does not ask again.
TEST_F(SupersededDiskTest, RunningImageCompletesARestoredList) {
  start_old_image_without_vote(0);
  take_backup();
  set_third_voter_partitioned(0, false);
  ASSERT_TRUE(world.run_until([&] { return count_superseded_members() > 0; }, 20s));
  set_third_voter_partitioned(0, true);
  world.run_for(1s);
  start_restore();
  world.run_for(30s);
  EXPECT_EQ(count_superseded_members(), 1);
}

}  // namespace
}  // namespace steadydisk::sim
