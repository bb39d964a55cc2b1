#include <gtest/gtest.h>
#include <unistd.h>

#include <filesystem>
#include <string>
#include <utility>
#include <vector>

#include "encryption/provider/key_file.h"
#include "encryption/provider/key_provider.h"
#include "encryption/provider/vault_transit.h"
#include "posix/files.h"

namespace steadydisk {
namespace {

class KeyFileTest : public testing::Test {
 protected:
  // From Python's cryptography module.
  static constexpr const char* kCiphertext =
      "file:ac0bbb4f06f78b6b:rj4DFvZO8mIvqhzuFsmp4hZGTNoD+9Z0n1zObTFqMa0RXDIqBAz/"
      "p1PDoszy5AetRJukfaFThkWYo44F0Uo7uu1llydUTeK1";
  static constexpr uint64_t kCheckValue = 0xf1d50e6da8c8ed17;

  void SetUp() override {
    ASSERT_TRUE(create_private_directory(directory_));
    ASSERT_TRUE(replace_file(path_, line_));
  }
  void TearDown() override { std::filesystem::remove_all(directory_); }

  std::string directory_ = fmt::format("{}/keys-{}", testing::TempDir(), getpid());
  std::string path_ = directory_ + "/000009-a.key";
  std::string line_ = std::string(64, 'a') + "\n";
  std::unique_ptr<KeyWrapper> wrapper_ = make_key_file_wrapper(directory_);
};

TEST_F(KeyFileTest, RefusesEveryDamagedCiphertext) {
  const std::string intact = kCiphertext;
  EXPECT_TRUE(wrapper_->unwrap_key(intact, kCheckValue));
  EXPECT_FALSE(wrapper_->unwrap_key(intact, kCheckValue + 2));
  for (size_t index = 0; index < intact.size(); ++index) {
    std::string damaged = intact;
    ++damaged[index];
    EXPECT_FALSE(wrapper_->unwrap_key(damaged, kCheckValue)) << index;
    EXPECT_FALSE(wrapper_->unwrap_key(intact.substr(0, index), kCheckValue)) << index;
  }
}

TEST_F(KeyFileTest, AddsOneKeyAndKeepsTheOldOne) {
  const std::string_view old_id = get_wrapping_key_id(kCiphertext);
  const std::string new_id = add_key_file({directory_}, old_id).value();
  EXPECT_EQ(add_key_file({directory_}, old_id).value(), new_id);
  ASSERT_TRUE(replace_file(path_, line_));  // As by a copy of the original directory.
  EXPECT_EQ(wrapper_->describe_keys().value(), fmt::format("key files {} {}", old_id, new_id));
  const PlaintextKey key = wrapper_->unwrap_key(kCiphertext, kCheckValue).value();
  EXPECT_EQ(wrapper_->wrap_key(key, old_id).value(), kCiphertext);
  EXPECT_NE(get_wrapping_key_id(wrapper_->wrap_key(key, "").value()), old_id);
}

TEST_F(KeyFileTest, ManagerRotatesOnlyToTheNamedNewestKey) {
  const std::string_view old_id = get_wrapping_key_id(kCiphertext);
  EXPECT_FALSE(wrapper_->prepare_rotation(""));
  const std::string new_id = add_key_file({directory_}, old_id).value();
  EXPECT_FALSE(wrapper_->prepare_rotation(""));
  EXPECT_FALSE(wrapper_->prepare_rotation(old_id));
  EXPECT_TRUE(wrapper_->prepare_rotation(new_id));
}

TEST_F(KeyFileTest, RepetitionCompletesAnInterruptedAddition) {
  const std::string_view old_id = get_wrapping_key_id(kCiphertext);
  const std::string new_id = add_key_file({directory_}, old_id).value();
  const std::string other_directory = directory_ + "/other";
  EXPECT_EQ(add_key_file({other_directory, directory_}, old_id).value(), new_id);
  EXPECT_EQ(make_key_file_wrapper(other_directory)->describe_keys().value(),
            wrapper_->describe_keys().value());
}

TEST_F(KeyFileTest, UrgentUnwrappingIsNotLimitedByPendingCreations) {
  std::vector<Callback<>> other_jobs;
  KeyProvider provider(*wrapper_, {.run_blocking_job =
                                       [&](Callback<> job, bool is_urgent) {
                                         is_urgent ? job() : other_jobs.push_back(std::move(job));
                                       },
                                   .post_to_loop = [](Callback<> callback) { callback(); }});
  bool is_refused = false;
  while (!is_refused) {
    provider.create_key({}, [&](const Result<proto::WrappedKey>& key) { is_refused = !key; });
  }
  proto::WrappedKey key;
  key.set_ciphertext(kCiphertext);
  key.set_check_value(kCheckValue);
  bool is_unwrapped = false;
  provider.unwrap_key(key, /*is_urgent=*/true, [&](const Result<PlaintextKey>& result) {
    is_unwrapped = result.has_value();
  });
  EXPECT_TRUE(is_unwrapped);
}

TEST_F(KeyFileTest, RefusesAndKeepsAMalformedOrPublicFile) {
  for (const std::string& text : {std::string(), line_ + "abc", "x" + line_.substr(1)}) {
    ASSERT_TRUE(replace_file(path_, text));
    EXPECT_FALSE(add_key_file({directory_}, get_wrapping_key_id(kCiphertext)));
    EXPECT_EQ(read_file(path_).value(), text);
  }
  ASSERT_TRUE(replace_file(path_, line_));
  std::filesystem::permissions(path_, std::filesystem::perms::others_read,
                               std::filesystem::perm_options::add);
  EXPECT_FALSE(wrapper_->describe_keys());
}

TEST_F(KeyFileTest, DamagedFileDoesNotHideAnIntactKey) {
  ASSERT_TRUE(replace_file(directory_ + "/000010-b.key", "truncated"));
  EXPECT_TRUE(wrapper_->unwrap_key(kCiphertext, kCheckValue));
  EXPECT_FALSE(wrapper_->describe_keys());
}

TEST(VaultWrapperTest, SendsNoKeyOverANetworkWithoutTls) {
  const auto is_accepted = [](const std::string& origin) {
    return make_vault_wrapper({origin + "/v1/a/transit/keys/k", "token"}).has_value();
  };
  EXPECT_TRUE(is_accepted("https://vault.example"));
  EXPECT_TRUE(is_accepted("http://127.0.0.1:8200"));
  EXPECT_FALSE(is_accepted("http://vault.example:8200"));
  EXPECT_FALSE(is_accepted("http://127.0.0.1:1@vault.example"));
}

}  // namespace
}  // namespace steadydisk
