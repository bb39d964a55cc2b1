#include "bench/load/database_source.h"

#include <algorithm>
#include <cmath>

namespace steadydisk::bench {
namespace {

constexpr double kLogWritesPerSecond = 50;
constexpr uint32_t kMaxLogWriteBytes = 1 << 20;
constexpr uint32_t kPageBytes = 8 << 10;
constexpr uint32_t kMaxCheckpointWriteBytes = 512 << 10;
constexpr uint32_t kCheckpointQueueDepth = 16;

}  // namespace

DatabaseSource::DatabaseSource(const DatabaseTraffic& traffic, const std::vector<Disk*>& disks,
                               uint64_t seed)
    : traffic_(traffic), random_(seed) {
  const Instant now = get_time();
  for (Disk* disk : disks) {
    databases_.push_back(
        {.disk = disk,
         .log_bytes = disk->get_size_bytes() / 8,
         .next_log_time = now + draw_log_interval(),
         .next_checkpoint_time = now + random_.draw_duration(0s, traffic.checkpoint_interval)});
  }
}

Instant DatabaseSource::submit_due_requests(Instant now) {
  Instant due_time = Instant::max();
  for (uint32_t index = 0; index < databases_.size(); ++index) {
    Database& database = databases_[index];
    for (; database.next_log_time <= now; database.next_log_time += draw_log_interval()) {
      database.log_writes.push_back({.size_bytes = draw_size(kSectorBytes, kMaxLogWriteBytes),
                                     .intended_time = database.next_log_time});
      if (database.log_writes.size() == 1) {
        submit_log_write(index, now);
      }
    }
    if (database.next_checkpoint_time <= now) {
      database.next_checkpoint_time += traffic_.checkpoint_interval;
      database.unsent_checkpoint_bytes += traffic_.checkpoint_bytes;
    }
    submit_checkpoint_writes(index, now);
    due_time = std::min({due_time, database.next_log_time, database.next_checkpoint_time});
  }
  return due_time;
}

bool DatabaseSource::is_idle() const {
  return std::ranges::all_of(databases_, [](const Database& database) {
    return database.log_writes.empty() && database.checkpoint_write_count == 0;
  });
}

void DatabaseSource::handle_completion(const Request& request, Instant now) {
  Database& database = databases_[request.owner_tag];
  if (request.offset >= database.log_bytes) {
    --database.checkpoint_write_count;
    database.checkpoint_end_time = now;
    return;
  }
  Request& log_write = database.log_writes.front();
  const bool overlaps_checkpoint =
      database.checkpoint_write_count > 0 || database.checkpoint_end_time > log_write.intended_time;
  log_write.operation =
      overlaps_checkpoint ? Operation::kLogWriteInCheckpoint : Operation::kLogWrite;
  database.disk->record_sample(log_write, now);
  database.log_writes.pop_front();
  if (!database.log_writes.empty()) {
    submit_log_write(request.owner_tag, now);
  }
}

// Log-uniform, rounded to a multiple of `minimum_bytes`.
uint32_t DatabaseSource::draw_size(uint32_t minimum_bytes, uint32_t maximum_bytes) {
  const double exponent = std::uniform_real_distribution()(random_.get_engine());
  const double multiple = std::pow(static_cast<double>(maximum_bytes) / minimum_bytes, exponent);
  return minimum_bytes * static_cast<uint32_t>(std::lround(multiple));
}

Duration DatabaseSource::draw_log_interval() {
  return from_seconds(std::exponential_distribution(kLogWritesPerSecond)(random_.get_engine()));
}

void DatabaseSource::submit_log_write(uint32_t index, Instant now) {
  Database& database = databases_[index];
  Request& log_write = database.log_writes.front();
  log_write.send_lag = now - log_write.intended_time;
  if (database.log_offset + log_write.size_bytes > database.log_bytes) {
    database.log_offset = 0;
  }
  submit_write(index, database.log_offset, log_write.size_bytes, now);
  database.log_offset += log_write.size_bytes;
}

void DatabaseSource::submit_checkpoint_writes(uint32_t index, Instant now) {
  Database& database = databases_[index];
  while (database.unsent_checkpoint_bytes > 0 &&
         database.checkpoint_write_count < kCheckpointQueueDepth) {
    const auto size_bytes = static_cast<uint32_t>(std::min<uint64_t>(
        draw_size(kPageBytes, kMaxCheckpointWriteBytes), database.unsent_checkpoint_bytes));
    const uint64_t page_count =
        (database.disk->get_size_bytes() - database.log_bytes - size_bytes) / kPageBytes + 1;
    database.unsent_checkpoint_bytes -= size_bytes;
    ++database.checkpoint_write_count;
    submit_write(index, database.log_bytes + random_.draw_below(page_count) * kPageBytes,
                 size_bytes, now);
  }
}

void DatabaseSource::submit_write(uint32_t index, uint64_t offset, uint32_t size_bytes,
                                  Instant now) {
  databases_[index].disk->submit_request({.operation = Operation::kWrite,
                                          .offset = offset,
                                          .size_bytes = size_bytes,
                                          .intended_time = now,
                                          .owner = this,
                                          .owner_tag = index});
}

}  // namespace steadydisk::bench
