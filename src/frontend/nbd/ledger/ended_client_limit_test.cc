#include <fmt/format.h>
#include <gtest/gtest.h>

#include "frontend/nbd/ledger/client_ledger.h"

namespace steadydisk {
namespace {

proto::ExportClient make_tcp_snapshot_client(uint64_t snapshot_epoch) {
  proto::ExportClient client;
  client.set_export_name(fmt::format("db@backup-{}", snapshot_epoch));
  client.set_volume_id(1);
  client.set_snapshot_epoch(snapshot_epoch);
  return client;
}

TEST(EndedClientLimitTest, ClientsOfEndedExportsDoNotBlockANewTcpClient) {
  // add_connection() scans all records, and load_clients() those of one volume. So the earlier
  // clients are loaded, each with its own volume_id, to avoid quadratic time.
  constexpr uint64_t kLastEpoch = ClientLedger::kMaxRecordCount;
  proto::ExportClients saved;
  for (uint64_t epoch = 1; epoch < kLastEpoch; ++epoch) {
    proto::ExportClient& client = *saved.add_clients() = make_tcp_snapshot_client(epoch);
    client.set_volume_id(epoch + 1);
  }
  ClientLedger ledger([] {});
  ledger.load_clients(saved);

  const proto::ExportClient last_client = make_tcp_snapshot_client(kLastEpoch);
  ASSERT_TRUE(ledger.check_client(last_client));
  ledger.remove_connection(ledger.add_connection(last_client), /*has_client_ended=*/false);
  ledger.end_unassigned_exports([](uint64_t) { return false; });

  const proto::ExportClient new_client = make_tcp_snapshot_client(kLastEpoch + 1);
  const auto result = ledger.check_client(new_client);
  EXPECT_TRUE(result) << result.error().message;

  proto::ExportClient former_client = make_tcp_snapshot_client(5);
  former_client.set_snapshot_epoch(kLastEpoch + 2);
  EXPECT_FALSE(ledger.check_client(former_client));
  ledger.forget_ended_clients(former_client.export_name());
  EXPECT_TRUE(ledger.check_client(former_client));
  EXPECT_EQ(ledger.describe_exhaustion(), std::nullopt);
}

}  // namespace
}  // namespace steadydisk
