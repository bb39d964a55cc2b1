#include "node/deleted_members.h"

#include <gtest/gtest.h>

namespace steadydisk {
namespace {

TEST(DeletedMembersTest, RemembersEveryDeletionInBoundedMemory) {
  constexpr MemberId kLastId = 6 * DeletedMembers::kMaxCount;
  DeletedMembers members;
  for (MemberId id = 2; id <= kLastId; id += 2) {
    members.add_member(id);
  }
  members.add_member(1);
  EXPECT_EQ(members.size(), DeletedMembers::kMaxCount);
  for (MemberId id = 2; id <= kLastId; id += 2) {
    ASSERT_TRUE(members.contains_member(id)) << id;
  }
  EXPECT_FALSE(members.contains_member(kLastId - 2 * DeletedMembers::kMaxCount + 1));
  EXPECT_FALSE(members.contains_member(kLastId + 1));
}

// After a restore, the leader can continue below the ids that a lost leadership has issued.
TEST(DeletedMembersTest, DeletionsOfALostLeadershipBlockNoLowerNewId) {
  constexpr MemberId kFirstLostId = MemberId{1} << 40;
  constexpr MemberId kNewId = kFirstLostId / 2;
  DeletedMembers members;
  for (MemberId id = kFirstLostId; id < kFirstLostId + DeletedMembers::kMaxCount; ++id) {
    members.add_member(id);
  }
  ASSERT_FALSE(members.contains_member(kNewId));
  members.add_member(kFirstLostId + DeletedMembers::kMaxCount);
  EXPECT_FALSE(members.contains_member(kNewId));
  members.add_member(kNewId + 1);
  members.add_member(kNewId + 3);
  EXPECT_FALSE(members.contains_member(kNewId + 2));
  EXPECT_TRUE(members.contains_member(kNewId + 1));
  EXPECT_TRUE(members.contains_member(kFirstLostId));
}

}  // namespace
}  // namespace steadydisk
