#include "gateway/export/export_users.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "simio/expected_failure.h"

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

// A TCP client was connected at time zero, when its gateway stopped.
class TcpUserTest : public ExportUsersTest {
 protected:
  TcpUserTest() {
    users.get_time = [this] { return now; };
    users.is_socket_open_at_peer = [this](const std::string& id) { return open_ids.contains(id); };
    restart_gateway(connect_client("idle"));
  }
  std::shared_ptr<const proto::ExportUser> connect_client(const std::string& socket_id) {
    open_ids.insert(socket_id);
    return users.add_connection(use, {.host = "192.0.2.1", .socket_id = socket_id});
  }
  void restart_gateway(std::shared_ptr<const proto::ExportUser> connection,
                       bool is_present_boot = true) {
    state.Clear();
    users.fill_state(state);
    connection.reset();
    users.load_state(state, is_present_boot, now);
  }
  void advance_time(Duration duration) {
    users.forget_absent_users(now += duration, [](uint32_t) { return true; });
  }
  size_t count_users_after_write() {
    users.record_first_mutation(*connect_client("writer"));
    return users.get_awaited_users().size();
  }

  Instant now;
  std::set<std::string> open_ids;
};

TEST_F(TcpUserTest, WriterReplacesOnlyAUserThatHasClosedItsConnection) {
  EXPECT_EQ(count_users_after_write(), 1);
  open_ids.clear();
  advance_time(1s);
  EXPECT_EQ(users.get_awaited_users().size(), 1);
  count_users_after_write();
  advance_time(kClientRetryTimeout);
  EXPECT_THAT(users.get_awaited_users(), IsEmpty());
}

TEST_F(TcpUserTest, WriterThatConnectedLongBeforeTheCloseIsNoReconnection) {
  const auto writer = connect_client("writer");
  users.record_first_mutation(*writer);
  advance_time(kClientRetryTimeout);
  open_ids.erase("idle");
  advance_time(1s);
  advance_time(1h);
  EXPECT_EQ(users.get_awaited_users().size(), 1);
}

TEST_F(TcpUserTest, ClientThatHasYetToReconnectOutlastsAnotherWriterOfItsHost) {
  open_ids.clear();
  advance_time(1s);
  ASSERT_EQ(users.get_awaited_users().size(), 1);
  EXPECT_EQ(count_users_after_write(), 1);
}

TEST_F(TcpUserTest, CloseDuringTheOutageDelaysTheReplacementUntilTheRetryTimeout) {
  open_ids.clear();
  restart_gateway(nullptr);
  EXPECT_EQ(count_users_after_write(), 1);
  advance_time(kClientRetryTimeout - 1s);
  EXPECT_EQ(users.get_awaited_users().size(), 1);
  advance_time(1s);
  EXPECT_THAT(users.get_awaited_users(), IsEmpty());
}

TEST_F(TcpUserTest, RestartRepeatsTheRetryTimeoutOfAReplacedUser) {
  open_ids.clear();
  restart_gateway(nullptr);
  ASSERT_EQ(count_users_after_write(), 1);
  now += 1h;
  restart_gateway(nullptr);
  advance_time(kClientRetryTimeout - 1s);
  EXPECT_EQ(users.get_awaited_users().size(), 1);
  advance_time(1s);
  EXPECT_THAT(users.get_awaited_users(), IsEmpty());
}

TEST_F(TcpUserTest, ClientThatReconnectsBetweenRestartsCountsOnceAfterTheRetryTimeout) {
  for (const bool is_writer : {true, false, true}) {
    open_ids.clear();
    restart_gateway(nullptr);
    auto connection = connect_client("reconnection");
    if (is_writer) {
      users.record_first_mutation(*connection);
    }
    restart_gateway(std::move(connection));
  }
  open_ids.clear();
  count_users_after_write();
  advance_time(kClientRetryTimeout);
  EXPECT_THAT(users.get_awaited_users(), IsEmpty());
}

// The gateway gets the same input from a reconnection, so a fix needs an identity of the client.
TEST_F(TcpUserTest, StoppedClientOutlastsAWriterThatConnectsDuringItsRetries) {
  open_ids.clear();
  advance_time(1s);
  count_users_after_write();
  advance_time(kClientRetryTimeout);
  run_expected_failure([&] { EXPECT_EQ(users.get_awaited_users().size(), 1); });
}

TEST_F(TcpUserTest, ClientThatMissesItsRetriesOutlastsAnotherWriterOfItsHost) {
  open_ids.clear();
  advance_time(1s);
  advance_time(kClientRetryTimeout);
  ASSERT_EQ(users.get_awaited_users().size(), 1);
  EXPECT_EQ(count_users_after_write(), 1);
}

TEST_F(TcpUserTest, ExpiredSocketIsNoEvidenceOfAClose) {
  open_ids.clear();
  advance_time(kClosedSocketLifetime);
  EXPECT_EQ(count_users_after_write(), 1);
  now += 23h;
  restart_gateway(nullptr);
  advance_time(1h);
  EXPECT_THAT(users.get_awaited_users(), IsEmpty());
}

TEST_F(TcpUserTest, ClientThatReconnectsAfterALongOutageCountsOnce) {
  open_ids.clear();
  now += kClosedSocketLifetime;
  restart_gateway(nullptr);
  run_expected_failure([&] { EXPECT_EQ(count_users_after_write(), 0); });
}

TEST_F(TcpUserTest, RebootIsNoEvidenceOfAClose) {
  open_ids.clear();
  restart_gateway(nullptr, /*is_present_boot=*/false);
  EXPECT_EQ(count_users_after_write(), 1);
}

TEST_F(TcpUserTest, ClientThatReadsBetweenRestartsCountsOnce) {
  open_ids.clear();
  auto reader = connect_client("reader");
  advance_time(1s);
  advance_time(1h);
  restart_gateway(std::move(reader));
  open_ids.clear();
  EXPECT_EQ(count_users_after_write(), 0);
}

}  // namespace
}  // namespace steadydisk
