#pragma once

#include "manager/state/cluster_state.h"

// The manager's copy of a gateway's NBD clients. See docs/internals/attachments.md, "Former
// clients".
namespace steadydisk {

// Call when the gateway loses the volume, after publishing that. Until the gateway has applied the
// change, the copy may lack clients of that attachment.
void record_unreported_clients(ClusterState& state, const std::string& gateway_name,
                               const VolumeState& volume);
// Adds the volume's present exports to `forgotten`. False if one of its others has ended: the
// request does not cover the clients of that one, which the gateway cannot tell from earlier ones.
bool update_forgotten_exports(const ClusterState& state, const GatewayState& gateway,
                              ForgottenClients& forgotten);
// Adds what a gateway needs to recognize the clients of its earlier processes.
void fill_previous_clients(ClusterState& state, GatewayState& gateway,
                           const proto::RegisterGateway& request, proto::GatewayRegistered& reply);
// Adds as much of the copy as a catalog transaction can hold.
void fill_stored_clients(const GatewayState& gateway, proto::GatewayRecord& record);

}  // namespace steadydisk
