#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "simio/simulated_process.h"
#include "wire/dialer.h"

namespace steadydisk {
namespace {

// The server answers each message with a Pong.
class NegotiationTest : public testing::Test {
 protected:
  NegotiationTest() { dialer.set_address("server:1"); }

  // True if the server has received `message`.
  bool send_message(const Message& message) {
    last_type.reset();
    dialer.send(message);
    world.run_for(1s);
    return last_type == message.index();
  }

  void accept_connection(std::unique_ptr<Connection> connection) {
    const auto answer_message = [this](Message&& message) {
      last_type = message.index();
      channel->send(Pong{});
    };
    channel = std::make_unique<Channel>(std::move(connection),
                                        Channel::Handlers{answer_message, [](const Error&) {}},
                                        server_versions);
  }

  SimulatedWorld world;
  SimulatedProcess client{world, "client"};
  SimulatedProcess server{world, "server"};
  VersionState& client_versions = client.get_runtime().versions;
  VersionState& server_versions = server.get_runtime().versions;
  std::optional<size_t> last_type;
  std::string close_reason;
  std::unique_ptr<Channel> channel;
  Result<std::unique_ptr<Listener>> listener = server.listen(
      "server:1", [this](auto connection) { accept_connection(std::move(connection)); });
  Dialer dialer{client.get_runtime(),
                Hello{},
                {[](Message&&) {}, [this](const Error& error) { close_reason = error.message; }}};
};

TEST_F(NegotiationTest, UsesTheNewestVersionAfterThePeersFirstFrame) {
  EXPECT_EQ(dialer.get_version(), kMinServingVersion);
  EXPECT_TRUE(send_message(Ping{}));
  EXPECT_EQ(dialer.get_version(), kNewestVersion);
  EXPECT_EQ(channel->get_version(), kNewestVersion);
  EXPECT_TRUE(send_message(Echo{}));
  EXPECT_EQ(client_versions.get_cluster_version(), 1);
}

TEST_F(NegotiationTest, KeepsTheVersionOfAPeerOfThePreviousRelease) {
  server_versions = VersionState(kRelease04Version);
  EXPECT_TRUE(send_message(Ping{}));
  EXPECT_EQ(dialer.get_version(), kRelease04Version);
  EXPECT_TRUE(send_message(Echo{}));
  EXPECT_EQ(close_reason, "");
}

TEST_F(NegotiationTest, DialerAdoptsTheClusterVersion) {
  server_versions.raise_cluster_version(kRelease04Version);
  EXPECT_TRUE(send_message(Ping{}));
  EXPECT_EQ(client_versions.get_cluster_version(), kRelease04Version);
}

TEST_F(NegotiationTest, RefusesAnOldPeerAfterTheRise) {
  client_versions = VersionState(kRelease04Version);
  EXPECT_TRUE(send_message(Ping{}));
  server_versions.raise_cluster_version(kRelease05Version);
  EXPECT_FALSE(send_message(Ping{}));
  EXPECT_THAT(close_reason, testing::HasSubstr("below cluster_version=6"));
}

TEST_F(NegotiationTest, RefusesAPeerBeforeThePreviousReleaseAtAnyClusterVersion) {
  server_versions = VersionState(kRelease03Version);
  EXPECT_FALSE(send_message(Ping{}));
  EXPECT_THAT(close_reason, testing::HasSubstr("upgrade it to release 0.4.0 first"));
}

// A client of release 0.4.0 begins each connection with version 1.
TEST(OldFrameTest, ParserReadsAClientsMessageAndRefusesANodes) {
  const auto parse_frame = [](const Message& message) {
    std::vector<std::byte> frame;
    encode_frame(message, frame, kOldestVersion);
    std::span<const std::byte> input = frame;
    Message parsed;
    return FrameParser().parse_message(input, parsed);
  };
  EXPECT_EQ(parse_frame(Hello{}), true);
  EXPECT_EQ(parse_frame(ReadRequest{}), true);
  EXPECT_EQ(parse_frame(VoteRequest{}).error().code, ErrorCode::kUnsupportedVersion);
}

}  // namespace
}  // namespace steadydisk
