// Which front ends are served, and which of their ends are clean.

#include <fcntl.h>
#include <poll.h>
#include <sys/ptrace.h>
#include <sys/wait.h>

#include <array>
#include <csignal>

#include "frontend/vhost_user/server_fixture.h"
#include "posix/files.h"
#include "simio/expected_failure.h"
#include "uring/socket_address.h"

namespace steadydisk::vhost_user {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr uint32_t kWrite = VIRTIO_BLK_T_OUT;

std::array<FileDescriptor, 2> create_socket_pair() {
  std::array<int, 2> sockets{};
  STEADYDISK_CHECK(socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, sockets.data()) == 0);
  return {FileDescriptor(sockets[0]), FileDescriptor(sockets[1])};
}

// A child process that connects sockets for the test, and so is their peer for the server.
class PeerProcess {
 public:
  explicit PeerProcess(const std::string& path) {
    const SocketAddress address = resolve_address("unix:" + path, NameLookup::kForbidden)->front();
    auto sockets = create_socket_pair();
    process_id_ = fork();
    STEADYDISK_CHECK(process_id_ >= 0);
    if (process_id_ != 0) {
      socket_ = std::move(sockets[0]);
      return;
    }
    const FileDescriptor parent(dup2(sockets[1].get(), STDIN_FILENO));
    close_range(STDERR_FILENO + 1, ~0U, 0);
    for (char byte = 0; read(parent.get(), &byte, 1) == 1;) {
      const FileDescriptor connection(socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0));
      STEADYDISK_CHECK(connect(connection.get(), address.get_pointer(), address.size) == 0 &&
                       send_message(parent, {}, 0, {}, std::array{connection.get()}));
    }
    _exit(0);
  }
  ~PeerProcess() {
    socket_ = FileDescriptor();
    waitpid(process_id_, nullptr, 0);
  }

  void connect_client(Client& client) {
    shutdown(client.get_socket().get(), SHUT_RDWR);
    pollfd entry{.fd = socket_.get(), .events = POLLIN};
    ASSERT_TRUE(write(socket_.get(), "", 1) == 1 && TEMP_FAILURE_RETRY(poll(&entry, 1, -1)) == 1);
    ASSERT_TRUE(client.use_socket(
        MessageReader().read_message(socket_).value().value().take_descriptor().value()));
  }

 private:
  pid_t process_id_ = 0;
  FileDescriptor socket_;
};

class OwnerTest : public ServerFixture {
 protected:
  OwnerTest() {
    client = make_client();
    process->connect_client(*client);
    STEADYDISK_CHECK(client->read_config() && client->start_queues());
  }

  std::optional<PeerProcess> process{get_path()};
};

TEST_F(OwnerTest, SecondProcessIsRefusedWhileTheOwnerIsConnected) {
  const auto second_client = make_client();
  ASSERT_TRUE(second_client->connect_socket(get_path()));
  EXPECT_FALSE(second_client->read_config());
  EXPECT_THAT(log.str(), HasSubstr("an attachment serves one process"));
  EXPECT_EQ(execute_request({.data = {0, 512}}).status, VIRTIO_BLK_S_OK);
}

TEST_F(OwnerTest, SourceRepeatsNoWriteOnceADestinationHasUsedItsAttachment) {
  submit_requests(kWrite, {3});
  restart_server();
  const auto source = std::exchange(client, make_client());
  ASSERT_TRUE(client->connect_socket(get_path()) && client->read_config() &&
              client->start_queues());
  submit_requests(kWrite, {4});

  restart_server();
  process->connect_client(*source);
  ASSERT_TRUE(source->start_queues());
  EXPECT_THAT(volume.stall_cause, HasSubstr("an attachment serves one process"));
  connect_client(*client);
  EXPECT_THAT(list_pending_slots(), ElementsAre(4));
}

TEST_F(OwnerTest, ProcessThatCannotBeSavedIsRefused) {
  const std::string path = fmt::format("{}/{:016x}.owner", socket_directory, volume.token);
  ASSERT_TRUE(std::filesystem::remove(path) && std::filesystem::create_directory(path));
  process.reset();
  client->close_socket();
  run_loop();
  ASSERT_TRUE(client->connect_socket(get_path()));
  EXPECT_FALSE(client->read_config());
  EXPECT_THAT(log.str(), HasSubstr(path));
  std::filesystem::remove(path);
  EXPECT_TRUE(client->read_config());
}

TEST_F(OwnerTest, CloseIsCleanOnlyOnceTheProcessHasExited) {
  ASSERT_TRUE(client->stop_queues());
  shutdown(client->get_socket().get(), SHUT_RDWR);
  client->close_back_end_channel();
  run_loop();
  EXPECT_EQ(volume.get_handle_count(), 0U);
  EXPECT_EQ(volume.clean_end_count, 0);
  process.reset();
  run_loop();
  EXPECT_EQ(volume.clean_end_count, 1);
}

TEST_F(OwnerTest, CloseAfterTheExitIsClean) {
  process.reset();
  client.reset();
  run_loop();
  EXPECT_EQ(volume.clean_end_count, 1);
}

TEST_F(OwnerTest, CloseAfterAHotUnplugIsClean) {
  ASSERT_TRUE(client->stop_queues());
  client->close_back_end_channel();
  shutdown(client->get_socket().get(), SHUT_RDWR);
  run_loop();
  EXPECT_EQ(volume.clean_end_count, 1);
}

// A migrated guest whose first disk has a write in its ring. Its second is on another gateway.
class MigrationCheckTest : public ServerFixture {
 protected:
  MigrationCheckTest() {
    client = make_client(
        {.data_bytes = kDataBytes, .extra_protocol_features = kReplyAckProtocolFeature});
    submit_requests(kWrite, {3});
    second_client = make_client({.data_bytes = kDataBytes / 2, .memory = client->share_memory()});
    second_volume.on_attachment_change(
        {append_export_token("second", ++second_volume.token), true});
    run_until([&] { return second_client->connect_socket(get_path("second")).has_value(); });
  }

  void set_logging_flag(Client& target) {
    store_shared<uint16_t>(get_pointer(target.get_queue(1).get_addresses().used_user_address),
                           SplitRing::kNeedsRecoveryFlag);
  }
  // QEMU does so once it has started all devices.
  void answer_back_end() {
    client->take_config_change();
    run_loop();
  }
  void expect_guest_refused() {
    run_until([&] { return !volume.stall_cause.empty() || !volume.requests.empty(); });
    EXPECT_THAT(list_pending_slots(), IsEmpty());
    EXPECT_THAT(volume.stall_cause, HasSubstr("restart the guest"));
  }

  FakeDirectory second_volume;
  std::optional<Server> second_server{std::in_place, *loop, second_volume, socket_directory};
  std::unique_ptr<Client> second_client;
};

TEST_F(MigrationCheckTest, GuestIsServedOnceAllOfItsDevicesHaveStarted) {
  connect_client(*client);
  ASSERT_TRUE(second_client->start_queues());
  EXPECT_THAT(list_pending_slots(), IsEmpty());
  answer_back_end();
  EXPECT_THAT(list_pending_slots(), ElementsAre(3));
}

TEST_F(MigrationCheckTest, LaterQueueRefusesTheEarlierOne) {
  set_logging_flag(*client);
  connect_client(*client);
  answer_back_end();
  expect_guest_refused();
}

TEST_F(MigrationCheckTest, LaterDiskRefusesTheEarlierOneAcrossRestartsAndResets) {
  set_logging_flag(*second_client);
  connect_client(*client);
  ASSERT_TRUE(second_client->start_queues());
  answer_back_end();
  expect_guest_refused();

  second_server.reset();
  restart_server();
  volume.stall_cause.clear();
  client->reset_device();
  submit_requests(kWrite, {4});
  connect_client(*client);
  answer_back_end();
  expect_guest_refused();
}

TEST_F(MigrationCheckTest, GuestWaitsForAGatewayThatHasOnlyReadTheMemoryTable) {
  const struct {
    RegionListHeader header;
    RegionDescription region;
  } table{{.region_count = 1}, {.size_bytes = client->get_memory().bytes.size()}};
  ASSERT_TRUE(second_client->send_request(MessageType::kSetMemoryTable, get_object_bytes(table),
                                          &client->get_memory().file));
  connect_client(*client);
  answer_back_end();
  EXPECT_THAT(list_pending_slots(), IsEmpty());
  ASSERT_TRUE(second_client->start_queues());
  run_until([&] { return !volume.requests.empty(); });
}

// A gateway with two attachments.
class TwoDiskFixture : public ServerFixture {
 protected:
  class TwoVolumes final : public VolumeDirectory {
   public:
    explicit TwoVolumes(FakeDirectory& first) : first_(first) { second.token = first.token + 1; }
    std::vector<std::string> list_names() const override { return {}; }
    std::shared_ptr<void> subscribe_to_attachments(AttachmentHandler on_change) override {
      return first_.subscribe_to_attachments(std::move(on_change));
    }
    Result<std::unique_ptr<Volume>> open_volume(const std::string& name) override {
      return (get_plain_name(name) == "second" ? second : first_).open_volume(name);
    }

    FakeDirectory second;

   private:
    FakeDirectory& first_;
  };

  ~TwoDiskFixture() override { server.reset(); }

  void restart_gateway() {
    server.emplace(*loop, volumes, socket_directory);
    const auto reference = std::make_shared<int>();
    volume.on_attachment_change(
        {append_export_token("second", volumes.second.token), true, reference});
    set_attached(true);
    run_until([&] { return reference.use_count() == 1; });
  }
  void answer_barriers() {
    const Instant end_time = loop->get_time() + 20ms;
    run_until([&] { return !client->take_config_change() && loop->get_time() >= end_time; });
  }
  void expect_wait_and_refusal() {
    connect_client(*client);
    answer_barriers();
    EXPECT_THAT(list_pending_slots(), IsEmpty());
    store_shared<uint16_t>(
        get_pointer(second_client->get_queue().get_addresses().used_user_address),
        SplitRing::kNeedsRecoveryFlag);
    ASSERT_TRUE(second_client->connect_socket(get_path("second")) && second_client->start_queues());
    run_until([&] { return !volume.stall_cause.empty() || !volume.requests.empty(); });
    EXPECT_THAT(list_pending_slots(), IsEmpty());
    EXPECT_THAT(volume.stall_cause, HasSubstr("restart the guest"));
  }
  void expect_service() {
    run_until([&] { return !client->take_config_change() && !volume.requests.empty(); });
    EXPECT_THAT(list_pending_slots(), ElementsAre(3));
  }

  void detach_second_volume() {
    volume.on_attachment_change({append_export_token("second", volumes.second.token), false});
  }
  // Creates the second device there.
  void move_second_volume_to_other_gateway() {
    second_client->close_socket();
    detach_second_volume();
    const std::string directory = socket_directory + "/other";
    std::filesystem::create_directory(directory);
    other_server.emplace(*loop, volumes.second, directory);
    volumes.second.on_attachment_change(
        {append_export_token("second", volumes.second.token), true});
    other_path = make_vhost_user_path(directory, "second");
    run_until([&] { return second_client->connect_socket(other_path).has_value(); });
    ASSERT_TRUE(second_client->read_config());
    second_client->close_socket();
  }

  TwoVolumes volumes{volume};
  std::optional<Server> other_server;
  std::string other_path;
  std::unique_ptr<Client> second_client;
};

// The destination of a migrated guest, which has created a device for each attachment. The first
// disk's ring has a history and a write, but no stop order.
class UnstartedDiskTest : public TwoDiskFixture {
 protected:
  UnstartedDiskTest() {
    client = make_client(
        {.data_bytes = kDataBytes, .extra_protocol_features = kReplyAckProtocolFeature});
    connect_client(*client);
    answer_barriers();
    execute_request({.data = {0, 512}});
    STEADYDISK_CHECK(client->stop_queues());
    client->discard_inflight_region();
    submit_requests(kWrite, {3});
    restart_gateway();
    second_client = make_client({.data_bytes = kDataBytes / 2, .memory = client->share_memory()});
    STEADYDISK_CHECK(second_client->connect_socket(get_path("second")) &&
                     second_client->read_config());
  }
};

TEST_F(UnstartedDiskTest, GuestWaitsForADiskWhoseStartHasFailed) {
  second_client->close_socket();
  expect_wait_and_refusal();
}

TEST_F(UnstartedDiskTest, GuestWaitsForADiskThatHasNotReconnectedAfterARestart) {
  restart_gateway();
  expect_wait_and_refusal();
}

TEST_F(UnstartedDiskTest, DiskThatTheGuestDoesNotUseDelaysNoOther) {
  connect_client(*client);
  expect_service();
}

TEST_F(UnstartedDiskTest, DetachOfTheMissingDiskEndsTheWait) {
  second_client->close_socket();
  connect_client(*client);
  detach_second_volume();
  expect_service();
}

// Before Linux 6.9, an owner's file has only its process id.
TEST_F(UnstartedDiskTest, GuestIgnoresTheDiskOfAnEarlierProcessWithItsId) {
  second_client.reset();
  ASSERT_TRUE(replace_file(fmt::format("{}/{:016x}.owner", socket_directory, volumes.second.token),
                           fmt::format("{} 0\n", getpid())));
  restart_gateway();
  connect_client(*client);
  answer_barriers();
  run_expected_failure([&] { EXPECT_THAT(list_pending_slots(), ElementsAre(3)); });
}

TEST_F(UnstartedDiskTest, GuestWaitsForADiskOnAnotherGateway) {
  move_second_volume_to_other_gateway();
  connect_client(*client);
  answer_barriers();
  run_loop();
  run_expected_failure([&] { EXPECT_THAT(list_pending_slots(), IsEmpty()); });
}

// The source of a migration, whose two disks share a dirty log. Both have a history.
class StopOrderTest : public TwoDiskFixture {
 protected:
  StopOrderTest() {
    restart_gateway();
    client = make_client(
        {.data_bytes = kDataBytes, .extra_protocol_features = kReplyAckProtocolFeature});
    second_client = make_client({.data_bytes = kDataBytes / 2, .memory = client->share_memory()});
    STEADYDISK_CHECK(second_client->connect_socket(get_path("second")) &&
                     second_client->read_config() && second_client->start_queues());
    connect_client(*client);
    answer_barriers();
    execute_request({.data = {0, 512}});
    second_client->get_queue().add_request({.type = VIRTIO_BLK_T_FLUSH});
    second_client->get_queue().publish_requests();
    run_until([&] { return second_client->get_queue().take_completion().has_value(); });
  }

  void start_logging() {
    ASSERT_TRUE(client->create_dirty_log());
    second_client->set_dirty_log(client->share_dirty_log());
    ASSERT_TRUE(second_client->start_queues() && client->start_queues());
    run_loop();
  }
  // The gateway dies, and the destination has a write in its first disk's ring.
  void load_guest_at_destination() {
    restart_gateway();
    for (Client* device : {client.get(), second_client.get()}) {
      device->discard_inflight_region();
      device->set_dirty_log(nullptr);
    }
    submit_requests(kWrite, {3});
  }
  void migrate_with_death_between_stops() {
    start_logging();
    ASSERT_TRUE(client->stop_queues());
    load_guest_at_destination();
  }
  void migrate_without_failure() {
    start_logging();
    ASSERT_TRUE(client->stop_queues() && second_client->stop_queues());
    load_guest_at_destination();
  }
  // A later connection with the same inflight region is not served.
  void fence_first_disk() {
    volume.token = volumes.second.token + 1;
    restart_gateway();
  }
  void start_first_disk_and_expect_wait() {
    connect_client(*client);
    answer_barriers();
    EXPECT_THAT(list_pending_slots(), IsEmpty());
  }
  uint16_t load_used_flags(Client& device) {
    return load_shared<uint16_t>(get_pointer(device.get_queue().get_addresses().used_user_address));
  }
};

TEST_F(StopOrderTest, StaleGuestWaitsForADiskOnAnotherGateway) {
  migrate_with_death_between_stops();
  move_second_volume_to_other_gateway();
  start_first_disk_and_expect_wait();
  ASSERT_TRUE(second_client->connect_socket(other_path) && second_client->start_queues());
  run_until([&] { return !volume.stall_cause.empty() || !volume.requests.empty(); });
  EXPECT_THAT(list_pending_slots(), IsEmpty());
  EXPECT_THAT(volume.stall_cause, HasSubstr("restart the guest"));
}

TEST_F(StopOrderTest, StaleGuestIsNotServedAfterTheDetachOfItsMissingDisk) {
  migrate_with_death_between_stops();
  detach_second_volume();
  start_first_disk_and_expect_wait();

  ASSERT_TRUE(client->stop_queues());
  client->reset_device();
  submit_requests(kWrite, {4});
  start_first_disk_and_expect_wait();
}

// After the restart of the destination's gateway, QEMU has no channel for a barrier.
TEST_F(StopOrderTest, StaleGuestIsNotServedWhileQemuHangsBetweenTwoStarts) {
  migrate_with_death_between_stops();
  ASSERT_TRUE(second_client->connect_socket(get_path("second")));
  ASSERT_TRUE(client->connect_socket(get_path()));
  ASSERT_TRUE(client->send_request(MessageType::kSetProtocolFeatures,
                                   get_object_bytes(kInflightProtocolFeature)));
  ASSERT_TRUE(client->start_queues());
  run_until([&] { return !volume.stall_cause.empty() || !volume.requests.empty(); });
  EXPECT_THAT(list_pending_slots(), IsEmpty());
  EXPECT_THAT(volume.stall_cause, HasSubstr("waits for QEMU or for another disk"));
}

// QEMU runs no main loop during the stops, so the second disk keeps its reference to the dirty log.
TEST_F(StopOrderTest, StaleGuestWaitsForADiskThatDisconnectedBeforeTheFirstStop) {
  start_logging();
  second_client->close_socket();
  const Instant end_time = loop->get_time() + 20ms;
  run_until([&] { return loop->get_time() >= end_time; });
  ASSERT_TRUE(client->stop_queues());
  load_guest_at_destination();
  detach_second_volume();
  start_first_disk_and_expect_wait();
}

// QEMU's main loop has dropped the second disk's reference, so the first disk is the last to stop.
TEST_F(StopOrderTest, IntactGuestIgnoresADiskThatItReleasedWhileDisconnected) {
  start_logging();
  second_client->close_socket();
  second_client->reset_device();
  answer_barriers();
  ASSERT_TRUE(client->stop_queues());
  load_guest_at_destination();
  detach_second_volume();
  connect_client(*client);
  answer_barriers();
  run_expected_failure([&] { EXPECT_THAT(list_pending_slots(), ElementsAre(3)); });
}

TEST_F(StopOrderTest, IntactGuestIsServedOnceItsLastDiskHasStarted) {
  migrate_without_failure();
  move_second_volume_to_other_gateway();
  start_first_disk_and_expect_wait();
  ASSERT_TRUE(second_client->connect_socket(other_path) && second_client->start_queues());
  expect_service();
  EXPECT_EQ(load_used_flags(*client), 0);
}

TEST_F(StopOrderTest, EvidenceOfTheLastDiskOutlivesItsGateway) {
  migrate_without_failure();
  move_second_volume_to_other_gateway();
  ASSERT_TRUE(second_client->connect_socket(other_path) && second_client->start_queues());
  run_until([&] { return load_used_flags(*second_client) == 0; });
  other_server.reset();
  connect_client(*client);
  expect_service();
}

TEST_F(StopOrderTest, LastDiskDoesNotWaitForAnEarlierOne) {
  start_logging();
  ASSERT_TRUE(second_client->stop_queues() && client->stop_queues());
  load_guest_at_destination();
  detach_second_volume();
  connect_client(*client);
  expect_service();
}

TEST_F(StopOrderTest, SourceResumesWithoutItsLastDisk) {
  start_logging();
  ASSERT_TRUE(client->stop_queues() && second_client->stop_queues());
  client->set_dirty_log(nullptr);
  submit_requests(kWrite, {3});
  ASSERT_TRUE(client->start_queues());
  expect_service();
  EXPECT_EQ(load_used_flags(*client), 0);
}

TEST_F(StopOrderTest, LastDiskThatHasResumedAtTheSourceEndsTheWait) {
  start_logging();
  ASSERT_TRUE(second_client->stop_queues() && client->stop_queues());
  client->set_dirty_log(nullptr);
  ASSERT_TRUE(client->start_queues());
  run_loop();
  load_guest_at_destination();
  ASSERT_TRUE(second_client->connect_socket(get_path("second")) && second_client->start_queues());
  connect_client(*client);
  expect_service();
}

TEST_F(StopOrderTest, WaitingGuestKeepsItsStopOrderInAnotherMigration) {
  migrate_with_death_between_stops();
  detach_second_volume();
  start_first_disk_and_expect_wait();
  ASSERT_TRUE(client->stop_queues() && client->create_dirty_log() && client->start_queues() &&
              client->stop_queues());
  EXPECT_EQ(load_used_flags(*client), static_cast<uint16_t>(StopOrder::kNotLast));
}

// After an aborted migration, the first disk is fenced and the second is removed.
TEST_F(StopOrderTest, FencedDiskBecomesTheLastInAnotherMigration) {
  start_logging();
  ASSERT_TRUE(client->stop_queues() && second_client->stop_queues());
  fence_first_disk();
  ASSERT_TRUE(client->create_dirty_log());
  connect_client(*client);
  ASSERT_TRUE(client->stop_queues());
  EXPECT_EQ(load_used_flags(*client), static_cast<uint16_t>(StopOrder::kLast));
}

TEST_F(StopOrderTest, FencedDiskCeasesToBeTheLastInAnotherMigration) {
  start_logging();
  ASSERT_TRUE(second_client->stop_queues() && client->stop_queues());
  fence_first_disk();
  ASSERT_TRUE(client->connect_socket(get_path()) &&
              second_client->connect_socket(get_path("second")));
  migrate_with_death_between_stops();
  EXPECT_EQ(load_used_flags(*client), static_cast<uint16_t>(StopOrder::kNotLast));
}

// The gateway dies, the migration is aborted, and the second disk is removed. The next migration
// ends before the gateway returns, so it changes no ring.
TEST_F(StopOrderTest, IntactGuestIgnoresTheStopOrderOfAnAbortedMigration) {
  migrate_without_failure();
  detach_second_volume();
  connect_client(*client);
  answer_barriers();
  run_expected_failure([&] { EXPECT_THAT(list_pending_slots(), ElementsAre(3)); });
}

// A signal can end a process at any boundary of a system call.
TEST(StopReplyTest, FlagAndReplyChangeInTheSameSystemCall) {
  const MappingPointer memory = MemoryMapper().create_mapping("flag", 1).value();
  memory->bytes[0] = std::byte{1};
  const auto sockets = create_socket_pair();
  const pid_t child = fork();
  ASSERT_GE(child, 0);
  if (child == 0) {
    const bool is_sent = ptrace(PTRACE_TRACEME, 0, nullptr, nullptr) == 0 && raise(SIGSTOP) == 0 &&
                         zero_memory_and_reply(sockets[0], memory->bytes, {1, 7});
    _exit(is_sent ? 0 : 1);
  }
  int status = 0;
  while (waitpid(child, &status, 0) == child && WIFSTOPPED(status)) {
    pollfd entry{.fd = sockets[1].get(), .events = POLLIN};
    EXPECT_EQ(memory->bytes[0] == std::byte{0}, poll(&entry, 1, 0) == 1);
    ptrace(PTRACE_SYSCALL, child, nullptr, nullptr);
  }
  ASSERT_EQ(status, 0);
  const Message reply = MessageReader().read_message(sockets[1]).value().value();
  EXPECT_EQ(reply.parse_payload<RingState>().value().value, 7U);
}

}  // namespace
}  // namespace steadydisk::vhost_user
