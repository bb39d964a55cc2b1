#include <absl/strings/escaping.h>
#include <gmock/gmock.h>

#include <functional>

#include "repository/format/envelope.h"
#include "repository/format/manifest.h"
#include "repository/format/markers.h"

namespace steadydisk::repository {
namespace {

using testing::HasSubstr;

template <typename T>
std::string get_corruption_message(const Result<T>& result) {
  return !result && result.error().code == ErrorCode::kCorruption ? result.error().message : "";
}

class FormatTest : public testing::Test {
 protected:
  FormatTest() {
    PackBuilder builder;
    builder.add_data_block(1, std::string(kBlockSize, 'a'));
    builder.add_data_block(2, std::string(kBlockSize, 'b'));
    builder.add_zero_blocks({3, 9});
    pack_ = builder.finish_pack(id_, 3);
    pack_.reference.retain_until_unix_seconds = 300;
    index_bytes_ = pack_.bytes.substr(pack_.reference.get_index_offset());
    const SnapshotDescription snapshot{"v", "s", "i", "c", 100, 1 << 20, {kSmallStripeSize, 5},
                                       "w", "n", "d", 5,   2};
    manifest_ = {{id_, snapshot, "b", "g", 200}, {{pack_.reference}, {}}};
  }

  const JobId id_{"l", 7};
  const ObjectName tombstone_name_{id_, ObjectKind::kTombstone, 1};
  const IntervalSet pruned_jobs_{{0, 2}, {3, 7}};
  const GroupCommit commit_{"g", {id_, {"m", 8}}};
  Pack pack_;
  std::string index_bytes_;
  Manifest manifest_;
};

// Once released, these bytes must stay readable.
TEST_F(FormatTest, MatchesTheGoldenBytes) {
  const std::string index =
      "53445245504f0d0a01000000260000006c696e65616765732f6c2f3030303030303030303030303030303030"
      "3030372d332e7061636b02000000010000000000000003000000000000000000000000030000000000000009"
      "000000000000000102000000020000001e7019e97006a388094e6c06f804f70d0b9723f06f0c55f6";
  const std::string manifest =
      "53445245504f0d0a010000002a0000006c696e65616765732f6c2f3030303030303030303030303030303030"
      "3030372d302e6d616e6966657374010000006c07000000000000000100000076010000007301000000690100"
      "000063640000000000000000001000000000000000010005000000000000000100000077010000006e010000"
      "006405000000000000000200000001000000620100000067c800000000000000020000000100000007000000"
      "00000000030000000100000000000000090000000000000002000000060000000000000080000000e5bbc834"
      "fd39bc412c01000000000000000000009083f5671be6c57b";
  const std::string tombstone =
      "53445245504f0d0a010000002b0000006c696e65616765732f6c2f3030303030303030303030303030303030"
      "3030372d312e746f6d6273746f6e650200000000000000000000000200000000000000030000000000000007"
      "00000000000000c4de048b59ce0048";
  const std::string commit =
      "53445245504f0d0a010000000800000067726f7570732f67010000006702000000010000006c070000000000"
      "0000010000006d0800000000000000963f7234e3fa6269";
  EXPECT_EQ(absl::BytesToHexString(index_bytes_), index);
  EXPECT_EQ(absl::BytesToHexString(encode_manifest(manifest_)), manifest);
  EXPECT_EQ(absl::BytesToHexString(encode_tombstone(tombstone_name_, pruned_jobs_)), tombstone);
  EXPECT_EQ(absl::BytesToHexString(encode_group_commit(commit_)), commit);
  EXPECT_THAT(
      decode_pack_index("l", pack_.reference, absl::HexStringToBytes(index)).value().extents,
      testing::ElementsAre(PackExtent{{1, 3}, false, 0}, PackExtent{{3, 9}, true, 2}));
  EXPECT_EQ(decode_manifest(id_, absl::HexStringToBytes(manifest)).value(), manifest_);
  EXPECT_EQ(decode_tombstone(tombstone_name_, absl::HexStringToBytes(tombstone)).value(),
            pruned_jobs_);
  EXPECT_EQ(decode_group_commit("g", absl::HexStringToBytes(commit)).value(), commit_);
}

TEST_F(FormatTest, DetectsEveryChangedByteAndTruncation) {
  const std::string bytes = encode_manifest(manifest_);
  for (size_t offset = 0; offset < bytes.size(); ++offset) {
    std::string changed = bytes;
    changed[offset] ^= 1;
    for (const std::string& input : {changed, bytes.substr(0, offset), bytes + "x"}) {
      EXPECT_THAT(get_corruption_message(decode_manifest(id_, input)),
                  HasSubstr(format_object_key({id_})));
    }
  }
}

TEST_F(FormatTest, DetectsForeignObjects) {
  EXPECT_THAT(get_corruption_message(decode_manifest({"m", 7}, encode_manifest(manifest_))),
              HasSubstr("written as key='lineages/l/"));
  EXPECT_THAT(get_corruption_message(decode_manifest(id_, index_bytes_)), HasSubstr("foreign"));
  ++pack_.reference.index_hash;
  EXPECT_THAT(get_corruption_message(decode_pack_index("l", pack_.reference, index_bytes_)),
              HasSubstr("index_hash"));
}

TEST_F(FormatTest, DistinguishesANewerVersionFromCorruption) {
  const std::string bytes = encode_envelope(
      format_object_key({id_}), [](Encoder&) {}, kRepositoryVersion + 1);
  const Result<Manifest> result = decode_manifest(id_, bytes);
  ASSERT_FALSE(result);
  EXPECT_EQ(result.error().code, ErrorCode::kUnsupportedVersion);
}

TEST_F(FormatTest, RefusesInvalidFieldsWithAValidChecksum) {
  const std::vector<std::function<void(Manifest&)>> changes{
      [](Manifest& manifest) { manifest.header.snapshot.size_bytes = 8 * kBlockSize; },
      [](Manifest& manifest) { manifest.header.snapshot.size_bytes = ~uint64_t{511}; },
      [](Manifest& manifest) { manifest.header.snapshot.name = "\x1b[2J"; },
      [](Manifest& manifest) { manifest.header.snapshot.layout.stripe_size_bytes = 0; },
      [](Manifest& manifest) { manifest.header.snapshot.wrapped_key.clear(); },
      [](Manifest& manifest) { manifest.header.group_commit_id = "../x"; },
      [](Manifest& manifest) { manifest.header.retain_until_unix_seconds = 301; },
      [](Manifest& manifest) { manifest.layers.clear(); },
      [](Manifest& manifest) { manifest.layers.resize(kMaxLayerCount + 1); },
      [](Manifest& manifest) { manifest.layers[0].push_back(manifest.layers[0][0]); },
      [](Manifest& manifest) { manifest.layers[0][0].job_number = 8; },
      [](Manifest& manifest) { manifest.layers[0][0].index_size_bytes = 1 << 30; },
      [](Manifest& manifest) { manifest.layers[0][0].zero_block_count = ~uint64_t{0}; }};
  for (size_t index = 0; index < changes.size(); ++index) {
    Manifest manifest = manifest_;
    changes[index](manifest);
    EXPECT_THAT(get_corruption_message(decode_manifest(id_, encode_manifest(manifest))),
                HasSubstr("invalid"))
        << "index=" << index;
  }
  EXPECT_FALSE(decode_tombstone(tombstone_name_, encode_tombstone(tombstone_name_, {{0, 8}})));
  EXPECT_FALSE(decode_group_commit("g", encode_group_commit({"g", {id_, {"l", 8}}})));
  ++pack_.reference.data_block_count;
  EXPECT_FALSE(decode_pack_index("l", pack_.reference, index_bytes_));
}

TEST_F(FormatTest, ParsesOnlyItsOwnKeys) {
  for (const ObjectName& name :
       {ObjectName{id_}, tombstone_name_, {{"a-b", ~uint64_t{0}}, ObjectKind::kPack, 12, true}}) {
    EXPECT_EQ(parse_object_key(format_object_key(name)), name);
  }
  for (const char* key :
       {"", "lineages/l/7-0.pack", "other/l/00000000000000000007-0.pack",
        "lineages/l/00000000000000000007-0.pack.old", "lineages/l/00000000000000000007-1.manifest",
        "lineages/l/00000000000000000000-0.pack"}) {
    EXPECT_FALSE(parse_object_key(key)) << key;
  }
}

}  // namespace
}  // namespace steadydisk::repository
