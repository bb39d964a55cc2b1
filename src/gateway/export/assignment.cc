#include "gateway/export/assignment.h"

#include <google/protobuf/io/coded_stream.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "access/tickets.h"
#include "base/check.h"
#include "gateway/export/gateway_state.pb.h"
#include "group/layout.h"

namespace steadydisk {

PlacementList::~PlacementList() {
  context_.steps.destroy_elements(
      std::move(groups_), [&tickets = context_.pool.get_tickets(), holder_id = ticket_holder_id_](
                              const Group& group) { tickets.erase_ticket(holder_id, group.id); });
}

bool PlacementList::set_group(size_t index, const proto::GroupPlacement& placement,
                              const std::string& access_ticket) {
  if (index > groups_.size()) {
    return false;
  }
  proto::VolumeAssignment fragment;
  *(is_origin_ ? fragment.add_origin_groups() : fragment.add_groups()) = placement;
  fragment.add_access_tickets(access_ticket);
  Group& group = index == groups_.size() ? groups_.emplace_back() : groups_[index];
  const Group previous =
      std::exchange(group, {placement.group_id(), {}, access_ticket, fragment.SerializeAsString()});
  for (const proto::Member& member : placement.members()) {
    group.members.push_back({member.id(), member.node_id()});
  }
  if (access_ticket != previous.access_ticket) {
    context_.pool.get_tickets().erase_ticket(ticket_holder_id_, previous.id);
    if (const std::optional<AccessTicket> ticket = decode_ticket(access_ticket)) {
      context_.pool.get_tickets().add_ticket(ticket_holder_id_, *ticket);
    }
  }
  id_range_ = {groups_.size() == 1 ? group.id : std::min(id_range_.begin, group.id),
               std::max(id_range_.end, group.id + 1)};
  pages_.resize((groups_.size() - 1) / kGroupsPerStep + 1);
  pages_[index / kGroupsPerStep] = encode_page(index / kGroupsPerStep, groups_.size());
  return group.id != previous.id || group.members != previous.members;
}

// Concatenated Protobuf messages parse as their merger.
std::shared_ptr<const std::string> PlacementList::encode_page(size_t page_index,
                                                              size_t group_count) const {
  const auto page = std::make_shared<std::string>();
  for (size_t index = page_index * kGroupsPerStep;
       index < std::min(group_count, (page_index + 1) * kGroupsPerStep); ++index) {
    *page += groups_[index].encoded;
  }
  return page;
}

void PlacementList::append_encoded(size_t group_count, StateFile::Parts& parts) const {
  STEADYDISK_CHECK(group_count <= groups_.size(), "group_count={}", group_count);
  for (size_t index = 0; index * kGroupsPerStep < group_count; ++index) {
    const bool is_whole = std::min(groups_.size(), (index + 1) * kGroupsPerStep) <= group_count;
    parts.push_back(is_whole ? pages_[index] : encode_page(index, group_count));
  }
}

void PlacementList::copy_placements(
    size_t group_count,
    google::protobuf::RepeatedPtrField<proto::GroupPlacement>& placements) const {
  for (size_t index = 0; index < group_count; ++index) {
    proto::GroupPlacement& placement = *placements.Add();
    placement.set_group_id(groups_.at(index).id);
    for (const Member member : groups_[index].members) {
      proto::Member& entry = *placement.add_members();
      entry.set_id(member.id);
      entry.set_node_id(member.node_id);
    }
  }
}

bool Assignment::set_header(const proto::VolumeAssignment& received) {
  const size_t group_count = groups.get_groups().size();
  if (received.size_bytes() == 0 || group_count == 0 || !get_layout(received).is_valid() ||
      get_layout(received).get_group_count(received.size_bytes()) > group_count ||
      std::ranges::any_of(received.snapshots(), [&](const proto::SnapshotExport& snapshot) {
        return snapshot.epoch() == 0 || snapshot.size_bytes() > received.size_bytes();
      })) {
    spdlog::error("ignoring an invalid assignment: volume={} size_bytes={} group_count={}",
                  received.name(), received.size_bytes(), group_count);
    return false;
  }
  proto::VolumeAssignment reduced = received;
  reduced.clear_groups();
  reduced.clear_origin_groups();
  reduced.clear_access_tickets();
  if (reduced.is_standby()) {
    reduced.set_handover_grant(reduced.grant());
  }
  header = reduced;  // Unlike a move, a copy drops the cleared elements.
  if (header.origin_snapshot_epoch() == 0) {
    origin_groups.reset();
  }
  return true;
}

void Assignment::append_encoded(StateFile::Parts& parts) const {
  const size_t prefix_index = parts.size();
  parts.insert(parts.end(), {nullptr, encoded_header});
  // The groups that a resize adds arrive before the new size, and must not be saved without it.
  groups.append_encoded(get_layout(header).get_group_count(header.size_bytes()), parts);
  if (origin_groups) {
    origin_groups->append_encoded(origin_groups->get_groups().size(), parts);
  }
  size_t size_bytes = 0;
  for (const auto& part : std::span(parts).subspan(prefix_index + 1)) {
    size_bytes += part->size();
  }
  using google::protobuf::io::CodedOutputStream;
  constexpr uint32_t kLengthDelimitedTag = proto::GatewayState::kVolumesFieldNumber << 3 | 2;
  std::array<uint8_t, 16> prefix{};
  uint8_t* const prefix_end = CodedOutputStream::WriteVarint64ToArray(
      size_bytes, CodedOutputStream::WriteTagToArray(kLengthDelimitedTag, prefix.data()));
  parts[prefix_index] = std::make_shared<const std::string>(prefix.data(), prefix_end);
}

}  // namespace steadydisk
