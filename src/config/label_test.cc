#include "config/label.h"

#include <gmock/gmock.h>

namespace steadydisk {
namespace {

TEST(LabelTest, SurroundingWhitespaceIsRemoved) {
  std::string label = " Zürich 1\t\r\n";
  EXPECT_TRUE(normalize_label("rack", label));
  EXPECT_EQ(label, "Zürich 1");
}

TEST(LabelTest, InvisibleCharacterIsRefused) {
  for (std::string label : {" ", "a\tb", "a\u00a0", "a\u200b", "\ufeffa"}) {
    const Result<> result = normalize_label("host", label);
    ASSERT_FALSE(result) << label;
    EXPECT_THAT(result.error().message, testing::HasSubstr("host="));
  }
}

}  // namespace
}  // namespace steadydisk
