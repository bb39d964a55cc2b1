#pragma once

#include <array>
#include <deque>
#include <map>
#include <optional>

#include "access/tickets.h"
#include "manager/server/leader_context.h"

namespace steadydisk {

// The parts of an assignment that do not depend on its receiver.
void fill_volume_layout(const VolumeState& volume, proto::VolumeAssignment& assignment);

// Produces the AssignmentUpdates of one connection to a gateway. A revision consists of the groups
// that have changed, in messages of bounded size. Its last message also has the volumes that have
// changed, so a gateway learns of a grant or a snapshot only once it has the tickets for it.
class AssignmentStream {
 public:
  // The first revision lists every volume.
  AssignmentStream(const LeaderContext& context, GatewayState& gateway);

  GatewayState& get_gateway() const { return gateway_; }
  bool has_update() const {
    return revision_ || gateway_.get_pending_revision() > gateway_.sent_revision ||
           sent_name_check_id_ < name_check_id_;
  }
  // Has the next revision answer GatewayHeartbeat::name_check_id. Returns false if `id` is not new.
  bool request_name_check(uint64_t id) {
    return id > std::exchange(name_check_id_, std::max(name_check_id_, id));
  }
  void fill_next_update(proto::AssignmentUpdate& update);

 private:
  // What the gateway has of a volume's groups, or of its origin's, after the current revision.
  struct SentGroups {
    uint32_t count = 0;
    AccessTicket permission;
  };
  struct UnsentGroups {
    int volume_index = 0;  // Into the volumes of `revision_`.
    bool is_origin = false;
    VolumeId source_id = 0;  // The volume, or its origin.
    IntervalSet indexes;
  };

  void start_revision(bool is_full);
  void add_volume(const VolumeState& volume, const ChangedGroups& changed);
  void add_group(const UnsentGroups& unsent, const GroupEntry& group,
                 proto::AssignmentUpdate& update);

  const LeaderContext& context_;
  GatewayState& gateway_;
  uint64_t name_check_id_ = 0;
  uint64_t sent_name_check_id_ = 0;
  std::map<VolumeId, std::array<SentGroups, 2>> sent_groups_;  // By is_origin.
  // The last message of the current revision. Its volumes are as they were when it began.
  std::optional<proto::AssignmentUpdate> revision_;
  std::deque<UnsentGroups> unsent_groups_;
};

}  // namespace steadydisk
