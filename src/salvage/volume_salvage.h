#pragma once

#include <string>
#include <vector>

#include "base/interval_set.h"
#include "control/admin.pb.h"
#include "encryption/block_cipher.h"
#include "io/runtime.h"
#include "uring/uring_event_loop.h"

namespace steadydisk {

struct SalvageReport {
  // A group in which two members are silent or may have lost entries. They may have been the only
  // holders of an acknowledged write.
  struct InexactGroup {
    uint64_t group_id = 0;
    uint64_t first_offset = 0;  // Of its first stripe unit.
    uint64_t end_offset = 0;    // Of its last one.
    // Of the units of its first extent. They repeat every kExtentRowSize.
    std::vector<uint64_t> unit_offsets;
    uint64_t size_bytes = 0;
    std::string source_node;  // Empty if no member answered.
    std::vector<std::string> silent_nodes;
    std::vector<std::string> damaged_nodes;  // Rolled back, or with an unreadable log tail.
  };

  uint32_t stripe_size_bytes = 0;
  std::vector<InexactGroup> inexact_groups;
  IntervalSet damaged_bytes;  // These have an old version, or zeros.
  std::string inexact_cause;  // Of the whole volume. See VolumeLocation.

  bool is_exact() const {
    return inexact_groups.empty() && damaged_bytes.empty() && inexact_cause.empty();
  }
};

// Copies a volume into the new, sparse file `path` from whichever members answer. It needs no
// quorum, and changes nothing in the cluster. After a failure `path` does not exist. Blocks.
// `cipher` is null unless the volume is encrypted. The file is plaintext.
Result<SalvageReport> salvage_volume(UringEventLoop& loop, Runtime runtime,
                                     const proto::VolumeLocation& location,
                                     const BlockCipher* cipher, const std::string& path,
                                     Callback<uint64_t> on_progress);

}  // namespace steadydisk
