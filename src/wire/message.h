#pragma once

#include <cstdint>
#include <variant>

#include "wire/client_messages.h"
#include "wire/peer_messages.h"

namespace steadydisk {

inline constexpr uint16_t kWireVersion = 1;

// A serialized Protobuf message of the control plane.
struct ControlFrame {
  Buffer bytes;

  STEADYDISK_FIELDS(bytes)
};

// The order is part of the wire format: add new alternatives at the end.
using Message =
    std::variant<Hello, Ping, Pong, CommitRequest, CommitReply, ReadRequest, ReadReply, Rejection,
                 AppendRequest, InstallRequest, AppendReply, ProbeRequest, ProbeReply, VoteRequest,
                 VoteReply, FetchRequest, FetchReply, SpaceNotice, ControlFrame>;

}  // namespace steadydisk
