#include "backup/stream_format.h"

#include <gmock/gmock.h>

#include "backup/memory_stream.h"
#include "backup/stream_import.h"

namespace steadydisk::backup {
namespace {

using testing::HasSubstr;

const StreamHeader kHeader{1 << 20, "disk", "tuesday", "id2", "monday", "id1", 1700000000, "cut"};

std::string encode_stream(const std::vector<Interval>& ranges,
                          const StreamHeader& header = kHeader) {
  return write_to_string([&](std::FILE* file) {
    StreamWriter writer(file);
    EXPECT_TRUE(writer.write_header(header));
    for (const Interval& bytes : ranges) {
      const uint64_t size = bytes.end - bytes.begin;
      EXPECT_TRUE(
          writer.write_record({bytes, size == 512 ? Buffer::allocate_zeroed(size) : Buffer()}));
    }
    EXPECT_TRUE(writer.write_end());
  });
}

Result<StreamSummary> verify_bytes(std::string bytes) {
  return verify_stream(open_string(bytes).get(), [](auto&&...) {});
}

std::string get_failure(const std::string& bytes) {
  const Result<StreamSummary> result = verify_bytes(bytes);
  return result ? "" : result.error().message;
}

TEST(StreamFormatTest, RoundTrip) {
  const StreamSummary summary = verify_bytes(encode_stream({{0, 512}, {4096, 1 << 20}})).value();
  EXPECT_EQ(summary.header, kHeader);
  EXPECT_EQ(summary.end.data_bytes, 512);
  EXPECT_EQ(summary.end.zero_bytes, (1 << 20) - 4096);
}

TEST(StreamFormatTest, HeaderHoldsAKeyThatAnRsaKeyHasWrapped) {
  StreamHeader header = kHeader;
  header.layout.key_check_value = 1;
  header.wrapped_key = "vault:v1:" + std::string(684, 'A');
  EXPECT_EQ(get_failure(encode_stream({}, header)), "");
  header.wrapped_key.assign(4097, 'A');
  EXPECT_THAT(get_failure(encode_stream({}, header)), HasSubstr("not a valid header"));
}

TEST(StreamFormatTest, HeaderWithoutATimeHasVersion1) {
  constexpr size_t kVersionOffset = 8;
  const StreamHeader header{1 << 20, "disk", "monday", "id1"};
  const std::string stream = encode_stream({}, header);
  EXPECT_EQ(stream[kVersionOffset], 1);
  EXPECT_EQ(verify_bytes(stream).value().header, header);
  EXPECT_EQ(encode_stream({})[kVersionOffset], 2);
}

TEST(StreamFormatTest, EveryFlippedBitAndEveryTruncationIsRefused) {
  const std::string stream = encode_stream({{0, 512}, {512, 8192}, {8192, 8704}});
  for (size_t size = 0; size < stream.size(); ++size) {
    EXPECT_THAT(get_failure(stream.substr(0, size)), HasSubstr("truncated")) << size;
  }
  for (size_t bit = 0; bit < 8 * stream.size(); ++bit) {
    std::string damaged = stream;
    damaged[bit / 8] = static_cast<char>(damaged[bit / 8] ^ (1 << bit % 8));
    EXPECT_FALSE(verify_bytes(damaged)) << bit;
  }
  EXPECT_THAT(get_failure(stream + "x"), HasSubstr("more bytes follow"));
}

TEST(StreamFormatTest, MissingAndForeignRecordsAreRefused) {
  constexpr size_t kFrameBytes = 28;
  const std::string stream = encode_stream({{0, 4096}, {8192, 12288}});
  const size_t first_record = stream.size() - 3 * kFrameBytes;
  EXPECT_THAT(get_failure(std::string(stream).erase(first_record, kFrameBytes)),
              HasSubstr("checksum"));
  StreamHeader other_header = kHeader;
  other_header.identity = "id3";
  const std::string other = encode_stream({{0, 4096}, {8192, 12288}}, other_header);
  EXPECT_THAT(get_failure(stream.substr(0, first_record) + other.substr(first_record)),
              HasSubstr("checksum"));
}

TEST(StreamFormatTest, InvalidContentsAreRefusedDespiteValidChecksums) {
  for (const std::vector<Interval>& ranges : std::vector<std::vector<Interval>>{
           {{4096, 8192}, {0, 4096}}, {{0, 2 << 20}}, {{100, 1124}}, {{512, 512}}, {{4096, 0}}}) {
    EXPECT_THAT(get_failure(encode_stream(ranges)), HasSubstr("invalid"));
  }
  EXPECT_THAT(get_failure(encode_stream({}, {512, "disk", "\xff", "id"})), HasSubstr("header"));
  EXPECT_THAT(get_failure(encode_stream({}).replace(8, 1, "\x03")), HasSubstr("version=3"));
}

}  // namespace
}  // namespace steadydisk::backup
