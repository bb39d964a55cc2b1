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

TEST(GoldenTest, BinaryVersion1) {
  expect_equal_examples(read_golden_file("binary-1.txt"), make_binary_examples<1>());
}

TEST(GoldenTest, BinaryVersion2) {
  expect_equal_examples(read_golden_file("binary-2.txt"), make_binary_examples<2>());
}

TEST(GoldenTest, StoreVersion3) {
  expect_equal_examples(read_golden_file("store-3.txt"), make_overflow_examples());
}

TEST(GoldenTest, BinaryVersion4) {
  static_assert(kNewestVersion == 4, "add golden files for the new version");
  expect_equal_examples(read_golden_file("binary-4.txt"), make_binary_examples<4>());
}

// Each file has the fields that its version has added. The fields of protobuf-2.1.txt need no new
// version, because a peer of version 2 may ignore them.
TEST(GoldenTest, Protobuf) {
  Examples golden = read_golden_file("protobuf-1.txt");
  golden.merge(read_golden_file("protobuf-2.txt"));
  golden.merge(read_golden_file("protobuf-2.1.txt"));
  golden.merge(read_golden_file("protobuf-4.txt"));
  expect_equal_examples(golden, make_protobuf_examples());
}

}  // namespace
}  // namespace steadydisk
