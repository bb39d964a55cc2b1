#include "uring/descriptor_events.h"

#include <gtest/gtest.h>
#include <sys/eventfd.h>
#include <sys/socket.h>

#include <array>
#include <optional>

#include "posix/descriptor_passing.h"

namespace steadydisk {
namespace {

class DescriptorEventsTest : public testing::Test {
 protected:
  void run_loop() {
    Timer timer(*loop);
    timer.start(5ms, [&] { loop->stop(); });
    loop->run();
  }
  static SharedDescriptor create_eventfd(int flags) {
    return std::make_shared<FileDescriptor>(eventfd(0, flags));
  }

  std::unique_ptr<UringEventLoop> loop = UringEventLoop::create().value();
};

TEST_F(DescriptorEventsTest, WatchReportsEachWriteToAnUnreadEventfdUntilItIsDestroyed) {
  const SharedDescriptor event = create_eventfd(0);
  int call_count = 0;
  std::optional<DescriptorWatch> watch;
  watch.emplace(*loop, event, [&] {
    if (++call_count == 3) {
      watch.reset();
    }
  });
  for (const int expected_count : {1, 2, 3, 3}) {
    eventfd_write(event->get(), 1);
    run_loop();
    EXPECT_EQ(call_count, expected_count);
  }
  EXPECT_EQ(event.use_count(), 1);
}

TEST_F(DescriptorEventsTest, NotifierIncrementsTheEventfd) {
  const SharedDescriptor event = create_eventfd(EFD_NONBLOCK);
  EventNotifier notifier(*loop, event);
  for (int round = 0; round < 2; ++round) {
    notifier.send_notification();
    run_loop();
    eventfd_t value = 0;
    EXPECT_EQ(eventfd_read(event->get(), &value), 0);
    EXPECT_EQ(value, 1U);
  }
}

TEST_F(DescriptorEventsTest, FullBlockingEventfdDoesNotBlockTheLoop) {
  const SharedDescriptor event = create_eventfd(0);
  ASSERT_EQ(eventfd_write(event->get(), UINT64_MAX - 1), 0);
  {
    EventNotifier notifier(*loop, event);
    notifier.send_notification();
    run_loop();
  }
  loop.reset();
  EXPECT_EQ(event.use_count(), 1);
}

TEST_F(DescriptorEventsTest, PassedDescriptorRefersToTheSameFile) {
  std::array<int, 2> numbers{};
  ASSERT_EQ(socketpair(AF_UNIX, SOCK_STREAM, 0, numbers.data()), 0);
  FileDescriptor sender(numbers[0]);
  const FileDescriptor receiver(numbers[1]);
  std::array<std::byte, 4> bytes{};
  std::vector<FileDescriptor> received;
  EXPECT_EQ(receive_with_descriptors(receiver, bytes, received).value(), std::nullopt);

  const SharedDescriptor event = create_eventfd(EFD_NONBLOCK);
  ASSERT_TRUE(send_with_descriptors(sender, bytes, std::array{event->get()}));
  EXPECT_EQ(receive_with_descriptors(receiver, bytes, received).value(), bytes.size());
  ASSERT_EQ(received.size(), 1U);
  eventfd_write(received[0].get(), 7);
  eventfd_t value = 0;
  eventfd_read(event->get(), &value);
  EXPECT_EQ(value, 7U);

  sender = FileDescriptor();
  EXPECT_EQ(receive_with_descriptors(receiver, bytes, received).value(), 0U);
}

}  // namespace
}  // namespace steadydisk
