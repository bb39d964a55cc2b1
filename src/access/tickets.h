#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "control/control.pb.h"
#include "wire/access_ticket.h"

// The manager signs tickets, gateways carry them, and nodes verify them. See journal/access.md.
namespace steadydisk {

// Secrets that the managers and nodes share. The first signs, and each verifies.
using TicketKeys = std::vector<std::string>;

// Adds one ticket for each group that `assignment` names. Does nothing if `keys` is empty.
void add_tickets(const TicketKeys& keys, ClusterId cluster_id, std::string_view gateway_name,
                 proto::VolumeAssignment& assignment);

bool is_ticket_authentic(const TicketKeys& keys, ClusterId cluster_id,
                         std::string_view gateway_name, const AccessTicket& ticket);

// Makes `table` hold the tickets of the assignments that remain after `update`.
void update_tickets(const proto::AssignmentUpdate& update, TicketTable& table);

}  // namespace steadydisk
