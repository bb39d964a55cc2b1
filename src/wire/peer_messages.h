#pragma once

#include <cstdint>
#include <optional>

#include "group/block_version.h"
#include "group/group_state.h"
#include "group/space_level.h"

// Messages between the members of a group. A message for an unknown member is dropped.
namespace steadydisk {

struct PeerHeader {
  GroupId group_id = 0;
  MemberId receiver_id = 0;
  Member sender;

  STEADYDISK_FIELDS(group_id, receiver_id, sender)
};

// Without an entry, it announces the commit index or tests where the backup's log ends.
struct AppendRequest {
  PeerHeader header;
  Term term = 0;
  // Raised whenever the primary rewinds, so that it can ignore replies to earlier requests.
  uint32_t stream_id = 0;
  LogPosition previous;
  LogIndex commit_index = 0;
  // Entries above it stay in memory after they are applied, for a member that lags.
  LogIndex release_index = 0;
  bool needs_reply = true;
  std::optional<LogEntry> entry;
  // The entry is still uncommitted after a refusal, so the group probably waits for this backup.
  bool may_use_reserve = false;

  STEADYDISK_FIELDS(header, term, stream_id, previous, commit_index, release_index, needs_reply,
                    entry, may_use_reserve)
};

// Lets a backup skip committed entries that the primary no longer has in memory.
struct InstallRequest {
  PeerHeader header;
  Term term = 0;
  uint32_t stream_id = 0;
  GroupState state;

  STEADYDISK_FIELDS(header, term, stream_id, state)
};

struct AppendReply {
  enum class Status : uint8_t {
    kDurable,   // The log matches the primary's, durably, through `index`.
    kMismatch,  // Resend the entries above `index`.
    kRefused,   // The term is stale, or the backup cannot store entries now.
  };

  PeerHeader header;
  Term term = 0;
  uint32_t stream_id = 0;
  Status status = Status::kRefused;
  LogIndex index = 0;
  // From 0.2.1 on, it is below any SnapshotUpdate that is applied only in memory.
  LogIndex commit_index = 0;
  uint32_t device_us = 0;  // How long the last entry to become durable waited for the device.

  STEADYDISK_FIELDS(header, term, stream_id, status, index, commit_index, device_us)
};

// Asks whether a voter would vote for the sender. It changes nothing.
struct PreVoteRequest {
  PeerHeader header;
  uint64_t nonce = 0;

  STEADYDISK_FIELDS(header, nonce)
};

struct PreVoteReply {
  PeerHeader header;
  uint64_t nonce = 0;
  Term promised_term = 0;
  bool is_primary = false;
  bool can_vote = false;
  LogPosition last_position;
  LogPosition vote_floor;  // The member votes only for a log that ends at or above it.
  Membership membership;   // The newest in the log.

  STEADYDISK_FIELDS(header, nonce, promised_term, is_primary, can_vote, last_position, vote_floor,
                    membership)
};

// From a restarted voter, which must learn what it may have promised or acknowledged.
struct RestartQuery {
  PeerHeader header;
  uint64_t nonce = 0;
  // Unless it is zero, the receiver durably promises at least this term before it answers.
  Term minimum_term = 0;

  STEADYDISK_FIELDS(header, nonce, minimum_term)
};

struct RestartReply {
  PeerHeader header;
  uint64_t nonce = 0;
  Term promised_term = 0;
  bool is_primary = false;
  bool can_vote = false;
  bool is_rolled_back = false;
  LogPosition last_position;
  LogPosition commit_position;
  // What the member may have acknowledged and lost in a restart of its own. The receiver's vote
  // floor must cover it.
  LogPosition vote_floor;
  Membership membership;  // The newest in the log.
  // As in ReplicaMetadata. None while the member may have lost that record.
  std::optional<LogPosition> hedged_position;

  STEADYDISK_FIELDS(header, nonce, promised_term, is_primary, can_vote, is_rolled_back,
                    last_position, commit_position, vote_floor, membership, hedged_position)
};

// Asks which indexes a member can serve to a fill or a repair.
struct FillQuery {
  PeerHeader header;
  uint64_t nonce = 0;
  // The sender's applied index and term history, from which a member without a primary learns which
  // of its entries are committed.
  LogIndex applied_index = 0;
  std::vector<LogPosition> term_starts;

  STEADYDISK_FIELDS(header, nonce, applied_index, term_starts)
};

struct FillReply {
  PeerHeader header;
  uint64_t nonce = 0;
  LogPosition commit_position;  // Zero from a spare, which has no versions.
  IntervalSet gaps;

  STEADYDISK_FIELDS(header, nonce, commit_position, gaps)
};

// From a member that wants to drop old terms from its history. A late reply is still true.
struct HeldIndexQuery {
  PeerHeader header;
  // Both are as in FillQuery.
  LogIndex applied_index = 0;
  std::vector<LogPosition> term_starts;

  STEADYDISK_FIELDS(header, applied_index, term_starts)
};

struct HeldIndexReply {
  PeerHeader header;
  LogPosition applied_position;  // Durably applied.
  IntervalSet missing_indexes;   // Of the member's gaps and pending repairs.
  // Of the terms in which a third member's log can end. The receiver may not hear that member.
  IntervalSet peer_end_indexes;

  STEADYDISK_FIELDS(header, applied_position, missing_indexes)
  STEADYDISK_FIELDS_SINCE(5, peer_end_indexes)
};

struct VoteRequest {
  PeerHeader header;
  Term term = 0;
  LogPosition last_position;
  bool is_confirmation = false;  // Sent after a quorum has voted, in a joint configuration.
  // The sender's own promise survives its restart, so the receiver may vote from its reservation.
  bool is_term_reserved = false;

  STEADYDISK_FIELDS(header, term, last_position, is_confirmation)
  STEADYDISK_FIELDS_SINCE(4, is_term_reserved)
};

struct VoteReply {
  PeerHeader header;
  Term term = 0;  // Of the request.
  bool is_granted = false;
  bool has_better_log = false;
  bool is_confirmation = false;  // Of the request.

  STEADYDISK_FIELDS(header, term, is_granted, has_better_log, is_confirmation)
};

// Makes a fetch return the versions of a snapshot, as base versions, to a member of its clone.
struct OriginFetch {
  GroupId clone_group_id = 0;
  SnapshotEpoch snapshot_epoch = 0;

  STEADYDISK_FIELDS(clone_group_id, snapshot_epoch)
};

// One step of a fill, a repair or a clone's copy. It travels on a connection of its own.
struct FetchRequest {
  PeerHeader header;
  uint64_t nonce = 0;
  bool is_critical = false;
  VersionQuery query;
  std::optional<OriginFetch> origin;

  STEADYDISK_FIELDS(header, nonce, is_critical, query, origin)
};

struct FetchReply {
  enum class Status : uint8_t {
    kBusy,     // The source cannot answer now.
    kMissing,  // The source does not hold every queried index.
    kFound,
  };

  PeerHeader header;
  uint64_t nonce = 0;
  Status status = Status::kBusy;
  LogPosition applied_position;
  // For a repair that finds its version corrupt or missing: the source may have stored the original
  // of that write.
  bool is_former_holder = false;
  // For such a repair: the source's Doubt can undo that write without the receiver's denial.
  bool may_undo_write = false;
  // The remaining fields are for kFound.
  uint32_t service_time_us = 0;  // From the request's arrival until the reply was sent.
  uint32_t device_delay_us = 0;
  VersionBatch batch;  // It omits the corrupt versions.
  std::vector<BlockVersion> corrupt_versions;
  bool are_all_lost = false;  // No member that still exists holds a corrupt version intact.

  STEADYDISK_FIELDS(header, nonce, status, applied_position, is_former_holder, may_undo_write,
                    service_time_us, device_delay_us, batch, corrupt_versions, are_all_lost)
};

// Sent to a peer on connecting and on every change.
struct SpaceNotice {
  SpaceLevel level = SpaceLevel::kAvailable;
  // The one that determines `level`. At kAvailable, the result of find_revert_limit().
  SpaceResource resource = SpaceResource::kUnknown;
  bool stops_reverts = false;  // See must_stop_reverts().

  STEADYDISK_FIELDS(level)
  STEADYDISK_FIELDS_SINCE(2, resource)
  STEADYDISK_FIELDS_SINCE(5, stops_reverts)
  bool operator==(const SpaceNotice&) const = default;
};

}  // namespace steadydisk
