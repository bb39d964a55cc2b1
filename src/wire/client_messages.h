#pragma once

#include <cstdint>

#include "base/time.h"
#include "group/block_changes.h"
#include "group/log_entry.h"
#include "group/space_level.h"

// Messages between a node and its clients, the gateways and the manager. A node answers on the
// connection that carried the request. Any message can be lost with its connection, and every
// request is safe to repeat.
namespace steadydisk {

// The first message on every connection to a node, which closes it if the cluster differs.
struct Hello {
  ClusterId cluster_id = 0;
  NodeId sender_node_id = 0;  // Zero for a client.

  STEADYDISK_FIELDS(cluster_id, sender_node_id)
};

// Answered at once from the event loop, without any device operation.
struct Ping {
  uint64_t token = 0;
  bool has_sensitive_requests = false;  // For version 1, which lacks the next field.
  uint32_t sensitive_request_rate = 0;  // Per second. See ContentionSignal.

  STEADYDISK_FIELDS(token, has_sensitive_requests)
  STEADYDISK_FIELDS_SINCE(2, sensitive_request_rate)
};

struct Pong {
  uint64_t token = 0;
  uint32_t device_delay_us = 0;         // BlockStore::get_device_delay().
  bool is_contended = false;            // For version 1, which lacks the next field.
  uint32_t sensitive_request_rate = 0;  // The highest of recent Pings.

  STEADYDISK_FIELDS(token, device_delay_us, is_contended)
  STEADYDISK_FIELDS_SINCE(2, sensitive_request_rate)
};

// In RequestHeader::request_id, it lets the node serve other requests first. A node of any release
// echoes it, so it needs no format version.
inline constexpr uint64_t kDeferrableRequestFlag = uint64_t{1} << 63;

struct RequestHeader {
  GroupId group_id = 0;
  MemberId member_id = 0;
  uint64_t request_id = 0;  // Chosen by the client, and echoed in the reply or Rejection.
  // The highest committed position that the client has seen in this group.
  LogPosition watermark;

  STEADYDISK_FIELDS(group_id, member_id, request_id, watermark)
};

// Asks the primary to commit an operation.
//  - Mutation: the primary accepts only the sequence number after its last. It answers a lower one
//    once the original has committed. A reply implies that all lower numbers have committed too.
//  - Fence: refused if below the group's, or equal to it with another session_id. If `attachment`
//    is set, also refused if the group has one between that and the fence's.
//  - Membership: `outgoing_voters` must be empty. The reply comes once a final configuration of at
//    least that generation has committed.
//  - Barrier, SnapshotUpdate, BaseCopyEnd: always appended.
struct CommitRequest {
  RequestHeader header;
  // Zero asks the member to refuse if it is not the primary. Otherwise a member that is not the
  // primary, and has promised no term above this one, tries to take over. It holds this request
  // and those that follow, and serves or refuses them when the attempt ends, within 500 ms.
  // A new group is in term 1 and has no primary.
  Term replaced_term = 0;
  AttachmentEpoch attachment;  // The client's, for a Mutation or a Fence.
  Operation operation;

  STEADYDISK_FIELDS(header, replaced_term, attachment, operation)
};

// Where a request spent its time in the group. For diagnosis only.
struct CommitTiming {
  uint32_t stall_us = 0;  // The primary's event loop was stalled just before it read the request.
  uint32_t election_us = 0;  // The member held the request as a candidate.
  uint32_t commit_us = 0;    // From the append to the commit.
  // The node whose acknowledgement completed the quorum, and the part of commit_us for which it
  // waited for its device.
  NodeId last_node_id = 0;
  uint32_t device_us = 0;

  STEADYDISK_FIELDS(stall_us, election_us, commit_us, last_node_id, device_us)
};

struct CommitReply {
  GroupId group_id = 0;
  MemberId member_id = 0;
  uint64_t request_id = 0;
  // A committed position. Unless `secured_position` is set, it is at or after the operation, and
  // its term is the primary's.
  LogPosition position;
  SnapshotEpoch snapshot_epoch = 0;
  // The committed membership at `position`. Absent for a Mutation.
  std::optional<Membership> membership;
  uint32_t device_delay_us = 0;
  CommitTiming timing;
  std::optional<AttachmentEpoch> attachment;  // The newest in the log. Absent for a Mutation.
  // Set if a Mutation is answered before it commits: a position of the primary's term, at or after
  // it, through which the log is durable on two hosts and will commit.
  LogPosition secured_position;
  std::optional<uint64_t> handover_grant;  // Of the Fence that has `attachment`.

  STEADYDISK_FIELDS(group_id, member_id, request_id, position, snapshot_epoch, membership,
                    device_delay_us, timing, attachment)
  STEADYDISK_FIELDS_SINCE(2, secured_position)
  STEADYDISK_FIELDS_SINCE(4, handover_grant)

  FormatVersion get_min_version() const { return secured_position.index != 0 ? 2 : 1; }
};

// Any member can answer. A read of the volume is valid once two distinct `voters` of the committed
// membership that the request named have replied to requests sent after the read began, one of
// them with the data. A read of a snapshot needs only the data, from any member.
struct ReadRequest {
  enum class Kind : uint8_t {
    kData,        // Up to kMaxTransferBlocks of one extent.
    kAllocation,  // Up to one extent.
    kConfirm,     // Checks only the attachment and the membership, from memory.
    // The next two take any blocks of the group, and must be background work.
    kChanges,            // The blocks written or trimmed since the snapshot `base_epoch`.
    kExclusiveVersions,  // The blocks whose version only the snapshot `snapshot_epoch` holds.
    // The rest are for an administrator, and describe the member's whole log, committed or not.
    kSalvageData,
    kSalvageAllocation,
    kSalvageGaps,  // Like kAllocation, but lists the blocks that may have a version in a gap.
  };

  RequestHeader header;
  Kind kind = Kind::kData;
  BlockRange blocks;
  // Nonzero reads that snapshot; the watermark and the next two fields are then ignored.
  SnapshotEpoch snapshot_epoch = 0;
  AttachmentEpoch attachment;
  uint64_t membership_version = 0;
  bool is_background = false;    // The node's scheduler paces it.
  SnapshotEpoch base_epoch = 0;  // kChanges only. Zero stands for the empty group.
  LogPosition secured_position;  // The highest of any CommitReply. The read includes its entries.

  STEADYDISK_FIELDS(header, kind, blocks, snapshot_epoch, attachment, membership_version,
                    is_background, base_epoch)
  STEADYDISK_FIELDS_SINCE(2, secured_position)

  FormatVersion get_min_version() const { return secured_position.index != 0 ? 2 : 1; }
  bool is_salvage() const { return kind >= Kind::kSalvageData; }
  bool is_change_query() const {
    return kind == Kind::kChanges || kind == Kind::kExclusiveVersions;
  }
};

struct ReadReply {
  GroupId group_id = 0;
  MemberId member_id = 0;
  uint64_t request_id = 0;
  ReadRequest::Kind kind = ReadRequest::Kind::kData;
  // Committed, and at or after every version returned. The reader raises its watermark to it.
  LogPosition position;
  SnapshotEpoch snapshot_epoch = 0;
  uint32_t device_delay_us = 0;
  IntervalSet allocated_blocks;         // kAllocation only.
  std::optional<BlockChanges> changes;  // For a change query.
  // In a clone, the blocks to read from the origin. The other fields show them as holes.
  IntervalSet uncopied_blocks;
  // Salvage only: the member may have acknowledged entries up to here, and lost them.
  std::optional<LogPosition> lost_position;
  // kData only. Both are empty if every block reads as zero.
  ChecksumList checksums;
  Buffer data;

  STEADYDISK_FIELDS(group_id, member_id, request_id, kind, position, snapshot_epoch,
                    device_delay_us, allocated_blocks, changes, uncopied_blocks, lost_position,
                    checksums, data)
};

// The negative answer to a CommitRequest or ReadRequest. A rejected operation can still commit,
// through an earlier copy of the request.
struct Rejection {
  enum class Reason : uint8_t {
    kUnknownMember,     // The node has no such member.
    kUnavailable,       // The member has restarted and is unverified, or its store is failing.
    kBusy,              // Backpressure, or a membership change in progress. Retry shortly.
    kNotPrimary,        // See `term` and `primary_hint`.
    kFenced,            // See `attachment`.
    kOutOfOrder,        // An earlier sequence number is missing. Resend from the first unanswered.
    kNoSpace,           // Resend this sequence number as Mutation::Kind::kEmpty.
    kWatermarkMissing,  // The log contradicts the watermark: committed entries were lost.
    kInvalid,           // Malformed, or the data does not match its checksums.
    // The remaining reasons apply to reads. All but the first two count as a confirmation.
    kStaleMembership,  // The log has a newer membership, which `membership` shows once committed.
    kNoSnapshot,       // The snapshot has been deleted.
    kBehind,           // The member has not yet received the watermark or applied the snapshot.
    kIncomplete,       // The blocks may have versions in the member's gaps.
    // The member's copy is damaged, and it has started a repair. It also answers a resent Mutation,
    // which the client repeats with the watermark of a later commit.
    kCorrupt,
  };

  GroupId group_id = 0;
  MemberId member_id = 0;
  uint64_t request_id = 0;
  Reason reason = Reason::kInvalid;
  // The fields below are zero or empty for kUnknownMember.
  Term term = 0;  // The highest that the member knows.
  // The primary or candidate of `term`, or a member whose log is better for a takeover. May be
  // none.
  Member primary_hint;
  AttachmentEpoch attachment;
  Membership membership;  // The newest that the member knows to be committed.
  // kNoSpace only.
  NodeId full_node_id = 0;
  SpaceResource full_resource = SpaceResource::kUnknown;

  STEADYDISK_FIELDS(group_id, member_id, request_id, reason, term, primary_hint, attachment,
                    membership)
  STEADYDISK_FIELDS_SINCE(2, full_node_id, full_resource)
};

}  // namespace steadydisk
