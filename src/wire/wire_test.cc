#include <gtest/gtest.h>

#include "simio/simulated_process.h"
#include "wire/dialer.h"

namespace steadydisk {
namespace {

std::vector<std::byte> encode_whole_frame(const Message& message) {
  std::vector<std::byte> bytes;
  const Buffer payload = encode_frame(message, bytes);
  bytes.insert(bytes.end(), payload.data(), payload.data() + payload.size());
  return bytes;
}

Result<bool> parse_first_message(std::span<const std::byte> bytes) {
  Message message;
  return FrameParser().parse_message(bytes, message);
}

TEST(FrameTest, ParsesStreamInEveryChunkSize) {
  const Buffer payload = Buffer::copy_from(std::as_bytes(std::span("some payload")));
  std::vector<std::byte> stream;
  for (const Message& message : std::vector<Message>{Ping{1}, ReadReply{.data = payload},
                                                     ControlFrame{}, ControlFrame{payload}}) {
    std::ranges::copy(encode_whole_frame(message), std::back_inserter(stream));
  }
  for (size_t chunk_size = 1; chunk_size <= stream.size(); ++chunk_size) {
    FrameParser parser;
    std::vector<std::byte> encoded_again;
    for (size_t offset = 0; offset < stream.size(); offset += chunk_size) {
      std::span<const std::byte> input(&stream[offset],
                                       std::min(chunk_size, stream.size() - offset));
      for (Message message; !input.empty() && parser.parse_message(input, message).value();) {
        std::ranges::copy(encode_whole_frame(message), std::back_inserter(encoded_again));
      }
    }
    ASSERT_EQ(encoded_again, stream) << chunk_size;
  }
}

TEST(FrameTest, NeverDeliversControlFrameWithFlippedBit) {
  const auto frame = encode_whole_frame(ControlFrame{Buffer::allocate_zeroed(10)});
  for (size_t bit = 0; bit < frame.size() * 8; ++bit) {
    auto damaged = frame;
    damaged[bit / 8] ^= std::byte{1} << (bit % 8);
    EXPECT_FALSE(parse_first_message(damaged).value_or(false)) << bit;
  }
}

TEST(FrameTest, AllowsLargePayloadOnlyInControlFrame) {
  const Buffer payload = Buffer::allocate_zeroed(kMaxDataPayloadBytes + 1);
  EXPECT_FALSE(parse_first_message(encode_whole_frame(ReadReply{.data = payload})).has_value());
  EXPECT_TRUE(parse_first_message(encode_whole_frame(ControlFrame{payload})).value());
}

TEST(DialerTest, DelaysRetriesThenSendsHelloFirst) {
  SimulatedWorld world;
  SimulatedProcess client(world, "client");
  SimulatedProcess server(world, "server");
  int close_count = 0;
  Dialer dialer(client.get_runtime(), {.cluster_id = 7},
                {.on_message = [](Message&&) {}, .on_close = [&](const Error&) { ++close_count; }});
  EXPECT_FALSE(dialer.send(Ping{}));
  dialer.set_address("server:1");
  for (int step = 0; step < 2000; ++step) {
    dialer.send(Ping{});
    world.run_for(1ms);
  }
  EXPECT_NEAR(close_count, 13, 2);

  std::unique_ptr<Channel> channel;
  std::vector<Message> messages;
  const auto listener = server.listen("server:1", [&](auto connection) {
    channel = std::make_unique<Channel>(std::move(connection),
                                        Channel::Handlers{.on_message = [&](Message&& message) {
                                          messages.push_back(std::move(message));
                                          channel.reset();
                                        }});
  });
  world.run_for(250ms);
  EXPECT_TRUE(dialer.send(Ping{}));
  world.run_for(1s);
  ASSERT_EQ(messages.size(), 1);  // The destroyed channel delivers no Ping.
  EXPECT_EQ(std::get<Hello>(messages[0]).cluster_id, 7);
}

}  // namespace
}  // namespace steadydisk
