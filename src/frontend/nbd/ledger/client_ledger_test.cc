#include "frontend/nbd/ledger/client_ledger.h"

#include <gtest/gtest.h>

namespace steadydisk {
namespace {

TEST(ClientLedgerTest, LimitRefusesOnlyClientsWithoutAProcessId) {
  proto::ExportClients saved;
  for (size_t index = 0; index < ClientLedger::kMaxRecordCount; ++index) {
    saved.add_clients()->set_volume_id(index + 1);
  }
  ClientLedger ledger([] {});
  ledger.load_clients(saved);

  proto::ExportClient client;
  client.set_export_name("other");
  EXPECT_FALSE(ledger.check_client(client));
  EXPECT_NE(ledger.describe_exhaustion(), std::nullopt);
  client.set_process_id(100);
  EXPECT_TRUE(ledger.check_client(client));
}

}  // namespace
}  // namespace steadydisk
