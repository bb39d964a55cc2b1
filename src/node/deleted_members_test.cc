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

}  // namespace
}  // namespace steadydisk
