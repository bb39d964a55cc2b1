#include "manager/tasks/request_ledger.h"

#include <gmock/gmock.h>

#include "manager/manager_fixture.h"

namespace steadydisk {
namespace {

using RequestLedgerTest = ManagerTest;

TEST_F(RequestLedgerTest, RepetitionSucceedsAfterACrashAtAnyPoint) {
  start_cluster(3);
  for (Duration delay = 100us; delay < 100ms; delay = delay * 3 / 2) {
    for (const char* body : {"create_volumes { names: 'v' size_bytes: 4096 }",
                             "create_snapshots { names { volume: 'v' snapshot: 's' } }",
                             "delete_snapshots { names { volume: 'v' snapshot: 's' } }",
                             "delete_volumes { names: 'v' }"}) {
      const std::string request =
          fmt::format("retry_key: '{}' {}", world_.get_random("test").draw_bits(), body);
      start_request(request);
      world_.run_for(delay);
      restart_manager();
      request_.Clear();
      world_.run_for(1s);
      ASSERT_EQ(get_failure(request), "") << request << " delay_us=" << delay / 1us;
    }
    EXPECT_EQ(get_status().volume_count(), 0);
  }
}

TEST_F(RequestLedgerTest, ForgetsARequestAfterTheRetention) {
  start_cluster(3);
  const std::string creation = "retry_key: 'a' create_volumes { names: 'v' size_bytes: 4096 }";
  ASSERT_EQ(get_failure(creation), "");
  manager_process_.shift_wall_clock(RequestLedger::kRetention - 1min);
  run_request("retry_key: 'b' delete_volumes { names: 'missing' }");
  EXPECT_EQ(get_failure(creation), "");

  manager_process_.shift_wall_clock(2min);
  run_request("retry_key: 'c' delete_volumes { names: 'missing' }");
  restart_manager();
  EXPECT_THAT(get_failure(creation), testing::HasSubstr("already exists"));
}

}  // namespace
}  // namespace steadydisk
