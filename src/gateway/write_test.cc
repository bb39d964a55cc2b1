#include "gateway/gateway_fixture.h"

namespace steadydisk {
namespace {

using WriteTest = GatewayTest;

bool is_data_write(NodeId /*node_id*/, const CommitRequest& request) {
  const auto* mutation = std::get_if<Mutation>(&request.operation);
  return mutation != nullptr && mutation->kind == Mutation::Kind::kWrite;
}

TEST_F(WriteTest, AnUnalignedWriteOf64KiBIsOneEntry) {
  ASSERT_TRUE(write_bytes(100 * 1024 + 512, 64 << 10, 'a'));
  ASSERT_EQ(group.mutations.size(), 1);
  EXPECT_EQ(group.mutations[0].blocks, (BlockRange{25, 17}));
}

TEST_F(WriteTest, RandomRequestsMatchAModelDespiteConnectionResets) {
  constexpr uint64_t kSectorCount = 1024;
  constexpr uint64_t kBase = kExtentSize - kSectorCount / 2 * kSectorSize;
  std::string expected(kSectorCount, '.');
  Random& random = world.get_random("test");
  for (int step = 0; step < 400; ++step) {
    const uint64_t first = random.draw_below(kSectorCount);
    const uint64_t count =
        1 + random.draw_below(std::min<uint64_t>(kSectorCount - first, step % 4 == 0 ? 600 : 12));
    const char fill = step % 5 == 0 ? '.' : static_cast<char>('a' + step % 26);
    expected.replace(first, count, count, fill);
    world.schedule_event(random.draw_duration(0s, 10ms), [this] {
      world.get_network().reset_connections(
          FakeNodes::get_name(static_cast<NodeId>(1 + world.get_random("test").draw_below(3))));
    });
    const uint64_t offset = kBase + first * kSectorSize;
    ASSERT_TRUE(fill == '.' ? write_zeroes(offset, count * kSectorSize)
                            : write_bytes(offset, count * kSectorSize, fill));
    ASSERT_EQ(read_sectors(kBase, kSectorCount * kSectorSize), expected) << "step=" << step;
  }
}

TEST_F(WriteTest, ConcurrentSectorWritesNeedOneRead) {
  std::vector<Future<void>> writes;
  writes.reserve(8);
  for (int sector = 0; sector < 8; ++sector) {
    writes.push_back(start_write(*volume, sector * 512, 512, static_cast<char>('a' + sector)));
  }
  ASSERT_TRUE(wait_for(writes.back()));
  EXPECT_EQ(nodes.data_read_counts[1] + nodes.data_read_counts[2] + nodes.data_read_counts[3], 1);
  EXPECT_EQ(read_sectors(0, 4096), "abcdefgh");
}

TEST_F(WriteTest, QueuedUnalignedSequentialWritesShareEntries) {
  ASSERT_TRUE(write_bytes(0, 64 * kBlockSize, 'z'));
  const size_t initial_count = group.mutations.size();
  nodes.device_delays[1] = 1ms;
  std::string expected(size_t{64} * 8, 'z');
  std::vector<Future<void>> writes;
  for (size_t index = 0; index < 48; ++index) {
    const auto fill = static_cast<char>('a' + index % 25);
    expected.replace(1 + 8 * index, 8, 8, fill);
    writes.push_back(start_write(*volume, kSectorSize + index * kBlockSize, kBlockSize, fill));
  }
  for (const Future<void>& write : writes) {
    ASSERT_TRUE(wait_for(write));
  }
  EXPECT_LE(group.mutations.size() - initial_count, 4);
  EXPECT_EQ(read_sectors(0, 64 * kBlockSize), expected);
}

TEST_F(WriteTest, QueuedRunsOfWritesTakeEffectInOrder) {
  constexpr uint64_t kSectorCount = 400;
  constexpr uint64_t kBase = kExtentSize - kSectorCount / 2 * kSectorSize;
  std::string expected(kSectorCount, '.');
  Random& random = world.get_random("test");
  for (int round = 0; round < 200; ++round) {
    std::vector<Future<void>> writes;
    uint64_t first = random.draw_below(kSectorCount);
    for (int index = 0; index < 24; ++index) {
      // Most writes continue the previous one, and the others overlap the run.
      if (first == kSectorCount || random.draw_chance(0.2)) {
        first = (first + kSectorCount + 4 - random.draw_below(24)) % kSectorCount;
      }
      const uint64_t count = std::min(1 + random.draw_below(20), kSectorCount - first);
      const auto fill = static_cast<char>('a' + random.draw_below(26));
      expected.replace(first, count, count, fill);
      writes.push_back(
          start_write(*volume, kBase + first * kSectorSize, count * kSectorSize, fill));
      first += count;
      world.run_for(random.draw_duration(0us, 100us));
    }
    for (const Future<void>& write : writes) {
      ASSERT_TRUE(wait_for(write));
    }
    ASSERT_EQ(read_sectors(kBase, kSectorCount * kSectorSize), expected) << "round=" << round;
  }
}

TEST_F(WriteTest, WritesThatShareARefusedEntryAllFail) {
  ASSERT_TRUE(write_bytes(0, 4096, 'a'));
  refuse_requests<CommitRequest>(Reason::kNoSpace, is_data_write);
  const auto first_write = start_write(*volume, 512, 512, 'x');
  const auto second_write = start_write(*volume, 1024, 512, 'y');
  EXPECT_EQ(wait_for(first_write).error().code, ErrorCode::kNoSpace);
  EXPECT_EQ(wait_for(second_write).error().code, ErrorCode::kNoSpace);
  EXPECT_EQ(group.mutations.size(), 2);
  nodes.find_refusal = nullptr;
  ASSERT_TRUE(write_bytes(1536, 512, 'b'));
  EXPECT_EQ(read_sectors(0, 2560), "aaaba");
}

TEST_F(WriteTest, AClosedHandlesWaitingWriteJoinsNoEntry) {
  std::unique_ptr<Volume> other_handle = open_volume("v1");
  start_write(*other_handle, 0, 512, 'x');
  const auto write = start_write(*volume, 512, 512, 'a');
  start_write(*other_handle, 1024, 512, 'y');
  other_handle.reset();
  ASSERT_TRUE(wait_for(write));
  EXPECT_EQ(read_sectors(0, 1536), ".a.");
}

TEST_F(WriteTest, AMergeSeesAWholeBlockWriteInFlight) {
  ASSERT_TRUE(write_bytes(0, 512, 'a'));
  start_write(*volume, 0, 4096, 'b');
  ASSERT_TRUE(write_bytes(512, 512, 'c'));
  EXPECT_EQ(read_sectors(0, 2048), "bcbb");
}

TEST_F(WriteTest, ClosingAHandleDropsOnlyUnsequencedWrites) {
  nodes.device_delays[1] = 5ms;
  const auto sequenced_write = start_write(*volume, 0, 4096, 'a');
  start_write(*volume, 0, 8192, 'x');
  start_write(*volume, 4096, 4096, 'y');
  volume.reset();
  volume = open_volume("v1");
  ASSERT_TRUE(write_bytes(512, 512, 'b'));
  EXPECT_EQ(read_sectors(0, 4608), "abaaaaaa.");
  EXPECT_FALSE(sequenced_write->has_value());
}

TEST_F(WriteTest, ARefusedWriteConsumesItsSequenceNumber) {
  ASSERT_TRUE(write_bytes(0, 512, 'a'));
  refuse_requests<CommitRequest>(Reason::kNoSpace, is_data_write);
  const auto first_write = start_write(*volume, 512, 512, 'x');
  const auto second_write = start_write(*volume, 4096, 4096, 'y');
  ASSERT_TRUE(write_zeroes(8192, 4096));
  EXPECT_EQ(wait_for(first_write).error().code, ErrorCode::kNoSpace);
  EXPECT_EQ(wait_for(second_write).error().code, ErrorCode::kNoSpace);
  nodes.find_refusal = nullptr;
  ASSERT_TRUE(write_bytes(1024, 512, 'b'));
  EXPECT_EQ(read_sectors(0, 4608), "a.b......");
}

TEST_F(WriteTest, UnalignedTrimFreesItsWholeBlocksOnAFullStore) {
  constexpr uint64_t kSize = uint64_t{16} << 30;
  add_volume(2, kSize);
  publish_assignments();
  volume = open_volume("v2");
  ASSERT_TRUE(write_bytes(0, 4096, 'a'));
  ASSERT_TRUE(write_bytes(kSize - 8192, 8192, 'a'));
  refuse_requests<CommitRequest>(Reason::kNoSpace, is_data_write);
  EXPECT_EQ(write_zeroes(512, kSize - 1024).error().code, ErrorCode::kNoSpace);
  EXPECT_EQ(read_sectors(kSize - 8192, 4608), "........a");
}

TEST_F(WriteTest, ZeroesATebibyteAndReportsAllocation) {
  add_volume(2, uint64_t{1} << 40);
  publish_assignments();
  volume = open_volume("v2");
  ASSERT_TRUE(write_bytes(kExtentSize - 4096, 8192, 'a'));
  const auto query_allocation = [&] {
    Future<Volume::Allocation> future;
    volume->query_allocation(512, volume->get_size() - 512, make_callback(future));
    return wait_for(future)->data_bytes;
  };
  EXPECT_EQ(query_allocation(), (IntervalSet{{kExtentSize - 4096, kExtentSize + 4096}}));
  ASSERT_TRUE(write_zeroes(512, volume->get_size() - 1024));
  EXPECT_TRUE(query_allocation().empty());
}

TEST_F(WriteTest, AStalledGroupDoesNotBlockAnotherVolumesBulkWrites) {
  add_volume(2);
  publish_assignments();
  refuse_requests<CommitRequest>(
      Reason::kBusy, [](NodeId, const auto& request) { return request.header.group_id == 2000; });
  const auto stalled_volume = open_volume("v2");
  start_write(*stalled_volume, 0, 4 << 20, 'x');
  EXPECT_TRUE(write_bytes(0, 3 << 20, 'a'));
}

}  // namespace
}  // namespace steadydisk
