#include "node/deferred_request_queue.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "simio/simulated_process.h"

namespace steadydisk {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// Requests are numbered from 0 in the order of their submission.
class DeferredRequestQueueTest : public testing::Test {
 protected:
  RequestHeader make_header(GroupId group_id, bool is_deferrable) {
    return {.group_id = group_id,
            .request_id = next_number_++ | (is_deferrable ? kDeferrableRequestFlag : 0)};
  }
  void submit_write(GroupId group_id, bool is_deferrable, ChannelId channel = 1,
                    size_t size_bytes = kBlockSize) {
    queue_.submit_message(
        channel, CommitRequest{.header = make_header(group_id, is_deferrable),
                               .operation = Mutation{.data = Buffer::allocate_zeroed(size_bytes)}});
  }
  void submit_read(GroupId group_id, bool is_deferrable) {
    queue_.submit_message(1, ReadRequest{.header = make_header(group_id, is_deferrable)});
  }

  SimulatedWorld world;
  SimulatedProcess process{world, "node"};
  std::vector<uint64_t> dispatched_numbers;

 private:
  uint64_t next_number_ = 0;
  DeferredRequestQueue queue_{
      process.get_runtime().loop, [this](ChannelId, Message&& message) {
        dispatched_numbers.push_back(find_request_header(message)->request_id &
                                     ~kDeferrableRequestFlag);
      }};
};

TEST_F(DeferredRequestQueueTest, OtherRequestsOvertakeDeferrableOnes) {
  submit_write(1, /*is_deferrable=*/true);
  submit_read(2, /*is_deferrable=*/true);
  submit_write(3, /*is_deferrable=*/false);
  submit_read(1, /*is_deferrable=*/false);
  EXPECT_THAT(dispatched_numbers, ElementsAre(2, 3));
  world.run_for(1ms);
  EXPECT_THAT(dispatched_numbers, ElementsAre(2, 3, 0, 1));
}

TEST_F(DeferredRequestQueueTest, CommitRequestsOfAGroupKeepTheirOrder) {
  submit_write(1, /*is_deferrable=*/true);
  submit_write(2, /*is_deferrable=*/true);
  submit_write(1, /*is_deferrable=*/true, /*channel=*/2);
  submit_write(1, /*is_deferrable=*/false, /*channel=*/3);
  EXPECT_THAT(dispatched_numbers, ElementsAre(0, 2, 3));
  submit_write(2, /*is_deferrable=*/false);
  world.run_for(1ms);
  EXPECT_THAT(dispatched_numbers, ElementsAre(0, 2, 3, 1, 4));
}

TEST_F(DeferredRequestQueueTest, OtherEventsRunBetweenBatches) {
  for (size_t count = 0; count <= DeferredRequestQueue::kMaxBatchSize; ++count) {
    submit_write(1, /*is_deferrable=*/true);
  }
  size_t earlier_count = 0;
  process.get_runtime().loop.start_timer(process.get_runtime().loop.get_time(),
                                         [&] { earlier_count = dispatched_numbers.size(); });
  world.run_for(1ms);
  EXPECT_EQ(earlier_count, DeferredRequestQueue::kMaxBatchSize);
  EXPECT_EQ(dispatched_numbers.size(), DeferredRequestQueue::kMaxBatchSize + 1);
}

TEST_F(DeferredRequestQueueTest, FullQueueDispatchesItsOldestBatch) {
  constexpr size_t kSizeBytes =
      DeferredRequestQueue::kMaxQueuedBytes / 64 - DeferredRequestQueue::kRequestBytes;
  for (GroupId group_id = 1; group_id <= 64; ++group_id) {
    submit_write(group_id, /*is_deferrable=*/true, /*channel=*/1, kSizeBytes);
  }
  EXPECT_THAT(dispatched_numbers, IsEmpty());
  submit_read(1, /*is_deferrable=*/true);
  EXPECT_THAT(dispatched_numbers, ElementsAre(0));
}

}  // namespace
}  // namespace steadydisk
