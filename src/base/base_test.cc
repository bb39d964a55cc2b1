#include <gtest/gtest.h>

#include <bitset>

#include "base/callback.h"
#include "base/codec.h"
#include "base/histogram.h"
#include "base/interval_set.h"
#include "base/random.h"

namespace steadydisk {
namespace {

struct Example {
  uint16_t number = 0;
  std::vector<uint8_t> values;
  std::optional<bool> flag;
  std::variant<uint8_t, uint16_t> choice;

  STEADYDISK_FIELDS(number, values, flag, choice)
  bool operator==(const Example&) const = default;
};

const std::vector<uint8_t> kEncodedExample = {2, 1, 1, 0, 0, 0, 7, 1, 1, 1, 9, 0};

bool decode_example(std::span<const uint8_t> bytes, Example& example) {
  return Decoder(std::as_bytes(bytes)).decode(example);
}

TEST(CodecTest, HasFixedLayout) {
  const Example example{0x0102, {7}, true, uint16_t{9}};
  std::vector<std::byte> bytes;
  Encoder(bytes).encode(example);
  EXPECT_TRUE(std::ranges::equal(bytes, std::as_bytes(std::span(kEncodedExample))));
  Example decoded;
  ASSERT_TRUE(decode_example(kEncodedExample, decoded));
  EXPECT_EQ(decoded, example);
}

TEST(CodecTest, RejectsTruncatedAndMalformedInput) {
  Example decoded;
  for (size_t size = 0; size < kEncodedExample.size(); ++size) {
    EXPECT_FALSE(decode_example(std::span(kEncodedExample).first(size), decoded)) << size;
  }
  // The sequence count, the presence byte, the bool and the variant index.
  for (const size_t offset : {5, 7, 8, 9}) {
    auto bytes = kEncodedExample;
    bytes[offset] = 0xff;
    EXPECT_FALSE(decode_example(bytes, decoded)) << offset;
  }
}

TEST(IntervalSetTest, MatchesBitset) {
  Random random(1);
  std::array<IntervalSet, 2> sets;
  std::array<std::bitset<64>, 2> expected;
  const auto to_bits = [](const IntervalSet& set) {
    EXPECT_TRUE(set.is_valid());
    std::bitset<64> bits;
    for (size_t value = 0; value < bits.size(); ++value) {
      bits[value] = set.contains(value);
    }
    return bits;
  };
  for (int step = 0; step < 5000; ++step) {
    const size_t index = step % 2;
    const uint64_t begin = random.draw_below(52);
    const uint64_t size = random.draw_below(12);
    const std::bitset<64> mask(((uint64_t{1} << size) - 1) << begin);
    if (random.draw_chance(0.5)) {
      sets[index].insert({begin, begin + size});
      expected[index] |= mask;
    } else {
      sets[index].erase({begin, begin + size});
      expected[index] &= ~mask;
    }
    ASSERT_EQ(to_bits(sets[index]), expected[index]);
    ASSERT_EQ(to_bits(sets[0].get_intersection(sets[1])), expected[0] & expected[1]);
    ASSERT_EQ(sets[0].contains_all(sets[1]), (expected[1] & ~expected[0]).none());
    IntervalSet difference = sets[0];
    difference.erase_all(sets[1]);
    ASSERT_EQ(to_bits(difference), expected[0] & ~expected[1]);
  }
}

TEST(LatencyHistogramTest, CoarseBucketsHoldEveryValueWithinAQuarterOfTheirBound) {
  LatencyHistogram histogram;
  for (const Duration latency : {1us, 5us, 700us, 701us, 20'000us}) {
    histogram.record(latency);
  }
  const auto buckets = histogram.list_coarse_buckets();
  ASSERT_EQ(buckets.size(), 3);
  EXPECT_EQ(buckets[0].count, 2);
  EXPECT_EQ(buckets[1].count, 2);
  EXPECT_GE(buckets[2].upper_bound, 20ms);
  EXPECT_LE(buckets[2].upper_bound, 25ms);
}

TEST(LatencyHistogramTest, OneBucketEndsAtExactlyTenMilliseconds) {
  LatencyHistogram histogram;
  for (const Duration latency : {10ms - 1ns, 10ms + 0ns, 10ms + 1ns}) {
    histogram.record(latency);
  }
  const auto buckets = histogram.list_coarse_buckets();
  ASSERT_EQ(buckets.size(), 2);
  EXPECT_EQ(buckets[0].upper_bound, 10ms);
  EXPECT_EQ(buckets[0].count, 2);
}

TEST(LatencyHistogramTest, BoundsQuantilesAfterMerge) {
  std::array<LatencyHistogram, 2> histograms;
  EXPECT_EQ(histograms[0].get_quantile(0.5), 0ns);
  for (int value = 1; value <= 1000; ++value) {
    histograms[value % 2].record(value * 1ms);
  }
  histograms[0].merge(histograms[1]);
  EXPECT_EQ(histograms[0].get_mean(), 500'500us);
  EXPECT_EQ(histograms[0].get_quantile(1), 1s);
  for (const double quantile : {0.25, 0.5, 0.99}) {
    EXPECT_GE(histograms[0].get_quantile(quantile), quantile * 1s);
    EXPECT_LE(histograms[0].get_quantile(quantile), quantile * 1016ms);
  }
}

TEST(LifetimeTest, ResetCancelsBoundCallables) {
  Lifetime lifetime;
  int call_count = 0;
  auto callable = lifetime.bind([&] { ++call_count; });
  callable();
  lifetime.reset();
  callable();
  EXPECT_EQ(call_count, 1);
}

TEST(RandomSourceTest, SequenceDependsOnlyOnTheSeedAndTheComponent) {
  const uint64_t expected = RandomSource(1).get_generator("first").draw_bits();
  RandomSource source(1);
  EXPECT_NE(source.get_generator("second").draw_bits(), expected);
  EXPECT_EQ(source.get_generator("first").draw_bits(), expected);
  EXPECT_NE(source.get_generator("first").draw_bits(), expected);
  EXPECT_NE(RandomSource(2).get_generator("first").draw_bits(), expected);
}

}  // namespace
}  // namespace steadydisk
