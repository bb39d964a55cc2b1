// An attach or migration waits for its volume's groups, while a later request undoes it.

#include "sim/scenarios/restore_evidence_fixture.h"

namespace steadydisk::sim {
namespace {

class PendingGrantTest : public RestoreEvidenceFixture {
 protected:
  void set_nodes_paused(bool is_paused) {
    for (NodeHost* node : list_nodes()) {
      node->get_process().set_paused(is_paused);
    }
  }
  // Returns whether the first request has succeeded.
  bool run_during_stall(const std::string& first_text, const std::string& later_text) {
    proto::AdminRequest request;
    EXPECT_TRUE(google::protobuf::TextFormat::ParseFromString(first_text, &request));
    const auto is_successful = std::make_shared<std::optional<bool>>();
    set_nodes_paused(true);
    cluster.send_admin_request(request,
                               [is_successful](const auto& reply) { *is_successful = !!reply; });
    world.run_for(500ms);
    EXPECT_TRUE(execute_request(later_text));
    set_nodes_paused(false);
    EXPECT_TRUE(world.run_until([&] { return is_successful->has_value(); }, 60s));
    return is_successful->value_or(false);
  }
  proto::VolumeRecord get_record() { return list_records<proto::VolumeRecord>("volume").at(0); }
};

constexpr const char* kAttach = "attach_volumes { names: 'v' gateway: 'gateway1' }";
constexpr const char* kMigration = "migrate_volumes { names: 'v' gateway: 'gateway1' }";
constexpr const char* kFence = "fence_gateway { name: 'gateway1' }";

TEST_F(PendingGrantTest, DetachOrFenceCancelsAnAttach) {
  detach_volume("v");
  for (const char* text :
       {"detach_volumes { names: 'v' }", "detach_volumes { names: 'v' force: true }", kFence}) {
    EXPECT_FALSE(run_during_stall(kAttach, text)) << text;
    ASSERT_EQ(get_record().gateway(), "") << text;
  }
  EXPECT_TRUE(execute_request(kAttach));
}

TEST_F(PendingGrantTest, AbortOrFenceCancelsAMigration) {
  for (const char* text : {kFence, "migrate_volumes { names: 'v' action: ABORT }"}) {
    EXPECT_FALSE(run_during_stall(kMigration, text)) << text;
    ASSERT_EQ(get_record().standby_gateway(), "") << text;
  }
  EXPECT_TRUE(execute_request(kMigration));
}

TEST_F(PendingGrantTest, FenceOfAnotherGatewayCancelsNoAttach) {
  detach_volume("v");
  EXPECT_TRUE(run_during_stall(kAttach, "fence_gateway { name: 'gateway0' }"));
}

}  // namespace
}  // namespace steadydisk::sim
