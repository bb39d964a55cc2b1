#pragma once

#include <deque>
#include <vector>

#include "base/random.h"
#include "bench/load/traffic.h"

namespace steadydisk::bench {

// One thread's part of a DatabaseTraffic.
class DatabaseSource : public TrafficSource {
 public:
  DatabaseSource(const DatabaseTraffic& traffic, const std::vector<Disk*>& disks, uint64_t seed);

  Instant submit_due_requests(Instant now) override;
  bool is_idle() const override;
  void handle_completion(const Request& request, Instant now) override;

 private:
  struct Database {
    Disk* disk;
    uint64_t log_bytes;  // The log is at offset 0, and the checkpoints write the rest.
    Instant next_log_time;
    Instant next_checkpoint_time;
    std::deque<Request> log_writes;  // The first is in flight.
    uint64_t log_offset = 0;
    uint64_t unsent_checkpoint_bytes = 0;
    uint32_t checkpoint_write_count = 0;  // In flight.
    Instant checkpoint_end_time;
  };

  uint32_t draw_size(uint32_t minimum_bytes, uint32_t maximum_bytes);
  Duration draw_log_interval();
  void submit_log_write(uint32_t index, Instant now);
  void submit_checkpoint_writes(uint32_t index, Instant now);
  void submit_write(uint32_t index, uint64_t offset, uint32_t size_bytes, Instant now);

  DatabaseTraffic traffic_;
  Random random_;
  std::vector<Database> databases_;
};

}  // namespace steadydisk::bench
