#pragma once

#include <gtest/gtest.h>

#include "store/store_test_harness.h"

namespace steadydisk {

// An open store with one replica.
class StoreFixture : public testing::Test, public StoreTestHarness {
 protected:
  explicit StoreFixture(uint64_t size_bytes = 8 << 20) : StoreTestHarness(1, size_bytes) {
    STEADYDISK_CHECK(open_store() && store->create_replica(1, 1, {}));
    sync_store();
  }

  void TearDown() override {
    if (store) {
      const Result<> consistency = store->check_consistency();
      EXPECT_TRUE(consistency) << consistency.error().message;
    }
  }

  StoredReplica& get_replica() { return *store->list_replicas().front(); }
  LogIndex get_applied_index() { return get_replica().get_applied_state().head.position.index; }
  uint64_t count_used_slots() { return store->get_statistics().used_bytes / kBlockSize; }
  LogPosition get_damaged_position() {
    return get_replica().get_metadata().restart.value_or(RestartRecord{}).damaged_position;
  }

  void raise_format_version(FormatVersion version = kNewestVersion) {
    process.get_runtime().versions.raise_cluster_version(version);
    world.run_for(1s);
  }
  Result<> append_operation(Operation operation) {
    return get_replica().append_entry(
        {{1, get_applied_index() + get_replica().get_log_tail().size() + 1}, std::move(operation)});
  }
  void apply_tail() {
    sync_store();
    while (!get_replica().get_log_tail().empty()) {
      get_replica().apply_next_entry();
    }
  }
  void commit_operation(Operation operation) {
    STEADYDISK_CHECK(append_operation(std::move(operation)));
    apply_tail();
  }
  bool has_data(BlockRange blocks, uint64_t seed, std::optional<LogIndex> index = {}) {
    const BlockData result =
        read_blocks(get_replica(), blocks, index.value_or(get_applied_index()));
    return result.corrupt_versions.empty() &&
           std::ranges::equal(result.data.get_bytes(), make_test_data(blocks, seed).get_bytes());
  }
  // The device block that holds what make_write() stores in `block` with `seed`.
  uint64_t find_slot(BlockNumber block, uint64_t seed) {
    const Buffer data = make_test_data({block, 1}, seed);
    return std::ranges::find_if(disk.get_image(),
                                [&](const auto& entry) {
                                  return std::ranges::equal(entry.second.get_bytes(),
                                                            data.get_bytes());
                                })
        ->first;
  }
  void destroy_journal_block(uint64_t position) {
    for (size_t sector = 0; sector < 8; ++sector) {
      overwrite_sector(geometry.journal.get_block(position), sector);
    }
  }
  // Undoes the writes of one block since `old_image`.
  void restore_block(const SimulatedDisk::Image& old_image, uint64_t block) {
    SimulatedDisk::Image image = disk.get_image();
    image[block] = old_image.at(block);
    disk.restore_image(std::move(image));
  }
};

}  // namespace steadydisk
