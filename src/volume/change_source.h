#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/callback.h"
#include "base/interval_set.h"
#include "base/result.h"

namespace steadydisk {

// The differences between an export and its older snapshots. Queries are background work, and
// follow the rules of BlockDevice for ranges, errors and callbacks.
class ChangeSource {
 public:
  struct Changes {
    uint64_t end_offset = 0;    // The answer covers the request only up to here, and is not empty.
    IntervalSet changed_bytes;  // Written or trimmed since the base, whatever their contents.
    IntervalSet data_bytes;     // The changed bytes that are not holes.
  };

  virtual ~ChangeSource() = default;

  // The snapshots that query_changes() accepts: the exported ones that are older than this one.
  virtual std::vector<std::string> list_base_names() const = 0;
  // Protects a base from deletion while the handle exists. If it is deleted by force, its name does
  // not come to mean a later snapshot.
  virtual void hold_base(const std::string& base_name) = 0;
  // An empty `base_name` stands for the empty volume. Fails with kNotFound if the base is not in
  // list_base_names().
  virtual void query_changes(const std::string& base_name, uint64_t offset, uint64_t size,
                             Callback<Result<Changes>> on_done) = 0;
  // The versions that neither another snapshot nor the volume shares. Fails with kInvalidArgument
  // unless the export is a snapshot.
  virtual void query_exclusive_versions(uint64_t offset, uint64_t size,
                                        Callback<Result<Changes>> on_done) = 0;
};

}  // namespace steadydisk
