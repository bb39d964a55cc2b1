#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <array>
#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/interval_set.h"
#include "catalog/catalog.pb.h"
#include "client/group_command.h"
#include "control/duplicate_sighting.h"
#include "group/layout.h"
#include "manager/state/pending_changes.h"
#include "manager/state/volume_statistics.h"

// The leader's view of the cluster. Each `record` mirrors the catalog. Everything else is derived,
// or learned again from nodes and gateways after a failover.
namespace steadydisk {

using VolumeId = uint64_t;
using ConnectionId = uint64_t;  // Of a connection to this manager. Zero means none.

// The process that is registered as a node or gateway.
struct ProcessPresence {
  ConnectionId connection_id = 0;
  uint64_t session_id = 0;
  Instant last_message_time;
  DuplicateSighting duplicate;
  std::optional<proto::LinkReport> links;  // None from a process of version 1.

  // The process repeats `location` in its heartbeats for as long as the status is to show it.
  void record_duplicate_report(const std::string& location) {
    duplicate.record_location(location, last_message_time, 2s);
  }
};

struct ReportedReplica {
  GroupId group_id = 0;
  bool is_primary = false;
  bool is_spare = false;
};

// Why a node whose heartbeats arrive cannot serve its copies.
enum class NodeFault : uint8_t { kNone, kDeviceReads, kDeviceWrites, kUnreachable, kCannotConnect };

struct NodeState {
  enum class Liveness : uint8_t {
    kUnknown,  // It has not timed out, but has no connection on which it has reported.
    kUp,
    kDown,
    kFailed,
  };
  // A copy of the store that keeps registering, and is refused until it is confirmed.
  struct WaitingCopy {
    uint64_t file_identity = 0;
    Instant deadline = Instant::min();  // It has stopped unless it registers again before this.
  };

  proto::NodeRecord record;
  WaitingCopy waiting_copy;
  ProcessPresence presence;
  Liveness liveness = Liveness::kUnknown;
  Instant deadline;                // It is down if it stays silent until then.
  Instant last_absence_time;       // When it was last late, or changed its liveness.
  int64_t state_unix_seconds = 0;  // As in proto::NodeInfo.
  Duration heartbeat_jitter{};     // A decaying peak of the delay of its heartbeats.
  bool is_late = false;            // Silent for a third of the timeout, or longer after jitter.
  // Of the last RelayedHeartbeat, while it is down and that is recent.
  std::optional<Instant> relay_time;
  NodeFault fault = NodeFault::kNone;  // As of its last heartbeat. See node_fault.h.
  Instant fault_start_time;
  absl::InlinedVector<NodeId, 6> observer_ids;  // The nodes that are assigned to probe it.
  absl::InlinedVector<NodeId, 6> observed_ids;  // The nodes that list it in `observer_ids`.
  Duration write_stall{};                       // For how long its device has completed no write.
  // It is down, the manager hears no node that probes it, and it answers a gateway.
  bool is_reached_only_by_gateway = false;
  bool has_undeleted_members = false;  // The catalog has dropped them during its fault.
  bool is_rack_silent = false;         // See RackMonitor.
  bool is_rack_returning = false;      // The first other node of its silent rack has just returned.
  bool is_awaited_with_rack = false;   // Its data is not rebuilt yet.
  std::optional<Instant> rack_wait_start_time;  // Of the first rack outage in its present absence.
  bool is_slow = false;
  SlowCause slow_cause = SlowCause::kNone;
  Duration slow_delay{};  // The measurement that shows slow_cause.
  Instant slow_start_time;
  Instant probation_end_time;  // A node that has been slow gets no primary or copy until then.
  Instant maintenance_end_time;
  bool is_mark_dirty = false;
  bool has_full_report = false;      // On the current connection.
  uint64_t requested_report_id = 0;  // Of the last ReportRequest.
  uint64_t answered_report_id = 0;
  uint64_t sent_catalog_incarnation = 0;  // On the current connection.
  std::string failure;
  proto::NodeStatistics statistics;
  uint64_t sampled_rebuild_bytes = 0;
  uint64_t rebuild_bytes_per_second = 0;

  // For lookups only: the order of iteration is not deterministic.
  absl::flat_hash_map<MemberId, ReportedReplica> replicas;
  absl::btree_set<MemberId> unknown_member_ids;  // Reported, but never issued by the catalog.
  absl::btree_map<MemberId, Instant> creation_request_times;  // Of each unanswered CreateReplica.
  uint32_t primary_count = 0;

  absl::btree_set<GroupId> group_ids;        // With a voter or a retired member here.
  absl::btree_set<GroupId> spare_group_ids;  // With a spare here, also a retired one.
  uint32_t spare_count = 0;
  uint32_t voter_count = 0;
  uint32_t preferred_primary_count = 0;
  uint32_t shared_rack_voter_count = 0;  // Its voters that share a rack with another voter.
  uint64_t max_history_bytes = 0;        // Of its voters and retired members. See replica_cost.h.
  uint64_t expected_bytes = 0;           // If every voter's extents were written.
  uint64_t incoming_bytes = 0;           // That rebuilds have yet to copy here.
  // The part of max_history_bytes for the voters without GroupEntry::is_history_current.
  uint64_t pending_history_bytes = 0;

  bool is_up() const { return liveness == Liveness::kUp; }
  bool is_down() const { return liveness == Liveness::kDown || liveness == Liveness::kFailed; }
  bool is_faulty() const { return is_up() && fault != NodeFault::kNone; }
  // Only such a node's copies count, and only it gains members.
  bool is_working() const { return is_up() && fault == NodeFault::kNone; }
  bool has_device_fault() const {
    return statistics.is_device_unreadable() || fault == NodeFault::kDeviceWrites;
  }
  bool has_network_fault() const {
    return fault == NodeFault::kUnreachable || fault == NodeFault::kCannotConnect;
  }
  bool is_out_of_service() const { return is_down() || is_faulty(); }
  bool is_in_maintenance() const { return record.maintenance_end_unix_seconds() != 0; }
  // The operator is about to stop it, so it should gain no member and lead no group.
  bool is_leaving() const { return record.is_draining() || is_in_maintenance(); }
  double get_used_fraction(uint64_t additional_bytes = 0) const {
    return static_cast<double>(statistics.used_bytes() + additional_bytes) /
           static_cast<double>(record.capacity_bytes());
  }
};

// Exists while a ReleaseQuery does.
struct PendingRelease {
  int query_count = 0;
  proto::ReleaseReply last_reply;
};

// The groups of a volume, and of its origin, whose voters have changed.
struct ChangedGroups {
  IntervalSet indexes;
  IntervalSet origin_indexes;
};

struct GatewayState {
  std::string name;
  ProcessPresence presence;
  bool is_down = false;                   // False also while a new leader waits for it to register.
  Instant down_time;                      // When `is_down` was set.
  uint64_t first_unsent_id = UINT64_MAX;  // It cannot have received an object from this id on.
  absl::btree_set<VolumeId> volume_ids;   // With the volume or one of its snapshots attached here.
  Instant relay_time = Instant::min();    // Of the last RelayedHeartbeat.
  Instant start_time;                     // When its process first registered with this leader.
  uint32_t short_run_count = 0;  // The preceding processes that all ended within kMinStableRunTime.
  absl::btree_set<VolumeId> dirty_volume_ids;
  uint64_t assignment_bytes = 0;                            // The sum over `volume_ids`.
  absl::btree_map<VolumeId, ChangedGroups> changed_groups;  // Of dirty volumes.
  uint64_t sent_revision = 0;
  proto::GatewayHeartbeat heartbeat;
  absl::btree_map<VolumeId, PendingRelease> releases;
  uint64_t last_release_request_id = 0;
  // The update that announced each renewal which is still pending.
  absl::btree_map<VolumeId, uint64_t> renewal_revisions;
  // GatewayRecord.clients with its unreported_clients. Empty from kMinServingVersion on.
  proto::ExportClients ledger;
  bool is_removed = false;             // It is listed again once it registers.
  uint64_t unknown_volume_digest = 0;  // See GatewayRecord.
  uint64_t order_epoch = 0;            // Likewise.
  uint64_t fence_id = 0;               // Likewise.
  uint64_t first_session_id = 0;       // Likewise.
  std::string boot_id;                 // Likewise.
  std::string socket_path;             // Likewise.
  // Shared with each fence that has yet to end some of its exports. It gets no new one meanwhile.
  std::weak_ptr<void> running_fence;
  std::string vhost_user_directory;
  std::string nbd_socket;
  proto::ExportMarks export_marks;
  bool are_export_marks_dirty = false;  // No revision has their last change.

  bool is_up() const { return presence.connection_id != 0 && !is_down; }
  // The revision that will include every change so far, also after a reconnection.
  uint64_t get_pending_revision() const {
    return sent_revision + (dirty_volume_ids.empty() && !are_export_marks_dirty ? 0 : 1);
  }
};

// One kind of operation that the manager commits in a group, numbered by an increasing value.
struct CommitProgress {
  uint64_t requested = 0;
  uint64_t committed = 0;
  std::unique_ptr<GroupCommand> command;

  bool is_in_flight() const { return requested > committed; }
};

// The latest ReplicaReport of a member.
struct MemberReport {
  Member member;
  bool is_complete = false;
  bool is_verified = false;
  bool is_primary = false;
  bool needs_origin = false;
  bool is_committed_voter = false;
  bool has_unverified_history = false;
  bool is_recovering = false;
  bool is_base_copy_failing = false;
  Term term = 0;
  uint64_t membership_version = 0;
  uint64_t used_bytes = 0;
  uint64_t retained_bytes = 0;
  uint64_t revert_grant = 0;
  BlockNumber revert_cursor = 0;
  BlockNumber base_cursor = 0;
  std::vector<MemberId> lagging_member_ids;
  std::vector<MemberId> delayed_member_ids;
  std::shared_ptr<const proto::RepairReport> repair;  // Usually null.

  bool operator==(const MemberReport&) const = default;
};

enum class SpareReport : uint8_t { kNone, kIncomplete, kUnverified, kReady };

struct VolumeState;

struct GroupEntry {
  enum CommitKind : uint8_t {
    kMembership,   // Numbered by generation.
    kFence,        // By grant.
    kSnapshots,    // By VolumeState::snapshot_revision.
    kBarrier,      // Consecutively.
    kBaseCopyEnd,  // By generation.
    kRevert,       // By grant. The primary commits it, and the members' reports show it.
    kCommitKindCount,
  };
  // A voter that is unusable although its node is up.
  struct Impairment {
    MemberId member_id = 0;
    Instant start_time;
  };

  proto::GroupRecord record;
  VolumeState* volume = nullptr;
  uint32_t index = 0;               // In the volume.
  uint32_t snapshot_count = 0;      // Of the volume's snapshots that include this group.
  std::array<bool, 4> is_queued{};  // By Urgency.
  bool is_settled = false;
  bool has_passed_upgrade_check = false;
  bool is_inherited = false;                      // A former leader has placed it.
  SpareReport spare_report = SpareReport::kNone;  // Of record.spare().
  // Of each voter: it has applied every snapshot update, so its node's statistics include that.
  std::array<bool, kReplicaCount> is_history_current{};
  std::array<bool, kReplicaCount> is_rack_shared{};  // Of each voter, with another voter.
  // Of the members in `record`. In a large cluster, each separate object costs a cache miss.
  absl::InlinedVector<MemberReport, kReplicaCount> reports;
  std::array<CommitProgress, kCommitKindCount> commits;
  Instant next_barrier_time;
  Instant spare_wait_start_time = Instant::max();  // Since when a commit waits for its creation.
  Instant move_wait_start_time = Instant::max();   // Since when a move waits for its link checks.
  Instant stall_start_time = Instant::max();  // Since when it cannot commit. See group_stall.h.
  Instant incomplete_start_time = Instant::max();  // Since when it has no complete copy.
  SnapshotEpoch reported_snapshot_epoch = 0;       // The highest in a full report.
  Impairment impairment;
  std::array<uint64_t, kReplicaCount> incoming_bytes{};  // Of each voter.
  std::vector<Member> dropped_members;                   // To delete once the group is complete.

  // False while the group is being created, with its volume or by a resize.
  bool is_ready() const;
  bool has_member(Member member) const;
  bool has_shared_rack() const { return std::ranges::count(is_rack_shared, true) > 0; }
  const MemberReport* find_report(const proto::MemberRecord& member) const;
  template <typename Predicate>
  void erase_reports(Predicate is_selected) {
    reports.erase(std::ranges::remove_if(reports, is_selected, &MemberReport::member).begin(),
                  reports.end());
  }
};

struct PublishedAttachment {
  std::string gateway_name;
  uint64_t token = 0;  // An ExportToken.
  bool is_standby = false;
};

struct VolumeState {
  proto::VolumeRecord record;
  std::deque<GroupEntry> groups;        // Only ever appended to, so that pointers stay valid.
  absl::btree_set<VolumeId> clone_ids;  // The volumes that still copy one of its snapshots.
  std::map<std::string, proto::SnapshotRecord> snapshots;
  IntervalSet live_epochs;
  // The snapshots that a former leader left pending, by epoch.
  absl::btree_map<SnapshotEpoch, std::string> inherited_snapshot_names;
  uint64_t snapshot_revision = 1;          // Raised when the groups need a new SnapshotUpdate.
  std::vector<std::string> gateway_names;  // Those that list it in GatewayState::volume_ids.
  std::vector<PublishedAttachment> attachments;  // As last published.
  uint64_t reported_grant = 0;                   // The highest that a member has reported.
  uint64_t assignment_bytes = 0;  // The result of estimate_assignment_bytes() when last published.
  // Above every grant, and epoch, that a gateway may hold from a former leader. See lost_grants.h.
  uint64_t lost_grant_limit = 0;
  SnapshotEpoch lost_epoch_limit = 0;
  std::vector<std::string> inherited_gateway_names;  // That were not fenced at this leader's start.
  bool is_grant_evidence_own = false;                // This leader has written it.
  PendingChanges pending_changes;
  VolumeStatistics statistics;

  // The size that `groups` covers.
  uint64_t get_planned_size() const {
    return std::max(record.size_bytes(), record.target_size_bytes());
  }
  uint32_t get_ready_group_count() const {
    return record.is_ready() ? get_layout(record).get_group_count(record.size_bytes()) : 0;
  }

  // Considers the ready groups.
  bool have_groups_committed(GroupEntry::CommitKind kind, uint64_t number) const {
    return have_groups_committed(kind, number, 0, get_ready_group_count());
  }
  // Groups finish in order, so the last one usually decides at once.
  bool have_groups_committed(GroupEntry::CommitKind kind, uint64_t number, size_t first_index,
                             size_t end_index) const {
    while (end_index > first_index && groups[end_index - 1].commits[kind].committed >= number) {
      --end_index;
    }
    return end_index == first_index;
  }
};

inline bool GroupEntry::is_ready() const { return index < volume->get_ready_group_count(); }

inline Member make_member(const proto::MemberRecord& record) {
  return {record.id(), record.node_id()};
}

// Calls `visit` with the spare and each retired spare.
template <typename Visitor>
void visit_spares(const proto::GroupRecord& group, Visitor visit) {
  if (group.has_spare()) {
    visit(group.spare());
  }
  std::ranges::for_each(group.retired_spares(), visit);
}

// The generation that chose the present voters.
inline uint64_t get_voter_generation(const proto::GroupRecord& group) {
  return group.generation() - group.spare_change_count();
}

inline bool GroupEntry::has_member(Member member) const {
  return std::ranges::count(record.voters(), member, make_member) > 0 ||
         std::ranges::count(record.retired(), member, make_member) > 0 ||
         make_member(record.spare()) == member ||
         std::ranges::count(record.retired_spares(), member, make_member) > 0;
}

inline const MemberReport* GroupEntry::find_report(const proto::MemberRecord& member) const {
  const auto* report = std::ranges::find(reports, make_member(member), &MemberReport::member);
  return report == reports.end() ? nullptr : report;
}

inline std::vector<Member> make_members(
    const google::protobuf::RepeatedPtrField<proto::MemberRecord>& records) {
  std::vector<Member> members;
  for (const proto::MemberRecord& record : records) {
    members.push_back(make_member(record));
  }
  return members;
}

inline void copy_voters(const proto::GroupRecord& group,
                        google::protobuf::RepeatedPtrField<proto::Member>& destination) {
  for (const proto::MemberRecord& voter : group.voters()) {
    proto::Member& member = *destination.Add();
    member.set_id(voter.id());
    member.set_node_id(voter.node_id());
  }
}

inline uint32_t get_stripe_count(const VolumeState& volume) {
  return (volume.groups.size() + kGroupsPerStripe - 1) / kGroupsPerStripe;
}

}  // namespace steadydisk
