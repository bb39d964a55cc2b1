#include <cstdlib>
#include <random>

#include "replication/unreadable_copies_fixture.h"

namespace steadydisk {
namespace {

// The environment can raise it for a longer search.
int get_seed_count() {
  const char* count = std::getenv("STEADYDISK_OUTAGE_SEED_COUNT");
  return count != nullptr ? std::stoi(count) : 40;
}

// After a power loss has damaged the copies of a write, members start and stop, links fail and the
// manager starts, in a random order. The parameters are whether the group has a spare, and a seed.
class RandomOutageTest : public UnreadableCopiesTest,
                         public testing::WithParamInterface<std::tuple<bool, int>> {
 protected:
  Member get_spare() const override { return std::get<0>(GetParam()) ? Member{5, 5} : Member{}; }
  static int get_seed() { return std::get<1>(GetParam()); }

  // Leaves seed 2 in `blocks` on the disks of `holder_ids` only. Returns whether it is
  // acknowledged.
  bool write_and_lose_power(const std::set<NodeId>& holder_ids, BlockRange blocks = {0, 1}) {
    for (const NodeId id : list_member_ids()) {
      get_member(id).get_disk().set_hanging(!holder_ids.contains(id));
    }
    const bool is_acknowledged = commit_operation(1, make_next_write(blocks, 2));
    lose_all_power();
    return is_acknowledged;
  }
  void check_acknowledged_write(bool replaces_member) {
    std::array<NodeId, 2> holder_ids{1, get_spare().id != 0 ? 5U : 2U};
    ASSERT_TRUE(write_and_lose_power({holder_ids.begin(), holder_ids.end()}));
    std::ranges::shuffle(holder_ids, random);
    corrupt_write(holder_ids[0], 2);
    // With a spare, the last record of a holder is not always the write's.
    const std::optional<Fault> second_fault = std::array<std::optional<Fault>, 4>{
        std::nullopt, Fault::kCorruptSlot, Fault::kRollback,
        get_spare().id != 0 ? Fault::kCorruptSlot : Fault::kDamagedJournal}[random() % 4];
    if (second_fault) {
      damage_copy(holder_ids[1], *second_fault);
    }
    replaced_id_ = replaces_member ? 1 + random() % 3 : 0;
    for (const NodeId id : run_outages()) {
      EXPECT_FALSE(has_data(id, 0, 1)) << trace;
      EXPECT_TRUE(second_fault || has_data(id, 0, 2)) << trace;
    }
  }
  // Ends with every member running. Returns the final voters.
  std::vector<NodeId> run_outages() {
    is_dropped = [this](NodeId source, NodeId destination, const Message&) {
      return failed_links_.contains(std::minmax(source, destination));
    };
    has_manager_ = get_seed() % 3 == 0;
    if (get_seed() % 3 == 2) {
      start_all_members();
      world.run_for(6s);
    }
    for (int step = 0; step < 14; ++step) {
      run_random_event();
      const Duration duration = std::array<Duration, 5>{0s, 0s, 1s, 8s, 17s}[random() % 5];
      trace += fmt::format(" +{}s", duration / 1s);
      world.run_for(duration);
    }
    failed_links_.clear();
    start_manager();
    start_all_members();
    world.run_for(40s);
    NodeId primary_id = elect_any_primary(list_candidates(), 40s);
    primary_id = primary_id != 0 ? primary_id : elect_any_primary(list_candidates(), 40s);
    std::vector<NodeId> voter_ids;
    if (primary_id == 0) {
      ADD_FAILURE() << "no primary:" << trace;
      return voter_ids;
    }
    const GroupHead head = get_member(primary_id).get_stored().get_applied_state().head;
    for (const Member& voter : head.membership.voters) {
      EXPECT_TRUE(has_data(voter.node_id, 1, 1)) << trace;
      voter_ids.push_back(voter.node_id);
    }
    return voter_ids;
  }

  // Two pipelined writes reach the disks of `holder_ids`, and a third of their blocks are
  // corrupted.
  void check_pipelined_writes(const std::vector<NodeId>& holder_ids, bool drops_hedge_requests,
                              bool is_older_release) {
    ASSERT_TRUE(commit_operation(1, make_next_write(kPipelinedBlocks, 1)));
    world.run_for(3s);
    std::map<NodeId, uint64_t> journal_ends;
    for (const NodeId id : list_member_ids()) {
      journal_ends[id] = get_member(id).get_store().get_journal_sequence();
      get_member(id).get_disk().set_hanging(std::ranges::count(holder_ids, id) == 0);
    }
    is_dropped = [=](NodeId, NodeId, const Message& message) {
      const auto* append = std::get_if<AppendRequest>(&message);
      return (append != nullptr && !append->entry) ||
             (drops_hedge_requests && std::holds_alternative<HedgeRequest>(message));
    };
    const uint64_t first_id = send_operation(1, make_next_write({2, 2}, 2));
    const uint64_t second_id = send_operation(1, make_next_write({4, 2}, 2));
    if (wait_for_commit(second_id, 500ms)) {
      observed_seeds_[4] = observed_seeds_[5] = 2;
    }
    if (wait_for_commit(first_id, 1ms)) {
      observed_seeds_[2] = observed_seeds_[3] = 2;
    }
    lose_all_power();
    const int corrupt_count = corrupt_random_blocks(holder_ids);
    for (const NodeId id : list_member_ids()) {
      if (is_older_release && random() % 3 != 0) {
        convert_to_older_release(get_member(id).get_disk(), journal_ends[id]);
      }
    }
    if (is_older_release && corrupt_count > 1) {
      observed_seeds_.clear();  // Two corruptions of its last records look like two tears.
    }
    replaced_id_ = random() % 4 == 0 ? 1 + random() % 3 : 0;
    checks_stable_reads_ = true;
    check_stable_reads(run_outages());
  }
  // Release 0.2.0 tears a third of the blocks of two pipelined writes on `holder_ids`. No device
  // has a fault, so every block stays readable, and each write is atomic.
  void check_torn_writes(const std::vector<NodeId>& holder_ids) {
    ASSERT_TRUE(commit_operation(1, make_next_write(kPipelinedBlocks, 1)));
    world.run_for(3s);
    std::map<NodeId, uint64_t> journal_ends;
    for (const NodeId id : list_member_ids()) {
      journal_ends[id] = get_member(id).get_store().get_journal_sequence();
      get_member(id).get_disk().set_hanging(std::ranges::count(holder_ids, id) == 0);
    }
    const bool drops_hedge_requests = random() % 3 == 0;
    is_dropped = [=](NodeId, NodeId destination, const Message& message) {
      return destination == 1 ||
             (drops_hedge_requests && std::holds_alternative<HedgeRequest>(message));
    };
    send_operation(1, make_next_write({2, 2}, 2));
    ASSERT_FALSE(wait_for_commit(send_operation(1, make_next_write({4, 2}, 2)), 500ms));
    lose_all_power();
    corrupt_random_blocks(holder_ids);
    for (const NodeId id : list_member_ids()) {
      convert_to_older_release(get_member(id).get_disk(), journal_ends[id]);
    }
    checks_stable_reads_ = true;
    const std::vector<NodeId> voter_ids = run_outages();
    check_stable_reads(voter_ids);
    for (const NodeId id : voter_ids) {
      for (const BlockNumber block : {2, 4}) {
        const uint64_t seed = has_data(id, block, 1) ? 1 : 2;
        EXPECT_TRUE(has_data(id, block, seed) && has_data(id, block + 1, seed))
            << "member_id=" << id << " block=" << block << trace;
      }
    }
  }
  std::vector<NodeId> draw_holder_ids() {
    std::vector<NodeId> ids = list_member_ids();
    std::ranges::shuffle(ids, random);
    ids.resize(1 + random() % 3);
    return ids;
  }

  std::mt19937 random{static_cast<uint32_t>(get_seed())};
  std::string trace;
  bool may_stop_members = true;

 private:
  static constexpr BlockRange kPipelinedBlocks{2, 4};

  int corrupt_random_blocks(const std::vector<NodeId>& ids) {
    int count = 0;
    for (const NodeId id : ids) {
      for (BlockNumber block = kPipelinedBlocks.first; block < kPipelinedBlocks.get_end();
           ++block) {
        if (random() % 3 == 0 && corrupt_test_data(get_member(id).get_disk(), block, 2) > 0) {
          trace += fmt::format(" corrupt{}:{}", id, block);
          ++count;
        }
      }
    }
    return count;
  }
  // Once a block has been acknowledged or read, no member may return other data for it.
  void check_stable_reads(const std::vector<NodeId>& ids) {
    for (const NodeId id : ids) {
      for (BlockNumber block = kPipelinedBlocks.first; block < kPipelinedBlocks.get_end();
           ++block) {
        const Reply reply = read_block(id, block);
        if (const auto* read = reply ? std::get_if<ReadReply>(&*reply) : nullptr) {
          const auto has_seed = [&](uint64_t seed) {
            return std::ranges::equal(read->data.get_bytes(),
                                      make_test_data({block, 1}, seed).get_bytes());
          };
          EXPECT_TRUE(has_seed(observed_seeds_.emplace(block, has_seed(1) ? 1 : 2).first->second))
              << "member_id=" << id << " block=" << block << trace;
        }
      }
    }
  }
  void run_random_event() {
    const std::vector<NodeId> ids = list_member_ids();
    const NodeId id = ids[random() % ids.size()];
    const NodeId other_id = ids[random() % ids.size()];
    const uint32_t kind = random() % 10;
    if (kind < 6 && !running_ids_.contains(id)) {
      start_member(id);
    } else if (kind == 0 && may_stop_members) {
      trace += fmt::format(" stop{}", id);
      get_member(id).lose_power(has_manager_);
      running_ids_.erase(id);
    } else if (kind == 5) {
      start_manager();
    } else if (kind == 6) {
      trace += fmt::format(" toggle{}-{}", id, other_id);
      if (const auto [link, is_new] = failed_links_.insert(std::minmax(id, other_id)); !is_new) {
        failed_links_.erase(link);
      }
    } else if (kind > 6) {
      elect_primary_and_replace_member();
    }
  }
  void start_member(NodeId id) {
    trace += fmt::format(" start{}", id);
    running_ids_.insert(id);
    has_manager_ ? get_member(id).restart() : get_member(id).restart_without_manager();
    world.run_for(has_manager_ ? 300ms : random() % 2 * 1s);
  }
  void start_all_members() {
    std::vector<NodeId> ids = list_member_ids();
    std::ranges::shuffle(ids, random);
    for (const NodeId id : ids) {
      if (!running_ids_.contains(id)) {
        start_member(id);
      }
    }
  }
  void start_manager() {
    if (!std::exchange(has_manager_, true)) {
      trace += " manager";
      for (const NodeId id : running_ids_) {
        get_member(id).deliver_manager_record();
      }
      world.run_for(300ms);
    }
  }
  std::vector<NodeId> list_candidates() {
    std::vector<NodeId> ids(running_ids_.begin(), running_ids_.end());
    std::erase(ids, get_spare().node_id);
    if (replaced_id_ != 0) {
      ids.push_back(4);
    }
    std::ranges::shuffle(ids, random);
    return ids;
  }
  void elect_primary_and_replace_member() {
    const NodeId primary_id = elect_any_primary(list_candidates(), 0s);
    trace += fmt::format(" elected{}", primary_id);
    if (primary_id != 0 && checks_stable_reads_) {
      check_stable_reads(list_candidates());
    }
    if (primary_id == 0 || replaced_id_ == 0) {
      return;
    }
    Membership membership{
        .generation = 2, .retired = {{replaced_id_, replaced_id_}}, .spare = get_spare()};
    for (NodeId id = 1; id <= 4; ++id) {
      if (id != replaced_id_) {
        membership.voters.push_back({id, id});
      }
    }
    trace += fmt::format(" replace{}={}", replaced_id_, commit_operation(primary_id, membership));
  }

  std::set<NodeId> running_ids_;
  std::set<std::pair<NodeId, NodeId>> failed_links_;
  bool has_manager_ = false;
  NodeId replaced_id_ = 0;
  bool checks_stable_reads_ = false;
  std::map<BlockNumber, uint64_t> observed_seeds_;
};

TEST_P(RandomOutageTest, AcknowledgedWriteNeverYieldsThePreviousData) {
  check_acknowledged_write(/*replaces_member=*/false);
}

TEST_P(RandomOutageTest, AcknowledgedWriteNeverYieldsThePreviousDataDuringAReplacement) {
  check_acknowledged_write(/*replaces_member=*/true);
}

TEST_P(RandomOutageTest, CorruptSoleCopyOfAnUnacknowledgedWriteLosesNoBlock) {
  const NodeId holder_id = get_spare().id != 0 && random() % 2 == 0 ? 5 : 1;
  ASSERT_FALSE(write_and_lose_power({holder_id}));
  corrupt_write(holder_id, 2);
  for (const NodeId id : run_outages()) {
    EXPECT_TRUE(has_data(id, 0, 1)) << trace;
  }
}

TEST_P(RandomOutageTest, WriteThatAnOlderReleaseHasTornTwiceLosesNoBlock) {
  const NodeId second_holder_id = get_spare().id != 0 ? 5 : 2;
  is_dropped = [&](NodeId source, NodeId, const Message&) { return source == second_holder_id; };
  ASSERT_FALSE(write_and_lose_power({1, second_holder_id}));
  tear_write_under_older_release(1);
  tear_write_under_older_release(second_holder_id);
  for (const NodeId id : run_outages()) {
    EXPECT_TRUE(has_data(id, 0, 1)) << trace;
  }
}

TEST_P(RandomOutageTest, WriteThatAnOlderReleaseHasTornTwiceAndRecoveredLosesNoBlock) {
  const NodeId second_holder_id = get_spare().id != 0 ? 5 : 2;
  is_dropped = [&](NodeId source, NodeId, const Message&) { return source == second_holder_id; };
  ASSERT_FALSE(write_and_lose_power({1, second_holder_id}));
  for (const NodeId id : {NodeId{1}, second_holder_id}) {
    random() % 4 != 0 ? tear_and_recover_write_under_older_release(id)
                      : tear_write_under_older_release(id);
  }
  for (const NodeId id : run_outages()) {
    EXPECT_TRUE(has_data(id, 0, 1)) << trace;
  }
}

TEST_P(RandomOutageTest, PipelinedWritesThatAnOlderReleaseHasTornLoseNoBlock) {
  check_torn_writes(draw_holder_ids());
}

TEST_P(RandomOutageTest, CopiesThatAreCorruptInDifferentBlocksLoseNoBlock) {
  const NodeId second_holder_id = get_spare().id != 0 ? 5 : 2;
  ASSERT_TRUE(write_and_lose_power({1, second_holder_id}, {2, 2}));
  ASSERT_EQ(corrupt_test_data(get_member(1).get_disk(), 2, 2), 1);
  ASSERT_EQ(corrupt_test_data(get_member(second_holder_id).get_disk(), 3, 2), 1);
  // Below cluster version 4, the intact blocks of a substituted entry are only in memory.
  may_stop_members = get_cluster_version() >= 4;
  for (const NodeId id : run_outages()) {
    EXPECT_TRUE(has_data(id, 2, 2) && has_data(id, 3, 2)) << trace;
  }
}

TEST_P(RandomOutageTest, PartlyCorruptSoleCopyOfAnUnacknowledgedWriteChangesNoBlock) {
  const NodeId holder_id = get_spare().id != 0 && random() % 2 == 0 ? 5 : 1;
  ASSERT_FALSE(write_and_lose_power({holder_id}, {0, 2}));
  corrupt_write(holder_id, 2);
  for (const NodeId id : run_outages()) {
    EXPECT_TRUE(has_data(id, 0, 1)) << trace;
  }
}

// Members 1 and 2 have acknowledged seed 3, and only member 2 has stored seed 2 after it.
TEST_P(RandomOutageTest, TwoCorruptWritesToOneBlockLoseNoAcknowledgedWrite) {
  get_member(3).get_disk().set_hanging(true);
  ASSERT_TRUE(write_block(1, 0, 3));
  world.run_for(random() % 2 * 1s);
  ASSERT_FALSE(write_and_lose_power({2}));
  corrupt_write(2, 2);
  corrupt_write(2, 3);
  const std::vector<NodeId> voter_ids = run_outages();
  for (const NodeId id : voter_ids) {
    // Only a read finds the corruption of a version that was applied before the power loss.
    if (id == 2 && get_reason(read_block(id, 0)) == Reason::kCorrupt) {
      world.run_for(1s);
    }
    EXPECT_TRUE(has_data(id, 0, 3)) << "member_id=" << id << trace;
  }
  expect_no_recovery_records(voter_ids);
}

TEST_P(RandomOutageTest, VotersAgreeOnPartlyCorruptWrites) {
  const std::vector<NodeId> holder_ids = draw_holder_ids();
  check_pipelined_writes(holder_ids, /*drops_hedge_requests=*/random() % 3 == 0,
                         /*is_older_release=*/get_seed() % 2 == 1);
}

TEST_P(RandomOutageTest, VotersAgreeOnPartlyCorruptWritesThatNoVoterHasHedged) {
  check_pipelined_writes({2, get_spare().id != 0 ? 5U : 3U}, /*drops_hedge_requests=*/true,
                         /*is_older_release=*/false);
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomOutageTest,
                         testing::Combine(testing::Bool(), testing::Range(0, get_seed_count())));
INSTANTIATE_TEST_SUITE_P(Regressions, RandomOutageTest,
                         testing::Combine(testing::Values(true), testing::Values(248)));

}  // namespace
}  // namespace steadydisk
