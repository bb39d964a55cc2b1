#pragma once

#include <cstdint>
#include <optional>
#include <variant>
#include <vector>

#include "wire/message.h"

// The messages of the connections below version 4, in which some fields hold several facts. Only
// frame.cc uses them. Delete this file with the support for release 0.2.1.
namespace steadydisk::version_2 {

// Stands for PreVoteRequest, RestartQuery and, with kFill, the query that `nonce` selects.
struct ProbeRequest {
  enum class Purpose : uint8_t { kPreVote, kRestart, kFill };

  PeerHeader header;
  Purpose purpose = Purpose::kPreVote;
  uint64_t nonce = 0;
  LogIndex applied_index = 0;
  std::vector<LogPosition> term_starts;
  Term minimum_term = 0;

  STEADYDISK_FIELDS(header, purpose, nonce, applied_index, term_starts, minimum_term)
};

// A receiver reads only the fields that the corresponding reply of version 4 has.
struct ProbeReply {
  PeerHeader header;
  ProbeRequest::Purpose purpose = ProbeRequest::Purpose::kPreVote;
  uint64_t nonce = 0;
  Term promised_term = 0;
  bool is_primary = false;
  bool can_vote = false;
  bool is_rolled_back = false;
  LogPosition last_position;
  LogPosition commit_position;
  LogPosition vote_floor;
  Membership membership;
  IntervalSet gaps;
  uint32_t device_delay_us = 0;
  std::optional<LogPosition> hedged_position;

  STEADYDISK_FIELDS(header, purpose, nonce, promised_term, is_primary, can_vote, is_rolled_back,
                    last_position, commit_position, vote_floor, membership, gaps, device_delay_us)
  STEADYDISK_FIELDS_SINCE(2, hedged_position)
};

// A former holder sets `is_missing` together with either `batch` or `are_all_lost`.
struct FetchReply {
  PeerHeader header;
  uint64_t nonce = 0;
  LogPosition applied_position;
  uint32_t service_time_us = 0;
  uint32_t device_delay_us = 0;
  std::optional<VersionBatch> batch;
  bool is_missing = false;
  std::vector<BlockVersion> corrupt_versions;
  bool are_all_lost = false;

  STEADYDISK_FIELDS(header, nonce, applied_position, service_time_us, device_delay_us, batch,
                    is_missing, corrupt_versions, are_all_lost)
};

// A type that steadydisk::Message also has is at the same index in both. A SpareOffer with a zero
// `last_position` stands for a PartialEntry.
using Message =
    std::variant<Hello, Ping, Pong, CommitRequest, CommitReply, ReadRequest, ReadReply, Rejection,
                 AppendRequest, InstallRequest, AppendReply, ProbeRequest, ProbeReply, VoteRequest,
                 VoteReply, FetchRequest, FetchReply, SpaceNotice, ControlFrame, AccessTicket, Echo,
                 SpareAppend, HedgeRequest, HedgeReply, SealRequest, SealReply, SpareOffer>;

// None if `message` needs no translation.
std::optional<Message> downgrade_message(const steadydisk::Message& message);
// None if `message` has an invalid enumerator.
std::optional<steadydisk::Message> upgrade_message(Message message);

}  // namespace steadydisk::version_2
