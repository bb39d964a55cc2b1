#pragma once

#include <cstdint>

#include "group/log_entry.h"

namespace steadydisk {

// A write that a restart has suspended on one member, its holder. A block of its data is intact if
// it matches its checksum.
struct PartialCopy {
  LogPosition position;
  MemberId holder_id = 0;
  bool is_from_spare = false;
  LogPosition hedged_position;  // Of a voter, at its restart.
  // Only on the holder: another member may undo the write without the holder's denial.
  bool may_be_undone = false;
  Mutation write;

  STEADYDISK_FIELDS(position, holder_id, is_from_spare, hedged_position, may_be_undone, write)

  // Overwrites block `offset` of the data so that it fails its checksum.
  void invalidate_block(uint32_t offset);
  // One bit for each block.
  uint32_t compute_intact_mask() const;
};

}  // namespace steadydisk
