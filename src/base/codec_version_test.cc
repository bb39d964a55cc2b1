#include <gtest/gtest.h>

#include "base/codec.h"

namespace steadydisk {
namespace {

struct ExtendedRecord {
  uint8_t old_field = 0;
  uint8_t added_field = 5;

  STEADYDISK_FIELDS(old_field)
  STEADYDISK_FIELDS_SINCE(2, added_field)
  bool operator==(const ExtendedRecord&) const = default;
};

struct AddedRecord {
  STEADYDISK_FIELDS()
  static FormatVersion get_min_version() { return 2; }
  bool operator==(const AddedRecord&) const = default;
};

using Choice = std::variant<std::vector<ExtendedRecord>, AddedRecord>;
using Bytes = std::vector<uint8_t>;

Bytes encode_choice(const Choice& choice, auto... version) {
  std::vector<std::byte> output;
  Encoder(output, version...).encode(choice);
  Bytes bytes(output.size());
  std::memcpy(bytes.data(), output.data(), output.size());
  return bytes;
}

std::optional<Choice> decode_choice(const Bytes& bytes, auto... version) {
  Choice choice;
  Decoder decoder(std::as_bytes(std::span(bytes)), version...);
  return decoder.decode(choice) && decoder.get_remaining_size() == 0 ? std::optional(choice)
                                                                     : std::nullopt;
}

const Choice kWithDefault = std::vector<ExtendedRecord>{{7, 5}};
const Choice kWithValue = std::vector<ExtendedRecord>{{7, 9}};

TEST(CodecVersionTest, OlderVersionOmitsAddedFields) {
  EXPECT_EQ(encode_choice(kWithValue, 1), (Bytes{0, 1, 0, 0, 0, 7}));
  EXPECT_EQ(decode_choice(encode_choice(kWithValue, 1), 1), kWithDefault);
  EXPECT_EQ(encode_choice(kWithValue, 2), (Bytes{0, 1, 0, 0, 0, 7, 9}));
  EXPECT_EQ(decode_choice(encode_choice(kWithValue, 2), 2), kWithValue);
}

TEST(CodecVersionTest, StoredVariantUsesTheOldestLosslessVersion) {
  EXPECT_EQ(encode_choice(kWithDefault), encode_choice(kWithDefault, 1));
  EXPECT_EQ(encode_choice(kWithValue), (Bytes{0xff, 2, 0, 0, 1, 0, 0, 0, 7, 9}));
  for (const Choice& choice : {kWithDefault, kWithValue, Choice(AddedRecord{})}) {
    EXPECT_EQ(decode_choice(encode_choice(choice)), choice);
  }
}

TEST(CodecVersionTest, RejectsWhatTheVersionCannotExpress) {
  EXPECT_EQ(decode_choice({1}, 1), std::nullopt);
  EXPECT_EQ(decode_choice({1}), std::nullopt);
  EXPECT_EQ(decode_choice({0xff, kNewestVersion + 1, 0, 1}), std::nullopt);
  EXPECT_EQ(decode_choice({0xff, 2, 0, 1}, 2), std::nullopt);
}

TEST(CodecVersionTest, OnlyAddedAlternativesCannotBeOmitted) {
  EXPECT_EQ(get_required_version<AddedFields::kOmit>(kWithValue), 1);
  EXPECT_EQ(get_required_version<AddedFields::kOmit>(Choice(AddedRecord{})), 2);
}

}  // namespace
}  // namespace steadydisk
