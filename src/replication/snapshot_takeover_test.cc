#include "replication/unreadable_copies_fixture.h"

namespace steadydisk {
namespace {

// Member 2 replaces primary 1 while a snapshot update is in progress. The parameters are the member
// with a slow device, which is also the only one to survive, and the takeover's delay in ms.
class SnapshotTakeoverTest : public UnreadableCopiesTest,
                             public testing::WithParamInterface<std::tuple<NodeId, int>> {};

TEST_P(SnapshotTakeoverTest, SoleSurvivorServesAnAcknowledgedSnapshot) {
  const auto [survivor_id, delay_ms] = GetParam();
  for (const NodeId id : list_member_ids()) {
    get_member(id).get_context().options.log_cache_bytes = 1 << 20;
  }
  // Two writes in sequence take less than the primary's timeout of 100 ms.
  get_member(survivor_id).get_disk().get_options().latency = {30ms, 30ms};
  const SnapshotUpdate update{.epoch = 1, .live_epochs = {{1, 2}}};
  const uint64_t request_id = send_operation(1, update);
  wait_for_reply(request_id, delay_ms * 1ms);
  const Term term = get_status(2).term;
  send_operation(2, Barrier{}, term);
  if (!wait_for_commit(request_id)) {
    ASSERT_EQ(get_reason(wait_for_reply(request_id)), Reason::kNotPrimary);
    ASSERT_TRUE(commit_operation(2, update, term));
  }
  lose_all_power();
  restart_members({survivor_id});
  EXPECT_TRUE(has_data(survivor_id, 0, 1, /*snapshot_epoch=*/1));
}

INSTANTIATE_TEST_SUITE_P(Delays, SnapshotTakeoverTest,
                         testing::Combine(testing::Values(1, 2, 3),
                                          testing::Values(0, 1, 10, 29, 31, 45, 59, 200)));

}  // namespace
}  // namespace steadydisk
