#pragma once

#include <list>
#include <memory>
#include <vector>

#include "gateway/group/group_read.h"
#include "volume/volume.h"

namespace steadydisk {

// Asks the groups of one stripe for their changed blocks, and merges the answers. The result ends
// where the shortest answer does.
class ChangeRequest {
 public:
  struct Query {
    Interval bytes;  // Of the volume. Only the part in its first stripe is examined.
    ReadRequest::Kind kind = ReadRequest::Kind::kChanges;
    SnapshotEpoch snapshot_epoch = 0;  // Zero for the volume itself.
    SnapshotEpoch base_epoch = 0;
    // The groups after these were added by a resize, and do not have the base snapshot.
    uint32_t base_group_count = 0;
  };

  // `on_done` never runs inside the constructor, and must destroy the request.
  ChangeRequest(const std::vector<std::unique_ptr<GroupClient>>& groups, const Query& query,
                Callback<Result<Volume::Changes>> on_done);

 private:
  struct GroupAnswer {
    uint32_t group_index = 0;
    BlockRange blocks;
    std::optional<GroupRead> read;
    BlockChanges changes;
  };

  void handle_reply(GroupAnswer& answer, Result<ReadReply> reply);
  IntervalSet merge_answers(IntervalSet BlockChanges::*blocks) const;

  Interval bytes_;
  Callback<Result<Volume::Changes>> on_done_;
  std::list<GroupAnswer> answers_;
};

}  // namespace steadydisk
