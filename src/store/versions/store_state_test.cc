#include "store/versions/store_state.h"

#include <gtest/gtest.h>

#include "base/random.h"

namespace steadydisk {
namespace {

constexpr MemberId kMemberId = 1;
constexpr BlockNumber kBase = 70 * kBlocksPerExtent;

// Changes every block of one extent, so that it alternates between sparse and dense and its image
// takes several steps. The reference keeps each version of each block.
class ExtentModelRun {
 public:
  explicit ExtentModelRun(uint64_t seed)
      : random_(seed),
        trim_probability_(random_.draw_chance(0.5) ? 0.03 : 0.4),
        rise_step_(random_.draw_chance(0.5) ? 0 : random_.draw_below(2 * kStepCount)) {
    const LogIndex index = seed % 4 == 0 ? (LogIndex{1} << 32) - kStepCount / 2 : 1;
    commit_change(change::DefineReplica{kMemberId, 1, {.head = {.position = {1, index}}}});
  }

  void run_steps() {
    for (size_t step = 0; step < kStepCount && !testing::Test::HasFailure(); ++step) {
      if (step == rise_step_) {
        state_.set_format_version(format_version_ = kSparseFormatVersion);
      }
      if (!skipped_.empty() && random_.draw_chance(0.2)) {
        merge_versions(skipped_[random_.draw_below(skipped_.size())]);
      } else {
        commit_entry();
      }
      if (random_.draw_chance(0.3)) {
        continue_pass();
      }
      if (random_.draw_chance(0.02)) {
        check_replay();
      }
    }
    reclaim_versions();
    check_reads(state_);
    check_usage();
    check_fill();
  }

 private:
  using Versions = std::vector<change::MergedVersion>;
  static constexpr size_t kStepCount = 500;

  static const ReplicaState& get_replica(const StoreState& state) {
    return state.get_replicas().at(kMemberId);
  }
  static std::set<Slot> list_slots(const StoreState& state) {
    std::set<Slot> slots;
    get_replica(state).visit_slots(
        [&](std::span<const Slot> part) { slots.insert(part.begin(), part.end()); });
    return slots;
  }
  const GroupState& get_group() const { return get_replica(state_).get_applied_state(); }
  std::set<LogIndex> list_readable_indexes() const {
    std::set<LogIndex> indexes{get_group().head.position.index};
    for (const SnapshotCut& cut : get_group().snapshots) {
      indexes.insert(cut.index);
    }
    return indexes;
  }
  StoredVersion resolve_reference(uint32_t offset, LogIndex as_of_index) const {
    const auto successor = reference_[offset].upper_bound(as_of_index);
    return successor == reference_[offset].begin() ? StoredVersion{} : std::prev(successor)->second;
  }

  void commit_change(Change change) {
    Encoder(log_).encode(change);
    ASSERT_TRUE(state_.apply_change(change, released_slots_));
  }

  Operation draw_operation() {
    const SnapshotEpoch epoch = get_group().head.snapshot_epoch + 1;
    if (random_.draw_chance(0.06)) {
      SnapshotUpdate update{epoch, {{1, epoch + 1}}};
      const SnapshotEpoch deleted_epoch = 1 + random_.draw_below(epoch);
      update.live_epochs.erase({deleted_epoch, deleted_epoch + 1});
      return update;
    }
    const auto first = static_cast<uint32_t>(random_.draw_below(kBlocksPerExtent));
    const bool is_trim = random_.draw_chance(trim_probability_);
    const uint32_t max_count = is_trim && random_.draw_chance(0.6) ? kBlocksPerExtent : 32;
    BlockRange blocks{kBase + first, 1 + static_cast<uint32_t>(random_.draw_below(
                                             std::min(max_count, kBlocksPerExtent - first)))};
    if (is_trim) {
      return Mutation{
          .kind = Mutation::Kind::kTrim,
          .blocks = random_.draw_chance(0.05) ? BlockRange{kBase, kBlocksPerExtent} : blocks};
    }
    return Mutation{.kind = Mutation::Kind::kWrite,
                    .blocks = blocks,
                    .checksums = ChecksumList(blocks.count, first)};
  }

  // The replica applies the entry, or skips it as a lagging member does.
  void commit_entry() {
    change::AppendEntry append{kMemberId,
                               {{1, get_group().head.position.index + 1}, draw_operation()}};
    Versions versions;
    if (const Mutation* mutation = append.entry.get_mutation()) {
      const LogIndex index = append.entry.position.index;
      for (BlockNumber block = mutation->blocks.first;
           const Checksum checksum : mutation->checksums) {
        append.slots.push_back(++last_slot_);
        versions.push_back({{block++, 1}, {index, last_slot_, checksum}});
      }
      if (versions.empty()) {
        versions.push_back({mutation->blocks, {index}});
      }
    }
    if (random_.draw_chance(0.2)) {
      GroupState group = get_group();
      group.apply_entry(append.entry);
      commit_change(change::InstallState{kMemberId, group});
      skipped_.push_back(versions);
    } else {
      commit_change(append);
      commit_change(change::ApplyEntry{kMemberId});
      add_to_reference(versions);
    }
    if (random_.draw_chance(0.2)) {
      reclaim_versions();
    }
  }

  void merge_versions(const Versions& versions) {
    commit_change(change::MergeVersions{kMemberId, false, versions, format_version_});
    add_to_reference(versions);
  }

  void add_to_reference(const Versions& versions) {
    for (const auto& [blocks, version] : versions) {
      for (BlockNumber block = blocks.first; block < blocks.get_end(); ++block) {
        reference_[block - kBase][version.index] = version;
      }
    }
  }

  void reclaim_versions() {
    if (state_.reclaim_requests.erase(kMemberId) > 0) {
      const auto count = static_cast<uint32_t>(1 + random_.draw_below(kBlocksPerExtent - 1));
      commit_change(change::ReclaimVersions{kMemberId, {kBase, count}});
      commit_change(change::ReclaimVersions{kMemberId, {kBase + count, kBlocksPerExtent - count}});
    }
  }

  // The log is cut so that it starts with the last complete pass.
  void continue_pass() {
    const size_t size = log_.size();
    if (!cursor_.is_active) {
      pass_start_ = size;
    }
    Encoder encoder(log_);
    state_.encode_next_image(cursor_, encoder);
    Change change;
    for (Decoder decoder{std::span(log_).subspan(size)}; decoder.get_remaining_size() > 0;) {
      ASSERT_TRUE(decoder.decode(change));
      ASSERT_LE(get_required_version(change), format_version_);
    }
    if (!cursor_.is_active) {
      log_.erase(log_.begin(), log_.begin() + static_cast<ptrdiff_t>(pass_start_));
    }
  }

  void check_reads(const StoreState& state) const {
    const VersionMap& versions = get_replica(state).get_versions();
    for (const LogIndex index : list_readable_indexes()) {
      for (uint32_t offset = 0; offset < kBlocksPerExtent; ++offset) {
        if (versions.resolve_block(kBase + offset, index) != resolve_reference(offset, index)) {
          FAIL() << "wrong version for offset=" << offset << " as_of_index=" << index;
        }
      }
    }
  }

  void check_replay() {
    SCOPED_TRACE("replay");
    StoreState replayed;
    replayed.set_format_version(format_version_);
    ASSERT_TRUE(replayed.replay_changes(log_));
    check_reads(replayed);
    EXPECT_TRUE(std::ranges::includes(list_slots(state_), list_slots(replayed)))
        << "the replay holds a released slot";
    if (random_.draw_chance(0.3)) {
      state_ = std::move(replayed);
      state_.reclaim_requests.insert(kMemberId);
    }
  }

  void check_usage() const {
    std::set<Slot> slots{kNoSlot};
    for (const LogIndex index : list_readable_indexes()) {
      for (uint32_t offset = 0; offset < kBlocksPerExtent; ++offset) {
        slots.insert(resolve_reference(offset, index).slot);
      }
    }
    EXPECT_EQ(state_.get_usage().slot_count, slots.size() - 1);
    EXPECT_LE(state_.encode_pass().size(), state_.get_image_bytes());
  }

  void check_fill() {
    SCOPED_TRACE("fill");
    StoreState target;
    target.set_format_version(random_.draw_chance(0.8) ? kSparseFormatVersion : kOldestVersion);
    Change change = change::DefineReplica{kMemberId, 1, get_group()};
    ASSERT_TRUE(target.apply_change(change, released_slots_));
    for (VersionQuery query{.indexes = {{1, kMaxLogIndex}}}; query.start.block < query.end_block;) {
      const VersionScan scan = get_replica(state_).get_versions().scan_versions(
          query, {1 + random_.draw_below(32), 32}, get_group());
      ASSERT_GT(scan.next, query.start);
      Versions versions;
      for (auto data = scan.data_versions.begin(); const BlockVersion& version : scan.versions) {
        // Each step must be complete by itself, because another source may have served the others.
        const BlockNumber first = std::max(version.blocks.first, query.start.block);
        const BlockNumber end =
            std::min(version.blocks.get_end(),
                     random_.draw_chance(0.5) ? scan.next.block + 1 : kBlocksPerGroup);
        versions.push_back(
            {{first, end - first}, version.is_tombstone ? StoredVersion{version.index} : *data++});
      }
      change = change::MergeVersions{kMemberId, false, versions, target.get_format_version()};
      ASSERT_TRUE(target.apply_change(change, released_slots_));
      query.start = scan.next;
    }
    check_reads(target);
    EXPECT_EQ(target.get_usage().slot_count, state_.get_usage().slot_count);
  }

  Random random_;
  const double trim_probability_;
  const size_t rise_step_;
  FormatVersion format_version_ = kOldestVersion;
  StoreState state_;
  std::vector<Slot> released_slots_;
  Slot last_slot_ = 0;
  std::vector<std::map<LogIndex, StoredVersion>> reference_{kBlocksPerExtent};
  std::vector<Versions> skipped_;
  std::vector<std::byte> log_;
  size_t pass_start_ = 0;
  PassCursor cursor_;
};

TEST(StoreStateTest, ExtentMatchesReferenceAfterMergesReplaysAndFills) {
  for (uint64_t seed = 0; seed < 60 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    ExtentModelRun(seed).run_steps();
  }
}

// In these runs, a reclamation between two steps of a pass depends on a trim that spans both.
TEST(StoreStateTest, ReplayReleasesSlotsThatATrimAcrossTwoStepsReplaces) {
  for (const uint64_t seed : {421, 2153, 4162}) {
    ExtentModelRun(seed).run_steps();
  }
}

TEST(MemoryPoolTest, MemoryFreedByOneSizeClassServesTheOthers) {
  constexpr size_t kTotalBytes = 1000 * kPoolSpanBytes;
  size_t peak_bytes = 0;
  for (const size_t object_bytes : {kPoolSpanBytes, size_t{1024}, size_t{96}}) {
    std::vector<PooledArray<std::byte>> objects(kTotalBytes / object_bytes);
    for (PooledArray<std::byte>& object : objects) {
      object.resize(object_bytes);
    }
    peak_bytes = peak_bytes == 0 ? get_peak_pooled_bytes() : peak_bytes;
    EXPECT_GE(peak_bytes, kTotalBytes);
    EXPECT_EQ(get_peak_pooled_bytes(), peak_bytes);
  }
}

// By how much the account of `change` exceeds its encoding.
int64_t measure_slack_bytes(StoreState& state, Change change) {
  const auto count_slack_bytes = [&] {
    return static_cast<int64_t>(state.get_image_bytes()) - std::ssize(state.encode_pass());
  };
  const int64_t initial_bytes = count_slack_bytes();
  std::vector<Slot> released_slots;
  EXPECT_TRUE(state.apply_change(change, released_slots));
  return count_slack_bytes() - initial_bytes;
}

// The account of each member includes padding, so the smallest membership has the least slack.
TEST(ImageAccountTest, CoversAReplicaWithEveryOptionalField) {
  for (const bool has_mark : {false, true}) {
    change::DefineReplica replica{kMemberId, 1};
    GroupHead& head = replica.state.head;
    head.membership.voters = {{1, 1}, {2, 2}, {3, 3}};
    head.fence.revert_epoch = 1;
    if (has_mark) {
      head.catalog_mark = CatalogMark{.pending_grant = PendingGrant{}};
      head.description = VolumeDescription{.message = std::string(1000, 'x')};
    } else {
      head.fence.revert_intent = RevertIntent{};
      head.fence.handover_grant = 1;
    }
    replica.metadata.restart = RestartRecord{};
    replica.metadata.label.wrapped_key.resize(133);
    StoreState state;
    EXPECT_GE(measure_slack_bytes(state, replica), 0) << "has_mark=" << has_mark;
  }
}

// Either field selects the encoding of version 5, also without a description.
TEST(ImageAccountTest, CoversLostVersionsAndAFormerDisk) {
  for (const size_t run_count : {0, 1, 64}) {
    change::DefineReplica replica{kMemberId, 1};
    GroupHead& head = replica.state.head;
    head.membership.voters = {{1, 1}, {2, 2}, {3, 3}};
    head.fence.revert_epoch = 1;
    head.fence.revert_intent = RevertIntent{};
    head.fence.handover_grant = 1;
    replica.metadata.restart = RestartRecord{.is_former_disk = true};
    replica.metadata.lost_versions.resize(run_count);
    StoreState state;
    EXPECT_GE(measure_slack_bytes(state, replica), 0) << "run_count=" << run_count;
  }
}

TEST(ImageAccountTest, CoversEachOperation) {
  const std::vector<Operation> operations{
      Barrier{},
      Mutation{.kind = Mutation::Kind::kWrite, .blocks = {0, 1}, .checksums = {0}},
      Mutation{
          .kind = Mutation::Kind::kWrite, .blocks = {0, 1}, .checksums = {0}, .doubt = Doubt{}},
      Fence{.revert_epoch = 1, .revert_intent = RevertIntent{}},
      Fence{.revert_epoch = 1, .handover_grant = 1},
      BaseCopyEnd{},
      Membership{.spare = {1, 1}},
      SnapshotUpdate{.catalog_mark = CatalogMark{.pending_grant = PendingGrant{}}},
      SnapshotUpdate{.description = VolumeDescription{.message = std::string(1000, 'x')}}};
  for (const Operation& operation : operations) {
    change::DefineReplica replica{kMemberId, 1};
    replica.state.head.description.emplace();  // Selects the newest version's encoding.
    StoreState state;
    measure_slack_bytes(state, replica);
    const SlotList slots(std::holds_alternative<Mutation>(operation) ? 1 : 0, Slot{1});
    EXPECT_GE(
        measure_slack_bytes(state, change::AppendEntry{kMemberId, {{1, 1}, operation}, slots}), 0)
        << "operation_index=" << operation.index();
  }
}

}  // namespace
}  // namespace steadydisk
