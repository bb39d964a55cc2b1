#pragma once

#include "access/tenant_policy.h"
#include "base/result.h"
#include "control/control.pb.h"
#include "io/peer_identity.h"

namespace steadydisk {

// The name of the field of the body that `message` has, such as "create_volumes".
std::string get_request_name(const proto::ToManager& message);

// Decides what `peer` may send to a manager. Whatever no rule permits is denied.
Result<> authorize_control_message(const PeerIdentity& peer, const proto::ToManager& message,
                                   const SharingQuery& is_shared = {});

// Who a request is from: `peer`, or the client in whose name the API daemon forwards it.
PeerIdentity identify_caller(const PeerIdentity& peer, const proto::AdminRequest& request);

}  // namespace steadydisk
