#include "gateway/export/assignment_table.h"

#include <absl/container/flat_hash_set.h>
#include <google/protobuf/io/coded_stream.h>
#include <google/protobuf/io/zero_copy_stream_impl_lite.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "gateway/export/gateway_state.pb.h"
#include "group/layout.h"

namespace steadydisk {
namespace {

bool is_valid_assignment(const proto::VolumeAssignment& assignment, size_t group_count) {
  return assignment.size_bytes() > 0 && group_count > 0 &&
         get_group_count(assignment.size_bytes()) <= group_count &&
         std::ranges::all_of(assignment.snapshots(), [&](const proto::SnapshotExport& snapshot) {
           return snapshot.epoch() != 0 && snapshot.size_bytes() <= assignment.size_bytes();
         });
}

std::string encode_volume_prefix(size_t size_bytes) {
  constexpr uint32_t kLengthDelimitedWireType = 2;
  std::string prefix;
  {
    google::protobuf::io::StringOutputStream stream(&prefix);
    google::protobuf::io::CodedOutputStream output(&stream);
    output.WriteTag(proto::GatewayState::kVolumesFieldNumber << 3 | kLengthDelimitedWireType);
    output.WriteVarint64(size_bytes);
  }
  return prefix;
}

}  // namespace

void AssignmentTable::apply_update(const proto::AssignmentUpdate& update) {
  for (const proto::GroupChange& change : update.group_changes()) {
    set_group(change.volume_id(), change.is_origin(), change.index(), change.placement(),
              change.access_ticket());
  }
  for (const proto::GroupChange& change : update.group_changes()) {
    encode_changes(change.volume_id());
  }
  std::vector<uint64_t> removed_ids(update.removed_volume_ids().begin(),
                                    update.removed_volume_ids().end());
  if (update.is_full()) {
    absl::flat_hash_set<uint64_t> listed_ids;
    for (const proto::VolumeAssignment& assignment : update.volumes()) {
      listed_ids.insert(assignment.volume_id());
    }
    for (const auto& [volume_id, assignment] : assignments_) {
      if (!listed_ids.contains(volume_id)) {
        removed_ids.push_back(volume_id);
      }
    }
  }
  for (const uint64_t volume_id : removed_ids) {
    remove_volume(volume_id);
  }
  for (const proto::VolumeAssignment& assignment : update.volumes()) {
    assign_volume(assignment);
  }
}

// After a gap in the indexes the list stays too short, and assign_volume() refuses the header.
void AssignmentTable::set_group(uint64_t volume_id, bool is_origin, size_t index,
                                const proto::GroupPlacement& placement,
                                const std::string& access_ticket) {
  Assignment& assignment = assignments_[volume_id];
  std::shared_ptr<PlacementList>& list = is_origin ? assignment.origin_groups : assignment.groups;
  if (!list) {
    list = std::make_shared<PlacementList>(tickets_, steps_, is_origin);
  }
  if (index <= list->get_size() && list->set_group(index, placement, access_ticket)) {
    observer_.handle_moved_group(volume_id, index);
  }
}

// The state file, a VolumeAccess and a manager of version 1 list the groups in the assignment.
void AssignmentTable::set_inline_groups(const proto::VolumeAssignment& received) {
  const std::string no_ticket;
  auto ticket = received.access_tickets().begin();
  for (const bool is_origin : {false, true}) {
    size_t index = 0;
    for (const auto& placement : is_origin ? received.origin_groups() : received.groups()) {
      set_group(received.volume_id(), is_origin, index++, placement,
                ticket == received.access_tickets().end() ? no_ticket : *ticket++);
    }
  }
  encode_changes(received.volume_id());
}

void AssignmentTable::encode_changes(uint64_t volume_id) {
  const Assignment& assignment = assignments_.at(volume_id);
  for (PlacementList* list : {assignment.groups.get(), assignment.origin_groups.get()}) {
    if (list != nullptr) {
      list->encode_changed_pages();
    }
  }
}

void AssignmentTable::assign_volume(const proto::VolumeAssignment& received) {
  Assignment& assignment = assignments_[received.volume_id()];
  if (received.grant() != 0 && received.grant() < assignment.header.grant()) {
    return;  // From a former leader.
  }
  set_inline_groups(received);
  const size_t group_count = assignment.groups ? assignment.groups->get_size() : 0;
  if (!is_valid_assignment(received, group_count)) {
    spdlog::error("ignoring an invalid assignment: volume={} size_bytes={} group_count={}",
                  received.name(), received.size_bytes(), group_count);
    refused_grants_[received.volume_id()] = received.grant();
    return;
  }
  refused_grants_.erase(received.volume_id());
  proto::VolumeAssignment header = received;
  header.clear_groups();
  header.clear_origin_groups();
  header.clear_access_tickets();
  assignment.header = header;  // Unlike a move, a copy drops the cleared elements.
  if (header.origin_snapshot_epoch() == 0) {
    assignment.origin_groups.reset();
  }
  observer_.handle_assignment(assignment);
}

void AssignmentTable::remove_volume(uint64_t volume_id) {
  observer_.handle_removal(volume_id);
  assignments_.erase(volume_id);
  refused_grants_.erase(volume_id);
}

// Concatenated Protobuf messages parse as their merger.
void AssignmentTable::append_encoded(const Assignment& assignment,
                                     std::shared_ptr<const std::string> encoded_header,
                                     StateFile::Parts& parts) {
  const size_t prefix_index = parts.size();
  parts.emplace_back();
  parts.push_back(std::move(encoded_header));
  assignment.groups->append_encoded_pages(get_group_count(assignment.header.size_bytes()), parts);
  if (assignment.origin_groups) {
    assignment.origin_groups->append_encoded_pages(assignment.origin_groups->get_size(), parts);
  }
  size_t size_bytes = 0;
  for (const auto& part : std::span(parts).subspan(prefix_index + 1)) {
    size_bytes += part->size();
  }
  parts[prefix_index] = std::make_shared<const std::string>(encode_volume_prefix(size_bytes));
}

}  // namespace steadydisk
