#pragma once

#include "store/persistence/checkpoint_format.h"
#include "store/persistence/journal.h"

namespace steadydisk {

// Verifies the superblocks, the whole journal ring, the checkpoint log and its parity, which
// otherwise only a restart reads. The state in memory is intact, so it repairs damage by writing
// padding records until the journal has overwritten it or a new checkpoint has made it obsolete. In
// the same way it moves an overflowed checkpoint log back into its ring, once the state fits that.
class MetadataScrubber {
 public:
  MetadataScrubber(EventLoop& loop, StoreDevice& device, BackgroundScheduler& scheduler,
                   Journal& journal, Checkpointer& checkpointer);

  // Does nothing while a scrub is in progress.
  void start_scrub();
  uint64_t get_damaged_block_count() const { return damaged_block_count_; }

 private:
  enum class Area : uint8_t { kNone, kSuperblocks, kLogParity, kJournal, kCheckpointLog };
  // Receives at most one step of blocks. They are zero, and so invalid, if the read failed.
  using ReadHandler = Callback<std::span<const std::byte>>;

  void start_area(Area area, uint64_t position);
  void schedule_scrub_step();
  void read_blocks(uint64_t first_block, uint64_t count, ReadHandler on_done);
  void verify_superblock();
  void verify_log_parity();
  void verify_journal_blocks();
  void verify_log_pages();
  void report_damage(std::string_view area_name, uint64_t position);
  void check_overflow();
  void start_repair();
  void schedule_repair_step();

  StoreDevice& device_;
  BackgroundScheduler& scheduler_;
  Journal& journal_;
  Checkpointer& checkpointer_;
  const Geometry geometry_;

  Area area_ = Area::kNone;
  uint64_t position_ = 0;  // A superblock copy, a block of the ring, or a position in the log.
  std::unique_ptr<BackgroundScheduler::Permit> permit_;
  Superblock log_superblock_;  // Bounds the pages that this scrub verifies.
  PageChain page_chain_;
  uint64_t damaged_block_count_ = 0;

  // The repair continues until the store has reached all three.
  uint64_t min_journal_end_ = 0;
  uint64_t min_journal_start_ = 0;
  uint64_t min_log_start_ = 0;
  bool is_repairing_ = false;
  Timer overflow_timer_;  // Pending while the checkpoint log has overflow pages.
};

}  // namespace steadydisk
