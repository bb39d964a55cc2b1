#include "frontend/vhost_user/server_fixture.h"

namespace steadydisk::vhost_user {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr uint32_t kRead = VIRTIO_BLK_T_IN;

class VirtqueueTest : public ServerFixture {
 protected:
  void start_logging() {
    dirty_log = client->create_dirty_log().value();
    ASSERT_TRUE(client->start_queues());
    take_dirty_pages();
  }
  std::set<uint64_t> take_dirty_pages() {
    std::set<uint64_t> pages;
    for (size_t page = 0; page < dirty_log.size() * 8; ++page) {
      if ((dirty_log[page / 8] >> (page % 8) & std::byte{1}) != std::byte{0}) {
        pages.insert(page);
      }
    }
    std::ranges::fill(dirty_log, std::byte{0});
    return pages;
  }
  // The destination has the same guest memory, and an unused inflight region.
  void start_destination() {
    restart_server();
    std::ranges::fill(client->get_inflight_region().bytes.subspan(64), std::byte{0});
    connect_client(*client);
  }

  std::span<std::byte> dirty_log;
};

TEST_F(VirtqueueTest, RestartResubmitsExactlyTheIncompleteRequestsInOrder) {
  submit_requests(kRead, {7, 2, 9, 4, 1});
  complete_request(3);
  complete_request(1);
  EXPECT_THAT(take_completed_slots(), ElementsAre(4, 2));
  server.reset();
  submit_requests(kRead, {2});
  for (int count = 0; count < 2; ++count) {
    restart_server();
    connect_client(*client);
    EXPECT_THAT(list_pending_slots(), ElementsAre(7, 9, 1, 2));
  }
  volume.complete_requests();
  run_loop();
  EXPECT_THAT(take_completed_slots(), ElementsAre(7, 9, 1, 2));
}

TEST_F(VirtqueueTest, KillAfterPublishingNeitherRepeatsARequestNorLosesItsInterrupt) {
  submit_requests(kRead, {0, 1, 2});
  const auto region = client->get_inflight_region().bytes;
  const std::vector<std::byte> region_before_publishing(region.begin(), region.end());
  complete_request(1);
  restart_server();
  std::ranges::copy(region_before_publishing, region.begin());
  take_interrupt();
  connect_client(*client);
  EXPECT_THAT(list_pending_slots(), ElementsAre(0, 2));
  EXPECT_TRUE(take_interrupt());
}

TEST_F(VirtqueueTest, InflightRegionKeepsItsReleasedLayout) {
  submit_requests(kRead, {5, 3, 2});
  complete_request(0);
  std::vector<uint64_t> expected(8 + 2 * (8 + 16));
  expected[0] = 0x0010'0002'31494453;
  expected[1] = volume.token;
  expected[8] = expected[32] = 1;
  expected[9] = 1;
  expected[16 + 3] = 2;
  expected[16 + 2] = 3;
  EXPECT_TRUE(
      std::ranges::equal(client->get_inflight_region().bytes, std::as_bytes(std::span(expected))));
}

TEST_F(VirtqueueTest, StopAwaitsTheRequestsInFlightAndLeavesLaterOnesInTheRing) {
  submit_requests(kRead, {0, 1});
  int wait_count = 0;
  on_client_wait = [&] {
    if (++wait_count == 5) {
      submit_requests(kRead, {2});
      complete_request(1);
      complete_request(0);
    }
  };
  EXPECT_THAT(client->stop_queues().value(), ElementsAre(2, 0));
  EXPECT_THAT(take_completed_slots(), ElementsAre(1, 0));
  EXPECT_THAT(list_pending_slots(), IsEmpty());
  start_destination();
  EXPECT_THAT(list_pending_slots(), ElementsAre(2));
}

TEST_F(VirtqueueTest, DirtyLogHasEveryChangedPageAndNoOtherBuffer) {
  std::ranges::fill(volume.bytes, std::byte{1});
  start_logging();
  client->get_queue().add_request({.data = {5 * kLogPageBytes + 1, 30 * kLogPageBytes}});
  client->get_queue().publish_requests();
  const auto memory = client->get_memory().bytes;
  const std::vector<std::byte> old_memory(memory.begin(), memory.end());
  run_loop();
  complete_request(0);
  std::set<uint64_t> changed_pages;
  for (size_t address = 0; address < memory.size(); ++address) {
    if (memory[address] != old_memory[address]) {
      changed_pages.insert(address / kLogPageBytes);
    }
  }
  EXPECT_GT(changed_pages.size(), 31U);
  EXPECT_EQ(take_dirty_pages(), changed_pages);
}

TEST_F(VirtqueueTest, UsedRingIsLoggedAtItsLogAddress) {
  start_logging();
  RingAddresses addresses = get_addresses();
  addresses.flags = RingAddresses::kLogFlag;
  addresses.used_log_address = 100 * kLogPageBytes - 4;
  ASSERT_TRUE(client->send_request(MessageType::kSetRingAddresses, get_object_bytes(addresses)));
  submit_requests(kRead, {0});
  take_dirty_pages();
  complete_request(0);
  EXPECT_THAT(take_dirty_pages(), testing::IsSupersetOf({99, 100}));
}

TEST_F(VirtqueueTest, CompletionsAreOrderedDuringAMigration) {
  for (const bool is_logging : {false, true}) {
    volume.is_migrating = !is_logging;
    if (is_logging) {
      start_logging();
    }
    submit_requests(kRead, {3, 1, 2});
    complete_request(2);
    complete_request(1);
    EXPECT_THAT(take_completed_slots(), IsEmpty());
    complete_request(0);
    EXPECT_THAT(take_completed_slots(), ElementsAre(3, 1, 2));
  }
}

TEST_F(VirtqueueTest, DestinationResumesTheRequestsOfAFencedSource) {
  start_logging();
  submit_requests(kRead, {0, 1, 2});
  complete_request(2);
  complete_request(0);
  const ExportToken token = volume.token;
  reattach_volume();
  EXPECT_THAT(client->stop_queues().value(), ElementsAre(1, 0));
  volume.token = token;
  start_destination();
  run_until([&] { return !volume.requests.empty(); });  // Its owner is saved first.
  EXPECT_THAT(list_pending_slots(), ElementsAre(1, 2));
}

TEST_F(VirtqueueTest, HaltedDeviceHasTheFlagFromTheStartOfLoggingUntilItsStop) {
  submit_requests(kRead, {0});
  reattach_volume();
  std::byte* flags = get_pointer(get_addresses().used_user_address);
  start_logging();
  EXPECT_EQ(load_shared<uint16_t>(flags), SplitRing::kNeedsRecoveryFlag);
  ASSERT_TRUE(client->stop_queues());
  EXPECT_EQ(load_shared<uint16_t>(flags), static_cast<uint16_t>(StopOrder::kLast));
}

TEST_F(VirtqueueTest, RestartDuringAMigrationMarksAllMemoryDirty) {
  start_logging();
  restart_server();
  connect_client(*client);
  EXPECT_EQ(take_dirty_pages().size(), client->get_memory().bytes.size() / kLogPageBytes);
  ASSERT_TRUE(client->stop_queues());
  start_destination();
  EXPECT_EQ(execute_request({.data = {0, 512}}).status, VIRTIO_BLK_S_OK);
}

TEST_F(VirtqueueTest, DestinationRefusesARingWhoseSourceDiedWithReorderedCompletions) {
  submit_requests(kRead, {0, 1});
  complete_request(1);
  start_destination();
  EXPECT_THAT(list_pending_slots(), IsEmpty());
  EXPECT_THAT(volume.stall_cause, HasSubstr("restart the guest"));
}

TEST_F(VirtqueueTest, DestinationRefusesARingWhoseSourceDiedWhileLogging) {
  start_logging();
  submit_requests(kRead, {0, 1});
  complete_request(0);
  start_destination();
  EXPECT_THAT(list_pending_slots(), IsEmpty());
  EXPECT_THAT(volume.stall_cause, HasSubstr("restart the guest"));
}

TEST_F(VirtqueueTest, DestinationResumesARingWhoseSourceDiedWithACompletePrefix) {
  submit_requests(kRead, {0, 1, 2});
  complete_request(1);
  complete_request(0);
  start_destination();
  EXPECT_THAT(list_pending_slots(), ElementsAre(2));
}

}  // namespace
}  // namespace steadydisk::vhost_user
