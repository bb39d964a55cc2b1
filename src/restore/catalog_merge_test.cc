#include "restore/catalog_merge.h"

#include <google/protobuf/text_format.h>
#include <gtest/gtest.h>

#include "base/check.h"
#include "catalog/record_checker.h"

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
    return merge_inventory(catalog_, inventory_, 0, 0).volumes;
  }
  // Adds a volume to the backup, and returns what the gateway reports of it if `is_attached`.
  proto::VolumeAssignment* add_volume(uint64_t id, const std::string& fields, bool is_attached) {
    catalog_.volumes.push_back(parse_message<proto::VolumeRecord>(
        fmt::format("id: {} size_bytes: 4096 is_ready: true grant: 1 {}", id, fields)));
    if (!is_attached) {
      return nullptr;
    }
    proto::VolumeAssignment& assignment = *inventory_.gateways["gateway"].add_volumes();
    assignment.set_volume_id(id);
    assignment.set_grant(2);
    assignment.set_consistency_group_id(catalog_.volumes.back().consistency_group_id());
    return &assignment;
  }
  uint64_t merge_next_id() const {
    return merge_inventory(catalog_, inventory_, 0, 0).cluster->next_id();
  }
  std::map<std::string, std::string> merge_group_names() const {
    std::map<std::string, std::string> names;
    for (const proto::VolumeRecord& volume : merge_volumes()) {
      names[volume.name()] = volume.consistency_group();
    }
    return names;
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

TEST_F(CatalogMergeTest, ConsistencyGroupKeepsItsNameAndItsLimit) {
  for (uint64_t id = 30; id < 30 + kMaxConsistencyGroupSize; ++id) {
    add_volume(id, fmt::format("name: 'v{}' consistency_group: 'g' consistency_group_id: 30", id),
               /*is_attached=*/id != 40);
  }
  add_volume(11, "name: 'joined' consistency_group_id: 11", true)->set_consistency_group_id(30);
  for (const auto& [name, group] : merge_group_names()) {
    EXPECT_EQ(group, name == "v" || name == "v40" ? "" : "g") << name;
  }
}

TEST_F(CatalogMergeTest, VolumeThatHasLeftItsConsistencyGroupIsInNone) {
  add_volume(30, "name: 'stayed' consistency_group: 'g' consistency_group_id: 30", true);
  add_volume(31, "name: 'left' consistency_group: 'g' consistency_group_id: 30", true)
      ->set_consistency_group_id(101);
  EXPECT_EQ(merge_group_names().at("stayed"), "g");
  EXPECT_EQ(merge_group_names().at("left"), "");
}

TEST_F(CatalogMergeTest, NextIdExceedsTheIdsThatOnlyAGatewayReports) {
  add_volume(30, "name: 'exported'", true)
      ->MergeFrom(parse_message<proto::VolumeAssignment>(
          "size_bytes: 4096 groups { group_id: 9000000000000 "
          "members { id: 9000000000001 node_id: 1 } }"));
  EXPECT_GT(merge_next_id(), 9000000000001);
}

TEST_F(CatalogMergeTest, GroupThatAnotherRestoreHasPlacedAgainIsAdopted) {
  for (uint32_t node_id = 1; node_id <= 6; ++node_id) {
    add_answer(node_id,
               node_id <= 3
                   ? ""
                   : fmt::format("replicas {{ group_id: 200 member_id: {} generation: 1 "
                                 "voters {{ id: 204 node_id: 4 }} voters {{ id: 205 node_id: 5 }} "
                                 "label {{ volume_id: 10 volume_size_bytes: 4096 }} }}",
                                 200 + node_id));
  }
  ASSERT_EQ(merge_volumes().size(), 1);
  EXPECT_FALSE(merge_volumes().front().has_incomplete_merge());
}

TEST_F(CatalogMergeTest, RecoveredNameDisplacesNoOtherName) {
  add_volume(30, "name: 'reused' consistency_group_id: 30", false);
  add_volume(31, "name: 'reused' consistency_group_id: 31", false);
  add_volume(32, "name: 'recovered-30' consistency_group_id: 32", false);
  EXPECT_EQ(merge_volumes().at(1).name(), "recovered-30-2");
  EXPECT_EQ(merge_volumes().at(3).name(), "recovered-30");
}

}  // namespace
}  // namespace steadydisk
