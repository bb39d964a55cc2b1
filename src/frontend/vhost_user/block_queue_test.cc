#include <cstring>

#include "frontend/vhost_user/server_fixture.h"

namespace steadydisk::vhost_user {
namespace {

using testing::Each;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using Completion = DriverQueue::Completion;

constexpr uint32_t kRead = VIRTIO_BLK_T_IN;
constexpr uint32_t kWrite = VIRTIO_BLK_T_OUT;

class BlockQueueTest : public ServerFixture {
 protected:
  // The added request of `client` stops both of its queues, and no other client.
  void expect_device_stopped(const std::string& cause) {
    log.str("");
    publish_requests();
    EXPECT_THAT(log.str(), HasSubstr(cause));
    submit_requests(VIRTIO_BLK_T_FLUSH, {0}, /*queue_index=*/1);
    EXPECT_THAT(list_pending_slots(), IsEmpty());
    EXPECT_THAT(take_completed_slots(/*queue_index=*/1), IsEmpty());
    const auto stopped_client = std::exchange(client, start_client());
    EXPECT_EQ(execute_request({.data = {0, 512}}).status, VIRTIO_BLK_S_OK);
    EXPECT_THAT(stopped_client->stop_queues().value(), ElementsAre(0, 0));
    client = start_client();
  }
};

TEST_F(BlockQueueTest, ReadsWhatItHasWrittenWithEachRingFeature) {
  for (const uint64_t disabled : {uint64_t{0}, kIndirectFeature, kEventIndexFeature}) {
    client = start_client(kDeviceFeatures & ~disabled);
    for (const uint32_t size : {512, 8192, (1 << 20) + 512}) {
      const auto input = client->get_memory().bytes.subspan(3, size);
      std::ranges::generate(input, [index = size + disabled]() mutable {
        return static_cast<std::byte>(++index % 251);
      });
      EXPECT_EQ(execute_request({1, kWrite, 1536, {3, size}}), (Completion{1, 0, 1}));
      EXPECT_TRUE(std::ranges::equal(input, std::span(volume.bytes).subspan(1536, size)));
      EXPECT_EQ(execute_request({2, kRead, 1536, {2 << 20, size}}), (Completion{2, 0, size + 1}));
      EXPECT_TRUE(std::ranges::equal(input, std::span(get_pointer(2 << 20), size)));
    }
  }
}

TEST_F(BlockQueueTest, LateReadDataCannotReachTheGuest) {
  const std::array<std::function<void()>, 3> events{
      [this] { client->close_socket(); },
      [this] { ASSERT_TRUE(client->create_dirty_log() && client->start_queues()); },
      [this] { reattach_volume(); }};
  for (const auto& event : events) {
    client = start_client();
    submit_requests(kRead, {0});
    const std::shared_ptr<ReadSink> sink = volume.read_sink;
    EXPECT_TRUE(sink->try_write(1, std::array{std::byte{1}}));
    event();
    run_loop();
    EXPECT_FALSE(sink->try_write(1, std::array{std::byte{2}}));
    EXPECT_EQ(*get_pointer(1), std::byte{1});
  }
}

// UEFI firmware ignores `size_max`, and reads a file in one request.
class LargeRequestTest : public BlockQueueTest {
 protected:
  static constexpr uint32_t kSizeBytes = 2 * kMaxRequestBytes + (1 << 20);
  static constexpr uint64_t kOffset = 1536;

  LargeRequestTest() {
    volume.resize_volume(kOffset + kSizeBytes + kBlockBytes);
    client = make_client({.data_bytes = kSizeBytes + kBlockBytes});
    connect_client(*client);
  }

  void submit_large_request(uint32_t type, uint64_t offset = kOffset) {
    client->get_queue().add_request({1, type, offset, {kBlockBytes, kSizeBytes}});
    publish_requests();
  }
  Completion wait_for_completion() {
    std::optional<Completion> completion;
    run_until([&] {
      EXPECT_LE(volume.requests.size(), 1U);
      volume.complete_requests();
      completion = client->get_queue().take_completion();
      return completion.has_value();
    });
    return completion.value_or(Completion());
  }
  void fill_guest_buffer() {
    const auto buffer = get_guest_buffer();
    for (size_t index = 0; index < buffer.size(); index += kSectorSize) {
      std::memset(&buffer[index], static_cast<int>(index / kSectorSize % 251) + 1, kSectorSize);
    }
  }
  std::span<std::byte> get_guest_buffer() { return {get_pointer(kBlockBytes), kSizeBytes}; }
  bool are_contents_equal() {
    return std::memcmp(get_guest_buffer().data(), &volume.bytes[kOffset], kSizeBytes) == 0;
  }
};

TEST_F(LargeRequestTest, ReadsWhatItHasWritten) {
  fill_guest_buffer();
  submit_large_request(kWrite);
  EXPECT_EQ(wait_for_completion(), (Completion{1, VIRTIO_BLK_S_OK, 1}));
  EXPECT_TRUE(are_contents_equal());
  EXPECT_EQ(volume.bytes[kOffset - 1] | volume.bytes[kOffset + kSizeBytes], std::byte{0});

  std::memset(get_guest_buffer().data(), 0, kSizeBytes);
  submit_large_request(kRead);
  EXPECT_EQ(wait_for_completion(), (Completion{1, VIRTIO_BLK_S_OK, kSizeBytes + 1}));
  EXPECT_TRUE(are_contents_equal());
}

TEST_F(LargeRequestTest, RangeBeyondTheEndWritesNothing) {
  submit_large_request(kWrite, /*offset=*/2 * kBlockBytes);
  EXPECT_EQ(client->get_queue().take_completion(), (Completion{1, VIRTIO_BLK_S_IOERR, 1}));
  EXPECT_THAT(list_pending_slots(), IsEmpty());
}

TEST_F(LargeRequestTest, FailedSliceEndsTheRequestAndTheNextOneFollows) {
  submit_large_request(kRead);
  submit_requests(kRead, {0});
  complete_request(0);
  run_until([&] { return !volume.requests.empty(); });
  complete_request(0, make_error(ErrorCode::kCorruption, "no copy is intact"));
  EXPECT_EQ(client->get_queue().take_completion().value().status, VIRTIO_BLK_S_IOERR);
  EXPECT_EQ(wait_for_completion(), (Completion{0, VIRTIO_BLK_S_OK, kBlockBytes + 1}));
}

TEST_F(LargeRequestTest, WriteFinishesAcrossARestartAFullClusterAndAStop) {
  fill_guest_buffer();
  submit_large_request(kWrite);
  for (const bool is_restarted : {true, false}) {
    run_until([&] { return !volume.requests.empty(); });
    complete_request(0);
    run_until([&] { return !volume.requests.empty(); });
    if (is_restarted) {
      restart_server();
      connect_client(*client);
    }
  }
  complete_request(0, make_error(ErrorCode::kNoSpace, "the cluster is full"));
  on_client_wait = [&] { volume.complete_requests(); };
  EXPECT_THAT(client->stop_queues().value(), ElementsAre(1, 0));
  EXPECT_EQ(client->get_queue().take_completion(), (Completion{1, VIRTIO_BLK_S_OK, 1}));
  EXPECT_TRUE(are_contents_equal());
}

TEST_F(BlockQueueTest, WritesTheBytesThatTheBufferHadAtSubmission) {
  std::ranges::fill(get_buffer(0), std::byte{1});
  submit_requests(kWrite, {0});
  std::ranges::fill(get_buffer(0), std::byte{2});
  complete_request(0);
  EXPECT_EQ(std::ranges::count(volume.bytes, std::byte{1}), 4096);
}

TEST_F(BlockQueueTest, DiscardAndWriteZeroesZeroExactlyTheirRange) {
  for (const uint32_t type : {VIRTIO_BLK_T_DISCARD, VIRTIO_BLK_T_WRITE_ZEROES}) {
    std::ranges::fill(volume.bytes, std::byte{1});
    virtio_blk_discard_write_zeroes range{.sector = 3, .num_sectors = 20, .flags = 2};
    const auto zero_range = [&] {
      std::ranges::copy(get_object_bytes(range), get_pointer(0));
      return execute_request({.type = type, .data = {0, sizeof(range)}}).status;
    };
    EXPECT_EQ(zero_range(), VIRTIO_BLK_S_UNSUPP);
    range.flags = 0;
    EXPECT_EQ(zero_range(), VIRTIO_BLK_S_OK);
    EXPECT_EQ(std::ranges::find(volume.bytes, std::byte{0}) - volume.bytes.begin(), 3 * 512);
    EXPECT_EQ(std::ranges::count(volume.bytes, std::byte{0}), 20 * 512);
  }
}

TEST_F(BlockQueueTest, AnswersRequestsThatNeedNoIo) {
  EXPECT_EQ(execute_request({.type = VIRTIO_BLK_T_FLUSH}).status, VIRTIO_BLK_S_OK);
  EXPECT_EQ(execute_request({.type = VIRTIO_BLK_T_GET_ID}), (Completion{0, VIRTIO_BLK_S_OK, 1}));
  EXPECT_EQ(execute_request({.type = VIRTIO_BLK_T_GET_ID, .data = {0, 20}}).written_bytes, 21U);
  EXPECT_STREQ(reinterpret_cast<char*>(get_pointer(0)), "disk");
  EXPECT_EQ(execute_request({.type = 99}).status, VIRTIO_BLK_S_UNSUPP);
  for (const auto& [offset, size] : {std::pair<uint64_t, uint32_t>{kDataBytes, 512},
                                     {kDataBytes - 512, 1024},
                                     {-512, 1024},
                                     {0, 100}}) {
    EXPECT_EQ(execute_request({0, kWrite, offset, {0, size}}).status, VIRTIO_BLK_S_IOERR);
  }
}

TEST_F(BlockQueueTest, ReportsUnreadableDataAsAnIoError) {
  submit_requests(kRead, {0});
  complete_request(0, make_error(ErrorCode::kCorruption, "no copy is intact"));
  EXPECT_EQ(client->get_queue().take_completion(), (Completion{0, VIRTIO_BLK_S_IOERR, 1}));
}

TEST_F(BlockQueueTest, InterruptsOnlyAtTheEventIndex) {
  take_interrupt();
  submit_requests(kRead, {0, 1, 2});
  complete_request(2);
  EXPECT_TRUE(take_interrupt());
  complete_request(1);
  EXPECT_FALSE(take_interrupt());
  EXPECT_THAT(take_completed_slots(), ElementsAre(2, 1));
  complete_request(0);
  EXPECT_TRUE(take_interrupt());
}

TEST_F(BlockQueueTest, LatencyIncludesAStallOfTheLoop) {
  Instant submission_time;
  loop->defer([&] {
    submission_time = loop->get_time();
    add_request(kWrite, 0);
    client->get_queue().publish_requests();
    usleep(2 * StallDetector::kStallThreshold / 1us);
  });
  run_loop();
  EXPECT_LE(volume.write_arrival_time.value(), submission_time);
}

TEST_F(BlockQueueTest, RingIndexesWrap) {
  for (int round = 0; round < 4400; ++round) {
    for (uint16_t slot = 0; slot < 15; ++slot) {
      add_request(VIRTIO_BLK_T_FLUSH, slot);
    }
    client->get_queue().publish_requests();
    loop->stop();
    loop->run();
    size_t completed_count = 0;
    run_until([&] { return (completed_count += take_completed_slots().size()) == 15; });
  }
  EXPECT_THAT(client->stop_queues().value(), ElementsAre(4400 * 15 - 65536, 0));
}

TEST_F(BlockQueueTest, WritesWaitWhileTheClusterIsFull) {
  const Result<> no_space = make_error(ErrorCode::kNoSpace, "the cluster is full");
  std::ranges::fill(get_buffer(1), std::byte{1});
  submit_requests(kWrite, {0, 1, 2, 3});
  volume.complete_requests(no_space);
  run_until([&] { return !volume.requests.empty(); });
  volume.complete_requests(no_space);
  run_loop();
  EXPECT_THAT(take_completed_slots(), IsEmpty());
  EXPECT_THAT(volume.stall_cause, HasSubstr("free space"));

  run_until([&] {
    volume.complete_requests();
    return client->get_queue().load_used_index() == 4;
  });
  EXPECT_THAT(take_completed_slots(), testing::UnorderedElementsAre(0, 1, 2, 3));
  EXPECT_EQ(volume.bytes[kBlockBytes], std::byte{1});
  EXPECT_EQ(volume.stall_cause, "");
}

TEST_F(BlockQueueTest, QueuesShareTheMemoryLimitOfTheirDeviceInFifoOrder) {
  restart_server({.max_device_bytes = 3 * kBlockBytes, .reserved_device_bytes = 0});
  client = start_client();
  submit_requests(kWrite, {0, 1, 2, 3});
  submit_requests(kWrite, {4}, /*queue_index=*/1);
  EXPECT_THAT(list_pending_slots(), ElementsAre(0, 1));
  complete_request(0);
  complete_request(0);
  EXPECT_THAT(list_pending_slots(), ElementsAre(2, 4));
}

TEST_F(BlockQueueTest, QueuesShareTheRequestLimitOfTheirDevice) {
  restart_server({.max_device_request_count = 2});
  client = start_client();
  submit_requests(kWrite, {0});
  submit_requests(kWrite, {1, 2, 3}, /*queue_index=*/1);
  EXPECT_THAT(list_pending_slots(), ElementsAre(0, 1));
  complete_request(0);
  EXPECT_THAT(list_pending_slots(), ElementsAre(1, 2));
}

TEST_F(BlockQueueTest, OneIterationTouchesFewPagesOfAScatteredRead) {
  constexpr uint16_t kPageCount = 512;
  constexpr uint64_t kTableAddress = kPageCount * kBlockBytes;
  std::ranges::fill(volume.bytes, std::byte{7});
  const auto chain = add_request(kRead, 0);
  std::vector table = {chain[0]};
  for (uint16_t page = 0; page < kPageCount; ++page) {
    table.push_back({page * kBlockBytes, 1, chain[1].flags, static_cast<uint16_t>(page + 2)});
  }
  table.push_back(chain[2]);
  const auto table_bytes = std::as_bytes(std::span(table));
  std::ranges::copy(table_bytes, get_pointer(kTableAddress));
  const RingDescriptor head{kTableAddress, static_cast<uint32_t>(table_bytes.size()),
                            RingDescriptor::kIndirectFlag};
  std::ranges::copy(get_object_bytes(head), get_pointer(get_addresses().descriptor_user_address));
  publish_requests();
  volume.complete_request(0);
  size_t page_count = 0;
  for (int iteration = 0; iteration < kPageCount; ++iteration) {
    loop->stop();
    loop->run();
    const size_t previous_count = page_count;
    while (page_count < kPageCount && get_buffer(page_count)[0] == std::byte{7}) {
      ++page_count;
    }
    EXPECT_LE(page_count - previous_count, 128U);
  }
  EXPECT_EQ(page_count, kPageCount);
  EXPECT_THAT(take_completed_slots(), ElementsAre(0));
}

TEST_F(BlockQueueTest, DeviceMakesProgressWhenOthersHoldAllMemory) {
  restart_server({.max_total_bytes = 1, .reserved_device_bytes = 0});
  client = start_client();
  submit_requests(kWrite, {0, 1});
  const auto first_client = std::exchange(client, start_client());
  submit_requests(kWrite, {2, 3});
  EXPECT_THAT(list_pending_slots(), ElementsAre(0, 2));
}

TEST_F(BlockQueueTest, MalformedChainStopsOnlyItsDevice) {
  add_request(kWrite, 0)[1].guest_address = UINT64_MAX - 100;
  expect_device_stopped("is outside guest memory");
  add_request(kWrite, 0)[1].size_bytes = UINT32_MAX;
  expect_device_stopped("is outside guest memory");
  add_request(kWrite, 0)[1].next_index = 0;
  expect_device_stopped("has a cycle");
  add_request(kWrite, 0)[1].next_index = 3;
  expect_device_stopped("index=3 exceeds table_size=3");
  add_request(kWrite, 0)[1].flags = RingDescriptor::kIndirectFlag;
  expect_device_stopped("is nested");
  add_request(kRead, 0)[2].flags = 0;
  expect_device_stopped("a readable descriptor follows a writable one");
  add_request(kWrite, 0)[2].size_bytes = 0;
  expect_device_stopped("lacks its header or status");
  add_request(kWrite, 0);
  store_shared<uint16_t>(get_pointer(get_addresses().available_user_address + 4), 16);
  expect_device_stopped("exceeds queue_size=16");
  for (int count = 0; count < 17; ++count) {
    add_request(kWrite, 0);
  }
  expect_device_stopped("the available index has moved from 0 to 17");
}

TEST_F(BlockQueueTest, StoppedDeviceWorksAfterAResetThatAwaitsItsWrites) {
  submit_requests(kWrite, {1, 1});
  EXPECT_THAT(log.str(), HasSubstr("head=1 is already in flight"));
  int wait_count = 0;
  on_client_wait = [&] {
    if (++wait_count == 5) {
      volume.complete_requests();
    }
  };
  EXPECT_THAT(client->stop_queues().value(), Each(0));
  EXPECT_THAT(list_pending_slots(), IsEmpty());
  client->reset_device();
  ASSERT_TRUE(client->start_queues());
  EXPECT_EQ(execute_request({.data = {0, 512}}).status, VIRTIO_BLK_S_OK);
}

}  // namespace
}  // namespace steadydisk::vhost_user
