#include "frontend/nbd/ledger/client_recovery.h"

#include <gtest/gtest.h>

namespace steadydisk {
namespace {

constexpr uint32_t kProcessId = 100;
constexpr uint64_t kGatewayStartTime = 50;

proto::ExportClient make_client(uint32_t process_id, uint64_t start_time, uint64_t inode = 0) {
  proto::ExportClient client;
  client.set_export_name("v");
  client.set_volume_id(1);
  client.set_process_id(process_id);
  client.set_max_start_time(start_time);
  client.set_process_inode(inode);
  return client;
}

// The gateway has restarted, and an attachment of "v" has ended in its absence.
class ClientRecoveryTest : public testing::Test {
 protected:
  void load_former_client(const proto::ExportClient& client, uint64_t process_namespace_id = 0) {
    proto::GatewayState state;
    state.mutable_clients()->set_sequence(5);
    state.mutable_clients()->set_process_namespace_id(process_namespace_id);
    (*state.mutable_clients()->add_clients() = client).set_has_export_ended(true);
    recovery.load_state(state, ledger);
  }
  bool can_connect(const proto::ExportClient& client) {
    return ledger.check_client(client) && ledger.add_connection(client);
  }

  LedgerOptions options{.start_time = kGatewayStartTime};
  ClientRecovery recovery{options};
  ClientLedger ledger{[] {}};
};

TEST_F(ClientRecoveryTest, LaterProcessWithAReusedIdIsANewClient) {
  ledger.get_start_time = [](uint32_t) { return 20; };
  load_former_client(make_client(kProcessId, 10));
  EXPECT_TRUE(can_connect(make_client(kProcessId, 20)));
}

TEST_F(ClientRecoveryTest, InodeRecognizesAProcessFromAnotherNamespace) {
  ledger.get_start_time = [](uint32_t) { return std::nullopt; };
  load_former_client(make_client(kProcessId, 10, 7), /*process_namespace_id=*/1);
  EXPECT_FALSE(can_connect(make_client(0, 0, 7)));
  EXPECT_TRUE(can_connect(make_client(0, 0, 8)));
}

TEST_F(ClientRecoveryTest, ProcessOfAnotherNamespaceWithoutAnInodeMayBeAnyOlderOne) {
  ledger.get_start_time = [](uint32_t) { return std::nullopt; };
  load_former_client(make_client(kProcessId, 10), /*process_namespace_id=*/1);
  EXPECT_FALSE(can_connect(make_client(0, 0)));
  EXPECT_FALSE(can_connect(make_client(kProcessId + 1, 10)));
  EXPECT_TRUE(can_connect(make_client(kProcessId + 2, kGatewayStartTime + 1)));
}

TEST_F(ClientRecoveryTest, LostStateFileRefusesOnlyProcessesThatAreOlderThanTheGateway) {
  proto::GatewayRegistered registered;
  (*registered.add_unreported_clients() = make_client(0, 0)).set_has_export_ended(true);
  recovery.load_manager_copy(registered, ledger);
  EXPECT_FALSE(can_connect(make_client(kProcessId, kGatewayStartTime)));
  EXPECT_TRUE(can_connect(make_client(kProcessId, kGatewayStartTime + 1)));
}

TEST_F(ClientRecoveryTest, OnlyAnUnreportedTcpClientSurvivesAReboot) {
  options.boot_id = "second";
  load_former_client(make_client(0, kGatewayStartTime));
  EXPECT_FALSE(can_connect(make_client(0, 0)));
  EXPECT_TRUE(can_connect(make_client(0, 0, 7)));
}

TEST_F(ClientRecoveryTest, LostStateFileAdmitsANewProcessOutsideTheNamespace) {
  proto::GatewayState client_file;
  client_file.mutable_clients()->set_sequence(5);
  (*client_file.mutable_clients()->add_clients() = make_client(0, 0, 6)).set_has_export_ended(true);
  recovery.load_client_file(client_file, ledger);
  proto::GatewayRegistered registered;
  registered.mutable_clients()->set_sequence(4);
  (*registered.add_unreported_clients() = make_client(0, 0)).set_has_export_ended(true);
  recovery.load_manager_copy(registered, ledger);
  EXPECT_FALSE(can_connect(make_client(0, 0, 6)));
  EXPECT_TRUE(can_connect(make_client(0, 0, 7)));
}

TEST_F(ClientRecoveryTest, LossOfBothFilesRefusesEveryProcessOutsideTheNamespace) {
  proto::GatewayRegistered registered;
  (*registered.add_unreported_clients() = make_client(0, 0)).set_has_export_ended(true);
  recovery.load_manager_copy(registered, ledger);
  EXPECT_FALSE(can_connect(make_client(0, 0, 7)));
}

TEST_F(ClientRecoveryTest, ProcessThatReachesNoManagerDoesNotOutdateTheManagersCopy) {
  ClientRecovery predecessor(options, /*process_tag=*/1);
  ClientLedger predecessor_ledger([&] { predecessor.record_change(); });
  proto::GatewayState state;
  state.mutable_clients()->set_sequence(5);
  predecessor.load_state(state, predecessor_ledger);
  predecessor.fill_state(predecessor_ledger, state);

  recovery.load_state(state, ledger);
  proto::GatewayRegistered registered;
  registered.mutable_clients()->set_sequence(6);
  (*registered.mutable_clients()->add_clients() = make_client(0, 0, 6)).set_has_export_ended(true);
  recovery.load_manager_copy(registered, ledger);
  EXPECT_FALSE(can_connect(make_client(0, 0, 6)));
}

TEST_F(ClientRecoveryTest, CopyOfAnotherGatewayRemovesNoRecord) {
  load_former_client(make_client(kProcessId, 10));
  proto::GatewayRegistered registered;
  registered.mutable_neighbor_clients()->set_sequence(100);
  recovery.load_manager_copy(registered, ledger);
  EXPECT_FALSE(can_connect(make_client(kProcessId, 10)));
}

}  // namespace
}  // namespace steadydisk
