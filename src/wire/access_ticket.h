#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <utility>
#include <vector>

#include "base/interval_set.h"
#include "group/types.h"

namespace steadydisk {

// The manager's signed statement of what one gateway may do in one group. The gateway sends it to
// a node before the connection's first request for that group. It has no reply.
struct AccessTicket {
  GroupId group_id = 0;
  // The highest grant that requests may name. Zero permits snapshot reads only.
  uint64_t grant = 0;
  IntervalSet snapshot_epochs;
  // Covers the fields above, the cluster's id and the gateway's name.
  uint64_t signature_low = 0;
  uint64_t signature_high = 0;

  STEADYDISK_FIELDS(group_id, grant, snapshot_epochs, signature_low, signature_high)
  bool operator==(const AccessTicket&) const = default;
};

// The tickets that a gateway holds. A group has several if several assignments name it.
class TicketTable {
 public:
  struct GroupTickets {
    uint64_t revision = 0;  // Positive, and different after each change.
    std::vector<std::pair<uint64_t, AccessTicket>> tickets;  // With their holder ids.
  };

  // A holder is one assignment's list of groups. It has at most one ticket for each.
  uint64_t allocate_holder_id() { return ++last_holder_id_; }
  void add_ticket(uint64_t holder_id, const AccessTicket& ticket);
  void erase_ticket(uint64_t holder_id, GroupId group_id);
  // Null if the group has none.
  const GroupTickets* find_tickets(GroupId group_id) const;

 private:
  absl::flat_hash_map<GroupId, GroupTickets> groups_;
  uint64_t last_holder_id_ = 0;
  uint64_t last_revision_ = 0;
};

}  // namespace steadydisk
