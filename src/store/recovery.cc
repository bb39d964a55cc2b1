#include <spdlog/spdlog.h>

#include <algorithm>
#include <atomic>
#include <map>
#include <ranges>

#include "base/check.h"
#include "base/rare_path.h"
#include "store/device_block_store.h"
#include "store/persistence/checkpoint_replay.h"
#include "store/persistence/device_signature.h"
#include "store/persistence/foreign_write_check.h"
#include "store/persistence/inline_replay.h"
#include "store/persistence/journal_loader.h"
#include "store/persistence/journal_reset.h"
#include "store/persistence/page_rebuilder.h"
#include "store/persistence/superblock_loader.h"
#include "store/persistence/torn_write_detector.h"

namespace steadydisk {
namespace {

constexpr size_t kTailReadDepth = 32;
constexpr size_t kRecordsPerStep = 256;
// What recovery cannot read counts as damaged, so a transient error must not decide that.
constexpr size_t kReadRetryCount = 2;
constexpr uint64_t kTornGenerationBits = kParallelWriteGenerationBit | kTornEntriesGenerationBit;
// Set in the generation of a recovery's checkpoint. Bit 4 keeps it above kInitialGeneration.
constexpr uint64_t kRecoveryGenerationBits = kInheritedRingGenerationBit | 16;

// The steps of open_block_store(), in the order of their definition. Nothing that recovery
// concludes takes effect before its last checkpoint, so a crash repeats it.
class Recovery {
 public:
  Recovery(Runtime runtime, Device& device, BackgroundScheduler& scheduler, StoreOptions options,
           Callback<Result<std::unique_ptr<BlockStore>>> on_done)
      : core_(std::make_unique<StoreCore>(runtime, device, scheduler)),
        options_(std::move(options)),
        on_done_(std::move(on_done)),
        random_(runtime.get_random("recovery")),
        step_timer_(runtime.loop),
        foreign_write_check_(runtime, device, scheduler) {
    core_->device.set_failure_handler([this](const Error& error) { handle_failure(error); });
    core_->device.set_read_retry_count(kReadRetryCount);
    // A killed process leaves writes that are readable but not yet durable.
    core_->device.flush_writes([this] {
      load_or_format_superblock(core_->device, random_, options_.format_if_blank,
                                [this](const Result<LoadedSuperblock>& loaded) {
                                  if (check_result(loaded)) {
                                    stale_copy_index_ = loaded->stale_copy_index;
                                    start_log_replay(loaded->superblock);
                                  }
                                });
    });
  }

 private:
  struct TailWrite {
    ReplicaState* replica;
    size_t tail_offset;
  };

  void start_log_replay(const Superblock& superblock) {
    if (superblock.format_version > core_->versions.get_supported_version()) {
      check_result<void>(make_error(ErrorCode::kUnsupportedVersion,
                                    "the store has format_version={}, and this program supports {}",
                                    superblock.format_version,
                                    core_->versions.get_supported_version()));
      return;
    }
    if (superblock.log_split_position && !options_.paged_map) {
      check_result<void>(make_error(ErrorCode::kUnsupportedVersion,
                                    "the store has a paged block map, which this program does not "
                                    "support (store_id={})",
                                    superblock.store_id));
      return;
    }
    core_->paged_map_options = options_.paged_map;
    core_->versions.raise_cluster_version(superblock.format_version);
    superblock_ = superblock;
    const Geometry& geometry = core_->geometry.emplace(superblock.block_count);
    const Result<StoreMemoryBudget> memory_budget = plan_memory_budget(options_.memory, geometry);
    if (!check_result(memory_budget)) {
      return;
    }
    core_->memory_budget = *memory_budget;
    create_data_area();
    core_->checkpoint_space.emplace(core_->device, *core_->data_area, superblock);
    journal_loader_.emplace(core_->device, core_->geometry->journal, [this](Buffer journal) {
      if (options_.confirm_ownership) {
        foreign_write_check_.record_superblock(superblock_);
        foreign_write_check_.record_journal(journal);
        may_have_other_owner_ = true;
      }
      journal_reader_.emplace(std::move(journal),
                              JournalIdentity{superblock_.store_id, superblock_.generation},
                              superblock_.journal_start, superblock_.format_version);
      core_->checkpoint_space->load_index(superblock_, [this](uint64_t damaged_index_count) {
        if (damaged_index_count > 0) {
          spdlog::warn(
              "a copy of the checkpoint log's index is damaged, and is being rewritten "
              "(store_id={})",
              superblock_.store_id);
          core_->repaired_metadata_block_count += damaged_index_count;
        }
        replay_checkpoint_log();
      });
    });
  }

  // Faulting in the allocator of a large device is a large part of a paged store's start.
  void create_data_area() {
    const Geometry& geometry = *core_->geometry;
    const bool is_concurrent = superblock_.log_split_position.has_value();
    core_->data_area.emplace(core_->device, geometry.first_slot,
                             is_concurrent ? 0 : geometry.slot_count);
    if (is_concurrent) {
      ++pending_load_count_;
      allocator_tasks_ = core_->loop.start_tasks(
          1,
          [&allocator = core_->data_area->get_allocator(), &geometry](size_t /*index*/) {
            allocator = SlotAllocator(geometry.first_slot, geometry.slot_count);
          },
          core_->device.bind_callback([this] { finish_load(); }));
    }
  }

  void replay_checkpoint_log() {
    // A failed replay may have reported the slots of a stale page.
    torn_write_detector_.emplace(*journal_reader_);
    checkpoint_replay_.emplace(
        core_->loop, core_->device, *core_->checkpoint_space, superblock_, rebuilt_pages_,
        core_->state, on_release_, [this](Result<ReplayStarts> replay_starts) {
          checkpoint_replay_.reset();
          if (!replay_starts) {
            rebuild_pages(replay_starts.error());
            return;
          }
          core_->checkpointer.emplace(core_->device, core_->scheduler, *core_->checkpoint_space,
                                      core_->state, superblock_, std::move(*replay_starts));
          if (options_.paged_map) {
            core_->checkpointer->request_log_split();
          }
          record_spare_positions();
          replay_journal();
        });
  }

  // The second replay verifies the whole log again, with the rebuilt pages.
  void rebuild_pages(const Error& replay_error) {
    if (superblock_.log_parity.block == kNoSlot || page_rebuilder_) {
      core_->device.report_failure(replay_error);
      return;
    }
    page_rebuilder_.emplace(
        core_->device, *core_->checkpoint_space, superblock_,
        [this, replay_error](Result<RebuiltPages> pages) {
          if (!pages) {
            check_result<void>(make_error(replay_error.code, "{}; {}", replay_error.message,
                                          pages.error().message));
            return;
          }
          rebuilt_pages_ = std::move(*pages);
          replay_checkpoint_log();
        });
  }

  // A spare of 0.2.0 forgets its damaged position, so an earlier recovery may have found any of its
  // checkpointed entries torn.
  void record_spare_positions() {
    for (const auto& [member_id, replica] : core_->state.get_replicas()) {
      if (replica.get_metadata().is_spare && !replica.get_tail().empty()) {
        checkpointed_spare_positions_[member_id] = replica.get_tail().back().position;
      }
    }
  }

  void replay_journal() {
    for (size_t count = 0; count < kRecordsPerStep; ++count) {
      const auto record = journal_reader_->read_record();
      if (!record) {
        finish_journal_replay();
        return;
      }
      if (!core_->state.replay_changes(record->payload, on_release_) ||
          !inline_replay_.add_record(*record)) {
        check_result<void>(make_error(ErrorCode::kCorruption,
                                      "the journal has a malformed change before position={}",
                                      journal_reader_->get_position()));
        return;
      }
      core_->checkpointer->add_payload(record->payload, journal_reader_->get_position());
    }
    step_timer_.start(0ns, [this] { replay_journal(); });
  }

  void finish_journal_replay() {
    const Result<JournalReader::End> end = journal_reader_->classify_end();
    if (!check_result(end)) {
      return;
    }
    is_journal_damaged_ = *end == JournalReader::End::kDamaged;
    if (is_journal_damaged_ && !check_result(journal_loader_->check_damaged_end())) {
      return;
    }
    journal_end_ = journal_reader_->get_position();
    journal_reader_.reset();
    // Only the final tails are verified. The slots of other replayed entries may have been reused.
    for (auto& [member_id, replica] : core_->state.get_replicas()) {
      for (size_t offset = 0; offset < replica.get_tail().size(); ++offset) {
        if (!replica.get_tail_slots()[offset].empty()) {
          unread_tail_writes_.push_back({&replica, offset});
        }
      }
      for (auto& [key, saved] : replica.get_partial_copies()) {
        unread_copies_.push_back(&saved);
      }
    }
    for (const Slot block : core_->checkpoint_space->list_blocks()) {
      inline_replay_.discard_block(block);
    }
    finish_load();
  }

  void finish_load() {
    if (--pending_load_count_ == 0) {
      confirm_ownership();
    }
  }

  // The earlier steps only read. A file lock does not cover a second path to the same device.
  void confirm_ownership() {
    if (!std::exchange(may_have_other_owner_, false)) {
      acquire_lease();
      return;
    }
    options_.confirm_ownership(superblock_.store_id, core_->state.get_node_metadata(),
                               core_->device.bind_callback([this](const Result<>& ownership) {
                                 if (check_result(ownership)) {
                                   // A claim would end an owner that is still writing.
                                   confirm_unchanged_store([this] { acquire_lease(); });
                                 }
                               }));
  }

  void acquire_lease() {
    core_->device.get_lease().acquire_lease(
        {.store_id = superblock_.store_id,
         .nonce = random_.draw_bits(),
         .is_store_new = superblock_.generation == kInitialGeneration},
        [this](bool has_waited) {
          if (has_waited && options_.confirm_ownership) {
            confirm_unchanged_store([this] { repair_superblocks(); });
          } else {
            repair_superblocks();
          }
        });
  }

  void confirm_unchanged_store(Callback<> on_unchanged) {
    foreign_write_check_.compare_with_device(
        [this, on_unchanged = std::move(on_unchanged)](const Result<>& comparison) mutable {
          if (check_result(comparison)) {
            on_unchanged();
          }
        });
  }

  void repair_superblocks() {
    if (!stale_copy_index_) {
      write_rebuilt_pages();
      return;
    }
    count_rare_path<"store.superblock_repaired">();
    // A power loss could garble the only intact copy if that were written too.
    core_->device.write_blocks(*stale_copy_index_ * kBlocksPerSuperblockCopy,
                               {encode_superblock(superblock_)}, IoClass::kBackground,
                               [this] { write_rebuilt_pages(); });
  }

  // A power loss can garble only the page that was damaged already.
  void write_rebuilt_pages() {
    if (rebuilt_pages_.empty()) {
      write_device_signature(core_->device, [this] { write_inline_data(); });
      return;
    }
    const auto page = rebuilt_pages_.extract(rebuilt_pages_.begin());
    const Slot block = core_->checkpoint_space->locate_pages(page.key(), 1).first_block;
    count_rare_path<"store.checkpoint_page_rebuilt">();
    ++core_->repaired_metadata_block_count;
    spdlog::warn(
        "the checkpoint log is damaged at position={} (device block={}), and is being rewritten "
        "from its parity (store_id={})",
        page.key(), block, superblock_.store_id);
    core_->device.write_blocks(block, {page.mapped()}, IoClass::kBackground,
                               [this] { write_rebuilt_pages(); });
  }

  // It is durable before the checkpoint that releases its records.
  void write_inline_data() {
    std::vector<BlockWrite> writes = inline_replay_.take_writes();
    if (writes.empty()) {
      read_partial_copies();
      return;
    }
    const SlotAllocator& allocator = core_->data_area->get_allocator();
    for (const BlockWrite& write : writes) {
      const auto first_slot = static_cast<Slot>(write.first_block);
      if (!check_slot(allocator.is_free(first_slot) &&
                          allocator.is_free(first_slot + write.block_count - 1),
                      first_slot)) {
        return;
      }
    }
    count_rare_path<"store.inline_data_replayed">();
    core_->device.write_scattered_blocks(std::move(writes), IoClass::kBackground,
                                         [this] { write_inline_data(); });
  }

  void read_partial_copies() {
    if (unread_copies_.empty()) {
      read_tails();
      return;
    }
    change::SavePartialCopy& saved = *unread_copies_.back();
    unread_copies_.pop_back();
    DataArea::VersionList versions;
    for (const Slot slot : saved.slots) {
      if (!check_slot(core_->data_area->get_allocator().is_free(slot), slot)) {
        return;
      }
      versions.push_back(
          {saved.copy.position.index, slot, saved.copy.write.checksums[versions.size()]});
    }
    core_->data_area->read_slots(
        std::move(versions), IoClass::kBackground, [this, &copy = saved.copy](SlotData result) {
          copy.write.data = std::move(result.data);
          for (uint32_t offset = 0; offset < copy.write.blocks.count; ++offset) {
            if (result.is_corrupt[offset]) {
              copy.invalidate_block(offset);
            }
          }
          read_partial_copies();
        });
  }

  void read_tails() {
    for (; tail_read_count_ < kTailReadDepth && !unread_tail_writes_.empty(); ++tail_read_count_) {
      const TailWrite write = unread_tail_writes_.front();
      unread_tail_writes_.pop_front();
      DataArea::VersionList versions = write.replica->list_tail_versions(write.tail_offset);
      for (const StoredVersion& version : versions) {
        if (!check_slot(core_->data_area->get_allocator().is_free(version.slot), version.slot)) {
          return;
        }
      }
      core_->data_area->read_slots(
          std::move(versions), IoClass::kBackground, [this, write](SlotData result) {
            if (result.is_corrupt.none()) {
              write.replica->set_tail_data(write.tail_offset, std::move(result.data));
            } else if (!result.has_read_error &&
                       (superblock_.generation & kParallelWriteGenerationBit) != 0) {
              record_mismatches(write, result);
            }
            --tail_read_count_;
            read_tails();
          });
    }
    if (tail_read_count_ == 0) {
      record_damage();
      claim_slots();
    }
  }

  // Only a record that was written in parallel with its data can precede that data.
  void record_mismatches(TailWrite write, const SlotData& result) {
    const SlotList& slots = write.replica->get_tail_slots()[write.tail_offset];
    for (size_t block = 0; block < slots.size(); ++block) {
      if (result.is_corrupt[block]) {
        torn_write_detector_->record_mismatch(
            write.replica->get_member_id(), write.replica->get_tail()[write.tail_offset].position,
            slots[block], result.data.get_bytes().subspan(block * kBlockSize, kBlockSize));
      }
    }
  }

  bool is_possibly_torn(const ReplicaState& replica, LogPosition position) const {
    const auto spare = checkpointed_spare_positions_.find(replica.get_member_id());
    if ((superblock_.generation & kParallelWriteGenerationBit) != 0 &&
        (torn_write_detector_->may_be_torn(replica.get_member_id(), position) ||
         (spare != checkpointed_spare_positions_.end() && position <= spare->second))) {
      return true;
    }
    // The checkpoint of the last recovery has erased the evidence for the entries that it found.
    const std::optional<RestartRecord>& restart = replica.get_metadata().restart;
    return (superblock_.generation & kTornGenerationBits) != 0 && restart &&
           restart->damaged_position != kUnknownPosition && position <= restart->damaged_position;
  }

  // One frame holds the truncations, the damaged positions and the new generation.
  void record_damage() {
    if (is_journal_damaged_) {
      count_rare_path<"store.damaged_journal_end">();
      spdlog::warn("the journal record at position={} is damaged (store_id={})", journal_end_,
                   superblock_.store_id);
    }
    std::vector<std::byte> payload;
    Encoder encoder(payload);
    size_t unreadable_count = 0;
    for (const auto& [member_id, replica] : core_->state.get_replicas()) {
      const std::deque<LogEntry>& tail = replica.get_tail();
      const auto torn = std::ranges::find_if(tail, [&, id = member_id](const LogEntry& entry) {
        return !entry.is_readable() && torn_write_detector_->is_torn(id, entry.position);
      });
      if (torn != tail.end()) {
        count_rare_path<"store.torn_tail">();
        encoder.encode(Change(change::TruncateLog{member_id, torn->position.index}));
        for (const SlotList& slots :
             replica.get_tail_slots() | std::views::drop(torn - tail.begin())) {
          truncated_slots_.insert(truncated_slots_.end(), slots.begin(), slots.end());
        }
      }
      if (!std::ranges::all_of(tail.begin(), torn, &LogEntry::is_readable)) {
        count_rare_path<"store.unreadable_tail">();
        for (const LogEntry& entry : std::ranges::subrange(tail.begin(), torn)) {
          unreadable_count += entry.is_readable() ? 0 : 1;
          if (!entry.is_readable() && is_possibly_torn(replica, entry.position)) {
            core_->possibly_torn_entries.emplace(member_id, entry.position.index);
          }
        }
      } else if (!is_journal_damaged_) {
        continue;
      }
      ReplicaMetadata metadata = replica.get_metadata();
      RestartRecord& restart = metadata.restart ? *metadata.restart : metadata.restart.emplace();
      restart.damaged_position =
          std::max(restart.damaged_position,
                   is_journal_damaged_ ? kUnknownPosition : std::prev(torn)->position);
      encoder.encode(Change(change::SetMetadata{member_id, std::move(metadata)}));
    }
    STEADYDISK_CHECK(core_->state.replay_changes(payload));
    core_->checkpointer->add_payload(payload, journal_end_);
    const bool are_all_possibly_torn =
        unreadable_count > 0 && unreadable_count == core_->possibly_torn_entries.size();
    // Random, because a lost superblock write would make a counter repeat, and revive the records
    // of the forgotten generation.
    core_->checkpointer->start_generation(
        ((random_.draw_bits() | kRecoveryGenerationBits) & ~kTornGenerationBits) |
        (are_all_possibly_torn ? kTornEntriesGenerationBit : 0));
  }

  void claim_slots() {
    std::vector<const ReplicaState*> replicas;
    for (const auto& [member_id, replica] : core_->state.get_replicas()) {
      replicas.push_back(&replica);
    }
    SlotAllocator& allocator = core_->data_area->get_allocator();
    invalid_slot_ = allocator.claim_slots_concurrently(truncated_slots_).value_or(kNoSlot);
    if (!check_result(check_page_directory())) {
      return;
    }
    std::vector<const PagedMap*> maps;
    for (const auto& [map_id, map] : core_->state.get_pages().get_maps()) {
      maps.push_back(&map);
    }
    if (superblock_.log_split_position) {
      core_->page_area.emplace(core_->device, superblock_);
    }
    const SlotBitmap& paged_slots = core_->state.get_pages().get_slots();
    const auto claim_part = [this, replicas, maps, &paged_slots, &allocator](size_t index) {
      const auto record_conflict = [this](std::optional<Slot> slot) {
        if (slot) {
          invalid_slot_ = *slot;
        }
      };
      if (index < replicas.size()) {
        replicas[index]->visit_slots([&](std::span<const Slot> slots) {
          record_conflict(allocator.claim_slots_concurrently(slots));
        });
      } else if (index -= replicas.size(); index >= maps.size()) {
        index -= maps.size();
        record_conflict(allocator.claim_bitmap_concurrently(index * SlotBitmap::kSlotsPerChunk,
                                                            paged_slots.get_chunk_words(index)));
      } else if (!core_->page_area->claim_blocks_concurrently(*maps[index])) {
        has_invalid_page_ = true;
      }
    };
    claim_tasks_ =
        core_->loop.start_tasks(replicas.size() + maps.size() + paged_slots.get_chunk_end(),
                                claim_part, [this] { finish_claims(); });
  }

  Result<> check_page_directory() const {
    const PageDirectory& pages = core_->state.get_pages();
    const auto has_no_replica = [&](const auto& entry) {
      const PagedMapLabel& label = entry.second.get_label();
      return !label.is_deleted && !core_->state.get_replicas().contains(label.member_id);
    };
    if (pages.get_slots().get_slot_count() < pages.get_usage().slot_count ||
        pages.get_slots().contains(kNoSlot) ||
        std::ranges::any_of(pages.get_maps(), has_no_replica) ||
        (pages.get_image_bytes() > 0 && !superblock_.log_split_position)) {
      return make_error(
          ErrorCode::kCorruption,
          "the directory of the map pages is inconsistent: page_count={} slot_count={} "
          "bitmap_slot_count={}",
          pages.get_usage().page_count, pages.get_usage().slot_count,
          pages.get_slots().get_slot_count());
    }
    return {};
  }

  void finish_claims() {
    if (has_invalid_page_) {
      check_result<void>(make_error(ErrorCode::kCorruption,
                                    "a block of a map page is out of range or has two owners"));
      return;
    }
    invalid_slot_ = core_->checkpoint_space->claim_blocks().value_or(invalid_slot_);
    if (check_slot(invalid_slot_ == kNoSlot, invalid_slot_)) {
      index_free_slots();
    }
  }

  void index_free_slots() {
    SlotAllocator& allocator = core_->data_area->get_allocator();
    core_->checkpointer->set_checkpoint_handler([this] { write_checkpoints(); });
    if (!core_->page_area) {
      allocator.finish_concurrent_claims();
      write_checkpoints();
      return;
    }
    const auto index_part = [this, &allocator](size_t index) {
      index > 0 ? allocator.index_part_concurrently(index - 1)
                : core_->page_area->finish_concurrent_claims();
    };
    index_tasks_ =
        core_->loop.start_tasks(1 + allocator.get_part_count(), index_part, [this, &allocator] {
          allocator.finish_concurrent_indexing();
          write_checkpoints();
        });
  }

  void write_checkpoints() {
    if (core_->checkpointer->get_superblock().generation == superblock_.generation) {
      core_->checkpointer->set_journal_progress(journal_end_, true);
      return;
    }
    core_->data_area->free_slots(std::move(truncated_slots_));
    reset_ring();
  }

  // The checkpoint has released every record. Its generation accepts a partly reset ring.
  void reset_ring() {
    const uint64_t generation =
        core_->checkpointer->get_superblock().generation & ~kInheritedRingGenerationBit;
    reset_journal(core_->device, core_->geometry->journal, {superblock_.store_id, generation},
                  [this, generation] {
                    core_->checkpointer->replace_generation(generation, [this] { start_store(); });
                  });
  }

  void start_store() {
    core_->device.set_read_retry_count(0);  // A running node asks another member instead.
    finish(std::make_unique<DeviceBlockStore>(std::move(core_), std::move(options_.on_failure)));
  }

  // A store that another process writes during the reads looks corrupt, which invites an erasure.
  void handle_failure(const Error& error) {
    if (error.code != ErrorCode::kCorruption || !may_have_other_owner_) {
      finish(tl::unexpected(error));
      return;
    }
    step_timer_.cancel();
    checkpoint_replay_.reset();
    foreign_write_check_.compare_with_device([this, error](const Result<>& comparison) {
      finish(tl::unexpected(comparison ? error : comparison.error()));
    });
  }

  void finish(Result<std::unique_ptr<BlockStore>> result) {
    step_timer_.cancel();
    auto on_done = std::move(on_done_);  // It may destroy this object.
    on_done(std::move(result));
  }

  // Ends the recovery if `result` is an error.
  template <typename T>
  bool check_result(const Result<T>& result) {
    if (!result) {
      core_->device.report_failure(result.error());
    }
    return result.has_value();
  }

  bool check_slot(bool is_valid, Slot slot) {
    return is_valid ||
           check_result<void>(make_error(ErrorCode::kCorruption,
                                         "slot={} is out of range or has two owners", slot));
  }

  std::unique_ptr<StoreCore> core_;
  StoreOptions options_;
  Callback<Result<std::unique_ptr<BlockStore>>> on_done_;
  Random& random_;
  Timer step_timer_;
  Superblock superblock_;
  std::optional<uint64_t> stale_copy_index_;
  ForeignWriteCheck foreign_write_check_;
  bool may_have_other_owner_ = false;  // From the journal's read until confirm_ownership().

  std::optional<TornWriteDetector> torn_write_detector_;
  const std::function<void(Slot, Checksum)> on_release_ = [this](Slot slot, Checksum checksum) {
    torn_write_detector_->record_released_slot(slot, checksum);
  };
  std::optional<CheckpointReplay> checkpoint_replay_;
  std::optional<PageRebuilder> page_rebuilder_;
  RebuiltPages rebuilt_pages_;                                    // Until they are written.
  std::map<MemberId, LogPosition> checkpointed_spare_positions_;  // Of each spare's last entry.

  std::optional<JournalLoader> journal_loader_;
  std::optional<JournalReader> journal_reader_;
  InlineReplay inline_replay_;
  uint64_t journal_end_ = 0;
  bool is_journal_damaged_ = false;

  std::vector<change::SavePartialCopy*> unread_copies_;
  std::deque<TailWrite> unread_tail_writes_;
  size_t tail_read_count_ = 0;

  // Of the torn entries. A repeated recovery reads them again, so the log may not overflow there.
  std::vector<Slot> truncated_slots_;
  std::atomic<Slot> invalid_slot_ = kNoSlot;
  std::atomic<bool> has_invalid_page_ = false;
  size_t pending_load_count_ = 1;  // The replay, and perhaps the allocator.
  std::shared_ptr<void> allocator_tasks_;
  std::shared_ptr<void> claim_tasks_;
  std::shared_ptr<void> index_tasks_;
};

}  // namespace

std::shared_ptr<void> open_block_store(Runtime runtime, Device& device,
                                       BackgroundScheduler& scheduler, StoreOptions options,
                                       Callback<Result<std::unique_ptr<BlockStore>>> on_done) {
  return std::make_shared<Recovery>(runtime, device, scheduler, std::move(options),
                                    std::move(on_done));
}

}  // namespace steadydisk
