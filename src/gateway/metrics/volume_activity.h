#pragma once

#include <absl/container/flat_hash_map.h>

#include <string>
#include <string_view>
#include <vector>

#include "base/time.h"
#include "control/admin.pb.h"

namespace steadydisk {

// Each volume's requests in the last whole second, for `steadydisk top`. It needs no timer, and an
// idle volume has no entry.
class VolumeActivityTable {
 public:
  void record_read(std::string_view volume_name, Instant end_time, Duration latency) {
    find_activity(volume_name, end_time).reads.add_request(latency);
  }
  void record_write(std::string_view volume_name, Instant end_time, Duration latency) {
    find_activity(volume_name, end_time).writes.add_request(latency);
  }

  // Adds only the busiest and the slowest volumes, which bounds the size of a heartbeat.
  void fill_statistics(Instant now, proto::GatewayStatistics& statistics) const;

 private:
  struct Requests {
    uint64_t count = 0;
    Duration sum{};
    Duration maximum{};

    void add_request(Duration latency) {
      ++count;
      sum += latency;
      maximum = std::max(maximum, latency);
    }
  };
  struct Activity {
    Requests reads;
    Requests writes;
  };
  using Window = absl::flat_hash_map<std::string, Activity>;

  Activity& find_activity(std::string_view volume_name, Instant now);

  int64_t current_second_ = 0;
  Window current_;
  Window previous_;  // Of the second before.
};

}  // namespace steadydisk
