#pragma once

#include <string_view>

#include "base/export_name.h"
#include "io/peer_identity.h"

namespace steadydisk {

// Decides whether an NBD client may see and open "VOLUME" or "VOLUME@SNAPSHOT". `peer` is null on
// the Unix socket, whose file mode has already admitted the client.
inline bool is_export_permitted(const PeerIdentity* peer, std::string_view export_name) {
  if (peer == nullptr || peer->role == PeerRole::kAdmin) {
    return true;
  }
  return peer->role == PeerRole::kNbdClient &&
         (peer->name == export_name || peer->name == split_export_name(export_name).volume);
}

}  // namespace steadydisk
