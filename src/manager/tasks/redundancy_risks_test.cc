#include "manager/tasks/redundancy_risks.h"

#include <gmock/gmock.h>

namespace steadydisk {
namespace {

std::vector<std::string> list_causes(const char* second_host, const std::string& address) {
  proto::ClusterStatus status;
  for (const char* host : {"a", second_host}) {
    proto::NodeInfo& node = *status.add_nodes();
    node.set_state("up");
    node.set_host(host);
    node.set_address(address + ":710" + std::to_string(status.nodes_size()));
  }
  add_risk_causes(status, 0);
  return {status.causes().begin(), status.causes().end()};
}

TEST(RedundancyRisksTest, TwoHostLabelsMayShareOnlyALoopbackAddress) {
  EXPECT_THAT(list_causes("b", "192.0.2.1"),
              testing::ElementsAre(testing::HasSubstr("share the address 192.0.2.1;")));
  EXPECT_THAT(list_causes("a", "192.0.2.1"), testing::IsEmpty());
  EXPECT_THAT(list_causes("b", "127.0.0.1"), testing::IsEmpty());
}

TEST(RedundancyRisksTest, NodesOfOneHostNeedOneRack) {
  proto::ClusterStatus status;
  for (const char* rack : {"r1", ""}) {
    proto::NodeInfo& node = *status.add_nodes();
    node.set_state("up");
    node.set_host("a");
    node.set_rack(rack);
  }
  add_risk_causes(status, 0);
  EXPECT_THAT(status.causes(), testing::ElementsAre(testing::HasSubstr("nodes one `rack`")));
}

// Each node is half full, and is its own host.
proto::ClusterStatus assess_space(
    const std::vector<std::pair<uint64_t, std::string>>& capacities_and_racks) {
  proto::ClusterStatus status;
  for (const auto& [capacity_bytes, rack] : capacities_and_racks) {
    proto::NodeInfo& node = *status.add_nodes();
    node.set_state("up");
    node.set_host(std::to_string(status.nodes_size()));
    node.set_rack(rack);
    node.mutable_statistics()->set_capacity_bytes(capacity_bytes);
    node.mutable_statistics()->set_used_bytes(capacity_bytes / 2);
  }
  add_risk_causes(status, 0);
  return status;
}

TEST(RedundancyRisksTest, WarnsWhileTheLargestHostOrRackCanStillBeRebuilt) {
  EXPECT_THAT(assess_space({{10, ""}, {10, ""}, {10, ""}, {10, ""}}).causes(), testing::IsEmpty());
  EXPECT_THAT(assess_space({{10, ""}, {24, ""}, {10, ""}, {10, ""}}).causes(),
              testing::ElementsAre(testing::HasSubstr("if host 2 fails, three copies need 90%")));
  const auto status = assess_space({{12, "a"}, {12, "a"}, {10, "b"}, {10, "b"}, {10, "c"}});
  EXPECT_THAT(status.causes(), testing::ElementsAre(testing::HasSubstr("if rack a fails")));
  EXPECT_DOUBLE_EQ(status.used_fraction_after_failure(), 0.9);
  EXPECT_EQ(assess_space({{10, ""}, {90, ""}, {10, ""}}).used_fraction_after_failure(), 0);
}

}  // namespace
}  // namespace steadydisk
