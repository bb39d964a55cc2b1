#include "bench/load/discard_source.h"

#include <algorithm>

#include "base/random.h"

namespace steadydisk::bench {
namespace {

constexpr uint64_t kWriteBytes = 1 << 20;

class DiscardSource final : public TrafficSource {
 public:
  DiscardSource(const DiscardTraffic& traffic, const std::vector<Disk*>& disks, DiskRange range,
                uint64_t seed)
      : traffic_(traffic), period_(traffic.interval * range.count), random_(seed) {
    for (Disk* disk : disks) {
      Cycle& cycle = cycles_.emplace_back(Cycle{
          .disk = disk,
          .interval_start = get_time() + traffic.interval * (disk->get_index() - range.first_index),
          .write_offset = disk->get_size_bytes()});
      draw_discard_time(cycle);
    }
  }

  Instant submit_due_requests(Instant now) override {
    Instant due_time = now + period_;
    for (Cycle& cycle : cycles_) {
      due_time = std::min(due_time, advance_cycle(cycle, now));
    }
    return due_time;
  }
  bool is_idle() const override {
    return std::ranges::all_of(cycles_, [](const Cycle& cycle) { return !cycle.pending_count; });
  }
  void handle_completion(const Request& request, Instant now) override {
    Cycle& cycle = cycles_[request.owner_tag];
    --cycle.pending_count;
    if (request.operation == Operation::kDiscard) {
      cycle.write_offset = 0;
      cycle.write_time = now;
    }
  }

 private:
  struct Cycle {
    Disk* disk;
    Instant interval_start;  // Of the interval that contains `discard_time`.
    Instant discard_time;
    Instant write_time;
    uint64_t write_offset;
    uint32_t pending_count = 0;
  };

  void draw_discard_time(Cycle& cycle) {
    cycle.discard_time = cycle.interval_start + random_.draw_duration({}, traffic_.interval);
  }

  // A discard overlaps no write, so that each block has one legal value afterwards.
  Instant advance_cycle(Cycle& cycle, Instant now) {
    const uint64_t disk_bytes = cycle.disk->get_size_bytes();
    if (now >= cycle.discard_time) {
      if (cycle.pending_count == 0) {
        submit_request(cycle, Operation::kDiscard, 0, disk_bytes, now);
        cycle.write_offset = disk_bytes;
        cycle.interval_start += period_;
        draw_discard_time(cycle);
      }
      return Instant::max();
    }
    while (cycle.write_offset < disk_bytes && cycle.write_time <= now) {
      const uint64_t size_bytes = std::min(kWriteBytes, disk_bytes - cycle.write_offset);
      submit_request(cycle, Operation::kWrite, cycle.write_offset, size_bytes, cycle.write_time);
      cycle.write_offset += size_bytes;
      cycle.write_time += from_seconds(size_bytes / traffic_.write_bytes_per_second);
    }
    return std::min(cycle.discard_time,
                    cycle.write_offset < disk_bytes ? cycle.write_time : Instant::max());
  }

  void submit_request(Cycle& cycle, Operation operation, uint64_t offset, uint64_t size_bytes,
                      Instant intended_time) {
    ++cycle.pending_count;
    cycle.disk->submit_request({.operation = operation,
                                .offset = offset,
                                .size_bytes = static_cast<uint32_t>(size_bytes),
                                .intended_time = intended_time,
                                .owner = this,
                                .owner_tag = static_cast<uint32_t>(&cycle - cycles_.data())});
  }

  DiscardTraffic traffic_;
  Duration period_;
  Random random_;
  std::vector<Cycle> cycles_;
};

}  // namespace

std::unique_ptr<TrafficSource> make_discard_source(const DiscardTraffic& traffic,
                                                   const std::vector<Disk*>& disks, DiskRange range,
                                                   uint64_t seed) {
  return std::make_unique<DiscardSource>(traffic, disks, range, seed);
}

}  // namespace steadydisk::bench
