#include <gmock/gmock.h>

#include "store/store_fixture.h"

namespace steadydisk {
namespace {

// A second process opens the disk of the running store.
class OwnershipTest : public StoreFixture {
 protected:
  // Returns once the second process has read the store, or has failed.
  void start_second_process() {
    opening = open_block_store(
        second_process.get_runtime(), *second_device, second_scheduler,
        {.confirm_ownership =
             [this](uint64_t, const std::string&, Callback<Result<>> on_done) {
               finish_check = std::move(on_done);
             }},
        [this](Result<std::unique_ptr<BlockStore>> result) { second_store = std::move(result); });
    ASSERT_TRUE(world.run_until([&] { return finish_check || second_store; }));
  }
  std::optional<ErrorCode> finish_second_opening(const Result<>& ownership = {}) {
    finish_check(ownership);
    EXPECT_TRUE(world.run_until([&] { return second_store.has_value(); }));
    return *second_store ? std::nullopt : std::optional(second_store->error().code);
  }
  std::vector<uint64_t> hash_blocks() {
    std::vector<uint64_t> hashes;
    for (const auto& [index, block] : disk.get_image()) {
      hashes.push_back(compute_hash(block.get_bytes()));
    }
    return hashes;
  }
  void expect_foreign_write_failure() {
    ASSERT_EQ(failures.size(), 1);
    EXPECT_EQ(failures[0].code, ErrorCode::kAlreadyExists);
    EXPECT_THAT(failures[0].message, testing::HasSubstr("do not erase"));
  }

  SimulatedProcess second_process{world, "second"};
  std::unique_ptr<Device> second_device = disk.open_device(second_process);
  PacedScheduler second_scheduler{second_process};
  std::shared_ptr<void> opening;
  Callback<Result<>> finish_check;
  std::optional<Result<std::unique_ptr<BlockStore>>> second_store;
};

TEST_F(OwnershipTest, RefusedProcessDoesNotEvenRepairASuperblock) {
  commit_operation(make_write({0, 1}, 1));
  world.run_for(1s);
  overwrite_sector(0, 0);
  const std::vector<uint64_t> hashes = hash_blocks();
  start_second_process();
  EXPECT_EQ(finish_second_opening(make_error(ErrorCode::kFenced, "refused")), ErrorCode::kFenced);
  EXPECT_EQ(hash_blocks(), hashes);
}

TEST_F(OwnershipTest, OpeningFailsIfTheOwnerWritesDuringTheCheck) {
  start_second_process();
  commit_operation(make_write({0, 1}, 1));
  EXPECT_EQ(finish_second_opening(), ErrorCode::kAlreadyExists);
  ASSERT_TRUE(restart_store());
  apply_tail();
  EXPECT_TRUE(has_data({0, 1}, 1));
}

TEST_F(OwnershipTest, StoreThatChangesDuringItsReadIsNotCalledCorrupt) {
  overwrite_sector(geometry.checkpoint_log.first_block, 0);
  const std::function<void()> write_record = [&] {
    store->set_node_metadata("metadata");
    store->sync(write_record);
  };
  write_record();
  start_second_process();
  ASSERT_TRUE(second_store && !*second_store);
  EXPECT_EQ(second_store->error().code, ErrorCode::kAlreadyExists);
}

TEST_F(OwnershipTest, IdleOwnerFailsAtItsNextProbe) {
  store->probe_device();
  world.run_for(100ms);
  ASSERT_TRUE(failures.empty());
  start_second_process();
  ASSERT_EQ(finish_second_opening(), std::nullopt);
  store->probe_device();
  world.run_for(100ms);
  expect_foreign_write_failure();
}

TEST_F(OwnershipTest, PausedOwnerWritesNothingAfterATakeover) {
  store->probe_device();
  world.run_for(2s);
  start_second_process();
  ASSERT_EQ(finish_second_opening(), std::nullopt);
  const std::vector<uint64_t> hashes = hash_blocks();
  ASSERT_TRUE(append_operation(make_write({0, 1}, 1)));
  store->sync([] { ADD_FAILURE() << "the former owner has acknowledged a write"; });
  world.run_for(1s);
  expect_foreign_write_failure();
  EXPECT_EQ(hash_blocks(), hashes);
}

TEST_F(OwnershipTest, PausedOwnerResumesItsWritesWithoutATakeover) {
  store->probe_device();
  world.run_for(2s);
  commit_operation(make_write({0, 1}, 1));
  EXPECT_TRUE(has_data({0, 1}, 1));
}

}  // namespace
}  // namespace steadydisk
