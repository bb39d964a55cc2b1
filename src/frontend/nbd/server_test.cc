#include "frontend/nbd/server.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "frontend/nbd/memory_directory.h"
#include "frontend/nbd/scripted_client.h"
#include "simio/expected_failure.h"
#include "simio/simulated_network.h"

namespace steadydisk::nbd {
namespace {

using testing::HasSubstr;

constexpr uint32_t kMebibyte = 1 << 20;
constexpr uint32_t kDiskSize = 4 * kMebibyte;

std::string convert_to_string(const Packet& packet) {
  return {reinterpret_cast<const char*>(packet.get_bytes().data()), packet.get_size()};
}
Request make_request(Command command, uint64_t offset, uint32_t size, uint16_t flags = 0) {
  return {.flags = flags, .command = command, .cookie = offset + 7, .offset = offset, .size = size};
}
Packet encode_go(std::string_view name) {
  return Packet(ScriptedClient::encode_string(name), uint16_t{0});
}

class NbdServerTest : public testing::Test {
 public:
  NbdServerTest() { restart_server({}); }

  void restart_server(const NbdLimits& limits) {
    server.reset();
    server = NbdServer::start_server(gateway, gateway, directory, "unix:nbd", limits).value();
  }
  std::unique_ptr<ScriptedClient> connect_client() {
    return std::make_unique<ScriptedClient>(hypervisor, server->get_address());
  }
  std::unique_ptr<ScriptedClient> open_client(std::string_view name = "disk",
                                              bool is_structured = true) {
    auto client = connect_client();
    client->start_handshake();
    if (is_structured) {
      client->select_allocation_context(name);
    }
    EXPECT_TRUE(client->open_export(name));
    return client;
  }
  // Returns a client that has requested `read_count` MiB and receives nothing.
  std::unique_ptr<ScriptedClient> open_stalled_client(int read_count) {
    auto client = open_client();
    client->get_connection().set_receiving_paused(true);
    for (int index = 0; index < read_count; ++index) {
      client->send_request(make_request(Command::kRead, 0, kMebibyte));
    }
    world.run_for(10ms);
    return client;
  }

  SimulatedWorld world;
  SimulatedProcess gateway{world, "gateway"};
  SimulatedProcess hypervisor{world, "hypervisor"};
  MemoryDirectory directory{gateway, kDiskSize};
  MemoryDirectory::State& disk = directory.get_state();
  std::unique_ptr<NbdServer> server;
};

TEST_F(NbdServerTest, ListsAndDescribesExportsThenAborts) {
  auto client = connect_client();
  EXPECT_EQ(client->start_handshake(), std::string("NBDMAGICIHAVEOPT\0\3", 18));
  const auto names = client->exchange_option(Option::kList);
  ASSERT_EQ(names.size(), 3);
  EXPECT_EQ(names[1].payload.substr(4), "disk@snapshot");
  const auto info = client->exchange_option(Option::kInfo, encode_go("disk"));
  ASSERT_EQ(info.size(), 3);
  EXPECT_EQ(info[1].payload, convert_to_string(Packet(uint16_t{3}, 512U, 4096U, 32U << 20)));
  EXPECT_EQ(disk.handle_count, 0);
  EXPECT_EQ(client->exchange_option(Option::kAbort).back().type, OptionReply::kAck);
  EXPECT_TRUE(client->wait_for_close());
}

TEST_F(NbdServerTest, NegotiationContinuesAfterInvalidOptions) {
  auto client = connect_client();
  client->start_handshake();
  const auto get_type = [&](Option option, const Packet& payload) {
    return client->exchange_option(option, payload).back().type;
  };
  EXPECT_EQ(get_type(Option{99}, Packet(1U)), OptionReply::kUnsupported);
  EXPECT_EQ(get_type(Option::kList, Packet(1U)), OptionReply::kInvalid);
  EXPECT_EQ(get_type(Option::kGo, Packet(0xffffffffU, uint16_t{0})), OptionReply::kInvalid);
  EXPECT_EQ(get_type(Option::kGo, Packet(std::string(100000, 'a'))), OptionReply::kTooBig);
  EXPECT_EQ(get_type(Option::kSetMetaContext, Packet(ScriptedClient::encode_string("disk"), 0U)),
            OptionReply::kInvalid);
  const auto response = client->exchange_option(Option::kGo, encode_go("bad\xff")).back();
  EXPECT_EQ(response.type, OptionReply::kUnknownExport);
  EXPECT_EQ(response.payload, "volume=bad? is not attached");
  EXPECT_TRUE(client->open_export("disk"));
}

TEST_F(NbdServerTest, ExportNamePadsUnlessNoZeroesIsSet) {
  for (const uint32_t flags : {1, 3}) {
    auto client = connect_client();
    client->start_handshake(flags);
    client->send_packet(ScriptedClient::encode_option(Option::kExportName, Packet("disk")));
    EXPECT_EQ(client->receive_field<uint64_t>(), kDiskSize);
    client->receive_bytes(flags == 1 ? 126 : 2);
    EXPECT_EQ(client->execute_request(make_request(Command::kFlush, 0, 0)).status, Status::kOk);
  }
}

TEST_F(NbdServerTest, ProtocolViolationsCloseOnlyTheirConnection) {
  auto other_client = open_client();
  for (const Packet& packet :
       {Packet(0x10U), Packet(3U, uint64_t{1}, 0U, 0U),
        Packet(3U, ScriptedClient::encode_option(Option::kExportName, Packet("missing"))),
        Packet(3U, ScriptedClient::encode_option(Option::kGo, encode_go("disk")),
               std::string(kRequestHeaderSize, 'a'))}) {
    auto client = connect_client();
    client->send_packet(packet);
    EXPECT_TRUE(client->wait_for_close());
  }
  EXPECT_EQ(other_client->execute_request(make_request(Command::kRead, 0, 512)).status,
            Status::kOk);
}

TEST_F(NbdServerTest, LimitsHandshakeTimeAndConnectionCount) {
  restart_server({.max_connection_count = 2, .handshake_timeout = 5s});
  auto active_client = open_client();
  auto silent_client = connect_client();
  EXPECT_FALSE(silent_client->wait_for_close(1s));
  EXPECT_TRUE(connect_client()->wait_for_close(1s));
  EXPECT_TRUE(silent_client->wait_for_close(5s));
  EXPECT_FALSE(active_client->wait_for_close(60s));
}

TEST_F(NbdServerTest, ReadsWritesAndZeroes) {
  for (const bool is_structured : {false, true}) {
    auto client = open_client("disk", is_structured);
    for (const Request& request :
         {make_request(Command::kWrite, 512, 2048, kCommandFua),
          make_request(Command::kTrim, 1024, 512),
          make_request(Command::kWriteZeroes, 2048, 512, kCommandFastZero | kCommandNoHole)}) {
      EXPECT_EQ(client->execute_request(request).status, Status::kOk);
    }
    const auto reply = client->execute_request(make_request(Command::kRead, 512, 2048));
    const std::string sector_pair = std::string(512, 'x') + std::string(512, '\0');
    EXPECT_EQ(reply.cookie, 519);
    EXPECT_EQ(reply.payload, sector_pair + sector_pair);
  }
}

TEST_F(NbdServerTest, BlockStatusIsClippedToTheRequest) {
  disk.data_bytes = {{0, 4096}, {8192, 16384}, {32768, 65536}};
  auto client = open_client();
  EXPECT_EQ(client->execute_request(make_request(Command::kBlockStatus, 512, 19968)).payload,
            convert_to_string(Packet(3584U, 0U, 4096U, 3U, 8192U, 0U, 4096U, 3U)));
  const Request single = make_request(Command::kBlockStatus, 4608, 65536, kCommandRequestOne);
  EXPECT_EQ(client->execute_request(single).payload, convert_to_string(Packet(3584U, 3U)));
}

TEST_F(NbdServerTest, ContextOfAnotherExportIsNotSelected) {
  auto client = connect_client();
  client->start_handshake();
  client->select_allocation_context("disk@snapshot");
  ASSERT_TRUE(client->open_export("disk"));
  EXPECT_EQ(client->execute_request(make_request(Command::kBlockStatus, 0, 512)).status,
            Status::kInvalid);
}

TEST_F(NbdServerTest, InvalidRequestsFailWithoutReachingTheVolume) {
  world.get_network().get_options().split_probability = 0;
  world.get_network().get_options().window_bytes = 64 * kMebibyte;
  auto client = open_client();
  const auto expect_failure = [&](const Request& request, Status status, const char* cause) {
    const auto reply = client->execute_request(request);
    EXPECT_EQ(reply.status, status) << cause;
    EXPECT_EQ(reply.cookie, request.cookie);
    EXPECT_THAT(reply.payload, HasSubstr(cause));
  };
  expect_failure(make_request(Command::kWrite, 1, 512), Status::kInvalid, "multiples of 512");
  expect_failure(make_request(Command::kRead, 0, 0), Status::kInvalid, "length is zero");
  expect_failure(make_request(Command::kWrite, kDiskSize, 512), Status::kNoSpace, "export_size");
  expect_failure(make_request(Command::kRead, -uint64_t{512}, 1024), Status::kInvalid, "range");
  expect_failure(make_request(Command::kWrite, 0, 33 * kMebibyte), Status::kInvalid, "33554432");
  expect_failure(make_request(Command::kTrim, 0, 512, kCommandNoHole), Status::kInvalid, "flags");
  expect_failure(make_request(Command{42}, 0, 512), Status::kInvalid, "command=42");
  client = open_client("disk@snapshot");
  for (const Command command : {Command::kWrite, Command::kTrim, Command::kWriteZeroes}) {
    expect_failure(make_request(command, 0, 512), Status::kNotPermitted, "read-only");
  }
  EXPECT_EQ(disk.request_count, 0);
}

TEST_F(NbdServerTest, ReportsVolumeErrors) {
  auto client = open_client();
  disk.injected_error = Error{ErrorCode::kNoSpace, "full"};
  EXPECT_EQ(client->execute_request(make_request(Command::kWrite, 0, 512)).status,
            Status::kNoSpace);
  disk.injected_error = Error{ErrorCode::kCorruption, "no intact copy"};
  const auto reply = client->execute_request(make_request(Command::kRead, 0, 512));
  EXPECT_EQ(reply.status, Status::kIoError);
  EXPECT_EQ(reply.payload, "no intact copy");
}

TEST_F(NbdServerTest, DisconnectFinishesEarlierRequests) {
  disk.latency = 100ms;
  auto client = open_client();
  client->send_request(make_request(Command::kWrite, 0, 512));
  client->send_request(make_request(Command::kDisconnect, 0, 0));
  EXPECT_EQ(client->receive_reply().status, Status::kOk);
  EXPECT_TRUE(client->wait_for_close());
  EXPECT_EQ(disk.handle_count, 0);
}

TEST_F(NbdServerTest, CloseCancelsRequestsAtOnce) {
  disk.latency = 100ms;
  auto client = open_client();
  client->send_request(make_request(Command::kWrite, 0, 512));
  world.run_for(1ms);
  client.reset();
  world.run_for(1ms);
  EXPECT_EQ(disk.handle_count, 0);
  EXPECT_EQ(server->get_connection_count(), 0);
}

TEST_F(NbdServerTest, UnreadWriteOfClosedConnectionNeverFollowsItsResend) {
  restart_server({.memory = {.max_connection_request_count = 1}});
  disk.latency = 1s;
  auto client = open_client();
  for (const uint64_t offset : {1024, 512, 0}) {
    client->send_request(make_request(Command::kWrite, offset, 512), 'o');
    world.run_for(1ms);
  }
  disk.latency = 0s;
  client.reset();
  client = open_client();
  EXPECT_EQ(client->execute_request(make_request(Command::kWrite, 0, 512), 'n').status,
            Status::kOk);
  world.run_for(10s);
  EXPECT_EQ(disk.bytes[0], std::byte{'n'});
}

TEST_F(NbdServerTest, UnreadWriteOfOpenConnectionNeverFollowsItsResend) {
  restart_server({.memory = {.max_connection_request_count = 1}});
  disk.latency = 20s;  // Above stall_timeout.
  auto old_client = open_client();
  for (const uint64_t offset : {1024, 512, 0, 1536}) {
    old_client->send_request(make_request(Command::kWrite, offset, 512), 'o');
    world.run_for(1ms);
  }
  auto client = open_client();
  EXPECT_EQ(client->execute_request(make_request(Command::kFlush, 0, 0)).status, Status::kOk);
  client->send_request(make_request(Command::kWrite, 0, 512), 'n');
  world.run_for(200s);
  EXPECT_EQ(disk.bytes[0], std::byte{'n'});
  EXPECT_EQ(server->get_connection_count(), 2);
}

TEST_F(NbdServerTest, IncompleteWriteOfOpenConnectionNeverFollowsItsResend) {
  const std::string payload(512, 'o');
  for (const Duration delay : {1s, 20s}) {
    auto old_client = open_client();
    old_client->send_packet(ScriptedClient::encode_request(make_request(Command::kWrite, 0, 512)));
    auto client = open_client();
    client->send_request(make_request(Command::kWrite, 0, 512), 'n');
    world.run_for(delay);
    old_client->get_connection().send(std::as_bytes(std::span(payload)));
    EXPECT_EQ(old_client->wait_for_close(), delay == 20s);
    EXPECT_EQ(client->receive_reply().status, Status::kOk);
    EXPECT_EQ(disk.bytes[0], std::byte{'n'});
  }
}

TEST_F(NbdServerTest, WriteOfBlockedAndClosedConnectionNeverFollowsThatOfAnOpenOne) {
  auto client = open_client();
  client->execute_request(make_request(Command::kWrite, 0, 512));
  auto stalled_client = open_client();
  stalled_client->send_packet(
      ScriptedClient::encode_request(make_request(Command::kWrite, 512, 512)));
  auto closed_client = open_client();
  closed_client->send_request(make_request(Command::kWrite, 0, 512), 'o');
  world.run_for(1s);
  closed_client->send_request(make_request(Command::kRead, 0, 512));  // It hides the close.
  world.run_for(1s);
  closed_client.reset();
  client->execute_request(make_request(Command::kWrite, 0, 512), 'n');
  world.run_for(20s);
  EXPECT_EQ(disk.bytes[0], std::byte{'n'});
}

TEST_F(NbdServerTest, WriterOfAnotherFrontEndFollowsUnreadWrites) {
  restart_server({.memory = {.max_connection_request_count = 1}});
  disk.latency = 1s;
  auto client = open_client();
  for (const uint64_t offset : {1024, 512, 0}) {
    client->send_request(make_request(Command::kWrite, offset, 512));
  }
  world.run_for(1ms);
  WriterOrder::Writer writer(disk.writer_order, gateway, /*source=*/nullptr, [] {});
  writer.follow_older_writers();
  world.run_for(1500ms);
  EXPECT_FALSE(writer.poll_mutation_allowed());
  world.run_for(1s);
  EXPECT_TRUE(writer.poll_mutation_allowed());
  EXPECT_EQ(disk.request_count, 3);
}

TEST_F(NbdServerTest, NewWriterKeepsIdleConnections) {
  auto idle_client = open_client();
  idle_client->execute_request(make_request(Command::kWrite, 0, 512));
  auto stalled_reader = open_stalled_client(100);
  world.run_for(20s);
  // The write arrives with the end of the handshake, before the older sockets are inspected.
  auto client = connect_client();
  client->start_handshake();
  client->send_packet(ScriptedClient::encode_option(Option::kGo, encode_go("disk")));
  client->send_request(make_request(Command::kWrite, 0, 512), 'n');
  world.run_for(1s);
  EXPECT_EQ(disk.bytes[0], std::byte{'n'});
  EXPECT_EQ(server->get_connection_count(), 3);
}

TEST_F(NbdServerTest, FirstWriteWaitsForABoundedNumberOfReads) {
  disk.latency = 1ms;
  for (const bool has_written : {false, true}) {
    restart_server({.memory = {.max_connection_request_count = 1}});
    auto reader = open_client();
    if (has_written) {
      reader->execute_request(make_request(Command::kWrite, 0, 512));
    }
    for (int index = 0; index < 5000; ++index) {
      reader->send_request(make_request(Command::kRead, 0, 512));
    }
    auto client = open_client();
    const char fill = has_written ? 'b' : 'a';
    client->send_request(make_request(Command::kWrite, 512, 512), fill);
    world.run_for(has_written ? 2s : 100ms);
    EXPECT_EQ(disk.bytes[512], static_cast<std::byte>(fill));
  }
}

TEST_F(NbdServerTest, ReaderThatPausesOnlyBrieflyDelaysNoFirstWrite) {
  restart_server({.memory = {.max_connection_request_count = 1}});
  auto reader = open_client();
  std::function<void()> send_reads = [&] {
    for (int index = 0; index < 2; ++index) {
      reader->send_request(make_request(Command::kRead, 0, 512));
    }
    world.schedule_event(5ms, send_reads);
  };
  send_reads();
  world.run_for(11ms);
  auto client = open_client();
  client->send_request(make_request(Command::kWrite, 0, 512), 'n');
  world.run_for(2ms);
  EXPECT_EQ(disk.bytes[0], std::byte{'n'});
}

TEST_F(NbdServerTest, WaitingFirstWriteIsNoStalledClient) {
  restart_server(
      {.memory = {.max_connection_request_count = 1, .max_server_bytes = 2 * kMebibyte}});
  disk.latency = 20s;
  auto old_client = open_client();
  for (const uint64_t offset : {0, 512}) {
    old_client->send_request(make_request(Command::kWrite, offset, 512));
  }
  auto writer = open_client();
  writer->send_request(make_request(Command::kWrite, 0, kMebibyte));
  auto reader = open_client();
  reader->send_request(make_request(Command::kRead, 0, 2 * kMebibyte));
  world.run_for(100s);
  EXPECT_EQ(server->get_connection_count(), 3);
}

TEST_F(NbdServerTest, LongStalledClientLosesExhaustedServerMemoryPromptly) {
  restart_server({.memory = {.max_server_bytes = 2 * kMebibyte}});
  auto stalled_client = open_stalled_client(1);
  world.run_for(20s);
  auto client = open_client();
  client->send_request(make_request(Command::kRead, 0, 2 * kMebibyte));
  world.run_for(2s);
  EXPECT_EQ(disk.request_count, 2);
}

TEST_F(NbdServerTest, StalledClientIsBoundedAndResumes) {
  restart_server({.memory = {.max_connection_bytes = 2 * kMebibyte}});
  auto stalled_client = open_stalled_client(20);
  world.run_for(60s);
  EXPECT_EQ(disk.request_count, 2);
  EXPECT_EQ(open_client()->execute_request(make_request(Command::kRead, 0, kDiskSize)).status,
            Status::kOk);
  stalled_client->get_connection().set_receiving_paused(false);
  for (int index = 0; index < 20; ++index) {
    ASSERT_EQ(stalled_client->receive_reply().payload.size(), kMebibyte);
  }
}

TEST_F(NbdServerTest, StalledClientsLoseExhaustedServerMemory) {
  restart_server({.memory = {.max_server_bytes = 2 * kMebibyte, .stall_timeout = 10s}});
  auto stalled_reader = open_stalled_client(5);
  auto stalled_writer = open_client();
  stalled_writer->send_packet(
      ScriptedClient::encode_request(make_request(Command::kWrite, 0, kMebibyte)));
  auto client = open_client();
  EXPECT_EQ(client->execute_request(make_request(Command::kRead, 0, 4096)).status, Status::kOk);
  client->send_request(make_request(Command::kRead, 0, 2 * kMebibyte));
  world.run_for(5s);
  EXPECT_EQ(disk.request_count, 2);
  EXPECT_EQ(client->receive_reply().payload.size(), 2 * kMebibyte);
  EXPECT_EQ(server->get_connection_count(), 1);
}

TEST_F(NbdServerTest, StalledClientsDelayNoOtherVolume) {
  restart_server({.memory = {.max_server_bytes = 2 * kMebibyte}});
  std::vector<std::unique_ptr<ScriptedClient>> stalled_clients(8);
  std::ranges::generate(stalled_clients, [&] { return open_stalled_client(1); });
  ASSERT_EQ(disk.request_count, 2);
  std::vector<std::unique_ptr<ScriptedClient>> clients(2);
  std::ranges::generate(clients, [&] { return open_client("disk@snapshot"); });
  for (size_t index = 0; index < 6; ++index) {
    clients[index % 2]->send_request(make_request(Command::kRead, 0, kMebibyte));
  }
  world.run_for(1s);
  EXPECT_EQ(disk.request_count, 8);
}

TEST_F(NbdServerTest, StalledClientsOfManyVolumesDelayNoOtherVolume) {
  // Those of other volumes have taken the reserve.
  restart_server({.memory = {.max_server_bytes = 2 * kMebibyte, .volume_reserve_bytes = 0}});
  const std::array stalled_clients{open_stalled_client(1), open_stalled_client(1)};
  auto client = open_client("disk@snapshot");
  client->send_request(make_request(Command::kRead, 0, kMebibyte));
  world.run_for(1s);
  run_expected_failure([&] { EXPECT_EQ(disk.request_count, 3); });
}

TEST_F(NbdServerTest, CompetingClientsAllFinishUnderTheServerLimit) {
  restart_server({.memory = {.max_server_bytes = 16384, .reserved_connection_bytes = 0}});
  disk.latency = 1ms;
  std::vector<std::unique_ptr<ScriptedClient>> clients(8);
  std::ranges::generate(clients, [&] { return open_client(); });
  for (uint64_t index = 0; index < 160; ++index) {
    clients[index % 8]->send_request(make_request(Command::kWrite, index * 8192, 8192));
  }
  world.run_for(900us);
  EXPECT_EQ(disk.request_count, 2);
  for (uint64_t index = 0; index < 160; ++index) {
    ASSERT_EQ(clients[index % 8]->receive_reply().status, Status::kOk);
  }
  EXPECT_EQ(disk.data_bytes, IntervalSet({{0, 160 * 8192}}));
}

}  // namespace
}  // namespace steadydisk::nbd
