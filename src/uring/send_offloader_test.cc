#include "uring/send_offloader.h"

#include <absl/functional/function_ref.h>
#include <gtest/gtest.h>

#include <array>
#include <future>
#include <string>
#include <thread>
#include <utility>

#include "uring/socket_transfer.h"
#include "uring/uring_event_loop.h"

namespace steadydisk {
namespace {

class SendOffloaderTest : public testing::Test {
 protected:
  SendOffloaderTest() {
    loop->set_send_offloader(offloader);
    std::array<int, 2> descriptors{};
    EXPECT_EQ(socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, descriptors.data()), 0);
    client = FileDescriptor(descriptors[0]);
    server = adopt_unix_connection(*loop, FileDescriptor(descriptors[1]));
    server->set_receiving_paused(true);
    server->start({.on_data = [](auto) {},
                   .on_close = [this](const Error&) { is_closed = true; },
                   .on_drain = [this] { ++drain_count; }});
  }
  ~SendOffloaderTest() override {
    resume_thread();
    thread_loop.post([this] { thread_loop.stop(); });
    thread.join();
  }

  UringEventLoop& start_thread() {
    thread = std::thread([this] {
      const auto created = UringEventLoop::create({.max_poll_duration = 0s}).value();
      loop_promise.set_value(*created);
      created->run();
    });
    return loop_promise.get_future().get();
  }
  void stall_thread() {
    thread_loop.post([resumed = resume_promise.get_future()] { resumed.wait(); });
  }
  void resume_thread() { std::exchange(resume_promise, {}).set_value(); }
  void wait_for_thread() {
    std::promise<void> promise;
    const std::future<void> done = promise.get_future();
    thread_loop.post([promise = std::move(promise)]() mutable { promise.set_value(); });
    done.wait();
  }
  void run_iteration() {
    loop->stop();
    loop->run();
  }
  bool run_until(absl::FunctionRef<bool()> predicate) {
    const Instant deadline = loop->get_time() + 30s;
    while (!predicate() && loop->get_time() < deadline) {
      run_iteration();
    }
    return predicate();
  }
  void send_text(const std::string& text) { server->send(std::as_bytes(std::span(text))); }
  // Returns everything that the client has received so far.
  const std::string& receive_text() {
    std::array<char, 64 << 10> bytes{};
    if (const ssize_t size = recv(client.get(), bytes.data(), bytes.size(), MSG_DONTWAIT);
        size > 0) {
      received.append(bytes.data(), size);
    }
    return received;
  }
  bool is_releasable() const {
    return dynamic_cast<TransferableConnection&>(*server).is_releasable();
  }

  std::promise<void> resume_promise;
  std::promise<UringEventLoop&> loop_promise;
  std::thread thread;
  UringEventLoop& thread_loop = start_thread();
  std::unique_ptr<UringEventLoop> loop = UringEventLoop::create({.max_poll_duration = 0s}).value();
  bool should_offload = true;
  SendOffloader offloader{*loop, thread_loop, [this] { return should_offload; }};
  FileDescriptor client;
  std::unique_ptr<Connection> server;
  std::string received;
  int drain_count = 0;
  bool is_closed = false;
};

TEST_F(SendOffloaderTest, SendsOnTheThreadAndKeepsTheSocketUntilTheResult) {
  ASSERT_TRUE(is_releasable());
  stall_thread();
  send_text("reply");
  run_iteration();
  EXPECT_EQ(receive_text(), "");
  resume_thread();
  wait_for_thread();
  EXPECT_EQ(receive_text(), "reply");
  EXPECT_FALSE(is_releasable());
  EXPECT_TRUE(run_until([&] { return is_releasable(); }));
  EXPECT_EQ(drain_count, 1);
}

TEST_F(SendOffloaderTest, LoopSendsOnceWhatAStalledThreadHasNotBegun) {
  stall_thread();
  send_text("first");
  ASSERT_TRUE(run_until([&] { return drain_count == 1; }));
  send_text(" second");
  ASSERT_TRUE(run_until([&] { return drain_count == 2; }));
  resume_thread();
  wait_for_thread();
  run_iteration();
  EXPECT_EQ(receive_text(), "first second");
  EXPECT_EQ(drain_count, 2);
}

TEST_F(SendOffloaderTest, KeepsTheOrderThroughAFullSocketAndSwitchesOfThread) {
  std::string expected;
  for (int index = 0; index < 300; ++index) {
    should_offload = index % 7 != 0;
    const std::string text(index * 331, static_cast<char>(index));
    send_text(text);
    expected += text;
    run_iteration();
    if (index % 2 == 0) {
      wait_for_thread();
    }
    if (index % 100 == 99) {
      ASSERT_TRUE(run_until([&] { return receive_text().size() >= expected.size(); }));
    }
  }
  EXPECT_TRUE(received == expected);
}

TEST_F(SendOffloaderTest, ReportsAClosedClient) {
  client = FileDescriptor();
  send_text("reply");
  EXPECT_TRUE(run_until([&] { return is_closed; }));
  EXPECT_EQ(drain_count, 0);
}

}  // namespace
}  // namespace steadydisk
