#include "sim/cluster/replica_checker.h"

#include <algorithm>
#include <array>
#include <map>

#include "group/layout.h"

namespace steadydisk::sim {
namespace {

constexpr Duration kReadTimeout = 5s;

std::string format_replica(const ReplicaSummary& replica) {
  return fmt::format("member {} of group {} on {} (applied={}.{} version_count={})",
                     replica.member_id, replica.group_id, replica.node,
                     replica.state.head.position.term, replica.state.head.position.index,
                     replica.versions.size());
}

// The index of the next listed version of the block of `version`.
std::optional<LogIndex> find_successor(const ReplicaSummary& replica, const BlockVersion& version) {
  std::optional<LogIndex> index;
  for (const auto* versions : {&replica.versions, &replica.lost_versions}) {
    for (const BlockVersion& other : *versions) {
      if (other.blocks.first == version.blocks.first && other.index > version.index) {
        index = std::min(index.value_or(other.index), other.index);
      }
    }
  }
  return index;
}

bool is_previous_index(const GroupHead& head, LogIndex doubtful_index, LogIndex index) {
  return std::ranges::any_of(head.doubtful_writes, [&](const DoubtfulWrite& write) {
    return write.position.index == doubtful_index &&
           std::ranges::count(write.doubt.previous_indexes, index) > 0;
  });
}

// While a block of a doubtful write is lost, a member with its own substitute for that write
// retains every replaced version that has a previous index. `other` has the previous contents in
// its substitute instead, unless another doubt makes it retain the version too. Returns the
// remaining versions: the intact and the lost ones.
std::array<std::vector<BlockVersion>, 2> list_shared_versions(const ReplicaSummary& replica,
                                                              const ReplicaSummary& other) {
  const auto is_retained_for_doubt = [&](const BlockVersion& version) {
    if (std::ranges::count(other.versions, version) > 0 ||
        std::ranges::count(other.lost_versions, version) > 0) {
      return false;
    }
    return std::ranges::any_of(replica.lost_versions, [&](const BlockVersion& lost) {
      if (!is_previous_index(replica.state.head, lost.index, version.index) ||
          is_previous_index(other.state.head, lost.index, version.index)) {
        return false;
      }
      const std::optional<LogIndex> successor = find_successor(replica, version);
      return successor >= lost.index &&
             std::ranges::none_of(replica.state.snapshots, [&](const SnapshotCut& cut) {
               return cut.index >= version.index && cut.index < successor;
             });
    });
  };
  std::array lists{replica.versions, replica.lost_versions};
  for (std::vector<BlockVersion>& versions : lists) {
    std::erase_if(versions, is_retained_for_doubt);
  }
  return lists;
}

Violation compare_replica(const ReplicaSummary& replica, const ReplicaSummary& reference) {
  const Membership& membership = replica.state.head.membership;
  if (membership.is_joint() || !contains_member(membership.voters, replica.member_id)) {
    return format_replica(replica) + " is not a voter of a final membership";
  }
  if (replica.has_gaps || replica.corrupt_version_count > 0) {
    return fmt::format("{} has has_gaps={} corrupt_version_count={}", format_replica(replica),
                       replica.has_gaps, replica.corrupt_version_count);
  }
  if (replica.state.head.position != reference.state.head.position ||
      replica.state.snapshots != reference.state.snapshots ||
      list_shared_versions(replica, reference) != list_shared_versions(reference, replica)) {
    return fmt::format("{} differs from {}", format_replica(replica), format_replica(reference));
  }
  return std::nullopt;
}

// Looks the replica up anew, because it may be deleted while the world runs.
StoredReplica* find_replica(NodeHost& node, MemberId member_id) {
  if (node.get_store() == nullptr) {
    return nullptr;
  }
  const std::vector<StoredReplica*> replicas = node.list_replicas();
  const auto replica = std::ranges::find(replicas, member_id, &StoredReplica::get_member_id);
  return replica == replicas.end() ? nullptr : *replica;
}

Violation read_versions(NodeHost& node, ReplicaSummary& summary, const LossPredicate& may_be_lost) {
  ReplicaLabel label;
  VersionQuery query{.indexes = {{1, summary.state.head.position.index + 1}}};
  while (query.start.block < query.end_block) {
    const auto result = std::make_shared<std::optional<VersionData>>();
    if (StoredReplica* replica = find_replica(node, summary.member_id)) {
      label = replica->get_metadata().label;
      replica->read_versions(query, [result](VersionData data) { *result = std::move(data); });
    }
    if (!node.get_process().get_world().run_until([&] { return result->has_value(); },
                                                  kReadTimeout)) {
      return format_replica(summary) + " cannot be read";
    }
    const VersionData& data = **result;
    std::ranges::remove_copy_if(data.batch.versions, std::back_inserter(summary.versions),
                                &BlockVersion::is_tombstone);
    for (const BlockVersion& version : data.corrupt_versions) {
      if (may_be_lost &&
          may_be_lost(label.volume_id,
                      label.layout.get_volume_block({label.group_index, version.blocks.first}))) {
        // Members may store different substitutes for the data.
        summary.lost_versions.push_back({.blocks = version.blocks, .index = version.index});
      } else {
        ++summary.corrupt_version_count;
      }
    }
    query.start = data.batch.next;
  }
  return std::nullopt;
}

Violation check_store(NodeHost& node) {
  if (node.get_store() == nullptr) {
    return node.get_name() + " has no open store";
  }
  for (const BlockStore* store : node.list_stores()) {
    if (const Result<> result = store->check_consistency(); !result) {
      return fmt::format("{} is inconsistent: {}", node.get_name(), result.error().message);
    }
  }
  return std::nullopt;
}

}  // namespace

Violation compare_replicas(const std::vector<ReplicaSummary>& replicas) {
  std::map<GroupId, std::vector<const ReplicaSummary*>> groups;
  for (const ReplicaSummary& replica : replicas) {
    groups[replica.group_id].push_back(&replica);
  }
  ViolationLog log;
  for (const auto& [group_id, members] : groups) {
    for (const ReplicaSummary* member : members) {
      log.report(compare_replica(*member, *members.front()));
    }
    if (members.size() != kReplicaCount) {
      log.report(fmt::format("group {} has replica_count={}", group_id, members.size()));
    }
  }
  return log.get_first();
}

Violation compare_spares(const std::vector<SpareSummary>& spares,
                         const std::vector<ReplicaSummary>& replicas) {
  const auto get_spare_id = [](const ReplicaSummary& replica) {
    return replica.state.head.membership.spare.id;
  };
  for (const SpareSummary& spare : spares) {
    const bool is_named = std::ranges::count(replicas, spare.member_id, get_spare_id) > 0;
    // Voters do not let the spare release the entry of a lost version, which could still repair it.
    const bool has_lost_version = std::ranges::any_of(replicas, [&](const ReplicaSummary& replica) {
      return replica.group_id == spare.group_id && !replica.lost_versions.empty();
    });
    const bool is_empty = spare.entry_count == 0 && spare.used_bytes == 0;
    if (!is_named || !spare.is_intact || !(is_empty || has_lost_version)) {
      return fmt::format(
          "spare {} of group {} on {} has is_named={} is_intact={} entry_count={} used_bytes={}",
          spare.member_id, spare.group_id, spare.node, is_named, spare.is_intact, spare.entry_count,
          spare.used_bytes);
    }
  }
  for (const ReplicaSummary& replica : replicas) {
    const MemberId spare_id = get_spare_id(replica);
    const auto spare = std::ranges::find(spares, spare_id, &SpareSummary::member_id);
    if (spare_id != 0 && (spare == spares.end() || spare->node == replica.node)) {
      return fmt::format("{} names spare {}, which no other node has", format_replica(replica),
                         spare_id);
    }
  }
  return std::nullopt;
}

Violation check_replicas(Cluster& cluster, const LossPredicate& may_be_lost) {
  std::vector<ReplicaSummary> summaries;
  std::vector<SpareSummary> spares;
  for (const auto& node : cluster.get_nodes()) {
    if (Violation violation = check_store(*node)) {
      return violation;
    }
    const size_t first_index = summaries.size();
    for (const StoredReplica* replica : node->list_replicas()) {
      if (const ReplicaMetadata& metadata = replica->get_metadata(); metadata.is_spare) {
        spares.push_back({node->get_name(), replica->get_group_id(), replica->get_member_id(),
                          replica->get_log_tail().size(), replica->get_used_bytes(),
                          !metadata.restart});
        continue;
      }
      summaries.push_back({node->get_name(), replica->get_group_id(), replica->get_member_id(),
                           replica->get_applied_state(), !replica->get_metadata().gaps.empty()});
    }
    for (size_t index = first_index; index < summaries.size(); ++index) {
      if (Violation violation = read_versions(*node, summaries[index], may_be_lost)) {
        return violation;
      }
    }
  }
  const Violation violation = compare_replicas(summaries);
  return violation ? violation : compare_spares(spares, summaries);
}

Violation check_no_spurious_corruption(const Cluster& cluster, const proto::ClusterStatus& status) {
  for (const proto::NodeInfo& node : status.nodes()) {
    const auto host = std::ranges::find(cluster.get_nodes(), node.name(), &Host::get_name);
    const uint64_t count = node.statistics().corrupt_block_count();
    if (count > 0 && !(*host)->was_ever_damaged()) {
      return fmt::format("corruption: {} has corrupt_block_count={} on an undamaged disk",
                         node.name(), count);
    }
  }
  return std::nullopt;
}

Violation check_stores_empty(const Cluster& cluster) {
  for (const auto& node : cluster.get_nodes()) {
    if (Violation violation = check_store(*node)) {
      return violation;
    }
    const size_t replica_count = node->list_replicas().size();
    uint64_t used_bytes = 0;
    for (const BlockStore* store : node->list_stores()) {
      used_bytes += store->get_statistics().used_bytes;
    }
    if (replica_count > 0 || used_bytes > 0) {
      return fmt::format("{} has replica_count={} used_bytes={}", node->get_name(), replica_count,
                         used_bytes);
    }
  }
  return std::nullopt;
}

}  // namespace steadydisk::sim
