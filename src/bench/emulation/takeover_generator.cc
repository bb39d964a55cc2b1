#include "bench/emulation/takeover_generator.h"

#include "bench/emulation/emulated_node.h"

namespace steadydisk::bench {
namespace {

constexpr Duration kElectionDuration = 20ms;
constexpr Duration kCatchUpDuration = 300ms;  // Of the former primary.

}  // namespace

TakeoverGenerator::TakeoverGenerator(Runtime runtime, EmulatedGroups& shared,
                                     uint32_t takeovers_per_second)
    : loop_(runtime.loop),
      random_(runtime.get_random("takeover_generator")),
      shared_(shared),
      interval_(Duration(1s) / takeovers_per_second),
      next_time_(loop_.get_time()),
      timer_(loop_) {
  for (auto& [group_id, group] : shared.groups) {
    groups_.push_back(&group);
  }
  run_tick();
}

void TakeoverGenerator::run_tick() {
  for (; next_time_ <= loop_.get_time(); next_time_ += interval_) {
    start_takeover(*groups_[random_.draw_below(groups_.size())]);
  }
  timer_.start(next_time_ - loop_.get_time(), [this] { run_tick(); });
}

void TakeoverGenerator::start_takeover(EmulatedGroup& group) {
  const auto& voters = group.membership.voters;
  const auto successor = std::ranges::find_if(voters, [&](Member voter) {
    const EmulatedNode& node = *shared_.nodes[voter.node_id];
    return voter.id != group.primary_id && node.is_running() && node.has_complete_copy(voter.id);
  });
  if (group.primary_id == 0 || successor == voters.end()) {
    return;
  }
  ++group.position.term;
  group.lagging_member_id = std::exchange(group.primary_id, 0);
  report_voters(group);
  loop_.start_timer(loop_.get_time() + kElectionDuration, [this, &group, winner = *successor] {
    if (group.primary_id == 0) {
      group.primary_id = winner.id;
      shared_.nodes[winner.node_id]->report_replica(winner.id);
    }
  });
  loop_.start_timer(loop_.get_time() + kCatchUpDuration, [this, &group] {
    group.lagging_member_id = 0;
    for (const Member voter : group.membership.voters) {
      if (voter.id == group.primary_id) {
        shared_.nodes[voter.node_id]->report_replica(voter.id);
      }
    }
  });
}

void TakeoverGenerator::report_voters(const EmulatedGroup& group) {
  for (const Member voter : group.membership.voters) {
    shared_.nodes[voter.node_id]->report_replica(voter.id);
  }
}

}  // namespace steadydisk::bench
