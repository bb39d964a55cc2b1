#include "control/export_marks.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

namespace steadydisk {
namespace {

bool mark_export(proto::ExportMarks& marks, const NamedExport& target) {
  return add_export_mark(marks, {&target, 1});
}

TEST(ExportMarksTest, TokensNeverChange) {
  EXPECT_EQ(append_export_token("v", compute_attachment_token({1, 2}, 3)), "v:4e3e099ed1b57f49");
  EXPECT_EQ(append_export_token("v@s", compute_snapshot_token({1, 2}, 3)), "v@s:e3dc0f2788abe4bd");
}

TEST(ExportMarksTest, RefusedExportNeedsNoMark) {
  proto::ExportMarks marks;
  EXPECT_TRUE(mark_export(marks, {"v", 1}));
  EXPECT_FALSE(mark_export(marks, {"v", 2}));
  EXPECT_EQ(marks.marks_size(), 1);
}

TEST(ExportMarksTest, SnapshotMarksOverflowOnlyIntoTheirVolumesSnapshots) {
  proto::ExportMarks marks;
  for (uint64_t index = 1; index <= 2000; ++index) {
    mark_export(marks, {fmt::format("v@{}", index), index});
    compact_export_marks(marks);
    if (index == 1000) {
      EXPECT_FALSE(is_plain_name_allowed(marks, {"v@1", 9999}));
      EXPECT_TRUE(is_plain_name_allowed(marks, {"v@new", 9999}));
    }
  }
  EXPECT_LT(marks.ByteSizeLong(), 20'000U);
  EXPECT_FALSE(is_plain_name_allowed(marks, {"v@1", 9999}));
  EXPECT_TRUE(is_plain_name_allowed(marks, {"v", 9999}));
  EXPECT_TRUE(is_plain_name_allowed(marks, {"w@1", 9999}));
  clear_export_marks(marks, "v");
  EXPECT_EQ(marks.marks_size(), 0);
}

TEST(ExportMarksTest, ReductionKeepsEveryMarkedNameRefused) {
  proto::ExportMarks marks;
  mark_export(marks, {"large", 1});
  mark_export(marks, {"small@1", 1});
  std::vector<NamedExport> exports;
  for (uint64_t index = 1; index <= 20'000; ++index) {
    exports.push_back({fmt::format("large@{}", index), index});
  }
  add_export_mark(marks, exports);
  ASSERT_TRUE(exceeds_mark_limit(marks));
  reduce_export_marks(marks);
  EXPECT_FALSE(exceeds_mark_limit(marks));
  for (const char* name : {"large", "large@1", "large@20000", "small@1"}) {
    EXPECT_FALSE(is_plain_name_allowed(marks, {name, 99'999})) << name;
  }
  EXPECT_TRUE(is_plain_name_allowed(marks, {"small@2", 99'999}));
  EXPECT_TRUE(is_plain_name_allowed(marks, {"other", 99'999}));
  // A gateway reports a mark with an id and without tokens as clean.
  for (const proto::ExportMark& mark : marks.marks()) {
    EXPECT_EQ(mark.id() == 0, mark.tokens().empty());
  }
}

TEST(ExportMarksTest, FallbackKeepsOnlyAllowedAndConfirmedNames) {
  proto::ExportMarks marks;
  mark_export(marks, {"refused", 1});
  const std::vector<NamedExport> exports = {{"refused", 2}, {"allowed", 3}};
  mark_all_names(marks, exports);
  EXPECT_FALSE(is_plain_name_allowed(marks, exports[0]));
  EXPECT_TRUE(is_plain_name_allowed(marks, exports[1]));
  EXPECT_FALSE(is_plain_name_allowed(marks, {"allowed", 4}));
  clear_export_marks(marks, "refused");
  EXPECT_TRUE(is_plain_name_allowed(marks, exports[0]));
  EXPECT_TRUE(is_plain_name_allowed(marks, {"refused@s", 5}));
  EXPECT_FALSE(is_plain_name_allowed(marks, {"other", 6}));
}

TEST(ExportMarksTest, ConfirmationKeepsTheCompactedMarksOfOtherNames) {
  proto::ExportMarks marks;
  for (uint64_t index = 1; !compact_export_marks(marks); ++index) {
    mark_export(marks, {fmt::format("v@{}", index), index});
  }
  clear_export_marks(marks, "w");
  clear_export_marks(marks, "v@2");
  EXPECT_FALSE(is_plain_name_allowed(marks, {"v@1", 9999}));
  EXPECT_TRUE(is_plain_name_allowed(marks, {"v@2", 9999}));
}

}  // namespace
}  // namespace steadydisk
