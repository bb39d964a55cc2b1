#include "admin/admin_client.h"
#include "manager/manager_fixture.h"

namespace steadydisk {
namespace {

// A snapshot of "v0" and one of all volumes have one name, and both wait for the copies' reports.
// If those arrive just when the first expires, it replaces the other's pending snapshot and
// abandons it.
class ReplacedSnapshotTest : public ManagerTest {
 protected:
  using Reply = std::optional<Result<proto::AdminReply>>;

  void send_request(const std::string& text, Reply& reply) {
    proto::AdminRequest request;
    ASSERT_TRUE(google::protobuf::TextFormat::ParseFromString(text, &request));
    reply.reset();
    client_.send_request(request,
                         [&reply](Result<proto::AdminReply> result) { reply = std::move(result); });
  }
  // Both delays count from the first request.
  void run_both_requests(const std::string& name, Duration second_request_delay,
                         Duration report_delay) {
    kill_node(0);
    kill_node(1);
    restart_manager();
    world_.run_for(5s);
    send_request(
        fmt::format("create_snapshots {{ names {{ volume: 'v0' snapshot: '{}' }} }}", name),
        single_reply_);
    world_.run_for(second_request_delay);
    send_request(fmt::format("create_snapshots {{ snapshot: '{}' }}", name), all_reply_);
    world_.run_for(report_delay - second_request_delay);
    start_node(0);
    start_node(1);
    ASSERT_TRUE(world_.run_until([&] { return single_reply_ && all_reply_; }));
    ASSERT_TRUE(wait_for_health("ok"));
  }
  bool has_snapshot(const std::string& name) {
    return std::ranges::count(run_request("list_snapshots {}").snapshots(), name,
                              &proto::SnapshotInfo::name) > 0;
  }

  SimulatedProcess client_process_{world_, "client"};
  AdminClient client_{client_process_.get_runtime(), addresses_};
  Reply single_reply_;
  Reply all_reply_;
};

TEST_F(ReplacedSnapshotTest, SnapshotOfAllVolumesOmitsNoneSilently) {
  start_cluster(3);
  create_volumes(1);
  int abandoned_count = 0;
  // The manager polls the requests every 50 ms, in alternating order.
  for (int step = 0; step < 24; ++step) {
    const std::string name = fmt::format("s{}", step);
    ASSERT_NO_FATAL_FAILURE(run_both_requests(
        name, 1s + step % 4 * 25ms, ManagerOptions{}.request_timeout - 60ms + step / 4 * 20ms));
    if (!has_snapshot(name)) {
      ++abandoned_count;
      EXPECT_FALSE(all_reply_.value()) << "step=" << step;
    }
  }
  EXPECT_GT(abandoned_count, 0);
}

}  // namespace
}  // namespace steadydisk
