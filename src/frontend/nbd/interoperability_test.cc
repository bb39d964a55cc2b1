#include <gtest/gtest.h>

#include <cstdlib>
#include <filesystem>
#include <thread>

#include "frontend/nbd/memory_directory.h"
#include "frontend/nbd/server.h"
#include "uring/uring_network.h"

namespace steadydisk::nbd {
namespace {

// Runs real clients against the server on a real socket.
class NbdInteroperabilityTest : public testing::Test {
 public:
  void SetUp() override { ASSERT_NE(mkdtemp(working_directory.data()), nullptr); }
  void TearDown() override { std::filesystem::remove_all(working_directory); }

  // $DISK and $SNAPSHOT are the URIs of the exports.
  void expect_script_success(std::string_view script, const NbdLimits& limits = {}) {
    const auto server = NbdServer::start_server(*loop, network, directory,
                                                "unix:" + working_directory + "/nbd", limits);
    ASSERT_TRUE(server) << server.error().message;
    const std::string command = fmt::format(
        "set -e; cd '{}'; export DISK='nbd+unix:///disk?socket=nbd' "
        "SNAPSHOT='nbd+unix:///disk@snapshot?socket=nbd'\n{}",
        working_directory, script);
    const std::jthread client([&] {
      EXPECT_EQ(std::system(command.c_str()), 0);
      loop->post([&] { loop->stop(); });
    });
    loop->run();
  }

  std::string working_directory = testing::TempDir() + "nbd_test_XXXXXX";
  std::unique_ptr<UringEventLoop> loop = UringEventLoop::create().value();
  UringNetwork network{*loop};
  MemoryDirectory directory{*loop, 64 << 20};
};

TEST_F(NbdInteroperabilityTest, NbdinfoSeesExportsAndCapabilities) {
  expect_script_success(R"(
    nbdinfo --list "$DISK" | grep -q 'export="disk@snapshot"'
    nbdinfo "$DISK" | grep -q 'block_size_maximum: 33554432'
    for feature in flush fua trim zero fast-zero df multi-conn structured-reply; do
      nbdinfo --can $feature "$DISK"
    done
    nbdinfo --is read-only "$SNAPSHOT")");
}

TEST_F(NbdInteroperabilityTest, QemuWritesZeroesAndMaps) {
  expect_script_success(R"(
    qemu-io -f raw -d unmap "$DISK" -c 'write -q -P 7 512 32M' -c 'write -q -f -P 8 1 100' \
      -c 'write -q -z -u 1M 1M' -c 'discard -q 4M 1M' -c flush -c 'read -q -P 8 1 100' \
      -c 'read -q -P 0 1M 1M' -c 'read -q -P 7 5M 27M'
    qemu-img map --output=json -f raw "$SNAPSHOT" |
      grep '"start": 4194304, "length": 1048576' | grep -q '"data": false')");
}

TEST_F(NbdInteroperabilityTest, ImagesSurviveCopiesUnderTightLimits) {
  expect_script_success(
      R"(
    head -c 20M /dev/urandom >source; truncate -s 64M source
    qemu-img convert -n -W -f raw -O raw source "$DISK"
    nbdcopy --connections=4 "$SNAPSHOT" copy; cmp source copy
    head -c 9M /dev/urandom >source; truncate -s 64M source
    nbdcopy --connections=4 source "$DISK"
    qemu-img compare -q -f raw -F raw source "$DISK")",
      {.memory = {.max_connection_request_count = 4, .max_server_bytes = 1 << 20}});
}

TEST_F(NbdInteroperabilityTest, FioVerifiesRandomWrites) {
  expect_script_success(R"(
    fio --name=verify --ioengine=nbd --uri="$DISK" --rw=randwrite --bsrange=512-64k --size=32m \
      --iodepth=32 --verify=crc32c --output=fio.log)");
}

TEST_F(NbdInteroperabilityTest, LibnbdGetsRepliesAfterDisconnectAndWithExportName) {
  directory.get_state().latency = 100ms;
  expect_script_success(R"(/usr/bin/python3 -m nbd -c '
import os
h.set_handshake_flags(0)
h.connect_uri(os.environ["DISK"])
cookie = h.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(b"a" * 512)), 0)
h.shutdown()
assert h.aio_command_completed(cookie)')");
  EXPECT_EQ(directory.get_state().bytes[0], std::byte{'a'});
}

// The server has paused the first connection, so its close is still behind unread writes.
TEST_F(NbdInteroperabilityTest, UnreadWritesOfClosedSocketAreDropped) {
  directory.get_state().latency = 200ms;
  expect_script_success(R"(/usr/bin/python3 -m nbd -c '
import os, socket, time
h.connect_uri(os.environ["DISK"])
for offset in [1024, 512, 512, 0]:
    h.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(b"o" * 512)), offset)
    time.sleep(0.01)
socket.socket(fileno=os.dup(h.aio_get_fd())).shutdown(socket.SHUT_RDWR)
successor = nbd.NBD()
successor.connect_uri(os.environ["DISK"])
successor.pwrite(b"n" * 512, 0)
time.sleep(1)')",
                        {.memory = {.max_connection_request_count = 1}});
  EXPECT_EQ(directory.get_state().bytes[0], std::byte{'n'});
}

}  // namespace
}  // namespace steadydisk::nbd
