#include "bench/load/traffic.h"

#include <algorithm>
#include <cmath>
#include <numbers>
#include <numeric>

#include "base/random.h"
#include "bench/load/database_source.h"
#include "bench/load/discard_source.h"

namespace steadydisk::bench {
namespace {

constexpr double kZipfExponent = 0.9;

Operation draw_operation(Random& random, double write_fraction) {
  return random.draw_chance(write_fraction) ? Operation::kWrite : Operation::kRead;
}

// Independent Poisson processes on each thread add up to one of the total rate.
class PoissonSource : public TrafficSource {
 public:
  PoissonSource(std::vector<Disk*> disks, DiskRange range, double arrivals_per_second,
                uint64_t seed, uint32_t disk_stride = 1)
      : disks_(std::move(disks)), random_(seed) {
    const std::vector<double> all_shares = compute_disk_shares(range.count);
    std::vector<double> shares;
    shares.reserve(disks_.size());
    for (const Disk* disk : disks_) {
      const uint32_t position = disk->get_index() - range.first_index;
      shares.push_back(position % disk_stride == 0 ? all_shares[position] : 0);
    }
    if (const double total_share = std::reduce(shares.begin(), shares.end()); total_share > 0) {
      disk_distribution_ = {shares.begin(), shares.end()};
      gap_distribution_ = std::exponential_distribution(arrivals_per_second * total_share);
      next_time_ = get_time() + draw_gap();
    }
  }

  Instant submit_due_requests(Instant now) override {
    for (; next_time_ <= now; next_time_ += draw_gap()) {
      handle_arrival(disk_distribution_(random_.get_engine()), next_time_);
    }
    return next_time_;
  }
  bool is_idle() const override { return pending_count_ == 0; }

 protected:
  virtual void handle_arrival(uint32_t position, Instant arrival_time) = 0;

  std::vector<Disk*> disks_;
  Random random_;
  uint64_t pending_count_ = 0;

 private:
  Duration draw_gap() { return from_seconds(gap_distribution_(random_.get_engine())); }

  std::discrete_distribution<uint32_t> disk_distribution_;
  std::exponential_distribution<double> gap_distribution_;
  Instant next_time_ = Instant::max();
};

class OpenLoopSource : public PoissonSource {
 public:
  OpenLoopSource(const OpenLoopTraffic& traffic, std::vector<Disk*> disks, DiskRange range,
                 uint64_t seed)
      : PoissonSource(std::move(disks), range,
                      traffic.requests_per_second / traffic.burst_request_count, seed,
                      traffic.disk_stride),
        traffic_(traffic) {
    for (const Disk* disk : disks_) {
      const uint64_t block_count = disk->get_size_bytes() / traffic_.request_bytes;
      auto stride = static_cast<uint64_t>(block_count / std::numbers::phi);
      while (std::gcd(stride, block_count) != 1) {
        ++stride;
      }
      strides_.push_back(stride);
    }
  }

  void handle_completion(const Request& /*request*/, Instant /*now*/) override { --pending_count_; }

 private:
  void handle_arrival(uint32_t position, Instant arrival_time) override {
    for (uint32_t index = 0; index < traffic_.burst_request_count; ++index) {
      ++pending_count_;
      disks_[position]->submit_request(
          {.operation = draw_operation(random_, traffic_.write_fraction),
           .offset = draw_block(position) % traffic_.max_offset_count * traffic_.request_bytes,
           .size_bytes = traffic_.request_bytes,
           .intended_time = arrival_time,
           .owner = this});
    }
  }

  // The stride is coprime to block_count, so it permutes the ranks and scatters the hot ones.
  uint64_t draw_block(uint32_t position) {
    const uint64_t block_count = disks_[position]->get_size_bytes() / traffic_.request_bytes;
    const uint64_t hot_count = block_count / kBlocksPerHotBlock;
    const uint64_t rank = hot_count > 0 && random_.draw_chance(kHotRequestFraction)
                              ? random_.draw_below(hot_count)
                              : hot_count + random_.draw_below(block_count - hot_count);
    return static_cast<__uint128_t>(rank) * strides_[position] % block_count;
  }

  OpenLoopTraffic traffic_;
  std::vector<uint64_t> strides_;
};

class CommitSource : public PoissonSource {
 public:
  CommitSource(const CommitTraffic& traffic, std::vector<Disk*> disks, DiskRange range,
               uint64_t seed)
      : PoissonSource(std::move(disks), range, traffic.commits_per_second, seed),
        logs_(disks_.size()) {}

  void handle_completion(const Request& request, Instant now) override {
    const uint32_t position = request.owner_tag;
    if (request.operation == Operation::kWrite) {
      disks_[position]->submit_request({.operation = Operation::kFlush,
                                        .intended_time = now,
                                        .owner = this,
                                        .owner_tag = position,
                                        .is_measured = false});
      return;
    }
    Log& log = logs_[position];
    for (; log.committing_count > 0; --log.committing_count, --pending_count_) {
      disks_[position]->record_sample(log.transactions.front(), now);
      log.transactions.pop_front();
    }
    write_log(position, now);
  }

 private:
  static constexpr uint32_t kMaximumWriteBytes = 64 << 10;

  struct Log {
    std::deque<Request> transactions;
    size_t committing_count = 0;  // The first transactions, which the request in flight covers.
    uint64_t offset = 0;
  };

  void handle_arrival(uint32_t position, Instant arrival_time) override {
    const Instant now = get_time();
    ++pending_count_;
    logs_[position].transactions.push_back(
        {.operation = Operation::kCommit,
         .size_bytes = static_cast<uint32_t>(1 + random_.draw_below(4)) * kSectorBytes,
         .intended_time = arrival_time,
         .send_lag = now - arrival_time});
    write_log(position, now);
  }

  void write_log(uint32_t position, Instant now) {
    Log& log = logs_[position];
    if (log.committing_count > 0 || log.transactions.empty()) {
      return;
    }
    uint32_t size_bytes = 0;
    while (log.committing_count < log.transactions.size() && size_bytes < kMaximumWriteBytes) {
      size_bytes += log.transactions[log.committing_count++].size_bytes;
    }
    if (log.offset + size_bytes > disks_[position]->get_size_bytes() / 8) {
      log.offset = 0;
    }
    disks_[position]->submit_request({.operation = Operation::kWrite,
                                      .offset = log.offset,
                                      .size_bytes = size_bytes,
                                      .intended_time = now,
                                      .owner = this,
                                      .owner_tag = position});
    log.offset += size_bytes;
  }

  std::vector<Log> logs_;
};

class ClosedLoopSource : public TrafficSource {
 public:
  ClosedLoopSource(const ClosedLoopTraffic& traffic, std::vector<Disk*> disks, uint64_t seed)
      : traffic_(traffic),
        disks_(std::move(disks)),
        random_(seed),
        submitted_bytes_(disks_.size()) {
    for (size_t slot = 0; slot < traffic_.queue_depth * disks_.size(); ++slot) {
      ready_positions_.push_back(slot % disks_.size());
    }
  }

  Instant submit_due_requests(Instant now) override {
    while (!ready_positions_.empty() && pending_count_ < traffic_.thread_queue_depth) {
      submit_request(ready_positions_.front(), now);
      ready_positions_.pop_front();
    }
    return Instant::max();
  }
  bool is_idle() const override { return pending_count_ == 0; }
  void handle_completion(const Request& request, Instant /*now*/) override {
    --pending_count_;
    ready_positions_.push_back(request.owner_tag);
  }

 private:
  void submit_request(uint32_t position, Instant now) {
    Disk& disk = *disks_[position];
    const uint64_t disk_bytes = disk.get_size_bytes();
    if (traffic_.pass_count > 0 && submitted_bytes_[position] >= traffic_.pass_count * disk_bytes) {
      disk.release_buffers();
      return;
    }
    const uint64_t offset =
        traffic_.is_sequential
            ? submitted_bytes_[position] % disk_bytes
            : random_.draw_below(disk_bytes / traffic_.request_bytes) * traffic_.request_bytes;
    const auto size_bytes =
        static_cast<uint32_t>(std::min<uint64_t>(traffic_.request_bytes, disk_bytes - offset));
    submitted_bytes_[position] += size_bytes;
    ++pending_count_;
    disk.submit_request({.operation = draw_operation(random_, traffic_.write_fraction),
                         .offset = offset,
                         .size_bytes = size_bytes,
                         .intended_time = now,
                         .owner = this,
                         .owner_tag = position,
                         .is_measured = traffic_.is_measured});
  }

  ClosedLoopTraffic traffic_;
  std::vector<Disk*> disks_;
  Random random_;
  std::vector<uint64_t> submitted_bytes_;
  std::deque<uint32_t> ready_positions_;  // One entry for each free queue slot.
  uint64_t pending_count_ = 0;
};

}  // namespace

std::vector<double> compute_disk_shares(uint32_t disk_count) {
  std::vector<double> shares(disk_count);
  for (uint32_t rank = 0; rank < disk_count; ++rank) {
    shares[rank] = std::pow(rank + 1, -kZipfExponent);
  }
  const double sum = std::reduce(shares.begin(), shares.end());
  for (double& share : shares) {
    share /= sum;
  }
  return shares;
}

std::unique_ptr<TrafficSource> make_traffic_source(const TrafficPattern& pattern,
                                                   std::vector<Disk*> disks, DiskRange range,
                                                   uint64_t seed) {
  if (const auto* traffic = std::get_if<OpenLoopTraffic>(&pattern)) {
    return std::make_unique<OpenLoopSource>(*traffic, std::move(disks), range, seed);
  }
  if (const auto* traffic = std::get_if<CommitTraffic>(&pattern)) {
    return std::make_unique<CommitSource>(*traffic, std::move(disks), range, seed);
  }
  if (const auto* traffic = std::get_if<DatabaseTraffic>(&pattern)) {
    return std::make_unique<DatabaseSource>(*traffic, disks, seed);
  }
  if (const auto* traffic = std::get_if<DiscardTraffic>(&pattern)) {
    return make_discard_source(*traffic, disks, range, seed);
  }
  return std::make_unique<ClosedLoopSource>(std::get<ClosedLoopTraffic>(pattern), std::move(disks),
                                            seed);
}

double estimate_overwritten_bytes(const OpenLoopTraffic& traffic, uint32_t disk_count,
                                  uint64_t disk_bytes, Duration duration) {
  const auto count_distinct_bytes = [](double region_bytes, double written_bytes) {
    return -region_bytes * std::expm1(-written_bytes / region_bytes);
  };
  const double hot_bytes = static_cast<double>(disk_bytes) / kBlocksPerHotBlock;
  double overwritten_bytes = 0;
  for (const double share : compute_disk_shares(disk_count)) {
    const double written_bytes = share * traffic.requests_per_second * traffic.write_fraction *
                                 traffic.request_bytes * to_seconds(duration);
    overwritten_bytes +=
        count_distinct_bytes(hot_bytes, written_bytes * kHotRequestFraction) +
        count_distinct_bytes(disk_bytes - hot_bytes, written_bytes * (1 - kHotRequestFraction));
  }
  return overwritten_bytes;
}

}  // namespace steadydisk::bench
