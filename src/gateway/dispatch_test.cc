#include "gateway/dispatch/dispatch_window.h"
#include "gateway/dispatch/shared_window.h"
#include "gateway/gateway_fixture.h"

namespace steadydisk {
namespace {

constexpr size_t kBurstPieceCount = DispatchWindow::kBurstLimit / get_transfer_cost(kMaxPieceBytes);

class DispatchTest : public GatewayTest {
 protected:
  // The index in the first group's log of the first entry that starts at `offset`.
  size_t find_entry_index(uint64_t offset) const {
    const auto get_first_block = [](const Mutation& mutation) { return mutation.blocks.first; };
    return std::ranges::find(group.mutations, offset / kBlockSize, get_first_block) -
           group.mutations.begin();
  }
  // Fills the window of ordinary writes with pieces that the second group refuses.
  void block_write_flow() {
    refuse_requests<CommitRequest>(
        Reason::kBusy, [](NodeId, const auto& request) { return request.header.group_id == 1001; });
    start_write(*volume, kExtentSize, 3 << 20, 'x');
  }
};

TEST_F(DispatchTest, ASmallerWriteOvertakesThePiecesThatWait) {
  const auto large_write = start_write(*volume, 1 << 20, 3 << 20, 'a');
  ASSERT_TRUE(write_bytes(0, 80 << 10, 'b'));
  EXPECT_EQ(find_entry_index(0), kBurstPieceCount);
  EXPECT_EQ(find_entry_index(kMaxPieceBytes), kBurstPieceCount + 1);
  EXPECT_TRUE(wait_for(large_write));
}

TEST_F(DispatchTest, SmallWritesLeaveALargeOneAQuarterOfTheWindow) {
  const auto large_write = start_write(*volume, 0, 1 << 20, 'a');
  for (uint64_t offset = 1 << 20; offset < kExtentSize; offset += kMaxPieceBytes) {
    start_write(*volume, offset, kMaxPieceBytes, 'b');
  }
  ASSERT_TRUE(wait_for(large_write));
  EXPECT_NEAR(find_entry_index(15 * kMaxPieceBytes) + 1,
              kBurstPieceCount + 4 * (16 - kBurstPieceCount), 3);
}

TEST_F(DispatchTest, EqualWritesToOneGroupEndInOrder) {
  start_write(*volume, 0, 2 << 20, 'a');
  ASSERT_TRUE(write_bytes(2 << 20, 2 << 20, 'b'));
  EXPECT_EQ(find_entry_index(2 << 20), (2 << 20) / kMaxPieceBytes);
}

TEST_F(DispatchTest, GroupsTakeTurns) {
  start_write(*volume, 0, 2 << 20, 'a');
  start_write(*volume, 2 << 20, 2 << 20, 'b');
  ASSERT_TRUE(write_bytes(kExtentSize, 2 << 20, 'c'));
  EXPECT_LT(group.mutations.size(), kExtentSize / kMaxPieceBytes);
}

TEST_F(DispatchTest, ASmallWriteDoesNotOvertakeAnOverlappingWriteOrAppend) {
  for (const uint64_t offset : {0, 2 << 20}) {
    const auto large_write = start_write(*volume, offset, 2 << 20, 'a');
    ASSERT_TRUE(write_bytes(offset + (1 << 20), 4096, 'b'));
    ASSERT_TRUE(wait_for(large_write));
    EXPECT_EQ(read_sectors(offset + (1 << 20), kSectorSize).value(), "b") << "offset=" << offset;
    ASSERT_TRUE(write_bytes((2 << 20) - 4096, 4096, 'c'));  // The next large write extends it.
  }
}

// An append ends at kBoundary, where an ordinary write begins. Both wait in their flows, and the
// first group delays the append.
class TwoFlowOverlapTest : public DispatchTest {
 protected:
  static constexpr uint64_t kLogOffset = kExtentSize / 2;
  static constexpr uint64_t kBoundary = kExtentSize + kMaxPieceBytes;

  TwoFlowOverlapTest() {
    EXPECT_TRUE(write_bytes(kLogOffset - kBlockSize, kBlockSize, 'l'));
    refuse_requests<CommitRequest>(
        Reason::kBusy, [this, end_time = process.get_time() + 1s](NodeId, const auto& request) {
          return request.header.group_id == 1000 && process.get_time() < end_time;
        });
    writes.push_back(start_write(*old_client, kLogOffset, kBoundary - kLogOffset, 'a'));
    for (uint64_t index = 0; index <= kBurstPieceCount; ++index) {
      start_write(*volume, kBoundary + (2 + index) * kMaxPieceBytes, kMaxPieceBytes, 'x');
    }
    writes.push_back(start_write(*old_client, kBoundary, kMaxPieceBytes, 'b'));
  }
  std::string read_boundary() {
    return read_sectors(kBoundary - 2 * kSectorSize, 4 * kSectorSize).value();
  }

  std::unique_ptr<Volume> old_client = open_volume("v1");
  std::vector<Future<void>> writes;
};

TEST_F(TwoFlowOverlapTest, WritesKeepTheirArrivalOrder) {
  writes.push_back(start_write(*volume, kBoundary - kBlockSize, 2 * kBlockSize, 'c'));
  writes.push_back(start_write(*volume, kBoundary - kSectorSize, kSectorSize, 'd'));
  writes.push_back(start_write(*volume, kBoundary, kSectorSize, 'e'));
  for (const auto& write : writes) {
    ASSERT_TRUE(wait_for(write));
  }
  EXPECT_EQ(read_boundary(), "cdec");
}

TEST_F(TwoFlowOverlapTest, HeldWriteStartsWhenTheEarlierWritesAreCancelled) {
  const auto write = start_write(*volume, kBoundary - kSectorSize, 2 * kSectorSize, 'c');
  old_client.reset();
  ASSERT_TRUE(wait_for(write));
  EXPECT_EQ(read_boundary(), ".cc.");
}

TEST_F(TwoFlowOverlapTest, CancelledHeldWriteHasNoEffect) {
  std::unique_ptr<Volume> closed_client = open_volume("v1");
  start_write(*closed_client, kBoundary - kBlockSize, 2 * kBlockSize + kMaxPieceBytes, 'c');
  writes.push_back(start_write(*volume, kBoundary, kSectorSize, 'd'));
  closed_client.reset();
  for (const auto& write : writes) {
    ASSERT_TRUE(wait_for(write));
  }
  EXPECT_EQ(read_boundary(), "aadb");
}

TEST_F(DispatchTest, RandomOverlappingWritesKeepTheirArrivalOrder) {
  constexpr uint64_t kSectorCount = 2 * kExtentSize / kSectorSize;
  auto& random = world.get_random("test");
  std::string expected(kSectorCount, '.');
  for (int round = 0; round < 20; ++round) {
    std::vector<Future<void>> writes;
    const auto submit_write = [&](uint64_t first_sector, uint64_t sector_count) {
      sector_count = std::min(sector_count, kSectorCount - first_sector);
      const auto fill = static_cast<char>('A' + writes.size());
      expected.replace(first_sector, sector_count, sector_count, fill);
      writes.push_back(
          start_write(*volume, first_sector * kSectorSize, sector_count * kSectorSize, fill));
    };
    // The writes that cross the end of an acknowledged write are appends.
    const uint64_t log_sector = random.draw_below(kSectorCount / 2);
    submit_write(log_sector, 1);
    ASSERT_TRUE(wait_for(writes.back()));
    submit_write(log_sector + 1, 4096);
    while (writes.size() < 24) {
      submit_write(random.draw_below(kSectorCount), 1 + random.draw_below(2048));
    }
    for (const auto& write : writes) {
      ASSERT_TRUE(wait_for(write));
    }
    ASSERT_TRUE(read_sectors(0, 2 * kExtentSize) == expected) << "round=" << round;
  }
}

TEST_F(DispatchTest, BatchesKeepTheOrderOfOverlappingWritesBesideStalledVolumes) {
  constexpr uint64_t kLastVolumeId = 2 + SharedWindow::kFlowCount;
  for (uint64_t id = 2; id <= kLastVolumeId; ++id) {
    add_volume(id);
  }
  publish_assignments();
  refuse_requests<CommitRequest>(
      Reason::kBusy, [](NodeId, const auto& request) { return request.header.group_id >= 2000; });
  std::vector<std::unique_ptr<Volume>> stalled_volumes;
  for (uint64_t id = 2; id <= kLastVolumeId; ++id) {
    start_write(*stalled_volumes.emplace_back(open_volume(fmt::format("v{}", id))), 0, 2 << 20,
                'x');
  }
  auto& random = world.get_random("test");
  std::string expected(2 * kExtentSize / kSectorSize, '.');
  std::vector<Future<void>> writes;
  while (writes.size() < 600) {
    const uint64_t sector_count = 1 + random.draw_below(writes.size() % 2 == 0 ? 256 : 16);
    const uint64_t first_sector = random.draw_below(expected.size() - sector_count);
    const auto fill = static_cast<char>('A' + writes.size() % 50);
    expected.replace(first_sector, sector_count, sector_count, fill);
    writes.push_back(
        start_write(*volume, first_sector * kSectorSize, sector_count * kSectorSize, fill));
  }
  for (const auto& write : writes) {
    ASSERT_TRUE(wait_for(write));
  }
  EXPECT_TRUE(read_sectors(0, 2 * kExtentSize) == expected);
}

TEST_F(DispatchTest, AppendsAndReadsDoNotWaitForOtherWrites) {
  for (const uint64_t offset : {0, 8192, 2 << 20, (2 << 20) + 8192}) {
    ASSERT_TRUE(write_bytes(offset, 8192, 'a'));
  }
  for (uint64_t index = 0; index < 10; ++index) {
    ASSERT_TRUE(write_bytes((3 << 20) + index * 16384, 8192, 'b'));
  }
  block_write_flow();
  const auto other_write = start_write(*volume, 7 << 19, kMaxPieceBytes, 'c');
  EXPECT_TRUE(write_bytes(16384, 1 << 20, 'd'));
  EXPECT_TRUE(write_bytes((2 << 20) + 8192, kMaxPieceBytes, 'e'));  // Rewrites the log's last page.
  EXPECT_TRUE(read_sectors(0, 1 << 20));
  EXPECT_FALSE(other_write->has_value());
}

TEST_F(DispatchTest, ALogIsFoundAmongOtherWritesAndKeepsItsWindowWhenItWraps) {
  ASSERT_TRUE(write_bytes(1 << 20, 8192, 'a'));
  for (uint64_t index = 0; index < 10; ++index) {
    ASSERT_TRUE(write_bytes((2 << 20) + index * (128 << 10), 8192, 'b'));
  }
  block_write_flow();
  const auto other_write = start_write(*volume, 0, kMaxPieceBytes, 'c');
  for (const uint64_t offset : {8 << 10, 72 << 10, 0, 64 << 10}) {
    const auto log_write = start_write(*volume, (1 << 20) + offset, kMaxPieceBytes, 'd');
    world.run_for(10ms);
    EXPECT_TRUE(log_write->has_value()) << "offset=" << offset;
  }
  EXPECT_FALSE(other_write->has_value());
}

TEST_F(DispatchTest, PairsOfAdjacentWritesDoNotDisplaceALog) {
  for (const uint64_t offset : {0, 8192, 16384}) {
    ASSERT_TRUE(write_bytes(offset, 8192, 'a'));
  }
  for (uint64_t index = 0; index < 20; ++index) {
    ASSERT_TRUE(write_bytes((1 << 20) + index / 2 * (128 << 10) + index % 2 * 8192, 8192, 'b'));
  }
  block_write_flow();
  const auto log_write = start_write(*volume, 24 << 10, kMaxPieceBytes, 'c');
  world.run_for(10ms);
  EXPECT_TRUE(log_write->has_value());
}

TEST_F(DispatchTest, ACopyOverAnEarlierCopyIsNoLog) {
  const auto start_copy = [&] {
    start_write(*volume, 0, kMaxPieceBytes, 'a');
    return start_write(*volume, kMaxPieceBytes, kMaxPieceBytes, 'a');
  };
  start_copy();
  world.run_for(10ms);
  block_write_flow();
  const auto last_write = start_copy();
  world.run_for(10ms);
  EXPECT_FALSE(last_write->has_value());
}

TEST_F(DispatchTest, ThePartialLastBlockDoesNotWaitForTheOtherPieces) {
  ASSERT_TRUE(write_bytes(3 << 20, kBlockSize, 'a'));
  group.mutations.clear();
  ASSERT_TRUE(write_bytes(0, (3 << 20) + kSectorSize, 'b'));
  EXPECT_LT(find_entry_index(3 << 20), find_entry_index((3 << 20) - kMaxPieceBytes));
  EXPECT_EQ(read_sectors((3 << 20) - kSectorSize, 3 * kSectorSize).value(), "bba");
}

TEST_F(DispatchTest, AnUnalignedWriteOf64KibIsOneEntry) {
  ASSERT_TRUE(write_bytes(512, 64 << 10, 'a'));
  EXPECT_EQ(group.mutations.size(), 1);
}

}  // namespace
}  // namespace steadydisk
