#pragma once

#include <deque>
#include <optional>
#include <string>

#include "control/control.pb.h"
#include "encryption/block_cipher.h"
#include "gateway/group/gateway_context.h"
#include "io/state_file.h"

namespace steadydisk {

// The `groups` or the `origin_groups` of one assignment. While it exists, the pool has its tickets.
class PlacementList {
 public:
  struct Group {
    GroupId id = 0;
    std::vector<Member> members;
    std::string access_ticket;
    std::string encoded;  // A serialized VolumeAssignment with only this group.
  };

  PlacementList(GatewayContext& context, bool is_origin)
      : context_(context), is_origin_(is_origin) {}
  PlacementList(const PlacementList&) = delete;
  PlacementList& operator=(const PlacementList&) = delete;
  ~PlacementList();

  const std::deque<Group>& get_groups() const { return groups_; }
  // Contains the id of every group.
  Interval get_id_range() const { return id_range_; }
  // Returns true if the placement is new or different. An `index` that leaves a gap is ignored, so
  // the list stays too short for Assignment::set_header().
  bool set_group(size_t index, const proto::GroupPlacement& placement,
                 const std::string& access_ticket);
  // Appends serialized VolumeAssignments whose merger has the first `group_count` groups.
  void append_encoded(size_t group_count, StateFile::Parts& parts) const;
  // Appends the first `group_count` groups.
  void copy_placements(size_t group_count,
                       google::protobuf::RepeatedPtrField<proto::GroupPlacement>& placements) const;

 private:
  std::shared_ptr<const std::string> encode_page(size_t page_index, size_t group_count) const;

  GatewayContext& context_;
  bool is_origin_;
  uint64_t ticket_holder_id_ = context_.pool.get_tickets().allocate_holder_id();
  Interval id_range_;
  std::deque<Group> groups_;
  StateFile::Parts pages_;  // Each encodes kGroupsPerStep groups, so that a save copies none.
};

// What the manager has assigned of one volume. Its groups arrive before its header.
struct Assignment {
  explicit Assignment(GatewayContext& context) : groups(context, /*is_origin=*/false) {}

  // Returns false, and changes nothing, if `received` is invalid or groups are missing.
  bool set_header(const proto::VolumeAssignment& received);
  // Appends one element of the field `volumes` to a serialized GatewayState.
  void append_encoded(StateFile::Parts& parts) const;

  proto::VolumeAssignment header;  // Without groups, origin_groups and access_tickets.
  std::shared_ptr<const std::string> encoded_header;  // For the state file.
  std::shared_ptr<const BlockCipher> cipher;  // Null without encryption, or until the key arrives.
  PlacementList groups;
  std::optional<PlacementList> origin_groups;  // Until a clone's copy has ended.
};

}  // namespace steadydisk
