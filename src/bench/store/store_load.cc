#include "bench/store/store_load.h"

namespace steadydisk::store_bench {
namespace {

constexpr size_t kQueueDepth = 128;
constexpr size_t kLargeWriteQueueDepth = 32;

}  // namespace

std::string LoadResult::format_latencies(std::string_view name) const {
  std::string text;
  for (const auto& [kind, latencies] : {std::pair{"write", &writes}, {"read", &reads}}) {
    text += fmt::format("{} {}: p50_ms={:.3f} p99_ms={:.3f} p999_ms={:.3f} max_ms={:.3f}\n", name,
                        kind, 1e3 * to_seconds(latencies->get_quantile(0.5)),
                        1e3 * to_seconds(latencies->get_quantile(0.99)),
                        1e3 * to_seconds(latencies->get_quantile(0.999)),
                        1e3 * to_seconds(latencies->get_maximum()));
  }
  return text;
}

StoreLoad::StoreLoad(UringEventLoop& loop, StoreTarget& target, StoreShape shape)
    : loop_(loop),
      target_(target),
      shape_(shape),
      constant_data_(Buffer::allocate(kUnitBytes)),
      arrival_timer_(loop) {
  const std::vector<double> shares = bench::compute_disk_shares(shape.replica_count);
  replica_distribution_ = {shares.begin(), shares.end()};
  std::ranges::fill(constant_data_.get_bytes(), kConstantDataByte);
  constant_checksums_ = compute_block_checksums(constant_data_);
  if (!shape.has_constant_data) {
    stamps_.assign(shape.replica_count, std::vector<uint64_t>(shape.unit_count));
  }
}

void StoreLoad::fill_replicas() {
  run_requests([this, unit = Unit{}]() mutable {
    while (in_flight_count_ < kQueueDepth && unit.replica_index < shape_.replica_count) {
      start_write(unit, 1, loop_.get_time());
      if (++unit.number == shape_.unit_count) {
        unit = {unit.replica_index + 1, 0};
      }
    }
  });
}

LoadResult StoreLoad::overwrite_replicas(uint32_t first_replica_index, uint32_t replica_count) {
  return run_requests([=, this, unit = Unit{first_replica_index, 0}]() mutable {
    while (in_flight_count_ < kLargeWriteQueueDepth &&
           unit.replica_index < first_replica_index + replica_count) {
      const uint32_t unit_count =
          std::min(kMaxTransferBlocks / kBlocksPerUnit, shape_.unit_count - unit.number);
      start_write(unit, unit_count, loop_.get_time());
      unit.number += unit_count;
      if (unit.number == shape_.unit_count) {
        unit = {unit.replica_index + 1, 0};
      }
    }
  });
}

LoadResult StoreLoad::run_open_loop(double requests_per_second, Duration duration) {
  const Instant end_time = loop_.get_time() + duration;
  return run_requests(
      [this, requests_per_second, end_time, next_time = loop_.get_time()]() mutable {
        std::exponential_distribution interval(requests_per_second / 1e9);
        const Instant now = loop_.get_time();
        for (; next_time <= std::min(now, end_time);
             next_time += Duration(std::llround(interval(random_.get_engine())))) {
          start_random_request(kNodeWriteFraction, next_time);
        }
        arrival_timer_.cancel();
        if (next_time <= end_time) {
          arrival_timer_.start(next_time - loop_.get_time(), [this] { start_due_requests_(); });
        }
      });
}

LoadResult StoreLoad::run_closed_loop(double write_fraction,
                                      absl::AnyInvocable<bool()> should_continue) {
  return run_requests([&] {
    while (in_flight_count_ < kQueueDepth && should_continue()) {
      start_random_request(write_fraction, loop_.get_time());
    }
  });
}

LoadResult StoreLoad::run_requests(Callback<> start_due_requests) {
  result_ = {};
  const Instant start_time = loop_.get_time();
  start_due_requests_ = std::move(start_due_requests);
  start_due_requests_();
  if (in_flight_count_ > 0) {
    loop_.run();
  }
  result_.duration = loop_.get_time() - start_time;
  return result_;
}

void StoreLoad::start_random_request(double write_fraction, Instant start_time) {
  Unit unit{replica_distribution_(random_.get_engine()),
            static_cast<uint32_t>(random_.draw_below(shape_.unit_count / kUnitsPerHotUnit)) *
                kUnitsPerHotUnit};
  if (!random_.draw_chance(bench::kHotRequestFraction)) {
    unit.number += 1 + random_.draw_below(kUnitsPerHotUnit - 1);
  }
  random_.draw_chance(write_fraction) ? start_write(unit, 1, start_time)
                                      : start_read(unit, start_time);
}

void StoreLoad::start_write(Unit first_unit, uint32_t unit_count, Instant start_time) {
  ++in_flight_count_;
  const uint64_t first_stamp = write_count_ + 1;
  write_count_ += unit_count;
  Mutation mutation{.kind = Mutation::Kind::kWrite,
                    .blocks = {first_unit.get_blocks().first, unit_count * kBlocksPerUnit},
                    .data = make_data(first_stamp, unit_count)};
  mutation.checksums =
      shape_.has_constant_data ? constant_checksums_ : compute_block_checksums(mutation.data);
  target_.commit_operation(first_unit.replica_index, std::move(mutation), [=, this] {
    if (!shape_.has_constant_data) {
      const auto stamps = stamps_[first_unit.replica_index].begin() + first_unit.number;
      std::iota(stamps, stamps + unit_count, first_stamp);
    }
    finish_request(result_.writes, start_time);
  });
}

void StoreLoad::start_read(Unit unit, Instant start_time) {
  ++in_flight_count_;
  const uint64_t stamp = shape_.has_constant_data ? 0 : stamps_[unit.replica_index][unit.number];
  target_.read_blocks(unit.replica_index, unit.get_blocks(), [=, this](const BlockData& result) {
    STEADYDISK_CHECK(result.corrupt_versions.empty() && result.data.size() == kUnitBytes &&
                         std::memcmp(result.data.data(), make_data(stamp).data(), kUnitBytes) == 0,
                     "wrong read: replica_index={} unit={}", unit.replica_index, unit.number);
    finish_request(result_.reads, start_time);
  });
}

void StoreLoad::finish_request(LatencyHistogram& latencies, Instant start_time) {
  latencies.record(loop_.get_time() - start_time);
  --in_flight_count_;
  start_due_requests_();
  if (in_flight_count_ == 0 && !arrival_timer_.is_pending()) {
    loop_.stop();
  }
}

Buffer StoreLoad::make_data(uint64_t first_stamp, uint32_t unit_count) const {
  if (shape_.has_constant_data) {
    return constant_data_;
  }
  constexpr size_t kWordsPerUnit = kUnitBytes / sizeof(uint64_t);
  Buffer data = Buffer::allocate(size_t{unit_count} * kUnitBytes);
  auto* const words = reinterpret_cast<uint64_t*>(data.data());
  std::iota(words, words + unit_count * kWordsPerUnit, first_stamp * kWordsPerUnit);
  return data;
}

}  // namespace steadydisk::store_bench
