#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/resource.h>
#include <sys/wait.h>

#include <csignal>
#include <filesystem>
#include <fstream>

#include "io/fill_pattern.h"
#include "posix/descriptor.h"
#include "uring/atomic_state_file.h"
#include "uring/file_device.h"
#include "uring/socket_address.h"
#include "uring/uring_network.h"

namespace steadydisk {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
namespace fs = std::filesystem;

constexpr auto kOwnerOnly = fs::perms::owner_read | fs::perms::owner_write;

Buffer make_pattern(size_t size) {
  Buffer buffer = Buffer::allocate(size);
  for (size_t index = 0; index < size; ++index) {
    buffer.data()[index] = static_cast<std::byte>(index % 251);
  }
  return buffer;
}

// The parameter is the parent of the test's directory.
class UringTest : public testing::TestWithParam<const char*> {
 protected:
  UringTest() { EXPECT_NE(mkdtemp(directory_.data()), nullptr); }
  ~UringTest() override { fs::remove_all(directory_); }

  void run_for(Duration duration) {
    loop_->start_timer(loop_->get_time() + duration, [this] { loop_->stop(); });
    loop_->run();
  }
  bool run_until(absl::FunctionRef<bool()> predicate) {
    const Instant deadline = loop_->get_time() + 30s;
    while (!predicate() && loop_->get_time() < deadline) {
      run_for(1ms);
    }
    return predicate();
  }
  Result<> wait_for_result(absl::FunctionRef<void(Callback<Result<>>)> start_operation) {
    std::optional<Result<>> result;
    start_operation([&](Result<> value) { result = std::move(value); });
    EXPECT_FALSE(result.has_value());
    EXPECT_TRUE(run_until([&] { return result.has_value(); }));
    return result.value();
  }
  Result<std::unique_ptr<Listener>> listen_and_record(const std::string& address) {
    return network_.listen(address, [this](std::unique_ptr<Connection> connection) {
      server_ = std::move(connection);
      server_->start({.on_data =
                          [this](auto bytes) {
                            received_.insert(received_.end(), bytes.begin(), bytes.end());
                            server_->set_receiving_paused(should_pause_);
                          },
                      .on_close = [this](const Error&) { server_.reset(); }});
    });
  }
  std::unique_ptr<Connection> connect_client(const std::string& address) {
    auto client = network_.connect(address);
    client->start({.on_data = [](auto) {},
                   .on_close = [this](const Error& error) { errors_.push_back(error.message); }});
    return client;
  }
  std::string get_path() const { return directory_ + "/file"; }

 public:
  std::string directory_ = std::string(GetParam()) + "/steadydisk-uring-XXXXXX";
  std::unique_ptr<UringEventLoop> loop_ = UringEventLoop::create().value();
  UringNetwork network_{*loop_};
  std::unique_ptr<Connection> server_;
  std::vector<std::byte> received_;
  std::vector<std::string> errors_;
  bool should_pause_ = false;
};

INSTANTIATE_TEST_SUITE_P(FileSystems, UringTest, testing::Values("/dev/shm", "/var/tmp"));

TEST_P(UringTest, RunsTimersInOrderAndIgnoresStaleIds) {
  std::vector<int> order;
  const Instant now = loop_->get_time();
  const auto stale_id = loop_->start_timer(now, [&] { order.push_back(0); });
  loop_->cancel_timer(stale_id);
  loop_->start_timer(now + 2ms, [&] { order.push_back(2); });
  loop_->start_timer(now + 1ms, [&] { order.push_back(1); });
  loop_->cancel_timer(stale_id);
  run_for(3ms);
  EXPECT_THAT(order, ElementsAre(1, 2));
}

TEST_P(UringTest, StopsFromAnotherThreadAndOnSignalAndCountsStalls) {
  const std::jthread thread([&] {
    loop_->post([&] {
      std::this_thread::sleep_for(25ms);
      loop_->stop();
    });
  });
  loop_->run();
  EXPECT_GE(loop_->get_stall_detector().get_stall_count(), 1);
  loop_->stop_on_termination_signals();
  raise(SIGTERM);
  loop_->run();
  std::signal(SIGTERM, SIG_DFL);
  std::signal(SIGINT, SIG_DFL);
}

TEST_P(UringTest, DeliversACompletionBeforeTheSubmissionsButNotAChainOfThem) {
  std::vector<std::string> order;
  loop_->defer([&] {
    loop_->defer_submission([&] { order.emplace_back("submission"); });
    loop_->post_completion([&] {
      order.emplace_back("first completion");
      loop_->post_completion([&] { order.emplace_back("second completion"); });
    });
  });
  ASSERT_TRUE(run_until([&] { return order.size() == 3; }));
  EXPECT_THAT(order, ElementsAre("first completion", "submission", "second completion"));
}

TEST_P(UringTest, RunsACallbackThatATimerPostsBeforeTheSubmissionsButNotAChainOfThem) {
  std::vector<std::string> order;
  loop_->start_timer(loop_->get_time(), [&] {
    loop_->defer_submission([&] { order.emplace_back("submission"); });
    loop_->post([&] {
      order.emplace_back("first callback");
      loop_->post([&] { order.emplace_back("second callback"); });
    });
  });
  ASSERT_TRUE(run_until([&] { return order.size() == 3; }));
  EXPECT_THAT(order, ElementsAre("first callback", "submission", "second callback"));
}

TEST_P(UringTest, ReceivesLargePayloadsInPlaceAndEchoesThem) {
  UringNetwork network(*loop_);
  const Buffer data = make_pattern(8 << 20);
  const Buffer received = Buffer::allocate_zeroed(data.size());
  std::unique_ptr<Connection> server;
  size_t received_bytes = 0;
  size_t copied_bytes = 0;
  const auto receive_bytes = [&](std::span<const std::byte> bytes) {
    if (bytes.data() != received.data() + received_bytes) {
      std::ranges::copy(bytes, received.data() + received_bytes);
      // The first multishot receive ends before this offset.
      copied_bytes += received_bytes >= 3 << 20 ? bytes.size() : 0;
    }
    received_bytes += bytes.size();
    if (const size_t missing_bytes = -received_bytes % (1 << 20); missing_bytes > 0) {
      server->set_receive_destination(received.get_slice(received_bytes, missing_bytes));
    } else if (received_bytes == data.size()) {
      server->send(received);
    }
  };
  const auto accept_connection = [&](std::unique_ptr<Connection> connection) {
    server = std::move(connection);
    server->start({.on_data = receive_bytes});
  };
  const auto listener = network.listen("unix:" + get_path(), accept_connection).value();
  const std::unique_ptr<Connection> client = network.connect(listener->get_address());
  std::vector<std::byte> echo;
  client->start(
      {.on_data = [&](auto bytes) { echo.insert(echo.end(), bytes.begin(), bytes.end()); }});
  client->send(data);
  ASSERT_TRUE(run_until([&] { return echo.size() == data.size(); }));
  EXPECT_TRUE(std::ranges::equal(echo, data.get_bytes()));
  EXPECT_LE(copied_bytes, 5 * (32 << 10));  // One receive buffer at the start of each payload.
}

TEST_P(UringTest, ServesEverySocketWhenReceiveBuffersAreScarce) {
  constexpr size_t kClientCount = 32;
  const auto loop = UringEventLoop::create({.receive_buffer_count = 2}).value();
  UringNetwork network(*loop);
  std::vector<std::unique_ptr<Connection>> connections;
  size_t served_count = 0;
  const auto accept_connection = [&](std::unique_ptr<Connection> connection) {
    connection->start({.on_data = [&, is_served = false](auto) mutable {
      if (!std::exchange(is_served, true) && ++served_count == kClientCount) {
        loop->stop();
      }
    }});
    connections.push_back(std::move(connection));
  };
  const auto listener = network.listen("unix:" + get_path(), accept_connection).value();
  const Buffer data = make_pattern(1 << 20);
  for (size_t index = 0; index < kClientCount; ++index) {
    Connection& client = *connections.emplace_back(network.connect(listener->get_address()));
    client.start({.on_data = [](auto) {}, .on_drain = [&client, &data] { client.send(data); }});
    client.send(data);
  }
  loop->start_timer(loop->get_time() + 30s, [&] { loop->stop(); });
  loop->run();
  EXPECT_EQ(served_count, kClientCount);
}

TEST_P(UringTest, DeliversStreamInOrderAcrossPauses) {
  for (const std::string& address : {std::string("127.0.0.1:0"), "unix:" + get_path()}) {
    received_.clear();
    should_pause_ = true;
    const auto listener = listen_and_record(address).value();
    auto client = connect_client(listener->get_address());
    const Buffer data = make_pattern(32 << 20);
    for (size_t offset = 0; offset < data.size(); offset += 8192) {
      client->send(data.get_bytes().subspan(offset, 50));
      client->send(data.get_bytes().subspan(offset + 50, 50));
      client->send(data.get_slice(offset + 100, 8092));
    }
    ASSERT_TRUE(run_until([&] { return !received_.empty(); }));
    const size_t paused_size = received_.size();
    run_for(20ms);
    EXPECT_EQ(received_.size(), paused_size);
    should_pause_ = false;
    server_->set_receiving_paused(false);
    ASSERT_TRUE(run_until([&] { return client->get_queued_bytes() == 0; }));
    client.reset();
    ASSERT_TRUE(run_until([&] { return !server_; }));
    EXPECT_TRUE(std::ranges::equal(received_, data.get_bytes()));
  }
}

TEST_P(UringTest, PeeksAtAllUndeliveredBytesWhilePaused) {
  should_pause_ = true;
  const auto listener = listen_and_record("unix:" + get_path()).value();
  const auto client = connect_client(listener->get_address());
  const Buffer data = make_pattern(4000);
  for (size_t offset = 0; offset < data.size(); offset += 1000) {
    client->send(data.get_bytes().subspan(offset, 1000));
    ASSERT_TRUE(run_until([&] { return !received_.empty() && client->get_queued_bytes() == 0; }));
  }
  ASSERT_TRUE(run_until([&] { return server_->peek_input().has_value(); }));
  EXPECT_TRUE(std::ranges::equal(server_->peek_input().value_or(received_),
                                 data.get_bytes().subspan(received_.size())));
  should_pause_ = false;
  server_->set_receiving_paused(false);
  EXPECT_TRUE(run_until([&] { return std::ranges::equal(received_, data.get_bytes()); }));
}

TEST_P(UringTest, ResolvesHostNameAndReportsErrorsThroughOnClose) {
  const auto listener = listen_and_record("127.0.0.1:0").value();
  const std::string address = listener->get_address();
  const auto client = connect_client("localhost" + address.substr(address.find(':')));
  ASSERT_TRUE(run_until([&] { return server_ != nullptr; }));
  server_.reset();
  const auto malformed = connect_client("127.0.0.1:65536");
  const auto missing = connect_client("unix:" + get_path());
  EXPECT_TRUE(errors_.empty());
  ASSERT_TRUE(run_until([&] { return errors_.size() == 3; }));
  EXPECT_THAT(errors_, testing::UnorderedElementsAre(HasSubstr("closed by the peer"),
                                                     HasSubstr("65536"), HasSubstr(get_path())));
  EXPECT_TRUE(is_loopback_address("[::1]:1"));
  EXPECT_FALSE(is_loopback_address("0.0.0.0:1"));
}

TEST_P(UringTest, ReplacesOnlyStaleSocketFile) {
  const std::string address = "unix:" + get_path();
  const SocketAddress resolved = resolve_address(address, NameLookup::kForbidden).value().front();
  ASSERT_EQ(bind(FileDescriptor(socket(AF_UNIX, SOCK_STREAM, 0)).get(), resolved.get_pointer(),
                 resolved.size),
            0);
  auto listener = listen_and_record(address).value();
  EXPECT_EQ(fs::status(get_path()).permissions(), kOwnerOnly);
  EXPECT_FALSE(listen_and_record(address));
  listener.reset();
  std::ofstream(get_path()) << "data";
  EXPECT_FALSE(listen_and_record(address));
  EXPECT_EQ(fs::file_size(get_path()), 4);
}

TEST_P(UringTest, ListenerEndsWithItsKilledProcess) {
  const std::string address = "unix:" + get_path();
  const SocketAddress resolved = resolve_address(address, NameLookup::kForbidden).value().front();
  const pid_t child = fork();
  if (child == 0) {
    const auto loop = UringEventLoop::create().value();
    const auto listener = UringNetwork(*loop).listen(address, [](auto) {}).value();
    loop->start_timer(loop->get_time() + 1ms, [] { raise(SIGKILL); });
    loop->run();
  }
  const FileDescriptor client(socket(AF_UNIX, SOCK_STREAM, 0));
  ASSERT_EQ(waitpid(child, nullptr, 0), child);
  ASSERT_EQ(connect(client.get(), resolved.get_pointer(), resolved.size), -1);
  EXPECT_EQ(errno, ECONNREFUSED);
}

TEST_P(UringTest, RecreatesARemovedSocketFileWithItsMode) {
  const auto listener = listen_and_record("unix:" + get_path()).value();
  fs::permissions(get_path(), fs::perms(0660));
  run_for(1100ms);
  fs::remove(get_path());
  ASSERT_TRUE(run_until([&] { return fs::exists(get_path()); }));
  EXPECT_EQ(fs::status(get_path()).permissions(), fs::perms(0660));
  const auto client = connect_client("unix:" + get_path());
  EXPECT_TRUE(run_until([&] { return server_ != nullptr; }));
}

TEST_P(UringTest, AcceptsAgainAfterDescriptorExhaustion) {
#ifdef __SANITIZE_ADDRESS__
  GTEST_SKIP() << "the sanitizer's vptr check needs free descriptors for a pipe";
#endif
  const auto listener = listen_and_record("unix:" + get_path()).value();
  const auto address = resolve_address(listener->get_address(), NameLookup::kForbidden)->front();
  const FileDescriptor client(socket(AF_UNIX, SOCK_STREAM, 0));
  ASSERT_EQ(connect(client.get(), address.get_pointer(), address.size), 0);
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  const rlimit exhausted_limit{0, limit.rlim_max};
  setrlimit(RLIMIT_NOFILE, &exhausted_limit);
  run_for(10ms);
  setrlimit(RLIMIT_NOFILE, &limit);
  EXPECT_EQ(server_, nullptr);
  EXPECT_TRUE(run_until([&] { return server_ != nullptr; }));
}

// The descriptor of this process whose socket is bound to `address`.
int find_socket(const std::string& address, bool is_listening) {
  for (int descriptor = 0; descriptor < 1024; ++descriptor) {
    SocketAddress bound;
    int listens = 0;
    socklen_t size = sizeof(listens);
    if (getsockname(descriptor, reinterpret_cast<sockaddr*>(&bound.storage), &bound.size) == 0 &&
        getsockopt(descriptor, SOL_SOCKET, SO_ACCEPTCONN, &listens, &size) == 0 &&
        bound.format_address() == address && (listens != 0) == is_listening) {
      return descriptor;
    }
  }
  return -1;
}

TEST_P(UringTest, ProcessEndsWhenItsListenerIsShutDown) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  const auto listener = listen_and_record("127.0.0.1:0").value();
  const auto break_listener = [&] {
    fs::remove_all(directory_);
    shutdown(find_socket(listener->get_address(), /*is_listening=*/true), SHUT_RDWR);
    run_for(30s);
  };
  EXPECT_DEATH(break_listener(), "no longer listens");
}

TEST_P(UringTest, AcceptedSocketHasNoTimeoutForAClientThatStopsReading) {
  const auto listener = listen_and_record("127.0.0.1:0").value();
  const auto client = connect_client(listener->get_address());
  ASSERT_TRUE(run_until([&] { return server_ != nullptr; }));
  int timeout_ms = -1;
  socklen_t size = sizeof(timeout_ms);
  getsockopt(find_socket(listener->get_address(), /*is_listening=*/false), IPPROTO_TCP,
             TCP_USER_TIMEOUT, &timeout_ms, &size);
  EXPECT_EQ(timeout_ms, 0);
}

TEST_P(UringTest, SendAtOnceKeepsTheOrderAndQueuesWhatTheSocketRefuses) {
  const auto listener = listen_and_record("127.0.0.1:0").value();
  const auto client = connect_client(listener->get_address());
  const Buffer data = make_pattern(32 << 20);
  const auto bytes = data.get_bytes();
  client->send_at_once(bytes.subspan(0, 10));  // It is still connecting.
  ASSERT_TRUE(run_until([&] { return received_.size() == 10; }));
  client->send_at_once(bytes.subspan(10, 10));
  EXPECT_EQ(client->get_queued_bytes(), 0);
  client->send(bytes.subspan(20, 10));
  client->send_at_once(bytes.subspan(30, 10));
  ASSERT_TRUE(run_until([&] { return received_.size() == 40; }));
  client->send_at_once(bytes.subspan(40));
  EXPECT_GT(client->get_queued_bytes(), 0);
  ASSERT_TRUE(run_until([&] { return received_.size() == bytes.size(); }));
  EXPECT_TRUE(std::ranges::equal(received_, bytes));
}

TEST_P(UringTest, DeviceStoresDataAndRejectsMisuse) {
  EXPECT_EQ(FileDevice::open(*loop_, get_path()).error().code, ErrorCode::kNotFound);
  ASSERT_TRUE(FileDevice::create_file(get_path(), 4 << 20));
  EXPECT_EQ(fs::status(get_path()).permissions(), kOwnerOnly);
  EXPECT_EQ(FileDevice::create_file(get_path(), 4096).error().code, ErrorCode::kAlreadyExists);
  auto device = FileDevice::open(*loop_, get_path()).value();
  EXPECT_THAT(FileDevice::open(*loop_, get_path()).error().message, HasSubstr("in use"));

  const Buffer initial = Buffer::allocate(device->get_size());
  EXPECT_TRUE(wait_for_result([&](auto on_done) { device->read(0, initial, std::move(on_done)); }));
  const auto initial_bytes = initial.get_bytes();
  EXPECT_EQ(std::ranges::count(initial_bytes.first(kFillPatternOffset), std::byte{0}),
            kFillPatternOffset);
  EXPECT_TRUE(std::ranges::equal(initial_bytes.last(kFillPatternBlock.size()), kFillPatternBlock));

  // More writes than the submission queue holds.
  const Buffer data = make_pattern(device->get_size());
  size_t written_size = 0;
  for (size_t offset = 0; offset < data.size(); offset += 8192) {
    device->write(offset, {data.get_slice(offset, 4096), data.get_slice(offset + 4096, 4096)},
                  Device::Durability::kDurable,
                  [&](const Result<>& result) { written_size += result ? 8192 : 0; });
  }
  ASSERT_TRUE(run_until([&] { return written_size == data.size(); }));
  EXPECT_TRUE(wait_for_result([&](auto on_done) { device->flush(std::move(on_done)); }));
  const Buffer copy = Buffer::allocate(data.size());
  EXPECT_TRUE(wait_for_result([&](auto on_done) { device->read(0, copy, std::move(on_done)); }));
  EXPECT_TRUE(std::ranges::equal(copy.get_bytes(), data.get_bytes()));
  EXPECT_FALSE(wait_for_result([&](auto on_done) {
    device->write(4096, {data}, Device::Durability::kVolatile, std::move(on_done));
  }));

  device->read(0, copy, [](const Result<>&) { ADD_FAILURE() << "callback after destruction"; });
  device.reset();
  run_for(5ms);
}

TEST_P(UringTest, StateFileKeepsLastSaveAndDetectsCorruption) {
  AtomicStateFile file(*loop_, get_path());
  EXPECT_EQ(file.load().value(), "");
  std::vector<int> order;
  for (int index = 0; index < 3; ++index) {
    file.save(std::to_string(index),
              [&, index](const Result<>& result) { order.push_back(result ? index : -1); });
  }
  ASSERT_TRUE(run_until([&] { return order.size() == 3; }));
  EXPECT_THAT(order, ElementsAre(0, 1, 2));
  EXPECT_EQ(file.load().value(), "2");
  std::ofstream(get_path(), std::ios::app) << "x";
  EXPECT_EQ(file.load().error().code, ErrorCode::kCorruption);
}

}  // namespace
}  // namespace steadydisk
