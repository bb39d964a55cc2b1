#include <gtest/gtest.h>

#include "client/fake_nodes.h"
#include "client/node_pool.h"
#include "control/control_frame.h"
#include "discovery/address_hash.h"
#include "discovery/discovery.pb.h"

namespace steadydisk {
namespace {

// Node 1 has the address "copy:1" for node 2, and the client "original:1".
class AddressConflictsTest : public testing::Test {
 protected:
  static Message make_digest() {
    proto::DiscoveryMessage message;
    for (const char* address : {"", "node1:1", "copy:1"}) {
      message.mutable_directory_digest()->add_address_hashes(hash_address(address));
    }
    return make_control_frame(message);
  }

  void SetUp() override {
    pool_.set_node_address(1, "node1:1");
    pool_.set_node_address(2, "original:1");
    pool_.set_node_address(3, "node3:1");
    pool_.poll_health(1);
    world_.run_for(10ms);
    ASSERT_TRUE(conflicts_.has_conflict(1, 2));
    first_revision_ = conflicts_.get_revision();
  }
  void expect_conflict_to_end_in_new_revision() {
    EXPECT_FALSE(conflicts_.has_conflict(1, 2));
    EXPECT_GT(conflicts_.get_revision(), first_revision_);
  }

  SimulatedWorld world_{1};
  FakeServer node_{world_, "node1", [](Channel&, Message&&) {}, make_digest()};
  SimulatedProcess client_{world_, "client"};
  NodePool pool_{client_.get_runtime(), /*cluster_id=*/1};
  const AddressConflicts& conflicts_ = pool_.get_address_conflicts();
  uint64_t first_revision_ = 0;
};

TEST_F(AddressConflictsTest, ConflictCoversOnlyItsPair) {
  EXPECT_TRUE(conflicts_.has_conflict(2, 1));
  EXPECT_FALSE(conflicts_.has_conflict(1, 3));
  EXPECT_FALSE(conflicts_.has_conflict(2, 3));
}

TEST_F(AddressConflictsTest, ConflictEndsWhenTheClientLearnsTheAddress) {
  pool_.set_node_address(2, "copy:1");
  expect_conflict_to_end_in_new_revision();
}

TEST_F(AddressConflictsTest, DigestEndsWithItsConnection) {
  node_.get_process().crash(SimulatedProcess::CrashKind::kKill);
  world_.run_for(10ms);
  expect_conflict_to_end_in_new_revision();
  pool_.set_node_address(2, "third:1");
  EXPECT_FALSE(conflicts_.has_conflict(1, 2));
}

TEST_F(AddressConflictsTest, DigestEndsWithTheAddressOfItsNode) {
  pool_.set_node_address(1, "moved:1");
  expect_conflict_to_end_in_new_revision();
}

}  // namespace
}  // namespace steadydisk
