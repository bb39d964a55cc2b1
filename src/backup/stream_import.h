#pragma once

#include <cstdio>
#include <functional>
#include <string>

#include "backup/direct_client.h"
#include "backup/stream_format.h"

namespace steadydisk::backup {

// All of these block.

// Reads `file` to its end.
Result<StreamSummary> verify_stream(std::FILE* file,
                                    const Environment::ProgressHandler& on_progress);

// Applies the stream to the detached `volume`, which a full stream creates, and then takes the
// stream's snapshot. A seekable `file` is verified first. If another turns out to be damaged, what
// this call began is undone. After any other failure, calling it again resumes the import.
Result<StreamSummary> import_stream(const Environment& environment, std::FILE* file,
                                    const std::string& volume);

struct ImportTarget {
  std::string volume;
  std::string consistency_group;  // Of a volume that the import creates.
  bool discards_changes = false;  // Restores the base of a modified volume, instead of failing.
  uint64_t data_bytes = 0;        // That the records have, if it is known.
  // The same within each of ascending ranges. With `discards_changes`, the space estimate needs it.
  std::function<Result<uint64_t>(Interval bytes)> count_range_bytes;
  std::string newest_snapshot;  // For that estimate. Empty if the volume has none.
};

// Calls its argument with each record, up to the first error. Any other error is the source's.
using RecordSource = absl::FunctionRef<Result<>(RecordVisitor)>;

// Imports as import_stream() does from a pipe. Returns the offset at which it has resumed.
Result<uint64_t> import_records(const Environment& environment, const StreamHeader& header,
                                RecordSource source, const ImportTarget& target);

// Ends an unfinished import, and gives the volume the contents that it had before, or deletes it
// if a job's import has created it.
Result<> abort_import(const Environment& environment, const std::string& volume);
// Ends an unfinished import, and leaves what it has written. This needs no free space.
Result<> abandon_import(const Environment& environment, const std::string& volume);

}  // namespace steadydisk::backup
