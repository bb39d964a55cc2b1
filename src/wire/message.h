#pragma once

#include <cstdint>
#include <variant>

#include "wire/access_ticket.h"
#include "wire/client_messages.h"
#include "wire/peer_messages.h"
#include "wire/spare_messages.h"

namespace steadydisk {

// A serialized Protobuf message of the control plane.
struct ControlFrame {
  Buffer bytes;

  STEADYDISK_FIELDS(bytes)
};

// A node returns it at once, so its round trip includes two transfers of `padding`.
struct Echo {
  uint64_t token = 0;
  Buffer padding;

  STEADYDISK_FIELDS(token, padding)

  FormatVersion get_min_version() const { return 2; }
};

// The order is part of the wire format: add new alternatives at the end, each with a
// get_min_version(). access/node_policy.cc decides who may send each.
using Message =
    std::variant<Hello, Ping, Pong, CommitRequest, CommitReply, ReadRequest, ReadReply, Rejection,
                 AppendRequest, InstallRequest, AppendReply, PreVoteRequest, PreVoteReply,
                 VoteRequest, VoteReply, FetchRequest, FetchReply, SpaceNotice, ControlFrame,
                 AccessTicket, Echo, SpareAppend, HedgeRequest, HedgeReply, SealRequest, SealReply,
                 SpareOffer, RestartQuery, RestartReply, FillQuery, FillReply, HeldIndexQuery,
                 HeldIndexReply, LogPositionQuery, LogPositionReply, PartialEntry>;

template <typename... Types>
bool is_any_of(const Message& message) {
  return (std::holds_alternative<Types>(message) || ...);
}

// Null unless `message` is a client's request to one member of a group.
inline const RequestHeader* find_request_header(const Message& message) {
  return std::visit(
      []<typename T>(const T& body) -> const RequestHeader* {
        if constexpr (requires { requires std::same_as<decltype(T::header), RequestHeader>; }) {
          return &body.header;
        }
        return nullptr;
      },
      message);
}

}  // namespace steadydisk
