#include <gtest/gtest.h>

#include "client/fake_nodes.h"
#include "client/node_pool.h"
#include "control/control_frame.h"
#include "discovery/address_hash.h"
#include "discovery/discovery.pb.h"

namespace steadydisk {
namespace {

TEST(DirectoryDigestTest, ConflictNeedsAnotherAddressThanTheAdvertisedOne) {
  const DirectoryDigest voter{1, {0, 10, 21}};
  const DirectoryDigest copy{2, {0, 10, 21}};
  const DirectoryDigest original{2, {0, 10, 20}};
  const DirectoryDigest uninformed_voter{3, {0, 10, 20, 30}};
  EXPECT_FALSE(has_address_conflict(&voter, &copy));
  EXPECT_TRUE(has_address_conflict(&voter, &original));
  EXPECT_TRUE(has_address_conflict(&original, &voter));
  EXPECT_FALSE(has_address_conflict(&voter, &uninformed_voter));
  EXPECT_FALSE(has_address_conflict(&voter, nullptr));
}

class DigestLifetimeTest : public testing::Test, public Exchange::Observer {
 protected:
  static Message make_digest() {
    proto::DiscoveryMessage message;
    message.mutable_directory_digest()->add_address_hashes(0);
    return make_control_frame(message);
  }

  void handle_reply(uint16_t /*tag*/, Message&& /*message*/) override {}
  void handle_suspicion(bool /*is_connection_lost*/) override {}
  void SetUp() override {
    pool_.set_node_address(1, "node1:1");
    pool_.poll_health(1);
    world_.run_for(10ms);
    exchange_.open(1);
    ASSERT_TRUE(has_sent_digest());
  }
  bool has_sent_digest() const { return !exchange_.get_directory_digest()->address_hashes.empty(); }

  SimulatedWorld world_{1};
  FakeServer node_{world_, "node1", [](Channel&, Message&&) {}, make_digest()};
  SimulatedProcess client_{world_, "client"};
  NodePool pool_{client_.get_runtime(), /*cluster_id=*/1};
  Exchange exchange_{pool_, *this};
};

TEST_F(DigestLifetimeTest, DigestEndsWithItsConnection) {
  node_.get_process().crash(SimulatedProcess::CrashKind::kKill);
  world_.run_for(10ms);
  EXPECT_FALSE(has_sent_digest());
}

TEST_F(DigestLifetimeTest, DigestEndsOnlyWithAnotherAddress) {
  pool_.set_node_address(1, "node1:1");
  EXPECT_TRUE(has_sent_digest());
  pool_.set_node_address(1, "moved:1");
  EXPECT_FALSE(has_sent_digest());
}

TEST_F(DigestLifetimeTest, DialedAddressReplacesAMissingDigest) {
  const DirectoryDigest voter{2, {0, hash_address("copy:1"), 20}};
  pool_.set_node_address(1, "original:1");
  EXPECT_TRUE(has_address_conflict(&voter, exchange_.get_directory_digest().get()));
  pool_.set_node_address(1, "copy:1");
  EXPECT_FALSE(has_address_conflict(&voter, exchange_.get_directory_digest().get()));
}

}  // namespace
}  // namespace steadydisk
