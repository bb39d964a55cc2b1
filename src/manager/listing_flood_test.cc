#include "admin/admin_client.h"
#include "manager/manager_fixture.h"

namespace steadydisk {
namespace {

// As many listings as an API daemon admits run at all times. Each covers 1,024 groups, so the
// shared rate of 128,000 groups a second permits 125 answers a second.
class ListingFloodTest : public ManagerTest {
 protected:
  static constexpr int kConcurrency = 128;

  void send_listing() {
    proto::AdminRequest request;
    request.mutable_list_volumes();
    client_.send_request(request, [this, start_time = world_.get_elapsed_time()](
                                      const Result<proto::AdminReply>& reply) {
      ASSERT_TRUE(reply) << reply.error().message;
      ++answer_count_;
      max_latency_ = std::max(max_latency_, world_.get_elapsed_time() - start_time);
      --pending_count_;
      if (is_flooding_) {
        send_listing();
      }
    });
    ++pending_count_;
  }

  SimulatedProcess client_process_{world_, "client"};
  AdminClient client_{client_process_.get_runtime(), addresses_};
  bool is_flooding_ = true;
  int pending_count_ = 0;
  int answer_count_ = 0;
  Duration max_latency_{};
};

TEST_F(ListingFloodTest, EveryAdmittedListingCompletesAtTheSharedRate) {
  start_cluster(3);
  create_volumes(128);
  ASSERT_EQ(groups_.states.size(), 1024);
  const Duration start_time = world_.get_elapsed_time();
  for (int index = 0; index < kConcurrency; ++index) {
    send_listing();
  }
  world_.run_for(2s);
  const Duration creation_time = world_.get_elapsed_time();
  EXPECT_EQ(get_failure("create_volumes { names: 'other' size_bytes: 4096 }"), "");
  EXPECT_EQ(get_failure("delete_volumes { names: 'other' }"), "");
  EXPECT_LT(world_.get_elapsed_time() - creation_time, 1s);
  world_.run_for(3s);
  is_flooding_ = false;
  ASSERT_TRUE(world_.run_until([&] { return pending_count_ == 0; }, 5s));
  EXPECT_GT(answer_count_ * 1s / (world_.get_elapsed_time() - start_time), 110);
  EXPECT_LT(max_latency_ / 1ms, 2500);  // An equal share takes 1,024 ms.
}

}  // namespace
}  // namespace steadydisk
