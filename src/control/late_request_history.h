#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/time.h"
#include "control/admin.pb.h"

namespace steadydisk {

// The recent late writes of one volume. Its gateway and the leading manager each keep one, so it
// survives the restart of either. A later incident does not erase an earlier one: half of the
// records are the newest, and the others are the slowest within kRetention.
class LateRequestHistory {
 public:
  static constexpr size_t kMaxRecordCount = 32;
  static constexpr Duration kRetention = 72h;

  // Ignores a record that it already holds.
  void add_record(const proto::LateWrite& write);
  // Oldest first.
  std::vector<proto::LateWrite> list_records() const;
  // Appends the records that no earlier call has appended.
  void report_records(google::protobuf::RepeatedPtrField<proto::LateWrite>& writes);
  void mark_all_unreported();

 private:
  struct Record {
    int64_t start_unix_us;
    uint64_t latency_us;
    std::string encoding;  // A third of the size of the message object.
    bool is_reported = false;
  };

  std::vector<Record> records_;  // Ascending by start_unix_us.
};

}  // namespace steadydisk
