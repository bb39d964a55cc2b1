#include <gmock/gmock.h>

#include "sim/history/atomicity_checker.h"
#include "sim/history/durability_checker.h"
#include "sim/history/fencing_checker.h"
#include "sim/history/integrity_checker.h"
#include "sim/history/linearizability_checker.h"
#include "sim/history/sector_pattern.h"
#include "sim/history/snapshot_checker.h"

namespace steadydisk::sim {
namespace {

using testing::HasSubstr;
using testing::Optional;

class HistoryCheckerTest : public testing::Test {
 protected:
  WriteId add_write(WriteRecord write) {
    history.writes.push_back(write);
    return history.writes.size() - 1;
  }
  // Reads from sector 0, during the tick after `issued`.
  void add_read(Tick issued, std::vector<WriteId> values) {
    history.reads.push_back({0, issued, issued + 1, std::move(values)});
  }
  // The snapshot is requested at tick 100 and acknowledged at tick 200.
  void add_snapshot(std::vector<WriteId> values) {
    history.snapshots = {{"s", 100, 200, {{0, 900, 901, std::move(values)}}}};
  }
  Violation run_checker(Violation (*check)(const History&, const WriteIndex&)) const {
    return check(history, WriteIndex(history));
  }

  History history;
};

TEST_F(HistoryCheckerTest, IntegrityRejectsFlippedBitsAndMisplacedSectors) {
  const WriteId id = add_write({{0, 2}, 10, 20});
  const Buffer data = encode_sectors(id, {0, 2});
  add_read(30, decode_sectors({data, Buffer::allocate_zeroed(512)}, 0));
  EXPECT_THAT(history.reads[0].values, testing::ElementsAre(id, id, kZeroValue));
  EXPECT_EQ(check_integrity(history), std::nullopt);
  history.reads[0].values = decode_sectors({data.get_slice(512, 512)}, 0);
  EXPECT_NE(check_integrity(history), std::nullopt);
  data.data()[1000] ^= std::byte{1};
  history.reads[0].values = decode_sectors({data}, 0);
  EXPECT_NE(check_integrity(history), std::nullopt);
}

TEST_F(HistoryCheckerTest, LinearizabilityRejectsAStaleRead) {
  const WriteId first = add_write({{0, 1}, 10, 20});
  add_write({{0, 1}, 30, 40});
  add_read(35, {first});
  EXPECT_EQ(run_checker(check_linearizability), std::nullopt);
  add_read(50, {first});
  EXPECT_NE(run_checker(check_linearizability), std::nullopt);
}

TEST_F(HistoryCheckerTest, LinearizabilityAcceptsZerosOnlyAfterAZeroingWrite) {
  add_write({{0, 1}, 10, 20});
  add_read(50, {kZeroValue});
  EXPECT_NE(run_checker(check_linearizability), std::nullopt);
  add_write({.sectors = {0, 1}, .issued = 30, .is_zeroes = true});
  EXPECT_EQ(run_checker(check_linearizability), std::nullopt);
}

TEST_F(HistoryCheckerTest, LinearizabilityRejectsAnIndeterminateWriteThatDisappears) {
  const WriteId id = add_write({.sectors = {0, 1}, .issued = 10, .abandoned = 20});
  add_read(30, {kZeroValue});
  add_read(40, {id});
  EXPECT_EQ(run_checker(check_linearizability), std::nullopt);
  add_read(50, {kZeroValue});
  EXPECT_NE(run_checker(check_linearizability), std::nullopt);
}

TEST_F(HistoryCheckerTest, LinearizabilityRejectsAnAbandonedWriteThatOvertakesALaterOne) {
  const WriteId id = add_write({.sectors = {0, 1}, .issued = 10, .abandoned = 20});
  add_write({{0, 1}, 30, 40});
  add_read(50, {id});
  EXPECT_NE(run_checker(check_linearizability), std::nullopt);
}

TEST_F(HistoryCheckerTest, LinearizabilityRejectsAWriteThatTakesEffectAfterItsFence) {
  const WriteId id = add_write({.sectors = {0, 1}, .issued = 10, .fenced = 20});
  add_read(30, {kZeroValue});
  add_read(40, {id});
  EXPECT_NE(run_checker(check_linearizability), std::nullopt);
}

TEST_F(HistoryCheckerTest, AtomicityRejectsATornWrite) {
  const WriteId id = add_write({.sectors = {0, 2}, .issued = 10, .fenced = 50});
  add_read(20, {id, kZeroValue});
  EXPECT_EQ(run_checker(check_atomicity), std::nullopt);
  add_snapshot({id, kZeroValue});
  EXPECT_NE(run_checker(check_atomicity), std::nullopt);
  history.snapshots.clear();
  add_read(60, {id, kZeroValue});
  EXPECT_NE(run_checker(check_atomicity), std::nullopt);
}

TEST_F(HistoryCheckerTest, SnapshotHoldsEarlierWritesAndNoLaterOnes) {
  const WriteId earlier = add_write({{0, 1}, 10, 20});
  const WriteId later = add_write({{0, 1}, 210, 220});
  add_snapshot({earlier});
  EXPECT_EQ(run_checker(check_snapshots), std::nullopt);
  add_snapshot({kZeroValue});
  EXPECT_THAT(run_checker(check_snapshots), Optional(HasSubstr("lacks")));
  add_snapshot({later});
  EXPECT_THAT(run_checker(check_snapshots), Optional(HasSubstr("contains the later")));
}

TEST_F(HistoryCheckerTest, SnapshotIsCrashConsistentAcrossVolumes) {
  const SectorAddress log_sector = make_sector_address(1, 0);
  const WriteId log_write = add_write({{log_sector, log_sector + 1}, 110, 120});
  const WriteId data_write = add_write({{0, 1}, 130, 140});
  add_snapshot({data_write});
  history.snapshots[0].reads.push_back({log_sector, 910, 911, {log_write}});
  EXPECT_EQ(run_checker(check_snapshots), std::nullopt);
  history.snapshots[0].reads[1].values = {kZeroValue};
  EXPECT_THAT(run_checker(check_snapshots), Optional(HasSubstr("lacks")));
}

TEST_F(HistoryCheckerTest, SnapshotNeverChanges) {
  add_snapshot({add_write({{0, 1}, 110, 120})});
  history.snapshots[0].reads.push_back({0, 910, 911, {kZeroValue}});
  EXPECT_THAT(run_checker(check_snapshots), Optional(HasSubstr("changed")));
}

TEST_F(HistoryCheckerTest, FencingRejectsAnyEffectOfAFencedAttachment) {
  const WriteId id = add_write({.sectors = {0, 1}, .issued = 20, .fenced = 10});
  EXPECT_EQ(check_fencing(history), std::nullopt);
  add_read(30, {id});
  EXPECT_THAT(check_fencing(history), Optional(HasSubstr("returned")));
  history.writes[id].acknowledged = 25;
  EXPECT_THAT(check_fencing(history), Optional(HasSubstr("succeeded")));
}

TEST_F(HistoryCheckerTest, FencingRejectsAReadOfAFencedAttachment) {
  add_read(30, {kZeroValue});
  history.reads[0].is_fenced = true;
  EXPECT_NE(check_fencing(history), std::nullopt);
}

TEST_F(HistoryCheckerTest, DurabilityRequiresTwoDistinctHosts) {
  const WriteId id = add_write({{0, 8}, 10, 20});
  const Buffer block = encode_sectors(id, {0, 8});
  DurabilityChecker checker;
  checker.record_received_entry(block.get_bytes());
  checker.record_durable_block(3, block.get_bytes());
  checker.record_durable_block(3, block.get_bytes());
  EXPECT_NE(checker.check_acknowledgement(history, id), std::nullopt);
  checker.record_durable_block(0, block.get_bytes());
  EXPECT_EQ(checker.check_acknowledgement(history, id), std::nullopt);
}

TEST_F(HistoryCheckerTest, UnstoredWriteRequiresADurableLaterWriteForEachSector) {
  DurabilityChecker checker;
  const auto store_write = [&](WriteId write_id, size_t host_count) {
    const Buffer data = encode_sectors(write_id, history.writes[write_id].sectors);
    checker.record_received_entry(data.get_bytes());
    for (size_t host_index = 0; host_index < host_count; ++host_index) {
      checker.record_durable_block(host_index, data.get_bytes());
    }
  };
  const WriteId aligned_id = add_write({{0, 8}, 1, 4});
  store_write(add_write({{0, 8}, 2, 3}), 2);
  EXPECT_NE(checker.check_acknowledgement(history, aligned_id), std::nullopt);
  const WriteId id = add_write({{2, 4}, 10, 20});
  store_write(add_write({{0, 3}, 11, 15}), 2);
  EXPECT_NE(checker.check_acknowledgement(history, id), std::nullopt);
  const WriteId last_id = add_write({{3, 8}, 12, 16});
  store_write(last_id, 1);
  EXPECT_NE(checker.check_acknowledgement(history, id), std::nullopt);
  store_write(last_id, 2);
  EXPECT_EQ(checker.check_acknowledgement(history, id), std::nullopt);
}

TEST_F(HistoryCheckerTest, UnstoredWriteRequiresALaterTrimToHaveTakenEffect) {
  const Buffer zeros = Buffer::allocate_zeroed(kBlockSize);
  DurabilityChecker checker;
  const WriteId id = add_write({{2, 4}, 10, 20});
  checker.record_requested_data(history, 0, zeros.get_bytes());
  const WriteId trim_id = add_write({.sectors = {0, 256}, .issued = 11, .is_zeroes = true});
  checker.record_requested_data(history, 1, zeros.get_bytes());
  EXPECT_THAT(checker.check_acknowledgement(history, id), Optional(HasSubstr("host_count=0")));

  DurabilityChecker checker_with_zeros = checker;
  checker_with_zeros.record_requested_data(history, 0, zeros.get_bytes());
  EXPECT_EQ(checker_with_zeros.check_acknowledgement(history, id), std::nullopt);
  history.writes[trim_id].acknowledged = 15;
  EXPECT_EQ(checker.check_acknowledgement(history, id), std::nullopt);
}

TEST_F(HistoryCheckerTest, LaterTrimDoesNotExcuseAWriteThatANodeHasReceived) {
  DurabilityChecker checker;
  const WriteId id = add_write({{0, 4}, 10, 20});
  add_write({.sectors = {0, 8}, .issued = 11, .acknowledged = 15, .is_zeroes = true});
  const Buffer data = encode_sectors(id, {0, 4});
  checker.record_requested_data(history, 0, data.get_bytes());
  checker.record_durable_block(0, data.get_bytes());
  EXPECT_THAT(checker.check_acknowledgement(history, id), Optional(HasSubstr("host_count=1")));
}

TEST_F(HistoryCheckerTest, AcknowledgementRequiresASecondVoterToReceiveEveryBlock) {
  const WriteId id = add_write({{0, 16}, 10, 20});
  const Buffer data = encode_sectors(id, {0, 16});
  DurabilityChecker checker;
  checker.record_durable_block(0, data.get_bytes());
  checker.record_durable_block(3, data.get_bytes());
  checker.record_received_entry(data.get_bytes().first(data.size() / 2));
  EXPECT_NE(checker.check_acknowledgement(history, id), std::nullopt);
  checker.record_received_entry(data.get_bytes());
  EXPECT_EQ(checker.check_acknowledgement(history, id), std::nullopt);
}

}  // namespace
}  // namespace steadydisk::sim
