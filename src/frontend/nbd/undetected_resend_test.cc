#include <gtest/gtest.h>

#include "frontend/nbd/memory_directory.h"
#include "frontend/nbd/scripted_client.h"
#include "frontend/nbd/server.h"
#include "simio/expected_failure.h"
#include "simio/simulated_network.h"

namespace steadydisk::nbd {
namespace {

constexpr uint32_t kMebibyte = 1 << 20;
constexpr Request kWrite{.command = Command::kWrite, .offset = 0, .size = 512};

// A client leaves its old connection open with an unanswered write. On another connection it
// resends that write, and then writes newer data.
class UndetectedResendTest : public testing::Test {
 protected:
  UndetectedResendTest() { disk.latency = 1ms; }

  std::unique_ptr<ScriptedClient> open_client() {
    auto client = std::make_unique<ScriptedClient>(hypervisor, server->get_address());
    client->start_handshake();
    EXPECT_TRUE(client->open_export("disk"));
    return client;
  }
  // Sends `count` requests, which do not overlap kWrite, and then the old write.
  void send_old_write_behind(Command command, int count, uint32_t size = 512) {
    for (int index = 0; index < count; ++index) {
      old_client->send_request({.command = command, .offset = kMebibyte, .size = size});
    }
    old_client->send_request(kWrite, 'o');
    world.run_for(1ms);
  }
  static void resend_and_overwrite(ScriptedClient& client) {
    EXPECT_EQ(client.execute_request(kWrite, 'o').status, Status::kOk);
    EXPECT_EQ(client.execute_request(kWrite, 'n').status, Status::kOk);
  }
  bool has_newer_data() {
    world.run_for(60s);
    return disk.bytes[0] == std::byte{'n'};
  }
  // NBD orders a write only after those that were answered before it was sent. The old write is
  // the last of `request_count` unanswered ones. That it first replaces the newer data is a limit
  // in docs/guarantees.md.
  void expect_order_after_replies(ScriptedClient& client, int request_count) {
    for (int index = 0; index < request_count; ++index) {
      ASSERT_EQ(old_client->receive_reply().status, Status::kOk) << "index=" << index;
    }
    const bool has_kept_newer_data = has_newer_data();
    EXPECT_EQ(client.execute_request(kWrite, 'n').status, Status::kOk);
    EXPECT_TRUE(has_newer_data());
    run_expected_failure([&] { EXPECT_TRUE(has_kept_newer_data); });
  }

  SimulatedWorld world;
  SimulatedProcess gateway{world, "gateway"};
  SimulatedProcess hypervisor{world, "hypervisor"};
  MemoryDirectory directory{gateway, size_t{2} * kMebibyte};
  MemoryDirectory::State& disk = directory.get_state();
  std::unique_ptr<NbdServer> server =
      NbdServer::start_server(gateway, gateway, directory, "unix:nbd",
                              {.memory = {.max_connection_request_count = 1}})
          .value();
  std::unique_ptr<ScriptedClient> old_client = open_client();
};

TEST_F(UndetectedResendTest, OldWriteIsBehindFewRequests) {
  send_old_write_behind(Command::kWrite, 100);
  resend_and_overwrite(*open_client());
  EXPECT_TRUE(has_newer_data());
}

TEST_F(UndetectedResendTest, ResendUsesAConnectionThatWasAlreadyOpen) {
  const auto client = open_client();
  send_old_write_behind(Command::kWrite, 100);
  resend_and_overwrite(*client);
  expect_order_after_replies(*client, 101);
}

TEST_F(UndetectedResendTest, NothingOfTheOldWriteHasArrived) {
  ASSERT_EQ(old_client->execute_request(kWrite, 'a').status, Status::kOk);
  const auto client = open_client();
  resend_and_overwrite(*client);
  old_client->send_request(kWrite, 'o');  // A proxy has delayed all of it.
  expect_order_after_replies(*client, 1);
}

// In this test and the next, the socket is full, so the old write is still in its client's queue.
TEST_F(UndetectedResendTest, OldWriteIsBehindManyRequests) {
  send_old_write_behind(Command::kWrite, 1500);
  const auto client = open_client();
  resend_and_overwrite(*client);
  expect_order_after_replies(*client, 1501);
}

TEST_F(UndetectedResendTest, OldWriteIsBehindManyBytes) {
  disk.latency = 100ms;
  send_old_write_behind(Command::kWrite, 32, kMebibyte);
  const auto client = open_client();
  resend_and_overwrite(*client);
  expect_order_after_replies(*client, 33);
}

TEST_F(UndetectedResendTest, OldConnectionHasOnlyRead) {
  send_old_write_behind(Command::kRead, 100);
  resend_and_overwrite(*open_client());
  EXPECT_TRUE(has_newer_data());
}

TEST_F(UndetectedResendTest, OldWriteHasArrivedBehindManyRequests) {
  send_old_write_behind(Command::kTrim, 5000);
  resend_and_overwrite(*open_client());
  EXPECT_TRUE(has_newer_data());
}

}  // namespace
}  // namespace steadydisk::nbd
