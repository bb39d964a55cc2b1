// Moving connections to the server of a successor.

#include <algorithm>

#include "frontend/vhost_user/server_fixture.h"
#include "reload/descriptor_list.h"
#include "reload/reload.pb.h"

namespace steadydisk::vhost_user {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class TransferTest : public ServerFixture {
 protected:
  void replace_server() {
    reload::Offer offer;
    reload::Transfer transfer;
    reload::DescriptorList descriptors;
    server->set_suspended(true);
    ASSERT_TRUE(server->export_listeners(offer, descriptors));
    server->export_connections({1, reload::kNoVolumeId}, transfer, descriptors);
    server.emplace(*loop, volume, socket_directory).set_suspended(true);
    server->import_listeners(offer, descriptors);
    volume.on_attachment_change({get_token_name(), true});
    ASSERT_TRUE(server->import_connections(transfer, descriptors));
    server->set_suspended(false);
    run_loop();
  }
};

TEST_F(TransferTest, DrainLeavesNewRequestsInTheRing) {
  submit_requests(VIRTIO_BLK_T_OUT, {0});
  EXPECT_THAT(server->drain_connections({{1}}), ElementsAre(1));
  submit_requests(VIRTIO_BLK_T_OUT, {1});
  complete_request(0);
  EXPECT_THAT(server->drain_connections({{1}}), IsEmpty());
  server->drain_connections({});
  run_loop();
  EXPECT_THAT(list_pending_slots(), ElementsAre(1));
}

TEST_F(TransferTest, SuccessorResubmitsOnlyTheUnfinishedRequests) {
  submit_requests(VIRTIO_BLK_T_OUT, {0, 1, 2});
  complete_request(1);
  replace_server();
  EXPECT_THAT(list_pending_slots(), ElementsAre(0, 2));
  volume.complete_requests();
  run_loop();
  EXPECT_THAT(take_completed_slots(), ElementsAre(1, 0, 2));
}

TEST_F(TransferTest, StartContinuesAfterAMoveAtEachOfItsMessages) {
  client =
      make_client({.data_bytes = kDataBytes, .extra_protocol_features = kReplyAckProtocolFeature});
  on_client_wait = [this] { replace_server(); };
  connect_client(*client);
  submit_requests(VIRTIO_BLK_T_OUT, {3});
  replace_server();
  EXPECT_THAT(list_pending_slots(), IsEmpty());
  ASSERT_TRUE(client->take_config_change());
  run_loop();
  EXPECT_THAT(list_pending_slots(), ElementsAre(3));
}

TEST_F(TransferTest, SuccessorAnnouncesAResizeThatAResumingGuestHasMissed) {
  client =
      make_client({.data_bytes = kDataBytes, .extra_protocol_features = kReplyAckProtocolFeature});
  ASSERT_TRUE(client->connect_socket(get_path()) && client->read_config() &&
              client->start_queues());
  run_until([&] { return client->take_config_change(); });
  run_loop();
  ASSERT_TRUE(client->stop_queues());
  client->discard_inflight_region();
  volume.resize_volume(2 * kDataBytes);
  ASSERT_TRUE(client->connect_socket(get_path()) && client->read_config() &&
              client->start_queues());
  replace_server();

  // QEMU reads the size before it answers the barrier, and tells its guest only of a change.
  EXPECT_EQ(client->read_config()->capacity, 2 * kDataBytes / kSectorSize - 1);
  ASSERT_TRUE(client->take_config_change());
  run_until([&] { return client->take_config_change(); });
  EXPECT_EQ(client->read_config()->capacity, 2 * kDataBytes / kSectorSize);
}

TEST_F(TransferTest, SuccessorAnswersAStopAfterItsRequests) {
  submit_requests(VIRTIO_BLK_T_OUT, {0, 1, 2});
  complete_request(1);
  int wait_count = 0;
  on_client_wait = [&] {
    if (++wait_count <= 2) {
      replace_server();
      EXPECT_THAT(list_pending_slots(), ElementsAre(0, 2));
    } else {
      volume.complete_requests();
    }
  };
  const auto indexes = client->stop_queues();
  ASSERT_TRUE(indexes);
  EXPECT_THAT(*indexes, ElementsAre(3, 0));
  EXPECT_THAT(take_completed_slots(), ElementsAre(1, 0, 2));
}

TEST_F(TransferTest, FirstWriteStillFollowsOlderConnections) {
  FakeSource older(volume.writer_order, *loop);
  client = start_client();
  submit_requests(VIRTIO_BLK_T_OUT, {2});
  replace_server();
  EXPECT_THAT(list_pending_slots(), IsEmpty());
  older.input_state = WriterOrder::InputState::kSubmitted;
  run_until([&] { return !volume.requests.empty(); });
}

TEST_F(TransferTest, RingWithoutSettingsGetsNoIndex) {
  ASSERT_TRUE(client->connect_socket(get_path()));
  ASSERT_TRUE(client->send_request(MessageType::kSetRingSize, get_object_bytes(RingState{0, 16})));
  run_loop();
  replace_server();
  const auto reply =
      client->send_request(MessageType::kGetRingBase, get_object_bytes(RingState{0}));
  EXPECT_THAT(reply.value().payload, IsEmpty());
}

TEST_F(TransferTest, SuccessorLogsOnlyThePagesThatItWrites) {
  const std::span<std::byte> dirty_log = client->create_dirty_log().value();
  ASSERT_TRUE(client->start_queues());
  std::ranges::fill(dirty_log, std::byte{0});
  replace_server();
  execute_request({0, VIRTIO_BLK_T_IN, 0, {2 * kLogPageBytes, kBlockBytes}});
  EXPECT_EQ(dirty_log[0], std::byte{1 << 2});
}

TEST_F(TransferTest, FormerClientStaysConnectedAndUnserved) {
  reattach_volume();
  replace_server();
  ASSERT_TRUE(client->stop_queues());
  client->reset_device();
  ASSERT_TRUE(client->start_queues());
  submit_requests(VIRTIO_BLK_T_OUT, {0});
  EXPECT_THAT(list_pending_slots(), IsEmpty());
}

}  // namespace
}  // namespace steadydisk::vhost_user
