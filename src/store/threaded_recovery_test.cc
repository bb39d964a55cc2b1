// The other tests run the tasks of a recovery in sequence, where ThreadSanitizer finds no race.

#include <thread>

#include "store/store_fixture.h"

namespace steadydisk {
namespace {

// Runs each task on its own thread, and passes every other call to `loop`.
class ThreadedLoop final : public EventLoop {
 public:
  explicit ThreadedLoop(EventLoop& loop) : loop_(loop) {}

  Instant get_time() const override { return loop_.get_time(); }
  std::chrono::system_clock::time_point get_wall_time() const override {
    return loop_.get_wall_time();
  }
  TimerId start_timer(Instant deadline, Callback<> callback) override {
    return loop_.start_timer(deadline, std::move(callback));
  }
  void cancel_timer(TimerId id) override { loop_.cancel_timer(id); }
  void post(Callback<> callback) override { defer(std::move(callback)); }
  void defer(Callback<> callback) override { loop_.defer(std::move(callback)); }
  std::shared_ptr<void> start_tasks(size_t task_count, Task task, Callback<> on_done) override {
    max_task_count = std::max(max_task_count, task_count);
    std::vector<std::jthread> threads;
    threads.reserve(task_count);
    for (size_t index = 0; index < task_count; ++index) {
      threads.emplace_back(std::cref(task), index);
    }
    return loop_.start_tasks(0, nullptr, std::move(on_done));
  }

  size_t max_task_count = 0;

 private:
  EventLoop& loop_;
};

using ThreadedRecoveryTest = StoreFixture;

TEST_F(ThreadedRecoveryTest, RestoresEveryReplicaOfACheckpoint) {
  constexpr MemberId kReplicaCount = 100;
  for (MemberId id = 2; id <= kReplicaCount; ++id) {
    ASSERT_TRUE(store->create_replica(id, id, {}));
  }
  for (StoredReplica* replica : store->list_replicas()) {
    ASSERT_TRUE(replica->append_entry({{1, 1}, make_write({0, 2}, replica->get_member_id())}));
    sync_store();
    replica->apply_next_entry();
  }
  // Once the journal has wrapped around, only a checkpoint has the replicas.
  const uint64_t position = store->get_journal_sequence();
  while (store->get_journal_sequence() <= position + geometry.journal.block_count) {
    store->set_node_metadata("filler");
    sync_store();
  }
  crash_store();

  ThreadedLoop loop(process);
  const Runtime& runtime = process.get_runtime();
  const std::unique_ptr<Device> device = disk.open_device(process);
  PacedScheduler scheduler(process);
  const std::shared_ptr<void> opening = open_block_store(
      {loop, runtime.network, runtime.random, runtime.versions}, *device, scheduler,
      {.on_failure = [](const Error& error) { ADD_FAILURE() << error.message; }},
      [&](Result<std::unique_ptr<BlockStore>> result) { store = std::move(result).value(); });
  ASSERT_TRUE(world.run_until([&] { return store != nullptr; }));
  EXPECT_GT(loop.max_task_count, 1);
  EXPECT_EQ(store->list_replicas().size(), kReplicaCount);
  for (StoredReplica* replica : store->list_replicas()) {
    EXPECT_TRUE(std::ranges::equal(read_blocks(*replica, {0, 2}, 1).data.get_bytes(),
                                   make_test_data({0, 2}, replica->get_member_id()).get_bytes()));
  }
  EXPECT_TRUE(store->check_consistency());
  crash_store();
}

}  // namespace
}  // namespace steadydisk
