#include "admin/admin_client.h"

#include <gmock/gmock.h>

#include <optional>

#include "control/control_frame.h"
#include "simio/simulated_process.h"
#include "wire/channel.h"

namespace steadydisk {
namespace {

using testing::HasSubstr;

constexpr const char* kManagerAddress = "manager:1";

// The test acts as a manager that records requests and sends KeepAlive.
class AdminClientTest : public testing::Test {
 protected:
  void start_manager() {
    listener = *manager.listen(kManagerAddress, [this](std::unique_ptr<Connection> connection) {
      channel = std::make_unique<Channel>(
          std::move(connection),
          Channel::Handlers{.on_message =
                                [this](Message&& message) {
                                  const auto request =
                                      parse_control_frame<proto::ToManager>(message);
                                  if (request->has_admin_request()) {
                                    request_ids.push_back(request->admin_request().request_id());
                                  }
                                },
                            .on_close = [](const Error&) {}});
    });
    send_keep_alives();
  }

  void send_keep_alives() {
    proto::FromManager message;
    message.mutable_keep_alive();
    *message.mutable_software() = describe_software(VersionState());
    if (channel) {
      channel->send(make_control_frame(message));
    }
    keep_alive_timer.start(200ms, [this] { send_keep_alives(); });
  }

  // The callback destroys the client.
  void send_request() {
    client.emplace(administrator.get_runtime(),
                   std::vector<std::string>{"absent:1", kManagerAddress},
                   AdminTimeouts{.leader_timeout = 5s, .request_timeout = 30s});
    proto::AdminRequest request;
    request.mutable_get_status();
    client->send_request(request, [this](Result<proto::AdminReply> reply) {
      result = std::move(reply);
      client.reset();
    });
  }

  bool wait_for_requests(size_t count) {
    return world.run_until([&] { return request_ids.size() == count; });
  }
  bool wait_for_result() {
    return world.run_until([&] { return result.has_value(); });
  }

  SimulatedWorld world;
  SimulatedProcess manager{world, "manager"};
  SimulatedProcess administrator{world, "administrator"};
  Timer keep_alive_timer{manager};
  std::unique_ptr<Listener> listener;
  std::unique_ptr<Channel> channel;
  std::vector<uint64_t> request_ids;
  std::optional<AdminClient> client;
  std::optional<Result<proto::AdminReply>> result;
};

TEST_F(AdminClientTest, RepeatsTheRequestIdAfterAReconnectAndReturnsTheFailure) {
  start_manager();
  send_request();
  ASSERT_TRUE(wait_for_requests(1));
  channel.reset();
  ASSERT_TRUE(wait_for_requests(2));
  EXPECT_EQ(request_ids[0], request_ids[1]);

  proto::FromManager message;
  proto::AdminReply& reply = *message.mutable_admin_reply();
  reply.set_request_id(request_ids[0] + 1);
  channel->send(make_control_frame(message));
  reply.set_request_id(request_ids[0]);
  reply.mutable_failure()->set_code(static_cast<uint32_t>(ErrorCode::kNotFound));
  reply.mutable_failure()->set_message("no volume {}");
  channel->send(make_control_frame(message));
  ASSERT_TRUE(wait_for_result());
  ASSERT_FALSE(*result);
  EXPECT_EQ(result->error().code, ErrorCode::kNotFound);
  EXPECT_EQ(result->error().message, "no volume {}");
}

TEST_F(AdminClientTest, FailsAfterTheLeaderTimeoutWithoutAManager) {
  send_request();
  ASSERT_TRUE(wait_for_result());
  ASSERT_FALSE(*result);
  EXPECT_THAT(result->error().message, HasSubstr("no leading manager is reachable at absent:1"));
  EXPECT_LT(world.get_elapsed_time(), 6s);
}

TEST_F(AdminClientTest, WaitsForALiveLeaderUntilTheRequestTimeout) {
  start_manager();
  send_request();
  ASSERT_TRUE(wait_for_result());
  ASSERT_FALSE(*result);
  EXPECT_THAT(result->error().message, HasSubstr("did not reply within 30 s"));
  EXPECT_EQ(request_ids.size(), 1);
}

}  // namespace
}  // namespace steadydisk
