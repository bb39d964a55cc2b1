#include "sim/cluster/replica_checker.h"

#include <gmock/gmock.h>

#include <utility>

namespace steadydisk::sim {
namespace {

using testing::HasSubstr;
using testing::Optional;

class ReplicaCheckerTest : public testing::Test {
 protected:
  ReplicaCheckerTest() {
    const Membership membership{.generation = 1, .voters = {{1, 1}, {2, 2}, {3, 3}}};
    for (const Member& member : membership.voters) {
      replicas.push_back({.group_id = 1,
                          .member_id = member.id,
                          .state = GroupState::make_initial(membership, 0),
                          .versions = {{.blocks = {0, 1}, .index = 5}}});
    }
  }

  std::vector<ReplicaSummary> replicas;
};

TEST_F(ReplicaCheckerTest, AcceptsEqualReplicas) {
  EXPECT_EQ(compare_replicas(replicas), std::nullopt);
}

TEST_F(ReplicaCheckerTest, RejectsADifferentVersion) {
  replicas[2].versions[0].index = 4;
  EXPECT_THAT(compare_replicas(replicas), Optional(HasSubstr("differs")));
}

TEST_F(ReplicaCheckerTest, AcceptsOnlyAnExtraVersionThatTheDoubtOfALostWriteNames) {
  const BlockVersion previous{.blocks = {7, 1}, .index = 1};
  replicas[2].versions.push_back(previous);
  replicas[2].state.head.doubtful_writes.push_back(
      {.position = {1, 2}, .blocks = previous.blocks, .doubt = {.previous_indexes = {1}}});
  EXPECT_THAT(compare_replicas(replicas), Optional(HasSubstr("differs")));
  for (ReplicaSummary& replica : replicas) {
    replica.lost_versions = {{.blocks = previous.blocks, .index = 2}};
  }
  EXPECT_EQ(compare_replicas(replicas), std::nullopt);
  for (ReplicaSummary& replica : replicas) {
    replica.state.snapshots = {{.index = previous.index}};
  }
  EXPECT_THAT(compare_replicas(replicas), Optional(HasSubstr("differs")));
}

TEST_F(ReplicaCheckerTest, DoubtOfALostWriteExcusesNoVersionThatAReadCanReturn) {
  for (ReplicaSummary& replica : replicas) {
    replica.lost_versions = {{.blocks = {7, 1}, .index = 3}};
  }
  replicas[2].state.head.doubtful_writes.push_back(
      {.position = {1, 3}, .blocks = {7, 1}, .doubt = {.previous_indexes = {1}}});
  const auto compare_with_extra_version = [&](BlockNumber block, LogIndex index) {
    std::vector<ReplicaSummary> changed_replicas = replicas;
    changed_replicas[2].versions.push_back({.blocks = {block, 1}, .index = index});
    return compare_replicas(changed_replicas);
  };
  EXPECT_EQ(compare_with_extra_version(7, 1), std::nullopt);
  EXPECT_THAT(compare_with_extra_version(7, 2), Optional(HasSubstr("differs")));
  // It is the current version of block 8.
  EXPECT_THAT(compare_with_extra_version(8, 1), Optional(HasSubstr("differs")));
  // The write with index 5 has replaced it in block 0, but only after this snapshot.
  EXPECT_EQ(compare_with_extra_version(0, 1), std::nullopt);
  for (ReplicaSummary& replica : replicas) {
    replica.state.snapshots = {{.index = 4}};
  }
  EXPECT_THAT(compare_with_extra_version(0, 1), Optional(HasSubstr("differs")));
}

// The write with index 1 has blocks 7 and 8. Every member's doubt of block 8 names it, and one
// member's doubt of block 7.
TEST_F(ReplicaCheckerTest, ComparesAVersionThatAnotherDoubtRetainsOnEveryMember) {
  for (ReplicaSummary& replica : replicas) {
    replica.lost_versions = {{.blocks = {7, 1}, .index = 2}, {.blocks = {8, 1}, .index = 3}};
    replica.versions.push_back({.blocks = {8, 1}, .index = 1});
    replica.state.head.doubtful_writes.push_back(
        {.position = {1, 3}, .blocks = {8, 1}, .doubt = {.previous_indexes = {1}}});
  }
  replicas[2].versions.push_back({.blocks = {7, 1}, .index = 1});
  replicas[2].state.head.doubtful_writes.push_back(
      {.position = {1, 2}, .blocks = {7, 1}, .doubt = {.previous_indexes = {1}}});
  EXPECT_EQ(compare_replicas(replicas), std::nullopt);
  replicas[1].versions.back().checksum += 1;
  EXPECT_THAT(compare_replicas(replicas), Optional(HasSubstr("differs")));
}

TEST_F(ReplicaCheckerTest, RejectsABlockThatIsLostOnOnlyOneMember) {
  replicas[2].lost_versions = std::exchange(replicas[2].versions, {});
  EXPECT_THAT(compare_replicas(replicas), Optional(HasSubstr("differs")));
}

TEST_F(ReplicaCheckerTest, RejectsAnUnrepairedVersion) {
  replicas[1].corrupt_version_count = 1;
  EXPECT_THAT(compare_replicas(replicas), Optional(HasSubstr("corrupt_version_count=1")));
}

TEST_F(ReplicaCheckerTest, RejectsAMissingOrLeakedReplica) {
  replicas[2].member_id = 4;
  EXPECT_THAT(compare_replicas(replicas), Optional(HasSubstr("not a voter")));
  replicas.pop_back();
  EXPECT_THAT(compare_replicas(replicas), Optional(HasSubstr("replica_count=2")));
}

TEST_F(ReplicaCheckerTest, AcceptsOnlyTheNamedSpareWhenItIsIntactAndEmpty) {
  const SpareSummary spare{.node = "fourth", .group_id = 1, .member_id = 4};
  EXPECT_THAT(compare_spares({spare}, replicas), Optional(HasSubstr("is_named=false")));
  replicas[0].state.head.membership.spare = {4, 4};
  EXPECT_EQ(compare_spares({spare}, replicas), std::nullopt);
  EXPECT_THAT(compare_spares({}, replicas), Optional(HasSubstr("no other node has")));
  EXPECT_THAT(compare_spares({{.member_id = 4}}, replicas),
              Optional(HasSubstr("no other node has")));
  EXPECT_THAT(compare_spares({{.member_id = 4, .entry_count = 1}}, replicas),
              Optional(HasSubstr("entry_count=1")));
  EXPECT_THAT(compare_spares({{.member_id = 4, .is_intact = false}}, replicas),
              Optional(HasSubstr("is_intact=false")));
}

}  // namespace
}  // namespace steadydisk::sim
