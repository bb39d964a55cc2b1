#pragma once

#include <absl/container/btree_map.h>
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
    std::vector<std::pair<uint64_t, AccessTicket>> tickets;  // With their volume ids.
  };

  // Replaces the tickets that came with the assignment of `volume_id`.
  void set_tickets(uint64_t volume_id, const std::vector<AccessTicket>& tickets);
  // Null if the group has none.
  const GroupTickets* find_tickets(GroupId group_id) const;
  std::vector<uint64_t> list_volume_ids() const;

 private:
  absl::flat_hash_map<GroupId, GroupTickets> groups_;
  absl::btree_map<uint64_t, std::vector<AccessTicket>> volumes_;
  uint64_t last_revision_ = 0;
};

}  // namespace steadydisk
