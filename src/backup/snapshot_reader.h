#pragma once

#include <memory>
#include <string>

#include "backup/change_walk.h"
#include "backup/stream_format.h"

namespace steadydisk::backup {

// Reads the difference between a snapshot and an older one. Both are protected from deletion while
// the reader exists. All methods block, and so does the destructor.
class SnapshotReader {
 public:
  // An empty `base_snapshot` stands for the empty volume.
  static Result<std::unique_ptr<SnapshotReader>> open_snapshot(const Environment& environment,
                                                               const std::string& volume,
                                                               const std::string& snapshot,
                                                               const std::string& base_snapshot);
  ~SnapshotReader();

  const StreamHeader& get_header() const { return header_; }
  const DirectClient& get_client() const { return client_; }
  // Visits maximal ranges. Without a base it omits the holes.
  Result<> list_ranges(RangeVisitor visitor);
  // Visits the stream's records from the volume's byte `offset` on.
  Result<> read_records(uint64_t offset, RecordVisitor visitor);
  // Writes what the writer's stream still lacks, its header and its end included.
  Result<> write_stream(StreamWriter& writer);

 private:
  explicit SnapshotReader(const Environment& environment) : client_(environment) {}

  Result<> visit_ranges(uint64_t offset, RangeVisitor visitor);

  DirectClient client_;
  proto::AdminRequest access_request_;  // Empty until the manager has granted it.
  StreamHeader header_;
  std::unique_ptr<Volume> snapshot_;
  std::unique_ptr<Volume> base_;  // Null for a full stream.
};

}  // namespace steadydisk::backup
