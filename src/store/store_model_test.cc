#include <gtest/gtest.h>

#include <map>
#include <set>

#include "store/persistence/journal_format.h"
#include "store/store_test_harness.h"

namespace steadydisk {
namespace {

// A committed write or trim. The reference never drops one.
struct History {
  BlockRange blocks;
  LogIndex index = 0;
  uint64_t seed = 0;  // Zero for a trim.
};

struct ModelReplica {
  GroupState state;
  ReplicaMetadata metadata;
  std::vector<LogEntry> tail;
  std::map<LogPosition, PartialCopy> partial_copies;
  std::vector<History> held;
  std::vector<History> skipped;

  History resolve_block(BlockNumber block, LogIndex as_of_index) const {
    History newest;
    for (const History& history : held) {
      if (history.index <= as_of_index && history.index > newest.index &&
          history.blocks.overlaps({block, 1})) {
        newest = history;
      }
    }
    return newest;
  }
  std::set<LogIndex> list_readable_indexes() const {
    std::set<LogIndex> indexes{state.head.position.index};
    for (const SnapshotCut& cut : state.snapshots) {
      indexes.insert(cut.index);
    }
    return indexes;
  }
};

struct Model {
  std::string node_metadata;
  std::map<MemberId, ModelReplica> replicas;
};

constexpr uint32_t kUsedBlocks = 24;
// Writes stay within these ranges.
constexpr BlockNumber kRangeStarts[] = {0, kBlocksPerExtent - kUsedBlocks, 5 * kBlocksPerExtent};

template <typename T>
std::vector<std::byte> encode_value(const T& value) {
  std::vector<std::byte> bytes;
  Encoder(bytes).encode(value);
  return bytes;
}

// The tests store the seed of a write's data as its sequence number.
void add_history(std::vector<History>& histories, const LogEntry& entry) {
  if (const Mutation* mutation = entry.get_mutation()) {
    histories.push_back({mutation->blocks, entry.position.index, mutation->sequence});
  }
}

class ModelRun : StoreTestHarness {
 public:
  ModelRun(uint64_t seed, bool has_recovery_changes)
      : StoreTestHarness(seed), random_(seed), has_recovery_changes_(has_recovery_changes) {}

  // The store is converted when it rises to the newest version. Any extent can get a page, and the
  // cache holds none, a few or all.
  void enable_paged_map() {
    constexpr uint64_t kCacheSizes[] = {0, 3000, 1 << 20};
    constexpr uint64_t kBufferSizes[] = {0, 16, 64};
    constexpr size_t kMinPageSizes[] = {0, 0, 300};
    paged_map_options = {.max_cache_bytes = kCacheSizes[random_.draw_below(3)],
                         .buffer_slot_count = kBufferSizes[random_.draw_below(3)],
                         .min_page_bytes = kMinPageSizes[random_.draw_below(3)]};
  }
  uint64_t get_flush_count() const { return flush_count_; }

  // The store rises from `initial_version` to the newest.
  void run_operations(int operation_count, FormatVersion initial_version) {
    disk.get_options().latency = {20us, 200us, random_.draw_chance(0.5) ? 0.05 : 0, 5ms};
    ASSERT_TRUE(open_store());
    if (random_.draw_chance(0.03)) {
      fill_store();
    }
    const double crash_probability = random_.draw_chance(0.5) ? 0.02 : 0.003;
    // A quarter of the runs stay in the initial format.
    const int rise_count = static_cast<int>(random_.draw_below(4)) * (operation_count / 3 + 1);
    for (int count = 0; count < operation_count && !testing::Test::HasFailure(); ++count) {
      process.get_runtime().versions.raise_cluster_version(count >= rise_count ? kNewestVersion
                                                                               : initial_version);
      run_operation();
      if (random_.draw_chance(0.5)) {
        world.run_for(random_.draw_duration(0us, 150us));
      }
      if (paged_map_options && random_.draw_chance(0.1)) {
        run_paging_operation();
      }
      if (random_.draw_chance(crash_probability)) {
        crash_and_recover();
      }
    }
    world.run_for(2s);
    // A buffered version can hide one in a page, whose slot is then still in use.
    check_contents(/*is_space_exact=*/!paged_map_options);
    if (paged_map_options && !testing::Test::HasFailure()) {
      paged_map_options->buffer_slot_count = 0;
      store->set_node_metadata(models_.back().node_metadata);
      sync_store();
      flush_count_ += store->get_statistics().paging.flush_count;
      ASSERT_TRUE(restart_store());
      world.run_for(5s);
      EXPECT_FALSE(store->get_statistics().paging.has_background_work);
      check_contents(/*is_space_exact=*/true);
    }
    EXPECT_TRUE(failures.empty());
  }

 private:
  static constexpr MemberId kFillerId = 1'000'000;

  // Leaves about 100 free slots. The model ignores this replica.
  void fill_store() {
    StoredReplica* filler = *store->create_replica(1, kFillerId, {});
    for (uint32_t count = 0; (count + 3) * 32 < geometry.slot_count; ++count) {
      ASSERT_TRUE(filler->append_entry({{1, count + 1}, make_write({count * 32, 32}, 1)}));
    }
    sync_store();
    while (!filler->get_log_tail().empty()) {
      filler->apply_next_entry();
    }
    filler_bytes_ = filler->get_used_bytes();
    store->set_node_metadata("");
    sync_store();
  }

  Model& start_change() {
    models_.push_back(Model(models_.back()));
    return models_.back();
  }

  StoredReplica* find_replica(MemberId member_id) {
    for (StoredReplica* replica : store->list_replicas()) {
      if (replica->get_member_id() == member_id) {
        return replica;
      }
    }
    return nullptr;
  }

  Operation draw_operation(const GroupState& state) {
    const BlockNumber start = kRangeStarts[random_.draw_below(3)];
    const auto offset = static_cast<uint32_t>(random_.draw_below(kUsedBlocks));
    const BlockRange blocks{
        start + offset,
        1 + static_cast<uint32_t>(random_.draw_below(std::min(kUsedBlocks - offset, 6U)))};
    const uint64_t choice = random_.draw_below(100);
    if (choice < 8) {
      SnapshotUpdate update{state.head.snapshot_epoch + random_.draw_below(2)};
      for (SnapshotEpoch epoch = 1; epoch <= update.epoch; ++epoch) {
        if (random_.draw_chance(0.75)) {
          update.live_epochs.insert({epoch, epoch + 1});
        }
      }
      return update;
    }
    Mutation mutation = make_trim(
        choice < 16 ? BlockRange{start - start % kBlocksPerExtent, kBlocksPerExtent} : blocks);
    if (choice >= 16 && choice < 21) {  // From the first range into the second.
      mutation.blocks = {offset, kBlocksPerExtent - offset - blocks.count};
    } else if (choice >= 92 && process.get_runtime().versions.get_cluster_version() >= 2) {
      mutation.blocks = {offset % 3 * kBlocksPerExtent, (blocks.count + 1) * kBlocksPerExtent};
    } else if (choice >= 30) {
      mutation = make_write(blocks, ++last_seed_);
      mutation.sequence = last_seed_;
    }
    mutation.snapshot_epoch = state.head.snapshot_epoch + (random_.draw_chance(0.06) ? 1 : 0);
    return mutation;
  }

  void request_sync() {
    std::map<MemberId, LogIndex> last_indexes;
    for (const auto& [member_id, replica] : models_.back().replicas) {
      last_indexes[member_id] = replica.state.head.position.index + replica.tail.size();
    }
    store->sync(sync_lifetime_.bind([this, last_indexes, number = last_synced_change_] {
      for (; first_number_ < number; ++first_number_) {
        models_.pop_front();
      }
      durable_indexes_ = last_indexes;
    }));
  }

  // Earlier syncs no longer say which entries are durable.
  void forget_durable_entries() {
    sync_lifetime_.reset();
    durable_indexes_.clear();
  }

  void run_operation() {
    const MemberId member_id = 1 + random_.draw_below(3);
    StoredReplica* replica = find_replica(member_id);
    const uint64_t choice = random_.draw_below(100);
    if (replica == nullptr) {
      start_change().replicas[member_id];
      ASSERT_TRUE(store->create_replica(7, member_id, {}));
    } else if (choice < 30) {
      apply_entries(*replica);
      return;
    } else if (choice < 33) {
      check_read(*replica);
      return;
    } else if (choice < 42) {
      merge_history(*replica);
      return;
    } else if (choice < 46 && has_recovery_changes_) {
      install_state_within_tail(*replica);
    } else if (choice < 52 && has_recovery_changes_ &&
               process.get_runtime().versions.get_cluster_version() >= 4) {
      change_partial_copies(*replica);
    } else {
      change_replica(*replica, choice);
    }
    last_synced_change_ = first_number_ + models_.size() - 1;
    request_sync();
  }

  void run_paging_operation() {
    StoredReplica* replica = find_replica(1 + random_.draw_below(3));
    const uint64_t choice = random_.draw_below(10);
    if (choice == 0) {
      store->scrub_metadata();
    } else if (choice < 4 || replica == nullptr) {
      world.run_for(random_.draw_duration(0ms, 5ms));
    } else if (choice < 7) {
      check_read(*replica);
    } else {
      start_scan_check(*replica);
    }
  }

  // The step overlaps later changes, and must return the versions that were needed at its start.
  void start_scan_check(StoredReplica& replica) {
    const ModelReplica& model = models_.back().replicas[replica.get_member_id()];
    const VersionCursor start{kRangeStarts[random_.draw_below(3)], 0};
    replica.read_versions({.indexes = {{1, kMaxLogIndex}}, .start = start},
                          [start, expected = list_data_versions(model)](const VersionData& data) {
                            EXPECT_TRUE(data.batch.is_valid() && data.corrupt_versions.empty());
                            ASSERT_GT(data.batch.next, start);
                            std::set<VersionCursor> actual;
                            for (const BlockVersion& version : data.batch.versions) {
                              if (!version.is_tombstone) {
                                actual.insert({version.blocks.first, version.index});
                              }
                            }
                            EXPECT_EQ(actual, std::set(expected.lower_bound(start),
                                                       expected.lower_bound(data.batch.next)));
                          });
  }

  void apply_entries(StoredReplica& replica) {
    while (!replica.get_log_tail().empty() && replica.get_log_tail().front().position.index <=
                                                  durable_indexes_[replica.get_member_id()]) {
      ModelReplica& model = start_change().replicas[replica.get_member_id()];
      EXPECT_EQ(replica.apply_next_entry().position, model.tail.front().position);
      model.state.apply_entry(model.tail.front());
      add_history(model.held, model.tail.front());
      model.tail.erase(model.tail.begin());
    }
  }

  void install_state_within_tail(StoredReplica& replica) {
    ModelReplica& model = start_change().replicas[replica.get_member_id()];
    for (uint64_t count = random_.draw_below(model.tail.size() + 1); count > 0; --count) {
      model.state.apply_entry(model.tail.front());
      add_history(model.skipped, model.tail.front());
      model.tail.erase(model.tail.begin());
    }
    model.metadata = {.promised_term = ++last_seed_};
    replica.install_state(model.state, model.metadata);
  }

  void change_partial_copies(StoredReplica& replica) {
    const MemberId member_id = replica.get_member_id();
    const LogPosition released_position{1, random_.draw_below(4)};
    start_change().replicas[member_id].partial_copies.erase(released_position);
    replica.release_partial_copies(released_position);

    const PartialCopy copy{.position = {1, random_.draw_below(4)},
                           .write = make_write({0, 2}, ++last_seed_)};
    if (replica.save_partial_copy(copy)) {
      start_change().replicas[member_id].partial_copies[copy.position] = copy;
    } else {
      EXPECT_GE(store->get_space_level(), SpaceLevel::kCritical);
      replica.set_metadata(replica.get_metadata());
    }
  }

  void change_replica(StoredReplica& replica, uint64_t choice) {
    const MemberId member_id = replica.get_member_id();
    ModelReplica& model = start_change().replicas[member_id];
    const LogIndex applied_index = model.state.head.position.index;
    if (choice < 88) {
      const LogEntry entry{{1, applied_index + model.tail.size() + 1}, draw_operation(model.state)};
      if (replica.append_entry(entry)) {
        model.tail.push_back(entry);
      } else {
        EXPECT_GE(store->get_space_level(), SpaceLevel::kCritical);
        replica.set_metadata(model.metadata);
      }
    } else if (choice < 91) {
      model.metadata = {.promised_term = ++last_seed_};
      replica.set_metadata(model.metadata);
    } else if (choice < 93) {
      models_.back().node_metadata.assign(random_.draw_below(9000), static_cast<char>(choice));
      store->set_node_metadata(models_.back().node_metadata);
    } else if (choice < 95) {
      model.tail.resize(random_.draw_below(model.tail.size() + 1));
      replica.truncate_log(applied_index + model.tail.size() + 1);
      forget_durable_entries();
    } else if (choice < 99 || random_.draw_chance(0.7)) {
      for (uint64_t count = random_.draw_below(10); count > 0; --count) {
        const LogEntry entry{{1, model.state.head.position.index + 1}, draw_operation(model.state)};
        model.state.apply_entry(entry);
        add_history(model.skipped, entry);
      }
      // Every entry has term 1, so a tail that reaches the state's index has its position.
      std::erase_if(model.tail, [&](const LogEntry& entry) {
        return entry.position <= model.state.head.position;
      });
      model.metadata = {.promised_term = ++last_seed_};
      replica.install_state(model.state, model.metadata);
      forget_durable_entries();
    } else {
      models_.back().replicas.erase(member_id);
      store->delete_replica(member_id);
      forget_durable_entries();
    }
  }

  void merge_history(StoredReplica& replica) {
    const MemberId member_id = replica.get_member_id();
    const ModelReplica& model = models_.back().replicas[member_id];
    const std::vector<History>& source = random_.draw_chance(0.8) ? model.skipped : model.held;
    if (source.empty()) {
      return;
    }
    const History history = source[random_.draw_below(source.size())];
    VersionBatch batch;
    if (history.seed == 0) {
      const uint32_t count = std::min(history.blocks.count, kBlocksPerExtent);
      for (BlockNumber first = history.blocks.first; first < history.blocks.get_end();
           first += count) {
        batch.versions.push_back({{first, count}, history.index, true});
      }
    } else {
      batch.data = make_test_data(history.blocks, history.seed);
      BlockNumber block = history.blocks.first;
      for (const Checksum checksum : compute_block_checksums(batch.data)) {
        batch.versions.push_back({{block++, 1}, history.index, false, checksum});
      }
    }
    replica.merge_versions(batch, random_.draw_chance(0.3),
                           [this, member_id, history](const Result<>& result) {
                             if (result) {
                               start_change().replicas[member_id].held.push_back(history);
                             } else {
                               EXPECT_EQ(result.error().code, ErrorCode::kNoSpace);
                             }
                           });
  }

  // The read overlaps later changes, which may release its slots.
  void check_read(StoredReplica& replica) {
    const ModelReplica& model = models_.back().replicas[replica.get_member_id()];
    const std::set<LogIndex> indexes = model.list_readable_indexes();
    const LogIndex index = *std::next(indexes.begin(), random_.draw_below(indexes.size()));
    const BlockRange blocks{kRangeStarts[random_.draw_below(3)], kUsedBlocks};
    std::vector<uint64_t> expected;
    for (BlockNumber block = blocks.first; block < blocks.get_end(); ++block) {
      const uint64_t seed = model.resolve_block(block, index).seed;
      expected.push_back(seed == 0 ? 0 : seed << 24 | block);
    }
    replica.read_blocks(blocks, index, [expected](const BlockData& result) {
      EXPECT_TRUE(result.corrupt_versions.empty());
      EXPECT_EQ(result.checksums, compute_block_checksums(result.data));
      std::vector<uint64_t> actual(expected.size());
      for (size_t block = 0; block < result.checksums.size(); ++block) {
        std::memcpy(&actual[block], result.data.data() + block * kBlockSize, sizeof(uint64_t));
      }
      EXPECT_EQ(actual, expected);
    });
  }

  // Adjusts `model` for a tail that recovery has cut and reported.
  bool match_replica(const StoredReplica& replica, ModelReplica& model) const {
    if (!has_journal_parity_ &&
        replica.get_metadata().restart.value_or(RestartRecord{}).damaged_position ==
            kUnknownPosition) {
      model.metadata.restart = model.metadata.restart.value_or(RestartRecord{});
      model.metadata.restart->damaged_position = kUnknownPosition;
    }
    const std::deque<LogEntry>& tail = replica.get_log_tail();
    if (tail.size() < model.tail.size()) {
      model.tail.resize(tail.size());
    }
    if (tail.size() == model.tail.size() && !std::ranges::all_of(tail, &LogEntry::is_readable)) {
      RestartRecord restart = model.metadata.restart.value_or(RestartRecord{});
      restart.damaged_position = std::max(restart.damaged_position, model.tail.back().position);
      model.metadata.restart = restart;
    }
    const auto is_equal_copy = [](const PartialCopy& copy, const auto& expected) {
      return encode_value(copy) == encode_value(expected.second) &&
             copy.compute_intact_mask() == 0b11;
    };
    if (!std::ranges::equal(replica.list_partial_copies(), model.partial_copies, is_equal_copy) ||
        encode_value(tail) != encode_value(model.tail) ||
        encode_value(replica.get_applied_state()) != encode_value(model.state) ||
        encode_value(replica.get_metadata()) != encode_value(model.metadata)) {
      return false;
    }
    for (const LogIndex index : model.list_readable_indexes()) {
      for (const BlockNumber start : kRangeStarts) {
        for (BlockNumber block = start; block < start + kUsedBlocks; ++block) {
          const History expected = model.resolve_block(block, index);
          if (replica.get_oldest_version_index({block, 1}, index) != expected.index ||
              replica.list_allocated_blocks({block, 1}, index).empty() != (expected.seed == 0)) {
            return false;
          }
        }
      }
    }
    return true;
  }

  bool match_store(Model& model) {
    std::vector<std::shared_ptr<void>> pins;
    for (StoredReplica* replica :
         paged_map_options ? store->list_replicas() : std::vector<StoredReplica*>{}) {
      pins.push_back(pin_map(*replica, {0, kRangeStarts[2] + kBlocksPerExtent}));
    }
    return store->get_node_metadata() == model.node_metadata &&
           store->list_replicas().size() == model.replicas.size() + (filler_bytes_ > 0 ? 1 : 0) &&
           std::ranges::all_of(model.replicas, [&](auto& entry) {
             const StoredReplica* replica = find_replica(entry.first);
             return replica != nullptr && match_replica(*replica, entry.second);
           });
  }

  void crash_and_recover() {
    const Result<> consistency = store->check_consistency();
    ASSERT_TRUE(consistency) << consistency.error().message;
    flush_count_ += store->get_statistics().paging.flush_count;
    const uint64_t old_sequence = store->get_journal_sequence();
    crash_store(random_.draw_chance(0.7));
    while (random_.draw_chance(0.4)) {
      start_opening();
      world.run_for(random_.draw_duration(0us, 2ms));
      crash_store(random_.draw_chance(0.7));
    }
    const Result<> result = open_store();
    ASSERT_TRUE(result) << result.error().message;
    const bool is_format_raised =
        decode_superblock(disk.get_image().at(0).get_bytes())->format_version >=
        kJournalParityVersion;
    EXPECT_GE(store->get_journal_sequence(), old_sequence);
    while (!models_.empty() && !match_store(models_.front())) {
      models_.pop_front();
    }
    ASSERT_FALSE(models_.empty()) << "the store holds no prefix that includes the synced changes";
    models_.resize(1);
    for (auto& [member_id, model] : models_.front().replicas) {
      StoredReplica& replica = *find_replica(member_id);
      const std::deque<LogEntry>& tail = replica.get_log_tail();
      if (const auto entry = std::ranges::find_if_not(tail, &LogEntry::is_readable);
          entry != tail.end()) {
        replica.truncate_log(entry->position.index);
        model.tail.resize(tail.size());
      }
    }
    sync_store();
    has_journal_parity_ = is_format_raised;
    first_number_ = last_synced_change_ = 0;
    for (const auto& [member_id, model] : models_.front().replicas) {
      EXPECT_GE(model.state.head.position.index + model.tail.size(), durable_indexes_[member_id]);
      for (const LogEntry& entry : find_replica(member_id)->get_log_tail()) {
        EXPECT_TRUE(is_valid_operation(entry.operation));
      }
    }
    forget_durable_entries();
    request_sync();
  }

  // Those that a read can resolve to.
  static std::set<VersionCursor> list_data_versions(const ModelReplica& model) {
    std::set<VersionCursor> expected;
    for (const LogIndex index : model.list_readable_indexes()) {
      for (const BlockNumber start : kRangeStarts) {
        for (BlockNumber block = start; block < start + kUsedBlocks; ++block) {
          if (const History history = model.resolve_block(block, index); history.seed != 0) {
            expected.insert({block, history.index});
          }
        }
      }
    }
    return expected;
  }

  // A full scan must return exactly the data versions of list_data_versions().
  size_t check_scan(StoredReplica& replica, const ModelReplica& model) {
    const std::set<VersionCursor> expected = list_data_versions(model);
    std::set<VersionCursor> actual;
    VersionQuery query{.indexes = {{1, kMaxLogIndex}},
                       .max_data_blocks = 1 + static_cast<uint32_t>(random_.draw_below(32))};
    while (query.start.block < query.end_block) {
      const VersionBatch batch = read_versions(replica, query).batch;
      EXPECT_TRUE(batch.is_valid());
      STEADYDISK_CHECK(batch.next > query.start);
      for (const BlockVersion& version : batch.versions) {
        EXPECT_TRUE(version.is_tombstone ||
                    actual.insert({version.blocks.first, version.index}).second);
      }
      query.start = batch.next;
    }
    EXPECT_EQ(actual, expected);
    return expected.size();
  }

  void check_contents(bool is_space_exact) {
    if (testing::Test::HasFailure()) {
      return;
    }
    ASSERT_TRUE(match_store(models_.back()));
    const Result<> consistency = store->check_consistency();
    ASSERT_TRUE(consistency) << consistency.error().message;
    size_t slot_count = 0;
    for (const auto& [member_id, model] : models_.back().replicas) {
      slot_count += check_scan(*find_replica(member_id), model) + 2 * model.partial_copies.size();
      for (const LogEntry& entry : model.tail) {
        slot_count += entry.get_mutation() != nullptr ? entry.get_mutation()->checksums.size() : 0;
      }
    }
    if (is_space_exact) {
      EXPECT_EQ(store->get_statistics().used_bytes, slot_count * kBlockSize + filler_bytes_);
    }
    EXPECT_EQ(store->get_pending_bytes(), 0);
  }

  Random random_;
  const bool has_recovery_changes_;
  // Until a recovery has found that version, a garbled sector can make a record unreadable.
  bool has_journal_parity_ = false;
  // The state after each change, from the last one that is known to be durable.
  std::deque<Model> models_{1};
  uint64_t first_number_ = 0;
  uint64_t last_synced_change_ = 0;
  std::map<MemberId, LogIndex> durable_indexes_;
  Lifetime sync_lifetime_;
  uint64_t last_seed_ = 0;
  uint64_t filler_bytes_ = 0;
  uint64_t flush_count_ = 0;
};

class StoreModelTest : public testing::TestWithParam<uint64_t> {};

TEST_P(StoreModelTest, MatchesReferenceAcrossCrashes) {
  constexpr uint64_t kSeedsPerTest = 500;
  for (uint64_t seed = GetParam() * kSeedsPerTest;
       seed < (GetParam() + 1) * kSeedsPerTest && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    ModelRun(seed, /*has_recovery_changes=*/GetParam() >= 4)
        .run_operations(seed % 100 == 0 ? 4000 : 400,
                        GetParam() >= 6 ? kJournalParityVersion : kOldestVersion);
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, StoreModelTest, testing::Range<uint64_t>(0, 7));

class PagedStoreModelTest : public testing::TestWithParam<uint64_t> {};

TEST_P(PagedStoreModelTest, MatchesReferenceAcrossCrashes) {
  constexpr uint64_t kSeedsPerTest = 200;
  uint64_t flush_count = 0;
  for (uint64_t seed = GetParam() * kSeedsPerTest;
       seed < (GetParam() + 1) * kSeedsPerTest && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    ModelRun run(seed, /*has_recovery_changes=*/true);
    run.enable_paged_map();
    run.run_operations(seed % 50 == 0 ? 4000 : 400,
                       seed % 2 == 0 ? kPagedMapVersion : kRelease04Version);
    flush_count += run.get_flush_count();
  }
  EXPECT_GT(flush_count, 10 * kSeedsPerTest);
}

INSTANTIATE_TEST_SUITE_P(Seeds, PagedStoreModelTest, testing::Range<uint64_t>(0, 4));

}  // namespace
}  // namespace steadydisk
