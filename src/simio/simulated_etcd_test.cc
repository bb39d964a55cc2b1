#include "simio/simulated_etcd.h"

#include <gtest/gtest.h>

namespace steadydisk {
namespace {

class SimulatedEtcdTest : public testing::Test {
 protected:
  Result<KeyValueStore::Revision> commit(std::vector<KeyValueStore::Condition> conditions,
                                         std::vector<KeyValueStore::Change> changes) {
    std::optional<Result<KeyValueStore::Revision>> result;
    client->commit_transaction(std::move(conditions), std::move(changes),
                               [&](auto outcome) { result = std::move(outcome); });
    EXPECT_TRUE(world.run_until([&] { return result.has_value(); }));
    return *result;
  }

  SimulatedWorld world;
  SimulatedProcess process{world, "manager"};
  SimulatedEtcd etcd{world};
  std::unique_ptr<KeyValueStore> client = etcd.create_client(process);
};

TEST_F(SimulatedEtcdTest, ConditionsCompareRevisions) {
  const auto revision = commit({{"key", 0}}, {{"key", "first"}});
  ASSERT_TRUE(revision);
  EXPECT_EQ(commit({{"key", 0}}, {{"key", "second"}}).error().code, ErrorCode::kFailedPrecondition);
  EXPECT_TRUE(commit({{"key", *revision}}, {{"key", std::nullopt}}));
  EXPECT_TRUE(etcd.get_items().empty());
}

TEST_F(SimulatedEtcdTest, LateRequestCommitsAfterItsTimeout) {
  etcd.get_options().late_request_probability = 1;
  EXPECT_EQ(commit({}, {{"key", "value"}}).error().code, ErrorCode::kUnavailable);
  EXPECT_TRUE(etcd.get_items().empty());
  world.run_for(etcd.get_options().max_lateness);
  EXPECT_EQ(etcd.get_items().size(), 1);
}

TEST_F(SimulatedEtcdTest, RefusesRepeatedKeysAndOversizedTransactions) {
  EXPECT_EQ(commit({}, {{"key", "a"}, {"key", "b"}}).error().code, ErrorCode::kInvalidArgument);
  const std::string value(KeyValueStore::kMaxTransactionBytes, 'x');
  EXPECT_EQ(commit({}, {{"key", value}}).error().code, ErrorCode::kInvalidArgument);
}

}  // namespace
}  // namespace steadydisk
