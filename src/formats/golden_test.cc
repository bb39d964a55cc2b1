#include <google/protobuf/descriptor.pb.h>
#include <gtest/gtest.h>

#include <fstream>

#include "formats/binary_fixture.h"
#include "formats/protobuf_fixture.h"

// Never edit the file of a released version. For the unreleased one, a failure prints the line.
namespace steadydisk {
namespace {

Examples read_golden_file(const std::string& name) {
  std::ifstream file(std::string(GOLDEN_DIRECTORY) + "/" + name);
  EXPECT_TRUE(file.is_open()) << name;
  Examples examples;
  for (std::string key, value; file >> key >> std::ws && std::getline(file, value);) {
    examples[key] = value;
  }
  return examples;
}

void expect_equal_examples(const Examples& golden, const Examples& actual) {
  for (const auto& [name, value] : actual) {
    const auto entry = golden.find(name);
    if (entry == golden.end() || entry->second != value) {
      ADD_FAILURE() << "golden: " << (entry == golden.end() ? "none" : entry->second)
                    << "\nactual: " << name << " " << value;
    }
  }
  for (const auto& [name, value] : golden) {
    EXPECT_TRUE(actual.contains(name)) << name << " has been removed";
  }
}

// Without the messages between nodes, which this release refuses below version 4.
Examples read_readable_examples(const std::string& name) {
  Examples examples = read_golden_file(name);
  for (const char* message_name :
       {"AppendReply", "AppendRequest", "FetchReply", "FetchRequest", "HedgeReply", "HedgeRequest",
        "InstallRequest", "ProbeReply", "ProbeRequest", "SealReply", "SealRequest", "SpaceNotice",
        "SpareAppend", "SpareOffer", "VoteReply", "VoteRequest"}) {
    examples.erase(message_name);
  }
  return examples;
}

TEST(GoldenTest, BinaryVersion1) {
  expect_equal_examples(read_readable_examples("binary-1.txt"), make_binary_examples<1>());
}

TEST(GoldenTest, BinaryVersion2) {
  expect_equal_examples(read_readable_examples("binary-2.txt"), make_binary_examples<2>());
}

TEST(GoldenTest, StoreVersion3) {
  expect_equal_examples(read_golden_file("store-3.txt"), make_overflow_examples());
}

// As `format` writes them, before the node has joined a cluster.
TEST(GoldenTest, ShardsVersion6) {
  Superblock first{.store_id = 0x100000002, .block_count = 2048};
  Superblock second{.store_id = 3, .block_count = 4096};
  first.shard = {first.store_id, 0, {make_table_entry(first), make_table_entry(second)}};
  second.shard = {first.store_id, 1};
  expect_equal_examples(read_golden_file("shards-6.txt"),
                        {{"first_shard", format_blocks(encode_superblock(first))},
                         {"second_shard", format_blocks(encode_superblock(second))}});
}

TEST(GoldenTest, JournalVersion5) {
  expect_equal_examples(read_golden_file("journal-5.txt"), make_journal_examples(5));
}

TEST(GoldenTest, BinaryVersion4) {
  expect_equal_examples(read_golden_file("binary-4.txt"), make_binary_examples<4>());
}

TEST(GoldenTest, BinaryVersion5) {
  expect_equal_examples(read_golden_file("binary-5.txt"), make_binary_examples<5>());
}

// The file has only the examples that differ from those of version 5.
TEST(GoldenTest, BinaryVersion6) {
  static_assert(kNewestVersion == 6, "add golden files for the new version");
  Examples golden = read_golden_file("binary-6.txt");
  golden.merge(read_golden_file("binary-5.txt"));
  expect_equal_examples(golden, make_binary_examples<6>());
}

TEST(GoldenTest, CheckpointVersion5) {
  expect_equal_examples(read_golden_file("checkpoint-5.txt"), make_checkpoint_examples());
}

// Each file has the fields that its version has added. The fields of protobuf-2.1.txt need no new
// version, because a peer of version 2 may ignore them.
TEST(GoldenTest, Protobuf) {
  Examples golden = read_golden_file("protobuf-1.txt");
  golden.merge(read_golden_file("protobuf-2.txt"));
  golden.merge(read_golden_file("protobuf-2.1.txt"));
  const Examples actual = make_protobuf_examples();
  golden.merge(read_golden_file("protobuf-4.txt"));
  golden.merge(read_golden_file("protobuf-4.1.txt"));
  std::erase_if(golden, [&](const auto& entry) {
    return !actual.contains(entry.first) &&
           is_reserved_example(*google::protobuf::DescriptorPool::generated_pool(), entry.first,
                               entry.second);
  });
  golden.merge(read_golden_file("protobuf-6.txt"));
  expect_equal_examples(golden, actual);
}

// A peer of version 1 may ignore the fields of reload-1.1.txt.
TEST(GoldenTest, ReloadVersion1) {
  Examples golden = read_golden_file("reload-1.txt");
  golden.merge(read_golden_file("reload-1.1.txt"));
  expect_equal_examples(golden, make_reload_examples());
}

TEST(GoldenTest, RemovedProtobufFieldMustBeReserved) {
  google::protobuf::FileDescriptorProto file;
  ASSERT_TRUE(google::protobuf::TextFormat::ParseFromString(
      "name: 'test.proto' message_type { name: 'Record' reserved_range { start: 2 end: 3 } "
      "enum_type { name: 'Kind' value { name: 'KEPT' number: 0 } "
      "reserved_range { start: 1 end: 1 } reserved_name: 'REMOVED' } }",
      &file));
  google::protobuf::DescriptorPool pool;
  ASSERT_NE(pool.BuildFile(file), nullptr);
  EXPECT_TRUE(is_reserved_example(pool, "Record.second", "1001 bool 1"));
  EXPECT_FALSE(is_reserved_example(pool, "Record.first", "0801 bool 1"));
  EXPECT_TRUE(is_reserved_example(pool, "Record.REMOVED", "01"));
  EXPECT_FALSE(is_reserved_example(pool, "Record.REMOVED", "02"));
  EXPECT_FALSE(is_reserved_example(pool, "Record.RENAMED", "01"));
  EXPECT_TRUE(is_reserved_example(pool, "RemovedRecord.first", "0801 bool 1"));
}

}  // namespace
}  // namespace steadydisk
