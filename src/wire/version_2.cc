#include "wire/version_2.h"

#include <limits>
#include <utility>

namespace steadydisk::version_2 {
namespace {

using Purpose = ProbeRequest::Purpose;
using FetchStatus = steadydisk::FetchReply::Status;
using UpgradedMessage = std::optional<steadydisk::Message>;

constexpr uint64_t kLogPositionNonce = 0;
constexpr uint64_t kHeldIndexNonce = 2;
// Every log has reached this term, so it only makes the receiver report its held indexes, and sync.
constexpr Term kHeldIndexTerm = 1;
// The `previous` of a spare's partial entry.
constexpr LogPosition kSparePosition{std::numeric_limits<Term>::max(),
                                     std::numeric_limits<LogIndex>::max()};

ProbeRequest downgrade_body(const PreVoteRequest& request) {
  return {request.header, Purpose::kPreVote, request.nonce};
}

ProbeRequest downgrade_body(const RestartQuery& query) {
  return {.header = query.header,
          .purpose = Purpose::kRestart,
          .nonce = query.nonce,
          .minimum_term = query.minimum_term};
}

ProbeRequest downgrade_body(const FillQuery& query) {
  return {query.header, Purpose::kFill, query.nonce, query.applied_index, query.term_starts};
}

ProbeRequest downgrade_body(const HeldIndexQuery& query) {
  return {.header = query.header,
          .purpose = Purpose::kFill,
          .nonce = kHeldIndexNonce,
          .applied_index = query.applied_index,
          .term_starts = query.term_starts,
          .minimum_term = kHeldIndexTerm};
}

ProbeRequest downgrade_body(const LogPositionQuery& query) {
  return {query.header, Purpose::kFill, kLogPositionNonce};
}

UpgradedMessage upgrade_body(ProbeRequest&& probe) {
  switch (probe.purpose) {
    case Purpose::kPreVote:
      return PreVoteRequest{probe.header, probe.nonce};
    case Purpose::kRestart:
      return RestartQuery{probe.header, probe.nonce, probe.minimum_term};
    case Purpose::kFill:
      if (probe.nonce == kLogPositionNonce) {
        return LogPositionQuery{probe.header};
      }
      if (probe.nonce == kHeldIndexNonce) {
        return HeldIndexQuery{probe.header, probe.applied_index, std::move(probe.term_starts)};
      }
      return FillQuery{probe.header, probe.nonce, probe.applied_index,
                       std::move(probe.term_starts)};
  }
  return std::nullopt;
}

ProbeReply downgrade_body(const PreVoteReply& reply) {
  return {.header = reply.header,
          .purpose = Purpose::kPreVote,
          .nonce = reply.nonce,
          .promised_term = reply.promised_term,
          .is_primary = reply.is_primary,
          .can_vote = reply.can_vote,
          .last_position = reply.last_position,
          .vote_floor = reply.vote_floor,
          .membership = reply.membership};
}

ProbeReply downgrade_body(const RestartReply& reply) {
  return {.header = reply.header,
          .purpose = Purpose::kRestart,
          .nonce = reply.nonce,
          .promised_term = reply.promised_term,
          .is_primary = reply.is_primary,
          .can_vote = reply.can_vote,
          .is_rolled_back = reply.is_rolled_back,
          .last_position = reply.last_position,
          .commit_position = reply.commit_position,
          .vote_floor = reply.vote_floor,
          .membership = reply.membership,
          .hedged_position = reply.hedged_position};
}

ProbeReply downgrade_body(const FillReply& reply) {
  return {.header = reply.header,
          .purpose = Purpose::kFill,
          .nonce = reply.nonce,
          .commit_position = reply.commit_position,
          .gaps = reply.gaps};
}

ProbeReply downgrade_body(const HeldIndexReply& reply) {
  return {.header = reply.header,
          .purpose = Purpose::kFill,
          .nonce = kHeldIndexNonce,
          .commit_position = reply.applied_position,
          .gaps = reply.missing_indexes};
}

ProbeReply downgrade_body(const LogPositionReply& reply) {
  return {.header = reply.header,
          .purpose = Purpose::kFill,
          .nonce = kLogPositionNonce,
          .last_position = reply.last_position,
          .commit_position = reply.release_position};
}

UpgradedMessage upgrade_body(ProbeReply&& reply) {
  switch (reply.purpose) {
    case Purpose::kPreVote:
      return PreVoteReply{
          reply.header,   reply.nonce,         reply.promised_term, reply.is_primary,
          reply.can_vote, reply.last_position, reply.vote_floor,    std::move(reply.membership)};
    case Purpose::kRestart:
      return RestartReply{reply.header,         reply.nonce,
                          reply.promised_term,  reply.is_primary,
                          reply.can_vote,       reply.is_rolled_back,
                          reply.last_position,  reply.commit_position,
                          reply.vote_floor,     std::move(reply.membership),
                          reply.hedged_position};
    case Purpose::kFill:
      if (reply.nonce == kLogPositionNonce) {
        return LogPositionReply{reply.header, reply.last_position, reply.commit_position};
      }
      if (reply.nonce == kHeldIndexNonce) {
        return HeldIndexReply{reply.header, reply.commit_position, std::move(reply.gaps)};
      }
      return FillReply{reply.header, reply.nonce, reply.commit_position, std::move(reply.gaps)};
  }
  return std::nullopt;
}

FetchReply downgrade_body(const steadydisk::FetchReply& reply) {
  const bool is_found = reply.status == FetchStatus::kFound;
  return {.header = reply.header,
          .nonce = reply.nonce,
          .applied_position = reply.applied_position,
          .service_time_us = reply.service_time_us,
          .device_delay_us = reply.device_delay_us,
          .batch = is_found ? std::optional(reply.batch) : std::nullopt,
          .is_missing = is_found ? reply.is_former_holder : reply.status == FetchStatus::kMissing,
          .corrupt_versions = reply.corrupt_versions,
          .are_all_lost = is_found ? reply.are_all_lost : reply.is_former_holder};
}

UpgradedMessage upgrade_body(FetchReply&& reply) {
  const FetchStatus failure = reply.is_missing ? FetchStatus::kMissing : FetchStatus::kBusy;
  const bool is_found = reply.batch.has_value();
  return steadydisk::FetchReply{
      .header = reply.header,
      .nonce = reply.nonce,
      .status = is_found ? FetchStatus::kFound : failure,
      .applied_position = reply.applied_position,
      .is_former_holder = reply.is_missing && (is_found || reply.are_all_lost),
      .service_time_us = reply.service_time_us,
      .device_delay_us = reply.device_delay_us,
      .batch = std::move(reply.batch).value_or(VersionBatch{}),
      .corrupt_versions = std::move(reply.corrupt_versions),
      .are_all_lost = is_found && reply.are_all_lost};
}

SpareOffer downgrade_body(const PartialEntry& partial) {
  return {.header = partial.header,
          .previous = partial.is_from_spare ? kSparePosition : partial.hedged_position,
          .entry = partial.entry};
}

UpgradedMessage upgrade_body(SpareOffer&& offer) {
  if (offer.last_position != LogPosition{}) {
    return std::move(offer);
  }
  const bool is_from_spare = offer.previous == kSparePosition;
  return PartialEntry{.header = offer.header,
                      .is_from_spare = is_from_spare,
                      .hedged_position = is_from_spare ? LogPosition{} : offer.previous,
                      .entry = std::move(offer.entry)};
}

}  // namespace

std::optional<Message> downgrade_message(const steadydisk::Message& message) {
  return std::visit(
      [](const auto& body) -> std::optional<Message> {
        if constexpr (requires { downgrade_body(body); }) {
          return downgrade_body(body);
        } else {
          return std::nullopt;
        }
      },
      message);
}

UpgradedMessage upgrade_message(Message message) {
  return std::visit(
      [](auto& body) -> UpgradedMessage {
        if constexpr (requires { upgrade_body(std::move(body)); }) {
          return upgrade_body(std::move(body));
        } else {
          return std::move(body);
        }
      },
      message);
}

}  // namespace steadydisk::version_2
