#pragma once

#include <optional>
#include <vector>

#include "io/runtime.h"
#include "store/persistence/journal_loader.h"

namespace steadydisk {

// The error of a store whose device another process writes.
Error make_foreign_write_error(uint64_t store_id);

// Finds out whether another process has changed the superblock or the journal since a recovery read
// them. Every durable change of a store changes one of the two.
class ForeignWriteCheck {
 public:
  ForeignWriteCheck(Runtime runtime, Device& device, BackgroundScheduler& scheduler);

  void record_superblock(const Superblock& superblock) { superblock_ = superblock; }
  void record_journal(const Buffer& journal);
  // A block that either read could not read counts as unchanged.
  void compare_with_device(Callback<Result<>> on_done);

 private:
  void compare_journal(const Buffer& journal);
  void finish_check(bool has_changed);

  StoreDevice device_;  // The recovery's own stops reading at its first error.
  Random& random_;
  Superblock superblock_;
  std::vector<uint64_t> block_hashes_;
  std::optional<JournalLoader> journal_loader_;
  Callback<Result<>> on_done_;
  Timer finish_timer_;
};

}  // namespace steadydisk
