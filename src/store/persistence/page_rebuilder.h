#pragma once

#include <map>

#include "store/persistence/checkpoint_format.h"
#include "store/persistence/checkpoint_space.h"
#include "store/persistence/log_parity.h"

namespace steadydisk {

// The correct contents of damaged pages of the checkpoint log, by position.
using RebuiltPages = std::map<uint64_t, Buffer>;

// Finds the damaged pages of a checkpoint log, and computes them from its parity. It only reads.
//
// The superblock has the hash of the last page, and each page that of its predecessor. So a
// backward scan identifies the last wrong page, even one that is intact but stale. The *gap* is the
// LogParity::kBlockCount positions that end with it. The parity and all other pages give the gap's
// pages, which must have the hashes that the chain requires.
class PageRebuilder {
 public:
  // `superblock` names a parity. The result is not empty. `on_done` may destroy this object.
  PageRebuilder(StoreDevice& device, const CheckpointSpace& space, const Superblock& superblock,
                Callback<Result<RebuiltPages>> on_done);

 private:
  void start_window();
  void read_next_pages();
  void scan_window();
  Result<RebuiltPages> rebuild_gap() const;
  void finish_rebuild(Result<RebuiltPages> result);

  StoreDevice& device_;
  const CheckpointSpace& space_;
  const Superblock superblock_;
  Callback<Result<RebuiltPages>> on_done_;

  Buffer window_;  // An unreadable page is zero.
  uint64_t window_start_;
  uint64_t read_position_ = 0;
  uint64_t failed_read_end_ = 0;  // The pages before it are read one at a time.
  uint64_t unreadable_page_count_ = 0;

  LogParity parity_;        // Of the pages that the scan has not accepted.
  uint64_t expected_hash_;  // Of the next page of the scan, and finally of the gap's last page.
  std::map<uint64_t, Buffer> gap_pages_;  // As read, by position.
  Lifetime lifetime_;
};

}  // namespace steadydisk
