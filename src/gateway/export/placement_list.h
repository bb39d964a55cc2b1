#pragma once

#include <memory>
#include <string>
#include <vector>

#include "control/control.pb.h"
#include "gateway/export/step_queue.h"
#include "io/state_file.h"
#include "wire/access_ticket.h"

namespace steadydisk {

// The `groups` or the `origin_groups` of one assignment, with their access tickets. They are held
// in pages, so that a change encodes only its own page for the state file.
class PlacementList {
 public:
  // `tickets` and `steps` must outlive the list. It keeps its tickets in `tickets`.
  PlacementList(TicketTable& tickets, StepQueue& steps, bool is_origin)
      : tickets_(tickets), steps_(steps), is_origin_(is_origin) {}
  PlacementList(const PlacementList&) = delete;
  PlacementList& operator=(const PlacementList&) = delete;
  ~PlacementList();

  size_t get_size() const { return size_; }
  // Contains the id of every group.
  Interval get_id_range() const { return id_range_; }
  const proto::GroupPlacement& get_placement(size_t index) const;
  // `index` is at most get_size(). Returns true if the placement is new or different.
  bool set_group(size_t index, const proto::GroupPlacement& placement,
                 const std::string& access_ticket);

  // Call after a series of set_group().
  void encode_changed_pages();
  // Appends serialized VolumeAssignments whose merger has the first `group_count` groups.
  void append_encoded_pages(size_t group_count, StateFile::Parts& parts) const;

 private:
  struct Group {
    proto::GroupPlacement placement;
    std::string access_ticket;
  };
  struct Page {
    std::vector<Group> groups;                   // At most kGroupsPerStep.
    std::shared_ptr<const std::string> encoded;  // Null while it is in `changed_page_indexes_`.
  };

  std::shared_ptr<const std::string> encode_groups(std::span<const Group> groups) const;

  TicketTable& tickets_;
  StepQueue& steps_;
  bool is_origin_;
  uint64_t ticket_holder_id_ = tickets_.allocate_holder_id();
  size_t size_ = 0;
  Interval id_range_;
  std::vector<Page> pages_;
  std::vector<size_t> changed_page_indexes_;
};

}  // namespace steadydisk
