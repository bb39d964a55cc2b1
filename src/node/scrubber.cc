#include "node/scrubber.h"

#include <algorithm>
#include <vector>

namespace steadydisk {
namespace {

// A step of a replica that has been deleted never finishes.
constexpr Duration kStepTimeout = 5s;
// A new node starts its first pass when it has data, not a whole interval later.
constexpr Duration kEmptyStoreInterval = 5s;
// A pause is computed from the store's present size, which may grow much during it.
constexpr Duration kMaxPause = 1min;
constexpr Duration kRepairPollInterval = 20ms;

}  // namespace

Scrubber::Scrubber(NodeContext& context, ReplicaSet& replicas, Duration interval)
    : context_(context), replicas_(replicas), interval_(interval), timer_(context.runtime.loop) {
  start_pass();
  // A node that restarts more often than `interval` must not scrub the same replicas every time.
  // `replicas` has not started them yet.
  if (const std::vector<StoredReplica*> members = context.store.list_replicas(); !members.empty()) {
    const auto index =
        static_cast<ptrdiff_t>(context.runtime.get_random("scrubber").draw_below(members.size()));
    member_id_ = members[index]->get_member_id();
    pass_start_time_ -= interval_ / std::ssize(members) * index;
  }
}

void Scrubber::start_pass() {
  pass_start_time_ = context_.get_time();
  member_id_ = 0;
  cursor_ = {};
  const std::vector<StoredReplica*> members = context_.store.list_replicas();
  last_member_id_ = members.empty() ? 0 : members.back()->get_member_id();
  context_.store.scrub_metadata();
  timer_.start(0s, [this] { run_step(); });
}

void Scrubber::run_step() {
  step_lifetime_.reset();
  Replica* replica = replicas_.find_next_replica(member_id_);
  // New replicas have ever higher ids, so they get only the rest of the interval.
  if (replica == nullptr || (replica->get_member_id() > last_member_id_ &&
                             context_.get_time() >= pass_start_time_ + interval_)) {
    const Duration interval = context_.store.get_statistics().used_bytes == 0
                                  ? std::min(interval_, kEmptyStoreInterval)
                                  : interval_;
    timer_.start(pass_start_time_ + interval - context_.get_time(), [this] { start_pass(); });
    return;
  }
  if (replica->get_member_id() != member_id_) {
    member_id_ = replica->get_member_id();
    cursor_ = {};
  }
  if (replica->get_version_source().is_repair_backlogged()) {
    timer_.start(kRepairPollInterval, [this] { run_step(); });
    return;
  }
  timer_.start(kStepTimeout, [this] { run_step(); });
  replica->get_version_source().scrub_versions(
      cursor_, step_lifetime_.bind([this](VersionCursor next, size_t data_bytes) {
        finish_step(next, data_bytes);
      }));
}

void Scrubber::finish_step(VersionCursor next, size_t data_bytes) {
  context_.statistics.scrubbed_bytes += data_bytes;
  cursor_ = next;
  if (cursor_.block >= kBlocksPerGroup) {
    ++member_id_;
    cursor_ = {};
  }
  const uint64_t used_bytes = std::max<uint64_t>(context_.store.get_statistics().used_bytes, 1);
  const double share =
      std::min(1.0, static_cast<double>(data_bytes) / static_cast<double>(used_bytes));
  timer_.start(std::min(kMaxPause, std::chrono::duration_cast<Duration>(interval_ * share)),
               [this] { run_step(); });
}

}  // namespace steadydisk
