#include "wire/access_ticket.h"

namespace steadydisk {

void TicketTable::add_ticket(uint64_t holder_id, const AccessTicket& ticket) {
  GroupTickets& group = groups_[ticket.group_id];
  group.revision = ++last_revision_;
  group.tickets.emplace_back(holder_id, ticket);
}

void TicketTable::erase_ticket(uint64_t holder_id, GroupId group_id) {
  if (const auto group = groups_.find(group_id); group != groups_.end()) {
    std::erase_if(group->second.tickets,
                  [&](const auto& entry) { return entry.first == holder_id; });
    if (group->second.tickets.empty()) {
      groups_.erase(group);
    }
  }
}

const TicketTable::GroupTickets* TicketTable::find_tickets(GroupId group_id) const {
  const auto group = groups_.find(group_id);
  return group != groups_.end() ? &group->second : nullptr;
}

}  // namespace steadydisk
