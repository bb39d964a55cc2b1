#include "tls/revocation_list.h"

#include <gmock/gmock.h>

namespace steadydisk::tls {
namespace {

TEST(RevocationListTest, AcceptsTheUsualSpellings) {
  for (const char* text :
       {"0A1B2C", "a1b2c", "0xa1b2c", "serial=0A1B2C\n", "00:0a:1b:2c",
        "  Serial Number:\n    0a:1b:2c\n", "Serial Number: 662316 (0xa1b2c)", "\ufeff0A1B2C\r\n",
        "# comment\r0A1B2C# comment\r", "0A1B2C admin:alice\n\n", "0A1B2C\t20270109 lost laptop"}) {
    const auto serial_numbers = parse_revocations(text, "tls");
    ASSERT_TRUE(serial_numbers) << text;
    EXPECT_THAT(*serial_numbers, testing::ElementsAre("0A1B2C")) << text;
  }
}

TEST(RevocationListTest, ErrorNamesTheLine) {
  const std::string utf16_line{'\xff', '\xfe', '0', 0, 'A', 0};
  for (const std::string& line : std::vector<std::string>{
           "admin:alice", "0A1B2C,3D4E5F", "0A1B2C 3D4E5F", "0a 1b 2c", "\"0A1B2C\"", "OA1B2C",
           "1 0A1B2C3D4E5F6071", "-----BEGIN X509 CRL-----", utf16_line}) {
    const auto serial_numbers = parse_revocations("# comment\n" + line, "tls");
    ASSERT_FALSE(serial_numbers) << line;
    EXPECT_THAT(serial_numbers.error().message, testing::HasSubstr("tls/revoked.txt:2:"));
  }
}

}  // namespace
}  // namespace steadydisk::tls
