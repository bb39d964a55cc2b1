#pragma once

#include "store/persistence/superblock.h"

namespace steadydisk {

// Reads the whole journal ring. A block that the device cannot read becomes zeros, which the
// JournalReader treats as damage. `device` fails if many consecutive blocks are unreadable.
class JournalLoader {
 public:
  JournalLoader(StoreDevice& device, const BlockRing& ring, Callback<Buffer> on_done);

  // Call if the journal ends in a damaged record. Fails if several blocks were unreadable: they may
  // hold that record and also the later ones that would prove it durable.
  Result<> check_damaged_end() const;

 private:
  void read_next_blocks();
  void finish_read(uint64_t block_count, const Result<>& result);

  StoreDevice& device_;
  const BlockRing ring_;
  Callback<Buffer> on_done_;
  Buffer journal_;
  uint64_t position_ = 0;
  uint64_t failed_read_end_ = 0;  // The blocks below it are read one at a time.
  size_t unreadable_block_count_ = 0;
  size_t consecutive_unreadable_count_ = 0;
  Error last_error_;
};

}  // namespace steadydisk
