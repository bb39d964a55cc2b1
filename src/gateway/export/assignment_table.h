#pragma once

#include <map>
#include <memory>

#include "gateway/export/placement_list.h"

namespace steadydisk {

// What the manager has assigned of one volume.
struct Assignment {
  proto::VolumeAssignment header;         // Without groups, origin_groups and access_tickets.
  std::shared_ptr<PlacementList> groups;  // At least those of `header.size_bytes()`.
  std::shared_ptr<PlacementList> origin_groups;  // Null unless a clone's copy is unfinished.
};

// Assembles assignments from the manager's updates, and encodes them for the state file.
class AssignmentTable {
 public:
  class Observer {
   public:
    // `assignment` stays valid until handle_removal().
    virtual void handle_assignment(const Assignment& assignment) = 0;
    virtual void handle_removal(uint64_t volume_id) = 0;
    // The group at `index`, or its origin group, has other members.
    virtual void handle_moved_group(uint64_t volume_id, size_t index) = 0;

   protected:
    ~Observer() = default;
  };

  // The arguments must outlive the table.
  AssignmentTable(TicketTable& tickets, StepQueue& steps, Observer& observer)
      : tickets_(tickets), steps_(steps), observer_(observer) {}

  void apply_update(const proto::AssignmentUpdate& update);
  // The grants of the assignments that were refused as invalid, by volume_id.
  const std::map<uint64_t, uint64_t>& get_refused_grants() const { return refused_grants_; }

  // Appends one element of the field `volumes` to a serialized GatewayState.
  static void append_encoded(const Assignment& assignment,
                             std::shared_ptr<const std::string> encoded_header,
                             StateFile::Parts& parts);

 private:
  void set_group(uint64_t volume_id, bool is_origin, size_t index,
                 const proto::GroupPlacement& placement, const std::string& access_ticket);
  void set_inline_groups(const proto::VolumeAssignment& received);
  void encode_changes(uint64_t volume_id);
  void assign_volume(const proto::VolumeAssignment& received);
  void remove_volume(uint64_t volume_id);

  TicketTable& tickets_;
  StepQueue& steps_;
  Observer& observer_;
  // By volume_id. The header of a new one is empty until all its groups have arrived.
  std::map<uint64_t, Assignment> assignments_;
  std::map<uint64_t, uint64_t> refused_grants_;
};

}  // namespace steadydisk
