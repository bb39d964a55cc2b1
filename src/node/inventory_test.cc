#include "node/inventory.h"

#include <gtest/gtest.h>

#include "store/store_test_harness.h"
#include "wire/frame.h"

namespace steadydisk {
namespace {

TEST(InventoryTest, EachPartFitsInAFrame) {
  constexpr MemberId kReplicaTotal = 2000;
  StoreTestHarness harness(1, 1 << 30);
  ASSERT_TRUE(harness.open_store());
  for (MemberId id = 1; id <= kReplicaTotal; ++id) {
    GroupState state;
    state.head.snapshot_epoch = 24'096;
    state.snapshots.push_back({{20'000, 24'096}, 0, uint64_t{1} << 40});
    ASSERT_TRUE(harness.store->create_replica(id, id, std::move(state)));
  }
  proto::FromManager::InventoryRequest request;
  request.set_accepts_parts(true);
  size_t replica_count = 0;
  size_t total_bytes = 0;
  for (bool has_more_parts = true; has_more_parts;) {
    const proto::NodeInventory part = collect_inventory(*harness.store, {}, request);
    ASSERT_LT(part.ByteSizeLong(), kMaxControlPayloadBytes);
    replica_count += part.replicas_size();
    total_bytes += part.ByteSizeLong();
    has_more_parts = part.has_more_parts();
    request.set_first_member_id(part.replicas().rbegin()->member_id() + 1);
  }
  EXPECT_EQ(replica_count, kReplicaTotal);
  EXPECT_GT(total_bytes, kMaxControlPayloadBytes);
}

}  // namespace
}  // namespace steadydisk
