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

}  // namespace
}  // namespace steadydisk
