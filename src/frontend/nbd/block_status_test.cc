#include "frontend/nbd/block_status.h"

#include <gmock/gmock.h>

#include "frontend/nbd/memory_directory.h"
#include "frontend/nbd/scripted_client.h"
#include "frontend/nbd/server.h"

namespace steadydisk::nbd {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr std::string_view kBitmap = "qemu:dirty-bitmap:snapshot";

class BlockStatusTest : public testing::Test {
 protected:
  SimulatedWorld world;
  SimulatedProcess process{world, "host"};
  MemoryDirectory directory{process, 64 << 10};
};

TEST_F(BlockStatusTest, OnlyAListMatchesPrefixes) {
  const auto volume = directory.open_volume("disk").value();
  EXPECT_THAT(match_contexts(*volume, {}, false), ElementsAre(kAllocationContext, kBitmap));
  EXPECT_THAT(match_contexts(*volume, {"qemu:"}, false), ElementsAre(kBitmap));
  EXPECT_THAT(match_contexts(*volume, {"qemu:dirty-bitmap:", "base"}, false), ElementsAre(kBitmap));
  EXPECT_THAT(match_contexts(*volume, {}, true), IsEmpty());
  EXPECT_THAT(match_contexts(*volume, {"qemu:", "qemu:dirty-bitmap:other"}, true), IsEmpty());
  EXPECT_THAT(match_contexts(*volume, {kBitmap, kBitmap}, true), ElementsAre(kBitmap));
}

TEST_F(BlockStatusTest, RepliesWithOneChunkForEachContext) {
  directory.get_state().data_bytes = {{0, 4096}};
  directory.get_state().changed_bytes = {{4096, 8192}};
  const auto server = NbdServer::start_server(process, process, directory, "unix:nbd", {});
  ScriptedClient client(process, "unix:nbd");
  client.start_handshake();
  client.exchange_option(Option::kStructuredReply);
  client.exchange_option(Option::kSetMetaContext,
                         Packet(ScriptedClient::encode_string("disk"), uint32_t{2},
                                ScriptedClient::encode_string(kBitmap),
                                ScriptedClient::encode_string(kAllocationContext)));
  ASSERT_TRUE(client.open_export("disk"));

  client.send_request({.command = Command::kBlockStatus, .cookie = 7, .size = 8192});
  const auto make_chunk = [](uint16_t flags, uint32_t id, uint32_t first, uint32_t second) {
    return Packet(kStructuredReplyMagic, flags, ChunkType::kBlockStatus, uint64_t{7}, 20U, id,
                  4096U, first, 4096U, second);
  };
  const Packet expected(make_chunk(0, 1, kExtentData, kExtentZeroHole),
                        make_chunk(kChunkDone, 2, kExtentClean, kExtentDirty));
  EXPECT_EQ(
      client.receive_bytes(expected.get_size()),
      std::string(reinterpret_cast<const char*>(expected.get_bytes().data()), expected.get_size()));
  EXPECT_TRUE(directory.get_state().is_background);
}

}  // namespace
}  // namespace steadydisk::nbd
