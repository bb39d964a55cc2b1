#include <fcntl.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/stat.h>

#include <array>
#include <latch>
#include <list>

#include "frontend/vhost_user/server_fixture.h"
#include "posix/descriptor_passing.h"

namespace steadydisk::vhost_user {
namespace {

using testing::Each;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using enum MessageType;

constexpr uint32_t kWrite = VIRTIO_BLK_T_OUT;

struct SingleRegion {
  RegionListHeader header{.region_count = 1};
  RegionDescription region;
};

FileDescriptor create_unsealed_file(size_t size_bytes) {
  FileDescriptor file(memfd_create("test", MFD_CLOEXEC));
  STEADYDISK_CHECK(ftruncate(file.get(), size_bytes) == 0);
  return file;
}

class SessionTest : public ServerFixture {
 protected:
  template <typename T>
  void send_request(MessageType type, const T& payload, const FileDescriptor* file = nullptr) {
    std::ignore = client->send_request(type, get_object_bytes(payload), file);
    run_loop();
  }
  // One block that directly follows the client's own memory.
  SingleRegion make_extra_region() const {
    return {.region = {client->get_memory().bytes.size(), kBlockBytes, 1 << 30}};
  }
  void expect_connection_closed(const std::string& cause) {
    EXPECT_TRUE(is_closed_by_peer(client->get_socket()));
    EXPECT_THAT(log.str(), HasSubstr(cause));
    EXPECT_EQ(volume.clean_end_count, 0);
    log.str("");
    restart_server();  // Its warnings are throttled.
    client = start_client();
  }
  void expect_fenced_across_reset() {
    for (int boot_count = 0; boot_count < 2; ++boot_count) {
      add_request(kWrite, 5);
      add_request(VIRTIO_BLK_T_FLUSH, 6);
      client->get_queue().publish_requests();
      const auto memory = client->get_memory().bytes;
      const std::vector<std::byte> old_memory(memory.begin(), memory.end());
      run_loop();
      EXPECT_THAT(list_pending_slots(), IsEmpty());
      EXPECT_THAT(client->stop_queues().value(), Each(0));
      EXPECT_TRUE(std::ranges::equal(memory, old_memory));
      client->reset_device();
      ASSERT_TRUE(client->start_queues());
    }
  }
};

TEST_F(SessionTest, FencedGuestGetsNoCompletionAlsoAfterAReboot) {
  submit_requests(kWrite, {0});
  reattach_volume();
  expect_fenced_across_reset();
  EXPECT_THAT(log.str(), HasSubstr("its attachment has ended"));
}

TEST_F(SessionTest, InflightTokenExposesAFormerClientOnThePlainPath) {
  submit_requests(kWrite, {0});
  ++volume.token;
  for (const bool is_refused : {false, true, false}) {
    volume.is_plain_name_refused = is_refused;
    restart_server();
    connect_client(*client);
    expect_fenced_across_reset();
    EXPECT_EQ(volume.get_handle_count(), 0U);
  }
}

TEST_F(SessionTest, RefusedPlainPathServesOnlyAClientOfThePresentAttachment) {
  submit_requests(kWrite, {3});
  volume.is_plain_name_refused = true;
  restart_server();
  connect_client(*client);
  EXPECT_THAT(list_pending_slots(), ElementsAre(3));

  const auto new_client = make_client();
  ASSERT_TRUE(new_client->connect_socket(get_path()));
  EXPECT_FALSE(new_client->read_config());
  EXPECT_THAT(log.str(), HasSubstr("a former client may exist"));
  ASSERT_TRUE(new_client->connect_socket(get_path(get_token_name())));
  EXPECT_TRUE(new_client->read_config());
}

TEST_F(SessionTest, ClientResumesOnceItsAttachmentAdmitsClientsAgain) {
  submit_requests(kWrite, {3});
  ++volume.token;
  restart_server();
  connect_client(*client);
  --volume.token;
  run_until([&] { return !volume.requests.empty(); });
  EXPECT_THAT(list_pending_slots(), ElementsAre(3));
}

TEST_F(SessionTest, CloseDuringAStopReleasesTheExport) {
  submit_requests(kWrite, {0});
  ASSERT_TRUE(send_message(client->get_socket(), kGetRingBase, 0, get_object_bytes(RingState{})));
  run_loop();
  client->close_socket();
  run_loop();
  EXPECT_EQ(volume.get_handle_count(), 0U);
}

TEST_F(SessionTest, FirstWriteOfEachStartFollowsOlderConnections) {
  execute_request({0, VIRTIO_BLK_T_OUT, 0, {0, kBlockBytes}});
  ASSERT_TRUE(client->stop_queues());
  FakeSource closed(volume.writer_order, *loop);
  closed.has_client_closed = true;
  FakeSource remote(volume.writer_order, *loop);
  remote.uses_tcp = true;
  FakeSource open(volume.writer_order, *loop);
  ASSERT_TRUE(client->start_queues());
  submit_requests(VIRTIO_BLK_T_IN, {1});
  submit_requests(VIRTIO_BLK_T_OUT, {2});
  EXPECT_THAT(list_pending_slots(), ElementsAre(1));
  EXPECT_FALSE(closed.writer);
  EXPECT_TRUE(remote.writer);
  open.input_state = WriterOrder::InputState::kSubmitted;
  run_until([&] { return volume.requests.size() == 2; });
  EXPECT_FALSE(remote.writer);
  EXPECT_TRUE(open.writer);
}

TEST_F(SessionTest, NewerWritersShareTheStateOfAnOlderConnection) {
  FakeSource older(volume.writer_order, *loop);
  std::list<WriterOrder::Writer> writers;
  for (int index = 0; index < 100; ++index) {
    writers.emplace_back(volume.writer_order, *loop, /*source=*/nullptr, [] {})
        .follow_older_writers();
  }
  EXPECT_LE(older.poll_reference.use_count(), 3);
  EXPECT_TRUE(std::ranges::none_of(writers, &WriterOrder::Writer::poll_mutation_allowed));
  older.input_state = WriterOrder::InputState::kSubmitted;
  EXPECT_TRUE(std::ranges::all_of(writers, &WriterOrder::Writer::poll_mutation_allowed));
}

TEST_F(SessionTest, StopReportsNoIndexForARingOfAnEarlierConnection) {
  execute_request({0, VIRTIO_BLK_T_OUT, 0, {0, kBlockBytes}});
  restart_server();
  ASSERT_TRUE(client->connect_socket(get_path()));
  const auto reply =
      client->send_request(MessageType::kGetRingBase, get_object_bytes(RingState{0}));
  EXPECT_THAT(reply.value().payload, IsEmpty());
  ASSERT_TRUE(client->start_queues());
  EXPECT_THAT(client->stop_queues().value(), ElementsAre(1, 0));
}

TEST_F(SessionTest, HandshakeAfterARemovalStartsWithoutSettings) {
  ASSERT_TRUE(client->stop_queues());
  client->close_back_end_channel();
  const auto features = client->send_request(MessageType::kGetProtocolFeatures);
  EXPECT_EQ(features.value().parse_payload<uint64_t>().value() & kMemorySlotsProtocolFeature, 0);
  EXPECT_THAT(client->send_request(MessageType::kGetRingBase, get_object_bytes(RingState{0}))
                  .value()
                  .payload,
              IsEmpty());
  client->reset_device();
  ASSERT_TRUE(client->start_queues());
  EXPECT_EQ(execute_request({.data = {0, 512}}).status, VIRTIO_BLK_S_OK);
}

TEST_F(SessionTest, AnnouncesASizeThatTheClientMayNotKnow) {
  const auto take_announced_size = [&]() -> uint64_t {
    return client->take_config_change() ? client->read_config()->capacity * kSectorSize : 0;
  };
  EXPECT_EQ(take_announced_size(), kDataBytes);
  volume.resize_volume(2 * kDataBytes);
  EXPECT_EQ(take_announced_size(), 2 * kDataBytes);
  EXPECT_EQ(execute_request({0, kWrite, kDataBytes, {0, 512}}).status, VIRTIO_BLK_S_OK);

  ASSERT_TRUE(client->stop_queues());
  volume.resize_volume(3 * kDataBytes);
  EXPECT_EQ(take_announced_size(), 0U);
  ASSERT_TRUE(client->start_queues());
  EXPECT_EQ(take_announced_size(), 3 * kDataBytes);
}

TEST_F(SessionTest, BufferSpansRegionsAndSurvivesTheirReplacement) {
  std::ranges::fill(volume.bytes, std::byte{7});
  const FileDescriptor file = create_unsealed_file(kBlockBytes);
  const SingleRegion extra = make_extra_region();
  send_request(kAddMemoryRegion, extra, &file);
  client->get_queue().add_request({.data = {extra.region.guest_address - 100, 512}});
  publish_requests();
  send_request(kRemoveMemoryRegion, extra);
  complete_request(0);
  EXPECT_THAT(take_completed_slots(), IsEmpty());
  send_request(kAddMemoryRegion, extra, &file);
  EXPECT_THAT(take_completed_slots(), ElementsAre(0));
  std::array<char, 2> bytes{};
  ASSERT_EQ(pread(file.get(), bytes.data(), 2, 411), 2);
  EXPECT_THAT(bytes, ElementsAre(7, 0));
  EXPECT_EQ(client->get_memory().bytes.back(), std::byte{7});
}

TEST_F(SessionTest, TruncatedMemoryFileStopsOnlyItsDevice) {
  for (const uint32_t type : {VIRTIO_BLK_T_OUT, VIRTIO_BLK_T_IN}) {
    log.str("");
    std::ranges::fill(volume.bytes, std::byte{7});
    const FileDescriptor file = create_unsealed_file(kBlockBytes);
    send_request(kAddMemoryRegion, make_extra_region(), &file);
    ASSERT_EQ(ftruncate(file.get(), 0), 0);
    client->get_queue().add_request({0, type, 0, {make_extra_region().region.guest_address, 512}});
    publish_requests();
    volume.complete_requests();
    run_loop();
    EXPECT_THAT(log.str(), HasSubstr("its file was truncated"));
    EXPECT_EQ(volume.bytes[0], std::byte{7});
    EXPECT_THAT(take_completed_slots(), IsEmpty());
    client = start_client();
    EXPECT_EQ(execute_request({.data = {0, 512}}).status, VIRTIO_BLK_S_OK);
  }
}

TEST_F(SessionTest, InvalidMessageClosesItsConnection) {
  const FileDescriptor file = create_unsealed_file(kBlockBytes);
  const FileDescriptor null_device(open("/dev/null", O_RDWR | O_CLOEXEC));
  send_request(MessageType{999}, uint64_t{0});
  expect_connection_closed("message_type=999: the type is not supported");
  send_request(kSetFeatures, uint8_t{0});
  expect_connection_closed("payload_bytes=1 is less than 8");
  send_request(kSetFeatures, std::array<char, 5000>{});
  expect_connection_closed("payload_bytes=5000");
  send_request(kSetRingSize, RingState{256, 16});
  expect_connection_closed("queue_index=256 exceeds");
  send_request(kGetRingBase, RingState{256});
  expect_connection_closed("queue_index=256 exceeds");
  send_request(kSetRingSize, RingState{5, 24});
  expect_connection_closed("queue_size=24 is not a power of two");
  send_request(kSetRingSize, RingState{0, 32});
  expect_connection_closed("changes a started ring");
  send_request(kSetRingKick, uint64_t{0}, &null_device);
  expect_connection_closed("not an eventfd");
  send_request(kSetMemoryTable, make_extra_region());
  expect_connection_closed("a file descriptor is missing");
  send_request(kSetMemoryTable, make_extra_region(), &null_device);
  expect_connection_closed("not a memfd");
  send_request(kSetMemoryTable, SingleRegion{.region = {0, 2 * kBlockBytes}}, &file);
  expect_connection_closed("is not a range of a memory file of 4096 bytes");
  send_request(kAddMemoryRegion, SingleRegion{.region = {0, kBlockBytes}}, &file);
  expect_connection_closed("overlaps");
  send_request(kSetInflightRegion, InflightDescription{{kBlockBytes}, 2, 16}, &file);
  expect_connection_closed("from another kind of back end");
  send_request(kGetInflightRegion, InflightDescription{{}, 2, 2048});
  expect_connection_closed("queue_size=2048 exceeds");
}

TEST_F(SessionTest, MessageMayArriveInSingleBytes) {
  const MessageHeader header{kGetQueueCount};
  for (const std::byte& byte : get_object_bytes(header)) {
    ASSERT_TRUE(send_with_descriptors(client->get_socket(), {&byte, 1}, {}));
    run_loop();
  }
  const auto reply = MessageReader().read_message(client->get_socket());
  EXPECT_EQ(reply.value().value().parse_payload<uint64_t>().value(), kMaxQueueCount);
}

TEST_F(SessionTest, ResetsWaitForTheRemovalOfTheirOldMappings) {
  std::latch worker_release(1);
  WorkerPool unmap_workers("unmap", 1);
  unmap_workers.submit_job([&] { worker_release.wait(); }, /*is_urgent=*/true);
  QueueScheduler scheduler(*loop, {});
  OwnerTable owners(*loop, socket_directory);
  ExitWatcher exit_watcher(*loop);
  Session::Context context{*loop, volume, scheduler, unmap_workers, owners, exit_watcher};
  std::array<int, 2> sockets{};
  STEADYDISK_CHECK(socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, sockets.data()) == 0);
  const auto session =
      std::make_unique<Session>(context, FileDescriptor(sockets[0]), "disk", [] {});
  EXPECT_TRUE(client->use_socket(FileDescriptor(sockets[1])));

  constexpr int kMaxWaitCount = 100;
  int wait_count = 0;
  bool has_waited = false;
  on_client_wait = [&] {
    if (++wait_count == kMaxWaitCount && !std::exchange(has_waited, true)) {
      worker_release.count_down();
    }
  };
  for (int reset_count = 0; reset_count < 100; ++reset_count) {
    wait_count = 0;
    client->reset_device();
    EXPECT_TRUE(client->start_queues() && client->stop_queues());
  }
  EXPECT_TRUE(has_waited);
  worker_release.count_down(has_waited ? 0 : 1);
}

using ServerTest = ServerFixture;

TEST_F(ServerTest, SocketsExistOnlyWhileTheVolumeIsAttached) {
  const auto get_mode = [&](const std::string& name) {
    struct stat status {};
    stat(get_path(name).c_str(), &status);
    return status.st_mode;
  };
  EXPECT_THAT((std::array{get_mode("disk"), get_mode(get_token_name())}), Each(S_IFSOCK | 0600));
  set_attached(false);
  EXPECT_THAT((std::array{get_mode("disk"), get_mode(get_token_name())}), Each(0));
  run_until([&] { return std::filesystem::is_empty(socket_directory); });
  ASSERT_EQ(chmod(socket_directory.c_str(), 02750), 0);
  set_attached(true);
  EXPECT_EQ(get_mode("disk"), S_IFSOCK | 0660U);
}

TEST_F(ServerTest, HandshakeEvidenceIsValidForOneConnectionOfOneProcess) {
  // The running server may write its file again, so the later processes get a directory without it.
  const std::string file_name = "/1122334455667788.handshake";
  const std::string directory = socket_directory + "/restarted";
  std::filesystem::create_directory(directory);
  run_until([&] {
    std::error_code error;
    std::filesystem::rename(socket_directory + file_name, directory + file_name, error);
    return !error;
  });
  OwnerTable next_table(*loop, directory);
  OwnerTable later_table(*loop, directory);
  EXPECT_FALSE(later_table.take_handshake_evidence(get_token_name()));
  EXPECT_TRUE(next_table.take_handshake_evidence(get_token_name()));
  EXPECT_FALSE(next_table.take_handshake_evidence(get_token_name()));
}

TEST_F(ServerTest, OnlyOneProcessOwnsTheDirectory) {
  const auto lock = SocketDirectory::acquire_directory(socket_directory);
  EXPECT_TRUE(lock);
  EXPECT_FALSE(SocketDirectory::acquire_directory(socket_directory));
}

TEST_F(ServerTest, RepeatsAFailedCreationOfASocket) {
  set_attached(false);
  std::filesystem::create_directory(get_path());
  set_attached(true);
  EXPECT_THAT(log.str(), HasSubstr("cannot listen on"));
  std::filesystem::remove(get_path());
  run_until([&] { return client->connect_socket(get_path()).has_value(); });
}

TEST_F(ServerTest, LimitsTheConnectionsOfEachSocket) {
  std::vector<std::unique_ptr<Client>> clients(Server::kMaxConnectionsPerSocket - 1);
  std::ranges::generate(clients, [&] { return start_client(); });
  EXPECT_FALSE(make_client()->connect_socket(get_path()));
  EXPECT_TRUE(make_client()->connect_socket(get_path(get_token_name())));
}

TEST(MemoryMapperTest, ClientsCannotExhaustTheAddressSpace) {
  const FileDescriptor file = create_unsealed_file(GuestMemory::kMaxMappedBytes * 16);
  const auto mapping = MemoryMapper().map_file(FileDescriptor(dup(file.get())),
                                               {MemoryMapper::kMaxProcessBytes + 1});
  EXPECT_THAT(mapping.error().message, HasSubstr("all guests' memory exceeds"));
}

TEST(VhostUserPathTest, ShortensOnlyANameThatHasAToken) {
  EXPECT_EQ(make_vhost_user_path("/run", "tenant/db"), "/run/tenant+db.sock");
  const std::string name(128, 'a');
  EXPECT_EQ(make_vhost_user_path("/run", name), "");
  EXPECT_EQ(make_vhost_user_path("/run", append_export_token(name, 1)),
            "/run/" + name.substr(0, 80) + ":0000000000000001.sock");
}

}  // namespace
}  // namespace steadydisk::vhost_user
