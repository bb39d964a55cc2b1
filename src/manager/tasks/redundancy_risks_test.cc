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

}  // namespace
}  // namespace steadydisk
