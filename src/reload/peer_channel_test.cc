#include "reload/peer_channel.h"

#include <gtest/gtest.h>
#include <sys/eventfd.h>
#include <sys/socket.h>

#include <array>

namespace steadydisk::reload {
namespace {

TEST(PeerChannelTest, LargeMessagePrecedesTheCloseOfAPeerWithUnreadInput) {
  constexpr uint32_t kDescriptorCount = 100;
  const auto loop = UringEventLoop::create().value();
  std::array<int, 2> sockets{};
  ASSERT_EQ(socketpair(AF_UNIX, SOCK_SEQPACKET, 0, sockets.data()), 0);
  Message message;
  message.set_refusal(std::string(100'000, 'a') + "b");
  size_t received_count = 0;
  const auto check_message = [&](const Message& received, DescriptorList& descriptors) {
    ++received_count;
    EXPECT_EQ(received.refusal(), message.refusal());
    for (uint32_t index = 1; index <= kDescriptorCount; ++index) {
      eventfd_t value = 0;
      eventfd_read(descriptors.take_descriptor(index).get(), &value);
      EXPECT_EQ(value, index);
    }
  };
  PeerChannel receiver(*loop, FileDescriptor(sockets[0]),
                       {.on_message = check_message,
                        .on_timeout = [] { ADD_FAILURE(); },
                        .on_error = [](const Error& error) { ADD_FAILURE() << error.message; },
                        .on_close = [&] { loop->stop(); }});
  {
    const auto stopped_loop = UringEventLoop::create().value();
    PeerChannel sender(*stopped_loop, FileDescriptor(sockets[1]), {});
    DescriptorList descriptors;
    for (uint32_t index = 1; index <= kDescriptorCount; ++index) {
      descriptors.add_descriptor(FileDescriptor(eventfd(index, EFD_CLOEXEC)));
    }
    receiver.send_message({});
    sender.send_message(message, std::move(descriptors));
    ASSERT_FALSE(sender.has_unsent_messages());
  }
  loop->run();
  EXPECT_EQ(received_count, 1);
}

}  // namespace
}  // namespace steadydisk::reload
