#include "restore/catalog_merge.h"

#include <google/protobuf/text_format.h>
#include <gtest/gtest.h>

#include "base/check.h"

namespace steadydisk {
namespace {

template <typename Message>
Message parse_message(const std::string& text) {
  Message message;
  STEADYDISK_CHECK(google::protobuf::TextFormat::ParseFromString(text, &message));
  return message;
}

// The backup has six nodes, and the volume "v" with one group on the first three.
class CatalogMergeTest : public testing::Test {
 protected:
  CatalogMergeTest() {
    catalog_.cluster = parse_message<proto::ClusterRecord>("next_id: 100");
    for (uint32_t id = 1; id <= 6; ++id) {
      catalog_.nodes.emplace_back().set_id(id);
      catalog_.nodes.back().set_store_id(id);
    }
    catalog_.volumes.push_back(
        parse_message<proto::VolumeRecord>("id: 10 name: 'v' size_bytes: 4096 is_ready: true"));
    catalog_.stripes.push_back(parse_message<proto::StripeRecord>(
        "volume_id: 10 groups { id: 20 generation: 2 voters { id: 21 node_id: 1 } "
        "voters { id: 22 node_id: 2 } voters { id: 23 node_id: 3 } }"));
  }

  void add_answer(uint32_t node_id, const std::string& inventory = "") {
    inventory_.nodes[node_id].registration.set_node_id(node_id);
    inventory_.nodes[node_id].inventory = parse_message<proto::NodeInventory>(inventory);
  }
  std::vector<proto::VolumeRecord> merge_volumes() const {
    return merge_inventory(catalog_, inventory_, 0).volumes;
  }

 private:
  CatalogContents catalog_;
  ClusterInventory inventory_;
};

TEST_F(CatalogMergeTest, StaleMemberOfAFinishedCloneDoesNotEraseIt) {
  add_answer(4,
             "replicas { group_id: 20 member_id: 24 generation: 1 is_copying: true "
             "voters { id: 24 node_id: 4 } "
             "label { volume_id: 10 volume_size_bytes: 4096 origin_volume_id: 5 } }");
  ASSERT_EQ(merge_volumes().size(), 1);
  EXPECT_TRUE(merge_volumes().front().has_incomplete_merge());
}

TEST_F(CatalogMergeTest, VolumeCountsAsDeletedOnlyOnceEveryNodeHasAnswered) {
  for (uint32_t node_id = 1; node_id <= 6; ++node_id) {
    EXPECT_EQ(merge_volumes().size(), 1) << "node_id=" << node_id;
    add_answer(node_id);
  }
  EXPECT_EQ(merge_volumes().size(), 0);
}

}  // namespace
}  // namespace steadydisk
