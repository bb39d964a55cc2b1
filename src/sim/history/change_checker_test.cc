#include "sim/history/change_checker.h"

#include <gmock/gmock.h>

namespace steadydisk::sim {
namespace {

using testing::HasSubstr;
using testing::Optional;

// Block 0 is written between the snapshots, and block 1 during the second one.
class ChangeCheckerTest : public testing::Test {
 protected:
  ChangeCheckerTest() {
    history.writes.push_back({{0, 1}, 300, 310});
    history.writes.push_back({{8, 9}, 410, 420});
    history.snapshots = {{"a", 100, 200}, {"b", 400, 500}};
  }
  Violation check_answer(const IntervalSet& changed_sectors) {
    history.changes = {{0, 1, {0, 24}, changed_sectors, changed_sectors}};
    return check_changes(history);
  }

  History history;
};

TEST_F(ChangeCheckerTest, RejectsOmittedAndInventedBlocks) {
  EXPECT_EQ(check_answer({{0, 8}}), std::nullopt);
  EXPECT_EQ(check_answer({{0, 16}}), std::nullopt);
  EXPECT_THAT(check_answer({{8, 16}}), Optional(HasSubstr("omits")));
  EXPECT_THAT(check_answer({{0, 24}}), Optional(HasSubstr("unwritten")));
}

TEST_F(ChangeCheckerTest, AcceptsAnEarlierWriteOnlyIfItsResendArrivedAfterTheBase) {
  history.writes.push_back({.sectors = {16, 24}, .issued = 10, .acknowledged = 20, .resent = 90});
  EXPECT_THAT(check_answer({{0, 24}}), Optional(HasSubstr("unwritten")));
  history.writes.back().resent = 250;
  EXPECT_EQ(check_answer({{0, 24}}), std::nullopt);
}

TEST_F(ChangeCheckerTest, RejectsAnOmittedTrimOnlyIfItReplacedData) {
  history.writes.push_back({{16, 24}, 320, 330, /*is_zeroes=*/true});
  EXPECT_EQ(check_answer({{0, 8}}), std::nullopt);
  history.writes.push_back({{17, 19}, 10, 20});
  history.writes.push_back({{17, 18}, 30, 40, /*is_zeroes=*/true});
  EXPECT_THAT(check_answer({{0, 8}}), Optional(HasSubstr("omits zeroes")));
  history.writes.back().sectors = {17, 19};
  EXPECT_EQ(check_answer({{0, 8}}), std::nullopt);
}

TEST_F(ChangeCheckerTest, RejectsAnOmittedWriteThatWasTrimmed) {
  history.writes.push_back({{0, 8}, 320, 330, /*is_zeroes=*/true});
  EXPECT_THAT(check_answer({}), Optional(HasSubstr("omits")));
  history.writes.push_back({{0, 1}, 10, 20});
  EXPECT_THAT(check_answer({}), Optional(HasSubstr("omits")));
}

TEST_F(ChangeCheckerTest, AcceptsAnUnwrittenHoleOnlyAfterATrim) {
  history.changes = {{0, 1, {0, 24}, {{0, 24}}, {{0, 8}}}};
  EXPECT_THAT(check_changes(history), Optional(HasSubstr("unwritten")));
  history.writes.push_back({{32, 40}, 320, 330, /*is_zeroes=*/true});
  EXPECT_EQ(check_changes(history), std::nullopt);
  EXPECT_THAT(check_answer({{0, 24}}), Optional(HasSubstr("unwritten")));
}

TEST_F(ChangeCheckerTest, RejectsAHoleOverUnchangedDataAfterAnUnrelatedTrim) {
  history.writes.push_back({{800, 808}, 320, 330, /*is_zeroes=*/true});
  history.changes = {{0, 1, {0, 24}, {{0, 8}, {16, 24}}, {{0, 8}}}};
  EXPECT_EQ(check_changes(history), std::nullopt);
  history.writes.push_back({{16, 24}, 10, 20});
  EXPECT_THAT(check_changes(history), Optional(HasSubstr("unwritten")));
}

TEST_F(ChangeCheckerTest, RejectsAnAnswerThatContradictsTheContents) {
  history.snapshots[0].reads = {{8, 900, 901, {kZeroValue}}};
  history.snapshots[1].reads = {{8, 900, 901, {2}}};
  EXPECT_THAT(check_answer({{0, 8}}), Optional(HasSubstr("different contents")));
  EXPECT_EQ(check_answer({{0, 16}}), std::nullopt);
  history.changes[0].data_sectors = {{0, 8}};
  EXPECT_THAT(check_changes(history), Optional(HasSubstr("hole")));
}

TEST_F(ChangeCheckerTest, RejectsAnswersThatDisagree) {
  history.changes = {{0, 1, {0, 24}, {{0, 8}}}, {0, 1, {0, 24}, {{0, 16}}}};
  EXPECT_THAT(check_changes(history), Optional(HasSubstr("earlier answer")));
  history.inherited_sectors = {{0, 24}};
  EXPECT_EQ(check_changes(history), std::nullopt);
  history.changes[1].data_sectors = {{8, 16}};
  EXPECT_THAT(check_changes(history), Optional(HasSubstr("earlier answer")));
}

}  // namespace
}  // namespace steadydisk::sim
