#include "replication/group_fixture.h"

namespace steadydisk {
namespace {

using InvariantTest = GroupFixture;
using InvariantDeathTest = GroupFixture;

TEST_F(InvariantTest, PeerInputWithAnImpossibleTermIsRefused) {
  const PeerHeader header{TestMember::kGroupId, 2, {1, 1}};
  for (const Term term : {watermark.term - 1, watermark.term + 1}) {
    get_member(2).deliver_message(
        1, AppendRequest{.header = header,
                         .term = watermark.term,
                         .previous = watermark,
                         .entry = LogEntry{{term, watermark.index + 1}, Barrier{}}});
  }
  GroupState state = get_member(1).get_stored().get_applied_state();
  state.apply_entry({{watermark.term + 1, watermark.index + 1}, Barrier{}});
  get_member(2).deliver_message(1, InstallRequest{header, watermark.term, 0, state});
  world.run_for(1s);
  EXPECT_TRUE(get_member(2).get_stored().get_log_tail().empty());
  EXPECT_EQ(get_member(2).get_stored().get_applied_state().head.position, watermark);
  isolated_ids = {3};
  EXPECT_TRUE(write_block(1, 0, 1));
}

TEST_F(InvariantDeathTest, LoweredPromiseAborts) {
  get_member(2).get_stored().set_metadata({});
  EXPECT_DEATH(read_block(2, 0), "promised_term=0");
}

}  // namespace
}  // namespace steadydisk
