#include "gateway/export/placement_list.h"

#include <algorithm>

#include "access/tickets.h"
#include "base/check.h"

namespace steadydisk {
namespace {

bool is_same_placement(const proto::GroupPlacement& left, const proto::GroupPlacement& right) {
  return left.group_id() == right.group_id() &&
         std::ranges::equal(left.members(), right.members(),
                            [](const auto& one, const auto& other) {
                              return one.id() == other.id() && one.node_id() == other.node_id();
                            });
}

}  // namespace

PlacementList::~PlacementList() {
  steps_.start_task(
      [&tickets = tickets_, holder_id = ticket_holder_id_, pages = std::move(pages_)]() mutable {
        if (!pages.empty()) {
          for (const Group& group : pages.back().groups) {
            tickets.erase_ticket(holder_id, group.placement.group_id());
          }
          pages.pop_back();
        }
        return !pages.empty();
      });
}

const proto::GroupPlacement& PlacementList::get_placement(size_t index) const {
  STEADYDISK_CHECK(index < size_, "index={} size={}", index, size_);
  return pages_[index / kGroupsPerStep].groups[index % kGroupsPerStep].placement;
}

bool PlacementList::set_group(size_t index, const proto::GroupPlacement& placement,
                              const std::string& access_ticket) {
  STEADYDISK_CHECK(index <= size_, "index={} size={}", index, size_);
  const size_t page_index = index / kGroupsPerStep;
  if (page_index == pages_.size()) {
    pages_.emplace_back();
    changed_page_indexes_.push_back(page_index);
  }
  Page& page = pages_[page_index];
  const bool is_new = index == size_;
  size_ += is_new ? 1 : 0;
  Group& group = is_new ? page.groups.emplace_back() : page.groups[index % kGroupsPerStep];
  const bool is_moved = is_new || !is_same_placement(group.placement, placement);
  const bool has_new_ticket = group.access_ticket != access_ticket;
  if (has_new_ticket) {
    group.access_ticket = access_ticket;
    tickets_.erase_ticket(ticket_holder_id_, group.placement.group_id());
    if (const std::optional<AccessTicket> ticket = decode_ticket(access_ticket)) {
      tickets_.add_ticket(ticket_holder_id_, *ticket);
    }
  }
  if (is_moved) {
    group.placement = placement;
    const GroupId id = placement.group_id();
    id_range_ = {size_ == 1 ? id : std::min(id_range_.begin, id), std::max(id_range_.end, id + 1)};
  }
  if ((is_moved || has_new_ticket) && std::exchange(page.encoded, nullptr)) {
    changed_page_indexes_.push_back(page_index);
  }
  return is_moved;
}

void PlacementList::encode_changed_pages() {
  for (const size_t page_index : std::exchange(changed_page_indexes_, {})) {
    pages_[page_index].encoded = encode_groups(pages_[page_index].groups);
  }
}

// The groups that a resize adds arrive before the new size, and must not be saved without it.
void PlacementList::append_encoded_pages(size_t group_count, StateFile::Parts& parts) const {
  STEADYDISK_CHECK(group_count <= size_ && changed_page_indexes_.empty());
  for (size_t first = 0; first < group_count; first += kGroupsPerStep) {
    const Page& page = pages_[first / kGroupsPerStep];
    parts.push_back(first + page.groups.size() <= group_count
                        ? page.encoded
                        : encode_groups(std::span(page.groups).first(group_count - first)));
  }
}

std::shared_ptr<const std::string> PlacementList::encode_groups(
    std::span<const Group> groups) const {
  google::protobuf::Arena arena;
  auto& assignment = *google::protobuf::Arena::CreateMessage<proto::VolumeAssignment>(&arena);
  for (const Group& group : groups) {
    *(is_origin_ ? assignment.add_origin_groups() : assignment.add_groups()) = group.placement;
    assignment.add_access_tickets(group.access_ticket);
  }
  return std::make_shared<const std::string>(assignment.SerializeAsString());
}

}  // namespace steadydisk
