#include <algorithm>

#include "sim/scenarios/restore_evidence_fixture.h"
#include "simio/expected_failure.h"

namespace steadydisk::sim {
namespace {

class FirstRegistrationTest : public RestoreEvidenceFixture {
 protected:
  void SetUp() override {}
};

TEST_F(FirstRegistrationTest, GatewayThatRestartsBeforeItsFirstReplyRefusesNoPlainName) {
  GatewayHost& gateway = get_gateway(1);
  ASSERT_TRUE(world.run_until([&] {
    return std::ranges::count(list_records<proto::GatewayRecord>("gateway"), gateway.get_name(),
                              &proto::GatewayRecord::name) > 0;
  }));
  for (Host* host : std::vector<Host*>{&gateway, cluster.get_managers().front().get()}) {
    host->crash(CrashKind::kKill);
    host->start();
  }
  world.run_for(10s);
  ASSERT_TRUE(execute_request("create_volumes { names: 'v' size_bytes: 4194304 }"));
  const auto reply = execute_request("attach_volumes { names: 'v' gateway: 'gateway1' }");
  ASSERT_TRUE(reply);
  run_expected_failure([&] { EXPECT_FALSE(reply->exports(0).is_plain_name_refused()); });
}

}  // namespace
}  // namespace steadydisk::sim
