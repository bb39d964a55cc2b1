#include "sim/cluster/copy_tracker.h"

#include <algorithm>
#include <set>
#include <string>
#include <string_view>
#include <utility>

#include "base/check.h"
#include "catalog/catalog_keys.h"
#include "group/layout.h"

namespace steadydisk::sim {
namespace {

constexpr Duration kUpdateInterval = 20ms;
// A new voter can be complete for under a millisecond, before a new gap or the loss of its disk.
constexpr Duration kFillSampleInterval = 500us;

template <typename Record>
std::vector<Record> read_records(const SimulatedEtcd& etcd, std::string_view kind) {
  const std::string prefix = fmt::format("{}{}/", kRecordKeyBegin, kind);
  std::vector<Record> records;
  for (auto item = etcd.get_items().lower_bound(prefix);
       item != etcd.get_items().end() && item->first.starts_with(prefix); ++item) {
    STEADYDISK_CHECK(records.emplace_back().ParseFromString(item->second.value), "key={}",
                     item->first);
  }
  return records;
}

}  // namespace

CopyTracker::CopyTracker(Cluster& cluster, Callback<> on_update)
    : cluster_(cluster),
      on_update_(std::move(on_update)),
      time_(cluster.get_world().get_elapsed_time()),
      histories_(cluster.get_nodes().size(), {.start_time = time_}) {
  cluster_.get_world().schedule_event(0ns, lifetime_.bind([this] { run_update(); }));
}

void CopyTracker::run_update() {
  cluster_.get_world().schedule_event(kUpdateInterval, lifetime_.bind([this] { run_update(); }));
  update_copies();
  if (on_update_) {
    on_update_();
    schedule_fill_samples();
  }
}

void CopyTracker::schedule_fill_samples() {
  std::set<size_t> filling_indexes;
  for (const auto& [id, group] : groups_) {
    for (const proto::MemberRecord& voter : group.record.voters()) {
      const auto copy = group.copies.find(voter.id());
      if (!group.record.retired().empty() && node_indexes_.contains(voter.node_id()) &&
          (copy == group.copies.end() || copy->second.last_gapless_time == Duration::min())) {
        filling_indexes.insert(node_indexes_.at(voter.node_id()));
      }
    }
  }
  for (const size_t index : filling_indexes) {
    for (Duration delay = kFillSampleInterval; delay < kUpdateInterval;
         delay += kFillSampleInterval) {
      cluster_.get_world().schedule_event(delay, lifetime_.bind([this, index] {
        time_ = cluster_.get_world().get_elapsed_time();
        read_node(index);
      }));
    }
  }
}

void CopyTracker::update_copies() {
  time_ = cluster_.get_world().get_elapsed_time();
  if (revision_ != cluster_.get_etcd().get_revision()) {
    read_catalog();
  }
  for (size_t index = 0; index < histories_.size(); ++index) {
    read_node(index);
  }
}

void CopyTracker::read_catalog() {
  const SimulatedEtcd& etcd = cluster_.get_etcd();
  revision_ = etcd.get_revision();
  const auto& hosts = cluster_.get_nodes();
  node_indexes_.clear();
  for (const proto::NodeRecord& node : read_records<proto::NodeRecord>(etcd, "node")) {
    if (const auto host = std::ranges::find(hosts, node.name(), &NodeHost::get_name);
        host != hosts.end() && !node.is_replaced()) {
      node_indexes_[node.id()] = host - hosts.begin();
    }
  }
  std::map<uint64_t, uint32_t> ready_counts;  // By volume id.
  for (const proto::VolumeRecord& volume : read_records<proto::VolumeRecord>(etcd, "volume")) {
    ready_counts[volume.id()] =
        volume.is_ready() ? get_layout(volume).get_group_count(volume.size_bytes()) : 0;
  }
  std::map<GroupId, Group> previous_groups = std::exchange(groups_, {});
  for (const proto::StripeRecord& stripe : read_records<proto::StripeRecord>(etcd, "stripe")) {
    uint32_t index = stripe.index() * kGroupsPerStripe;
    for (const proto::GroupRecord& record : stripe.groups()) {
      Group& group = groups_[record.id()] = std::move(previous_groups[record.id()]);
      group.record = record;
      group.is_ready = index++ < ready_counts[stripe.volume_id()];
    }
  }
}

CopyTracker::Failure CopyTracker::find_failure(NodeHost& node) const {
  if (node.get_store() == nullptr || node.get_process().is_paused()) {
    return Failure::kStopped;
  }
  if (cluster_.get_world().get_network().are_ports_blocked(node.get_name())) {
    return Failure::kBlockedPort;
  }
  if (node.get_disk().is_hanging()) {
    return Failure::kHungDevice;
  }
  return node.has_stalled_thread() ? Failure::kStalledThread : Failure::kNone;
}

void CopyTracker::read_node(size_t node_index) {
  NodeHost& node = *cluster_.get_nodes()[node_index];
  const Failure failure = find_failure(node);
  // Only another running node can detect a blocked port.
  const bool is_undetectable =
      failure == Failure::kBlockedPort &&
      std::ranges::count(histories_, Failure::kStopped, &NodeHistory::failure) ==
          std::ssize(histories_) - 1;
  // A whole process can also run between two updates.
  const std::string location = node.get_location();
  if (const std::string previous = std::exchange(histories_[node_index].location, location);
      !previous.empty() && previous != location && node.get_store() == nullptr) {
    assume_voters_complete(node_index, /*is_only_unseen=*/true);
  }
  if (failure != histories_[node_index].failure || is_undetectable) {
    histories_[node_index] = {failure, time_, location};
    if (node.get_store() == nullptr) {
      assume_voters_complete(node_index, /*is_only_unseen=*/false);
    }
  }
  if (node.get_store() == nullptr) {
    return;
  }
  // The detection starts anew when one kind of failure follows another.
  const Duration working_time = failure == Failure::kNone || failure == Failure::kStalledThread
                                    ? time_
                                    : histories_[node_index].start_time;
  for (const StoredReplica* replica : node.list_replicas()) {
    const auto entry = groups_.find(replica->get_group_id());
    if (entry == groups_.end() || replica->get_metadata().is_spare) {
      continue;
    }
    Group& group = entry->second;
    const Membership& membership = replica->get_applied_state().head.membership;
    if (membership.get_version() > group.membership.get_version()) {
      group.membership = membership;
    }
    Copy& copy = group.copies[replica->get_member_id()];
    copy.node_index = node_index;
    copy.last_working_time = working_time;
    if (membership.generation != 0 && replica->get_metadata().gaps.empty()) {
      copy.last_gapless_time = time_;
    }
  }
}

void CopyTracker::assume_voters_complete(size_t node_index, bool is_only_unseen) {
  for (auto& [id, group] : groups_) {
    for (const proto::MemberRecord& voter : group.record.voters()) {
      if (find_history(voter.node_id()) == &histories_[node_index] &&
          !(is_only_unseen && group.copies.contains(voter.id()))) {
        group.copies[voter.id()] = {node_index, time_, time_};
      }
    }
  }
}

const CopyTracker::NodeHistory* CopyTracker::find_history(NodeId node_id) const {
  const auto entry = node_indexes_.find(node_id);
  return entry == node_indexes_.end() ? nullptr : &histories_[entry->second];
}

bool CopyTracker::has_worked_since(NodeId node_id, Duration start_time) const {
  const NodeHistory* history = find_history(node_id);
  return history != nullptr && history->failure == Failure::kNone &&
         history->start_time <= start_time;
}

bool CopyTracker::has_failed_since(NodeId node_id, Duration start_time) const {
  const NodeHistory* history = find_history(node_id);
  return history != nullptr && history->failure != Failure::kNone &&
         history->failure != Failure::kStalledThread && history->start_time <= start_time;
}

int64_t CopyTracker::count_working_voters(const Group& group) const {
  return std::ranges::count_if(group.copies, [&](const auto& entry) {
    return contains_member(group.membership.voters, entry.first) &&
           entry.second.last_working_time > time_ - kDetectionTimeout;
  });
}

int64_t CopyTracker::count_complete_copies(const Group& group, MemberId ignored_id) const {
  std::set<std::string> hosts;
  for (const auto& [id, copy] : group.copies) {
    if (id != ignored_id && copy.get_last_complete_time() > time_ - kDetectionTimeout) {
      hosts.insert(cluster_.get_nodes()[copy.node_index]->get_host_label());
    }
  }
  return std::ssize(hosts);
}

}  // namespace steadydisk::sim
