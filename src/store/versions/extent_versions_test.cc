#include "store/versions/extent_versions.h"

#include <gtest/gtest.h>

#include <map>

#include "base/random.h"

namespace steadydisk {
namespace {

using VersionTuple = std::tuple<uint32_t, uint32_t, LogIndex, Slot, Checksum>;

std::vector<VersionTuple> list_versions(const ExtentVersions& extent) {
  std::vector<VersionTuple> versions;
  extent.visit_versions(0, 0, kBlocksPerExtent, [&](const VersionRun& run) {
    versions.emplace_back(run.first, run.end, run.version.index, run.version.slot,
                          run.version.checksum);
    return true;
  });
  return versions;
}

TEST(RetainedVersionsTest, MatchesOrderedMapWhileGrowingAndShrinking) {
  Random random(1);
  RetainedVersions versions;
  std::map<uint64_t, Slot> expected;
  for (Slot step = 0; step < 60000; ++step) {
    const auto offset = static_cast<uint32_t>(random.draw_below(kBlocksPerExtent));
    const uint64_t key = KeyedVersion::make_key(offset, 1 + random.draw_below(8));
    if (random.draw_chance(step / 10000 % 2 == 0 ? 0.8 : 0.1)) {
      ASSERT_EQ(versions.insert_version({key, 0, step}),
                expected.insert_or_assign(key, step).second);
    } else if (auto entry = expected.lower_bound(key); entry != expected.end()) {
      const auto next = versions.erase_version(versions.find_lower_bound(key));
      entry = expected.erase(entry);
      ASSERT_EQ(next == versions.end() ? 0 : next->key, entry == expected.end() ? 0 : entry->first);
    }
    if (step % 100 == 0) {
      std::vector<std::pair<const uint64_t, Slot>> actual;
      versions.visit_spans(offset / 2, offset, [&](std::span<const KeyedVersion> entries) {
        for (const KeyedVersion& entry : entries) {
          actual.emplace_back(entry.key, entry.slot);
        }
      });
      ASSERT_EQ(actual, std::vector(expected.lower_bound(KeyedVersion::make_key(offset / 2, 0)),
                                    expected.lower_bound(KeyedVersion::make_key(offset, 0))));
      ASSERT_EQ(versions.size(), expected.size());
    }
  }
}

class ExtentImageTest : public testing::TestWithParam<LogIndex> {};

// The copy is loaded over its previous contents, as a replay does when it meets two images.
TEST_P(ExtentImageTest, ImagesReproduceSparseAndDenseExtents) {
  Random random(1);
  GroupState state;
  std::vector<Slot> released_slots;
  ExtentVersions extent;
  ExtentVersions copy;
  LogIndex index = GetParam();
  size_t dense_image_count = 0;
  for (SnapshotEpoch epoch = 1; epoch <= 20; ++epoch) {
    for (int count = 0; count < 200; ++count) {
      const auto first = static_cast<uint32_t>(random.draw_below(kBlocksPerExtent - 2));
      const auto slot = static_cast<Slot>(random.draw_chance(0.9) ? 1 + random.draw_below(999) : 0);
      ++index;
      for (uint32_t offset = first; offset < first + 3; ++offset) {
        extent.insert_version(offset, {index, slot, slot * 7}, false, {state, released_slots});
      }
    }
    state.snapshots.push_back({{epoch, epoch + 1}, index});
    for (uint32_t first = 0, end = 0; first < kBlocksPerExtent; first = end) {
      end = extent.find_step_end(first);
      const ExtentImage image = extent.make_image(first, end);
      dense_image_count += image.is_newest_dense ? 1 : 0;
      ASSERT_TRUE(copy.load_image(first, end, image));
    }
    ASSERT_EQ(list_versions(copy), list_versions(extent));
    VersionUsage expected_usage = extent.get_usage();
    expected_usage.memory_bytes = copy.get_usage().memory_bytes;  // Chunks are packed differently.
    ASSERT_EQ(copy.get_usage(), expected_usage);
    ASSERT_EQ(copy.get_highest_index(), index);
  }
  EXPECT_GT(dense_image_count, 0);
}

// The second run passes an index of 2^32 after it has become dense.
INSTANTIATE_TEST_SUITE_P(FirstIndexes, ExtentImageTest,
                         testing::Values(0, (LogIndex{1} << 32) - 2500));

}  // namespace
}  // namespace steadydisk
