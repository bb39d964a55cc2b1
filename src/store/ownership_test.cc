#include <gmock/gmock.h>

#include "simio/expected_failure.h"
#include "store/store_fixture.h"

namespace steadydisk {
namespace {

// The same storage under another lock.
class OtherPathDevice final : public Device {
 public:
  explicit OtherPathDevice(std::unique_ptr<Device> device) : device_(std::move(device)) {}

  uint64_t get_size() const override { return device_->get_size(); }
  uint64_t get_lock_id() const override { return 2; }
  void read(uint64_t offset, Buffer destination, Completion on_done) override {
    device_->read(offset, std::move(destination), std::move(on_done));
  }
  void write(uint64_t offset, BufferList buffers, Durability durability,
             Completion on_done) override {
    device_->write(offset, std::move(buffers), durability, std::move(on_done));
  }
  void flush(Completion on_done) override { device_->flush(std::move(on_done)); }

 private:
  std::unique_ptr<Device> device_;
};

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
  // The owner submits a record, which reaches the disk after `delay`.
  void submit_delayed_record(Duration delay) {
    const LatencyModel latency = std::exchange(disk.get_options().latency, {delay, delay});
    store->set_node_metadata("first");
    store->sync([this] { has_owner_acknowledged = true; });
    world.run_for(1ms);
    disk.get_options().latency = latency;
  }
  Duration measure_restart() {
    const Duration start_time = world.get_elapsed_time();
    EXPECT_TRUE(restart_store());
    return world.get_elapsed_time() - start_time;
  }
  void use_other_path() {
    wrap_device = [](auto device) { return std::make_unique<OtherPathDevice>(std::move(device)); };
  }
  void expect_foreign_write_failure() {
    ASSERT_EQ(failures.size(), 1);
    EXPECT_EQ(failures[0].code, ErrorCode::kAlreadyExists);
    EXPECT_THAT(failures[0].message, testing::HasSubstr("do not erase"));
  }

  bool has_owner_acknowledged = false;
  SimulatedProcess second_process{world, "second"};
  std::unique_ptr<Device> second_device =
      std::make_unique<OtherPathDevice>(disk.open_device(second_process));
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

// Only the second process's clock advances, as if the owner's machine were frozen.
TEST_F(OwnershipTest, OwnerWithAFrozenClockAcknowledgesNothingAfterATakeover) {
  store->probe_device();
  world.run_for(10ms);
  start_second_process();
  finish_check({});
  world.run_for(100ms);
  second_process.advance_clock(2 * DeviceLease::kDuration);
  ASSERT_TRUE(world.run_until([&] { return second_store.has_value(); }, 500ms));
  ASSERT_TRUE(*second_store);
  store->set_node_metadata("first");
  store->sync([this] { has_owner_acknowledged = true; });
  world.run_for(100ms);
  ASSERT_NE((**second_store)->get_node_metadata(), "first");
  run_expected_failure([&] { EXPECT_FALSE(has_owner_acknowledged); });
}

TEST_F(OwnershipTest, PausedOwnerResumesItsWritesWithoutATakeover) {
  store->probe_device();
  world.run_for(2s);
  commit_operation(make_write({0, 1}, 1));
  EXPECT_TRUE(has_data({0, 1}, 1));
}

TEST_F(OwnershipTest, SuccessorHasEveryWriteThatARunningOwnerAcknowledges) {
  start_second_process();
  store->probe_device();
  world.run_for(1ms);
  finish_check({});
  world.run_for(500ms);
  store->set_node_metadata("first");
  store->sync([this] { has_owner_acknowledged = true; });
  world.run_for(10s);
  ASSERT_TRUE(has_owner_acknowledged && second_store);
  EXPECT_TRUE(!*second_store || (**second_store)->get_node_metadata() == "first");
}

TEST_F(OwnershipTest, WriteThatLandsAfterATakeoverIsNotAcknowledged) {
  submit_delayed_record(10s);
  start_second_process();
  ASSERT_EQ(finish_second_opening(), std::nullopt);
  world.run_for(20s);
  EXPECT_FALSE(has_owner_acknowledged);
  expect_foreign_write_failure();
}

TEST_F(OwnershipTest, LateRecordThatReplacesTheSuccessorsLastIsDamage) {
  submit_delayed_record(10s);
  start_second_process();
  ASSERT_EQ(finish_second_opening(), std::nullopt);
  ASSERT_TRUE((**second_store)->list_replicas()[0]->append_entry({{1, 1}, make_write({0, 1}, 1)}));
  world.run_for(20s);
  second_store.reset();
  ASSERT_TRUE(restart_store());
  ASSERT_TRUE(get_replica().get_log_tail().empty());
  EXPECT_EQ(get_damaged_position(), kUnknownPosition);
}

TEST_F(OwnershipTest, OnlyTheFirstStartOnAnotherPathWaits) {
  EXPECT_LT(measure_restart(), 100ms);
  use_other_path();
  EXPECT_GT(measure_restart(), DeviceLease::kDuration);
  EXPECT_LT(measure_restart(), 100ms);
}

TEST_F(OwnershipTest, RestartReplacesAForeignSecondCopyOfTheClaim) {
  constexpr uint64_t kClaimBlock = kBlocksPerSuperblockCopy + 1;
  use_other_path();
  ASSERT_TRUE(restart_store());
  const SimulatedDisk::Image foreign_image = disk.get_image();
  wrap_device = std::identity();
  ASSERT_TRUE(restart_store());
  restore_block(foreign_image, kClaimBlock);
  ASSERT_TRUE(restart_store());
  EXPECT_TRUE(std::ranges::equal(disk.get_image().at(kClaimBlock).get_bytes(),
                                 disk.get_image().at(1).get_bytes()));
}

TEST_F(OwnershipTest, CrashDuringTheWaitRepeatsIt) {
  use_other_path();
  crash_store();
  start_opening();
  world.run_for(1s);
  EXPECT_GT(measure_restart(), DeviceLease::kDuration);
}

}  // namespace
}  // namespace steadydisk
