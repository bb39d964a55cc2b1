#include <fmt/ranges.h>
#include <gtest/gtest.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <algorithm>
#include <numeric>
#include <string>
#include <vector>

#include "encryption/block_cipher.h"
#include "encryption/locked_key_cache.h"
#include "group/types.h"

namespace steadydisk {
namespace {

// Stored data depends on these values. They come from Python's hmac and cryptography modules.
TEST(BlockCipherTest, MatchesKnownAnswersAndKeepsHoles) {
  std::string key_bytes(PlaintextKey::kSizeBytes, '\0');
  std::iota(key_bytes.begin(), key_bytes.end(), 0);
  const BlockCipher cipher(PlaintextKey::parse_key(key_bytes, 0xf1d50e6da8c8ed17).value());
  const Buffer zeros = Buffer::allocate_zeroed(size_t{2} * kBlockSize);
  constexpr uint64_t kFirstBlock = uint64_t{1} << 33;
  const Buffer stored = cipher.encrypt_blocks(kFirstBlock, zeros);
  const auto format_tail = [&](size_t size) {
    return fmt::format("{:02x}", fmt::join(stored.get_bytes().first(size).last(8), ""));
  };
  EXPECT_EQ(format_tail(kBlockSize), "a56fa8ffc6b8597c");
  EXPECT_EQ(format_tail(stored.size()), "a29e5094c384b162");
  std::ranges::fill(stored.get_bytes().first(kBlockSize), std::byte{});
  EXPECT_TRUE(std::ranges::equal(cipher.decrypt_blocks(kFirstBlock, stored).get_bytes(),
                                 zeros.get_bytes()));
}

TEST(PlaintextKeyTest, RefusesAnotherKeyAndDisablesCoreDumps) {
  ASSERT_EQ(prctl(PR_SET_DUMPABLE, 1), 0);
  const PlaintextKey key = PlaintextKey::generate_key();
  EXPECT_EQ(prctl(PR_GET_DUMPABLE), 0);
  EXPECT_FALSE(
      PlaintextKey::parse_key(PlaintextKey::generate_key().get_bytes(), key.get_check_value()));
  const std::string equal_halves(PlaintextKey::kSizeBytes, 'a');
  EXPECT_FALSE(PlaintextKey::parse_key(equal_halves, compute_check_value(equal_halves)));
}

TEST(LockedKeyCacheTest, KeysOutliveTheirCacheUntilTheyAreErased) {
  const std::string directory = fmt::format("/missing/{}", getpid());
  std::vector<uint64_t> check_values;
  for (int index = 0; index < 500; ++index) {
    const PlaintextKey key = PlaintextKey::generate_key();
    EXPECT_TRUE(LockedKeyCache(directory).insert_key(key));
    check_values.push_back(key.get_check_value());
  }
  const auto count_keys = [&](const std::string& name) {
    LockedKeyCache cache(name);
    return std::ranges::count_if(check_values,
                                 [&](uint64_t value) { return cache.find_key(value).has_value(); });
  };
  EXPECT_EQ(count_keys(directory), 500);
  EXPECT_EQ(count_keys(directory + "/other"), 0);
  LockedKeyCache(directory).retain_keys({check_values[300]});
  EXPECT_EQ(count_keys(directory), 1);
  LockedKeyCache(directory).retain_keys({});
  EXPECT_EQ(count_keys(directory), 0);
}

}  // namespace
}  // namespace steadydisk
