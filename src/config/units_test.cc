#include "config/units.h"

#include <gmock/gmock.h>

namespace steadydisk {
namespace {

using testing::HasSubstr;

TEST(ParseSizeTest, EveryUnitIsBinary) {
  for (const char* text :
       {"1073741824", "1G", "1g", "1GiB", "1 gib", "1GB", "1Gi", " 1024 M ", "1.0G"}) {
    EXPECT_EQ(parse_size(text).value_or(0), 1 << 30) << text;
  }
  EXPECT_EQ(parse_size("1.5G").value_or(0), 3 << 29);
  EXPECT_EQ(parse_size("512B").value_or(0), 512);
  EXPECT_EQ(parse_size("9223372036854775807").value_or(0), INT64_MAX);
}

TEST(ParseByteRateTest, AcceptsASuffixAndRefusesBits) {
  for (const char* text : {"200MiB", "200MB/s", " 200 MiB/s ", "200mb"}) {
    EXPECT_EQ(parse_byte_rate(text).value_or(0), 200 << 20) << text;
  }
  for (const char* text : {"1Gb", "1Gb/s", "1Gb /s", "100Mib", "1Gbit/s", "100Mbps", "/s", ""}) {
    EXPECT_FALSE(parse_byte_rate(text)) << text;
  }
}

TEST(ParseSizeTest, InexactFractionIsRoundedUpToABlock) {
  EXPECT_EQ(parse_size("3.84TB").value_or(0), uint64_t{1'030'792'152} * 4096);
  EXPECT_EQ(parse_size("0.1M").value_or(0), 26 * 4096);
  EXPECT_FALSE(parse_size("7.9999999999999999999E"));
}

TEST(ParseSizeTest, ErrorNamesTheText) {
  for (const char* text :
       {"", "G", ".", "-1G", "+1G", "1X", "1Gb/s", "1,5G", "1.2.3G", "1e3", "0x10", "1 000", "0.1K",
        "8E", "9223372036854775808", "18446744073709551617", "295147905179352825857E",
        "340282366920938463463374607431768211457"}) {
    const Result<uint64_t> result = parse_size(text);
    ASSERT_FALSE(result) << text;
    EXPECT_THAT(result.error().message, HasSubstr(fmt::format("\"{}\"", text)));
  }
}

TEST(ParseCountTest, UnitsAreDecimal) {
  EXPECT_EQ(parse_count("0").value_or(1), 0);
  EXPECT_EQ(parse_count("5k").value_or(0), 5000);
  EXPECT_EQ(parse_count("1.1 M").value_or(0), 1'100'000);
  for (const char* text : {"", "k", "-1", "1.5", "5KiB", "1e3", "5,000", "99999999999999999999"}) {
    EXPECT_FALSE(parse_count(text)) << text;
  }
}

TEST(DecimalPointTest, PeriodThatMaySeparateThousandsIsRefused) {
  for (const char* text : {"5.000", " 120.000 ", "1.500k", "1.000 M", "1.000.000"}) {
    for (const Result<uint64_t>& result : {parse_count(text), parse_size(text)}) {
      ASSERT_FALSE(result) << text;
      EXPECT_THAT(result.error().message, HasSubstr(fmt::format("ambiguous number \"{}\"", text)));
    }
  }
  EXPECT_FALSE(parse_duration("3.600s"));
  EXPECT_FALSE(parse_optional_duration("1h 1.500ms"));
  EXPECT_EQ(parse_size("1.125G").value_or(0), 9 << 27);
  EXPECT_EQ(parse_size("1.50G").value_or(0), 3 << 29);
  EXPECT_EQ(parse_duration("0.500s").value_or(0s), 500ms);
}

TEST(FormatSizeTest, UsesTheLargestUnit) {
  EXPECT_EQ(format_size(0), "0 B");
  EXPECT_EQ(format_size(1023), "1023 B");
  EXPECT_EQ(format_size(3 << 29), "1.5 GiB");
  EXPECT_EQ(format_size(UINT64_MAX), "16 EiB");
}

TEST(ParseDurationTest, OptionalDurationAcceptsZero) {
  EXPECT_EQ(parse_optional_duration("0s").value(), std::nullopt);
  EXPECT_EQ(parse_optional_duration("50us").value(), 50us);
  EXPECT_FALSE(parse_optional_duration("-1s"));
}

TEST(ParseDurationTest, RequiresAPositiveValueWithAUnit) {
  EXPECT_EQ(parse_duration("600ms").value_or(0s), 600ms);
  EXPECT_EQ(parse_duration("1h 30m").value_or(0s), 90min);
  EXPECT_EQ(parse_duration("7d").value_or(0s), 168h);
  EXPECT_EQ(parse_duration("1w").value_or(0s), 168h);
  EXPECT_EQ(parse_duration("1d12h").value_or(0s), 36h);
  EXPECT_EQ(parse_duration("2 Hours 15 min").value_or(0s), 135min);
  for (const char* text :
       {"", "5", "0", "0s", "-1s", "inf", "d", "nand", "9999d", "soon", "1 5s", "1month"}) {
    EXPECT_FALSE(parse_duration(text)) << text;
  }
}

}  // namespace
}  // namespace steadydisk
