#pragma once

#include "replication/group_fixture.h"
#include "simio/expected_failure.h"

namespace steadydisk {

enum class Fault : uint8_t { kCorruptSlot, kRollback, kDamagedJournal };

// Blocks 0 and 1 have seed 1. Each test then damages both durable copies of a later write.
class UnreadableCopiesTest : public GroupFixture {
 protected:
  void SetUp() override {
    GroupFixture::SetUp();
    ASSERT_TRUE(commit_operation(1, make_next_write({0, 2}, 1)));
    world.run_for(3s);
    for (const NodeId id : list_member_ids()) {
      old_images_[id] = get_member(id).get_disk().get_image();
      old_journal_ends_[id] = get_member(id).get_store().get_journal_sequence();
    }
  }

  std::vector<NodeId> list_member_ids() const {
    return get_spare().id == 0 ? std::vector<NodeId>{1, 2, 3} : std::vector<NodeId>{1, 2, 3, 5};
  }
  // Members 1 and 2 acknowledge seed 2 in `blocks`. Only member 1 learns of the commit.
  void commit_write_and_lose_power(Duration idle_duration = {}, BlockRange blocks = {0, 1}) {
    is_dropped = [](NodeId, NodeId destination, const Message& message) {
      const auto* append = std::get_if<AppendRequest>(&message);
      return destination == 3 || (append != nullptr && !append->entry);
    };
    ASSERT_TRUE(commit_operation(1, make_next_write(blocks, 2)));
    world.run_for(idle_duration);
    lose_all_power();
  }
  void lose_all_power() {
    for (const NodeId id : list_member_ids()) {
      journal_ends_[id] = get_member(id).get_store().get_journal_sequence();
      discard_pending_writes(id);
    }
    deliver_all_messages();
    watermark = secured_position = {};  // The gateway has restarted too.
  }
  void damage_copy(NodeId id, Fault fault) {
    SimulatedDisk& disk = get_member(id).get_disk();
    if (fault == Fault::kCorruptSlot) {
      corrupt_write(id, 2);
    } else if (fault == Fault::kRollback) {
      disk.restore_image(old_images_.at(id));
    } else {
      SimulatedDisk::Image image = disk.get_image();
      const Geometry geometry(get_device_size(id) / kBlockSize);
      // One block more than the last record survives.
      const uint64_t block_count = get_cluster_version() >= kJournalBlockParityVersion ? 2 : 1;
      for (uint64_t distance = 1; distance <= block_count; ++distance) {
        image[geometry.journal.get_block(journal_ends_.at(id) - distance)] =
            Buffer::allocate_zeroed(kBlockSize);
      }
      disk.restore_image(std::move(image));
      get_member(id).clear_recorded_mark();
    }
  }
  // Release 0.2.0 has written the store, and has left the write of seed 2 torn.
  void tear_write_under_older_release(NodeId id) {
    corrupt_write(id, 2);
    convert_to_older_release(get_member(id).get_disk(), old_journal_ends_.at(id));
  }
  // The same, and that release has since restarted the member, which reached no other.
  void tear_and_recover_write_under_older_release(NodeId id) {
    corrupt_write(id, 2);
    isolated_ids = {id};
    restart_members({id}, 1s);
    get_member(id).lose_power();
    isolated_ids.clear();
    convert_to_older_release(get_member(id).get_disk());
  }
  void restart_members(const std::vector<NodeId>& ids, Duration duration = 20s) {
    for (const NodeId id : ids) {
      get_member(id).restart();
    }
    world.run_for(duration);
  }
  void restart_members_before_the_manager(const std::vector<NodeId>& ids, Duration delay) {
    for (const NodeId id : ids) {
      get_member(id).restart_without_manager();
      world.run_for(1s);
    }
    world.run_for(delay);
    for (const NodeId id : ids) {
      get_member(id).deliver_manager_record();
    }
    world.run_for(20s);
  }
  // Returns 0 if none of `ids` is elected.
  NodeId elect_any_primary(const std::vector<NodeId>& ids = {1, 2, 3}, Duration duration = 20s) {
    const auto id = std::ranges::find_if(ids, [&](NodeId other) {
      const Term term = get_status(std::ranges::max(ids, {}, [&](NodeId member_id) {
                          return get_status(member_id).term;
                        })).term;
      return commit_operation(other, Barrier{}, term);
    });
    world.run_for(duration);
    return id == ids.end() ? 0 : *id;
  }
  // `check` is an expected failure below cluster version 4.
  void expect_from_version_4(const auto& check) {
    if (get_cluster_version() >= 4) {
      check();
    } else {
      run_expected_failure(check);
    }
  }
  void expect_no_recovery_records(const std::vector<NodeId>& ids = {1, 2, 3}) {
    for (const NodeId id : ids) {
      const StoredReplica& stored = get_member(id).get_stored();
      EXPECT_EQ(stored.get_partial_copy_block_count(), 0) << "member_id=" << id;
      EXPECT_FALSE(stored.get_applied_state().head.has_previous_indexes()) << "member_id=" << id;
      EXPECT_TRUE(get_member(id).get_store().check_consistency()) << "member_id=" << id;
    }
  }
  void expect_only_block_0_lost(NodeId primary_id) {
    ASSERT_NE(primary_id, 0);
    for (NodeId id = 1; id <= 3; ++id) {
      EXPECT_EQ(get_reason(read_block(id, 0)), Reason::kCorrupt) << "member_id=" << id;
      EXPECT_TRUE(has_data(id, 1, 1)) << "member_id=" << id;
    }
    ASSERT_TRUE(write_block(primary_id, 0, 4));
    EXPECT_TRUE(has_data(3, 0, 4));
  }

 private:
  std::map<NodeId, SimulatedDisk::Image> old_images_;
  std::map<NodeId, uint64_t> old_journal_ends_;
  std::map<NodeId, uint64_t> journal_ends_;
};

}  // namespace steadydisk
