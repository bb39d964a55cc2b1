#include "config/setting_table.h"

#include <gmock/gmock.h>
#include <unistd.h>

#include "posix/files.h"

namespace steadydisk {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

class SettingTableTest : public testing::Test {
 protected:
  SettingTableTest() {
    table.add_setting("name", name, "", Presence::kRequired);
    table.add_setting("directory", directory, "");
    table.add_setting("managers", managers, "");
    table.add_setting("capacity", capacity_bytes, "");
    table.add_setting("timeout", timeout, "");
    table.add_setting("slow_device", is_slow, "");
  }
  ~SettingTableTest() override { std::filesystem::remove(path); }

  // Returns the error message, or an empty string.
  std::string load_text(std::string_view text) {
    const Result<> result =
        replace_file(path, text).and_then([&] { return table.load_file(path); });
    return result ? "" : result.error().message;
  }

  const std::filesystem::path path =
      std::filesystem::path(testing::TempDir()) / fmt::format("settings-{}.toml", getpid());
  std::string name;
  std::filesystem::path directory;
  std::vector<std::string> managers;
  uint64_t capacity_bytes = 0;
  Duration timeout{};
  bool is_slow = false;
  SettingTable table;
};

TEST_F(SettingTableTest, LoadsAFileWithByteOrderMarkAndCrlf) {
  ASSERT_EQ(load_text("\xEF\xBB\xBFname = '007'\r\n# Comment\r\ndirectory = \"data\"\r\n"
                      "timeout = \"2s\"\r\nslow_device = true"),
            "");
  EXPECT_EQ(name, "007");
  EXPECT_EQ(directory, path.parent_path() / "data");
  EXPECT_EQ(timeout, 2s);
  EXPECT_TRUE(is_slow);
}

TEST_F(SettingTableTest, SizeIsAnIntegerOrAString) {
  ASSERT_EQ(load_text("capacity = 4_096"), "");
  EXPECT_EQ(capacity_bytes, 4096);
  ASSERT_EQ(load_text("capacity = \"1 mib\""), "");
  EXPECT_EQ(capacity_bytes, 1 << 20);
}

TEST_F(SettingTableTest, ListIsAStringOrAnArray) {
  ASSERT_EQ(load_text("managers = \"a:1\""), "");
  EXPECT_THAT(managers, ElementsAre("a:1"));
  ASSERT_EQ(load_text("managers = [\"a:1\", \"b:2\"]"), "");
  EXPECT_THAT(managers, ElementsAre("a:1", "b:2"));
  ASSERT_TRUE(table.set_value("managers", "c:3, d:4"));
  EXPECT_THAT(managers, ElementsAre("c:3", "d:4"));
}

TEST_F(SettingTableTest, ErrorNamesTheLineAndKey) {
  EXPECT_THAT(load_text("\nnmae = 'a'"), HasSubstr(":2: key \"nmae\": unknown key"));
  EXPECT_THAT(load_text("name = 7"), HasSubstr("expected a string, found the integer 7"));
  EXPECT_THAT(load_text("slow_device = 'no'"), HasSubstr("expected true or false"));
  EXPECT_THAT(load_text("capacity = -1"), HasSubstr("invalid size \"-1\""));
  EXPECT_THAT(load_text("managers = ['a:1', 2]"), HasSubstr("array of strings"));
  EXPECT_THAT(load_text("managers = []"), HasSubstr("empty"));
  EXPECT_THAT(load_text("directory = ''"), HasSubstr("empty"));
  EXPECT_THAT(load_text("name = 'a'\nname = 'b'"), HasSubstr(":2: not valid"));
}

TEST_F(SettingTableTest, RequiredKeyNeedsAValue) {
  EXPECT_THAT(table.check_required_keys().error().message, HasSubstr("--name"));
  ASSERT_TRUE(table.set_value("name", "a"));
  EXPECT_TRUE(table.check_required_keys());
}

}  // namespace
}  // namespace steadydisk
