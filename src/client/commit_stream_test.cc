#include "client/commit_stream.h"

#include <gtest/gtest.h>

#include "client/fake_nodes.h"

namespace steadydisk {
namespace {

struct IgnoringObserver final : CommitStream::Observer {
  void handle_fenced(AttachmentEpoch) override {}
};

// The log has a doubtful write for sequence number 1, so only number 2 is a duplicate.
TEST(CommitStreamTest, ReplyToADuplicateDoesNotAcknowledgeARejectedPredecessor) {
  SimulatedWorld world;
  FakeNodes nodes(world);
  SimulatedProcess process(world, "client");
  NodePool pool(process.get_runtime(), 1);
  for (NodeId id = 1; id <= FakeNodes::kNodeCount; ++id) {
    pool.set_node_address(id, FakeNodes::get_name(id) + ":1");
  }
  nodes.groups[1].last_sequence = 2;
  nodes.find_refusal = [](NodeId, const Message& message) {
    const auto& mutation = std::get<Mutation>(std::get<CommitRequest>(message).operation);
    return mutation.sequence == 1 ? std::optional(Rejection::Reason::kOutOfOrder) : std::nullopt;
  };
  IgnoringObserver observer;
  size_t commit_count = 0;
  const auto count_commit = [&](const CommitReply&, const Result<>&) { ++commit_count; };
  CommitStream stream(pool, 1, FakeGroup().membership.voters, 100ms, observer);
  stream.submit(Mutation{.sequence = 1}, count_commit);
  stream.submit(Mutation{.sequence = 2}, count_commit);
  world.run_for(1s);
  EXPECT_EQ(commit_count, 0);

  nodes.find_refusal = nullptr;
  world.run_for(1s);
  EXPECT_EQ(commit_count, 2);
}

TEST(CommitStreamTest, ResendOfACorruptBlockIsRepeatedAfterABarrier) {
  constexpr LogPosition kCommitted{3, 9};
  SimulatedWorld world;
  size_t barrier_count = 0;
  const FakeServer node(world, "node", [&](Channel& channel, Message&& message) {
    const auto* request = std::get_if<CommitRequest>(&message);
    if (request == nullptr) {
      return;
    }
    const auto* mutation = std::get_if<Mutation>(&request->operation);
    barrier_count += mutation == nullptr ? 1 : 0;
    if (mutation != nullptr && mutation->sequence == 1 && request->header.watermark < kCommitted) {
      channel.send(Rejection{.request_id = request->header.request_id,
                             .reason = Rejection::Reason::kCorrupt});
    } else {
      channel.send(CommitReply{.request_id = request->header.request_id, .position = kCommitted});
    }
  });
  SimulatedProcess process(world, "client");
  NodePool pool(process.get_runtime(), 1);
  pool.set_node_address(1, "node:1");
  IgnoringObserver observer;
  CommitStream stream(pool, 1, {{1, 1}}, 100ms, observer);
  std::vector<size_t> barrier_counts;
  for (uint64_t sequence = 1; sequence <= 2; ++sequence) {
    stream.submit(Mutation{.sequence = sequence}, [&](const CommitReply&, const Result<>&) {
      barrier_counts.push_back(barrier_count);
    });
  }
  world.run_for(5ms);
  EXPECT_EQ(barrier_counts, (std::vector<size_t>{1, 1}));
}

// Otherwise a member whose rollback is undetected could lead without the acknowledged write.
TEST(CommitStreamTest, RequestsNameASecuredPositionButTheWatermarkStaysCommitted) {
  constexpr LogPosition kCommitted{2, 5};
  constexpr LogPosition kSecured{3, 7};
  SimulatedWorld world;
  CommitRequest last_request;
  const FakeServer node(world, "node", [&](Channel& channel, Message&& message) {
    if (const auto* request = std::get_if<CommitRequest>(&message)) {
      last_request = *request;
      channel.send(CommitReply{.request_id = request->header.request_id,
                               .position = kCommitted,
                               .secured_position = kSecured});
    }
  });
  SimulatedProcess process(world, "client");
  NodePool pool(process.get_runtime(), 1);
  pool.set_node_address(1, "node:1");
  IgnoringObserver observer;
  CommitStream stream(pool, 1, {{1, 1}}, 100ms, observer);
  for (uint64_t sequence = 1; sequence <= 2; ++sequence) {
    stream.submit(Mutation{.sequence = sequence}, [](const CommitReply&, const Result<>&) {});
    world.run_for(2ms);
  }
  EXPECT_EQ(last_request.header.watermark, kSecured);
  EXPECT_EQ(last_request.replaced_term, kSecured.term);
  EXPECT_EQ(stream.get_watermark(), kCommitted);
}

}  // namespace
}  // namespace steadydisk
