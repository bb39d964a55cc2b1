#include "manager/state/client_copy.h"

#include <gtest/gtest.h>

namespace steadydisk {
namespace {

TEST(ClientCopyTest, LargeCopyKeepsEveryFormerClient) {
  constexpr int kEndedCount = 20000;
  GatewayState gateway;
  gateway.clients.set_sequence(100);
  for (int index = 0; index < 2 * kEndedCount; ++index) {
    proto::ExportClient& client = *gateway.clients.add_clients();
    client.set_export_name(fmt::format("database@nightly-{}", index));
    client.set_has_export_ended(index >= kEndedCount);
  }
  proto::GatewayRecord record;
  fill_stored_clients(gateway, record);

  EXPECT_LT(record.ByteSizeLong(), 257 << 10);
  ASSERT_FALSE(record.clients().clients().empty());
  EXPECT_EQ(record.clients().clients(0).name_hashes_size(), kEndedCount);
  EXPECT_EQ(record.clients().sequence(), 1);
}

}  // namespace
}  // namespace steadydisk
