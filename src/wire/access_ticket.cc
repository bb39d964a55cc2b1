#include "wire/access_ticket.h"

namespace steadydisk {

void TicketTable::set_tickets(uint64_t volume_id, const std::vector<AccessTicket>& tickets) {
  std::vector<AccessTicket>& held_tickets = volumes_[volume_id];
  if (held_tickets != tickets) {
    for (const AccessTicket& ticket : held_tickets) {
      auto& entries = groups_[ticket.group_id].tickets;
      std::erase_if(entries, [&](const auto& entry) { return entry.first == volume_id; });
      if (entries.empty()) {
        groups_.erase(ticket.group_id);
      }
    }
    for (const AccessTicket& ticket : tickets) {
      GroupTickets& group = groups_[ticket.group_id];
      group.revision = ++last_revision_;
      group.tickets.emplace_back(volume_id, ticket);
    }
    held_tickets = tickets;
  }
  if (tickets.empty()) {
    volumes_.erase(volume_id);
  }
}

const TicketTable::GroupTickets* TicketTable::find_tickets(GroupId group_id) const {
  const auto group = groups_.find(group_id);
  return group != groups_.end() ? &group->second : nullptr;
}

std::vector<uint64_t> TicketTable::list_volume_ids() const {
  std::vector<uint64_t> volume_ids;
  volume_ids.reserve(volumes_.size());
  for (const auto& [volume_id, tickets] : volumes_) {
    volume_ids.push_back(volume_id);
  }
  return volume_ids;
}

}  // namespace steadydisk
