#pragma once

#include <cstdint>
#include <limits>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "group/space_level.h"
#include "io/device.h"
#include "io/runtime.h"
#include "sched/background_scheduler.h"
#include "store/memory_budget.h"
#include "store/paging/paged_map_options.h"
#include "store/stored_replica.h"

namespace steadydisk {

// All zero in a store without map pages.
struct PagingStatistics {
  uint64_t page_count = 0;
  uint64_t page_bytes = 0;
  uint64_t cache_bytes = 0;
  uint64_t buffered_version_count = 0;  // With data, and not in a page.
  uint64_t load_count = 0;
  uint64_t flush_count = 0;
  uint64_t damaged_page_count = 0;  // Those whose last read has failed.
  bool is_scanning = false;         // After a start, or the deletion of a snapshot.
  bool has_background_work = false;
};

struct StoreStatistics {
  uint64_t capacity_bytes = 0;     // All data slots.
  uint64_t write_limit_bytes = 0;  // The used_bytes at which SpaceLevel::kFull begins.
  uint64_t reserve_bytes = 0;  // The part of capacity_bytes that is free at SpaceLevel::kCritical.
  uint64_t used_bytes = 0;
  uint64_t retained_bytes = 0;         // The part of used_bytes that is not a newest version.
  uint64_t reclaim_backlog_bytes = 0;  // An estimate of what deletions have yet to free.
  // SpaceLevel::kFull also begins above each of these two limits.
  uint64_t metadata_bytes = 0;
  uint64_t metadata_limit_bytes = 0;
  uint64_t memory_bytes = 0;  // Of the replicas and their block maps.
  uint64_t memory_limit_bytes = 0;
  uint64_t memory_budget_bytes = 0;  // Of the whole process.
  uint64_t replica_count = 0;
  uint64_t device_read_bytes = 0;
  uint64_t device_written_bytes = 0;
  uint64_t checkpoint_count = 0;
  uint64_t damaged_metadata_block_count = 0;  // Found by the recovery or by scrub_metadata().
  uint64_t metadata_capacity_bytes = 0;
  uint64_t history_bytes = 0;  // The part of metadata_bytes that get_max_history_bytes() bounds.
  bool is_device_unreadable = false;  // See probe_device().
  uint32_t write_stall_seconds = 0;   // Likewise.
  PagingStatistics paging;
};

// True once less than 30% of the rest that find_revert_limit() leaves is free. No revert's budget
// then applies, so other volumes keep that part.
inline bool must_stop_reverts(const StoreStatistics& statistics) {
  return find_revert_limit(statistics.capacity_bytes,
                           {statistics.used_bytes, statistics.write_limit_bytes},
                           {statistics.metadata_bytes, statistics.metadata_limit_bytes},
                           {statistics.memory_bytes, statistics.memory_limit_bytes},
                           /*margin_percent=*/30) != SpaceResource::kUnknown;
}

// All replicas on one device. Call it on the device's event loop. Destroying it is a crash.
class BlockStore {
 public:
  virtual ~BlockStore() = default;

  // Random and nonzero, chosen when the device was formatted.
  virtual uint64_t get_store_id() const = 0;
  // The sequence number of the last durable journal write. Recovery never yields a lower one
  // unless the device has lost durable writes.
  virtual uint64_t get_journal_sequence() const = 0;

  // True if the recovery found that member's tail entry at `index` unreadable, and a release up to
  // 0.2.0 may have left it torn.
  virtual bool may_be_torn(MemberId member_id, LogIndex index) const = 0;

  // Up to 1 MiB of the node's own state, which the store does not interpret.
  virtual const std::string& get_node_metadata() const = 0;
  virtual void set_node_metadata(std::string metadata) = 0;

  // Ascending by member id. A pointer is valid until its replica is deleted.
  virtual std::vector<StoredReplica*> list_replicas() = 0;
  // `member_id` must not exist. One group can have several replicas here. Fails with kNoSpace if
  // the metadata area cannot hold another.
  virtual Result<StoredReplica*> create_replica(GroupId group_id, MemberId member_id,
                                                GroupState state) = 0;
  // The slots are freed in background steps.
  virtual void delete_replica(MemberId member_id) = 0;

  // Calls `on_durable` once every earlier change, with its data, is durable, except that it need
  // not wait for apply_next_entry() calls that no other change has followed. Callbacks run in call
  // order, never inside this call, and never after a failure.
  virtual void sync(Callback<> on_durable) = 0;

  // Verifies the superblocks, the journal and the checkpoint log in background steps, and rewrites
  // what is damaged. Does nothing while that is in progress.
  virtual void scrub_metadata() = 0;
  // Call once a second, to learn whether the device's reads and writes work. The store fails with
  // kAlreadyExists if another process has opened or formatted the device.
  virtual void probe_device() = 0;

  // The bytes of changes that are not yet durable, which callers use for backpressure.
  virtual size_t get_pending_bytes() const = 0;
  // What a foreground operation would wait now: the largest of the recent typical latency, the age
  // of the oldest foreground operation in flight, and the time for which the journal has been full.
  virtual Duration get_device_delay() const = 0;
  // For the only store of a process. Until the next call, its block maps are also charged for the
  // unused parts of their pool's spans, and for what the rest of the process uses beyond its share.
  virtual void record_resident_bytes(uint64_t resident_bytes) = 0;
  virtual SpaceLevel get_space_level() const = 0;
  virtual SpaceResource get_scarcest_resource() const = 0;
  // As in space_level.h.
  virtual SpaceResource find_revert_limit() const = 0;
  virtual StoreStatistics get_statistics() const = 0;

  // Slow, for tests. Checks that every slot is free, owned exactly once or about to be freed, and
  // that a replica holds no unneeded version unless its reclamation is pending.
  virtual Result<> check_consistency() const = 0;
};

struct StoreOptions {
  // Called once, after a write or flush has failed. The store then starts no more device
  // operations and runs no more callbacks, but its methods stay safe to call.
  Callback<const Error&> on_failure;
  // Applied to a device whose superblock area is all zero. Any other unrecognized device is
  // refused.
  bool format_if_blank = true;
  // A store whose maps exceed their share opens, so that space can be freed, and admits no write.
  MemoryOptions memory;
  // From cluster version 6, converts the store to the paged block map. That bounds the maps'
  // memory, and makes a start independent of their size. It is off, and no daemon may set it,
  // because the members do not yet call pin_map() or repair a damaged page, and no conversion can
  // be undone. Turn it on once the list in journal/paged-block-map.md is empty. Without it, a
  // converted store is refused.
  std::optional<PagedMapOptions> paged_map;
  // Called once recovery has read the store, and before it writes anything. Recovery fails with the
  // error passed to `on_done`, or with kAlreadyExists if the device has changed meanwhile. If it is
  // null, the caller must own the device.
  Callback<uint64_t /*store_id*/, const std::string& /*node_metadata*/,
           Callback<Result<>> /*on_done*/>
      confirm_ownership;
};

// Stands for any position when the damaged record could not be read at all.
inline constexpr LogPosition kUnknownPosition{std::numeric_limits<Term>::max(),
                                              std::numeric_limits<LogIndex>::max()};

// Recovers the store, and verifies the data of every log tail. `runtime`, `device` and `scheduler`
// must outlive it. Destroying the returned handle before `on_done` cancels the operation.
//
// A tail entry that is proved to be torn is removed with its successors. Any other damage may hide
// an acknowledged entry, so recovery durably raises `restart->damaged_position` in the metadata of
// each affected replica, creating `restart` with a zero mark if there is none:
//  - A tail entry with unreadable data stays, without its data. The position is the tail's last.
//  - If the journal ends in a damaged record, the position is kUnknownPosition, for all replicas.
// Damage to metadata that later records prove to have been durable fails with kCorruption, unless
// parity or a copy replaces it.
[[nodiscard]] std::shared_ptr<void> open_block_store(
    Runtime runtime, Device& device, BackgroundScheduler& scheduler, StoreOptions options,
    Callback<Result<std::unique_ptr<BlockStore>>> on_done);

}  // namespace steadydisk
