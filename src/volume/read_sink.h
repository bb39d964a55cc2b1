#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <span>

#include "base/check.h"
#include "base/interval_set.h"

namespace steadydisk {

// The client's memory for one read. The thread that has received a part may copy it there, which
// saves a copy between two cores. The read's result then has an empty buffer for that part.
// Offsets are relative to the read.
class ReadSink {
 public:
  virtual ~ReadSink() = default;

  // Any thread may call it, also after the handle has closed or its export has ended. The sink must
  // then refuse, unless its memory is still reserved for this read.
  virtual bool try_write(uint64_t offset, std::span<const std::byte> bytes) const = 0;

  // These two are for the thread of the handle.
  void add_written_part(Interval part) { written_parts_.push_back(part); }
  uint64_t get_written_size(uint64_t offset) const {
    const auto part = std::ranges::find(written_parts_, offset, &Interval::begin);
    STEADYDISK_CHECK(part != written_parts_.end(), "offset={}", offset);
    return part->end - part->begin;
  }

 private:
  absl::InlinedVector<Interval, 1> written_parts_;
};

}  // namespace steadydisk
