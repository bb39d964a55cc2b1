#include "gateway/export/export_users.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace steadydisk {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Property;

// The state file has a local and a remote user of one export.
class ExportUsersTest : public testing::Test {
 protected:
  ExportUsersTest() {
    ExportUsers earlier;
    const auto local_user = earlier.add_connection(use, local_client);
    const auto remote_user = earlier.add_connection(use, remote_client);
    earlier.fill_state(state);
  }
  static auto match_only_remote_user() {
    return ElementsAre(Property(&proto::ExportUser::is_remote, true));
  }

  const ExportUse use{.plain_name = "disk", .token = 7, .volume_id = 1};
  const ClientAddress local_client{.process_id = 100};
  const ClientAddress remote_client{.host = "192.0.2.1"};
  proto::GatewayState state;
  ExportUsers users;
};

TEST_F(ExportUsersTest, OnlyARemoteUserOutlivesAReboot) {
  users.load_state(state, /*is_present_boot=*/false, Instant());
  EXPECT_THAT(users.get_awaited_users(), match_only_remote_user());
}

TEST_F(ExportUsersTest, LocalClientIsNoReconnectionOfARemoteUser) {
  users.load_state(state, /*is_present_boot=*/true, Instant());
  users.add_connection(use, local_client);
  EXPECT_THAT(users.get_awaited_users(), match_only_remote_user());
  users.record_first_mutation(*users.add_connection(use, remote_client));
  EXPECT_THAT(users.get_awaited_users(), IsEmpty());
}

TEST_F(ExportUsersTest, RemoteUserOutlastsAReaderAndAWriterOfAnotherHost) {
  users.load_state(state, /*is_present_boot=*/false, Instant());
  users.add_connection(use, remote_client);
  users.record_first_mutation(*users.add_connection(use, {.host = "192.0.2.2"}));
  users.record_first_mutation(*users.add_connection(use, local_client));
  EXPECT_THAT(users.get_awaited_users(), match_only_remote_user());
}

TEST_F(ExportUsersTest, AdoptedConnectionStandsForOneUserOfItsProcess) {
  const proto::ExportUser second_connection = state.users(0);
  *state.mutable_users(1) = second_connection;
  users.load_state(state, /*is_present_boot=*/true, Instant());
  users.adopt_connections([&] { users.add_connection(use, local_client); });
  EXPECT_EQ(users.get_awaited_users().size(), 1);
}

}  // namespace
}  // namespace steadydisk
