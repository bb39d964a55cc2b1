#include "uring/tcp_socket_state.h"

#include <gtest/gtest.h>
#include <netinet/in.h>
#include <sched.h>
#include <sys/socket.h>

#include <thread>

namespace steadydisk {
namespace {

// The server has closed an accepted connection, and its client has not.
class TcpSocketStateTest : public testing::Test {
 protected:
  void SetUp() override {
    sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
    auto* pointer = reinterpret_cast<sockaddr*>(&address);
    socklen_t size = sizeof(address);
    const FileDescriptor listener(socket(AF_INET, SOCK_STREAM, 0));
    ASSERT_TRUE(bind(listener.get(), pointer, size) == 0 && listen(listener.get(), 1) == 0 &&
                getsockname(listener.get(), pointer, &size) == 0 &&
                connect(client.get(), pointer, size) == 0);
    socket_id = make_socket_id(FileDescriptor(accept(listener.get(), nullptr, nullptr)));
  }

  FileDescriptor client{socket(AF_INET, SOCK_STREAM, 0)};
  std::string socket_id;
};

TEST_F(TcpSocketStateTest, AnotherNetworkNamespaceShowsNoClose) {
  std::thread([this] {
    if (unshare(CLONE_NEWNET) != 0) {
      GTEST_SKIP() << "a network namespace needs CAP_SYS_ADMIN";
    }
    EXPECT_TRUE(is_socket_open_at_peer(socket_id));
  }).join();
}

}  // namespace
}  // namespace steadydisk
