#include "gateway/export/group_set.h"

#include "gateway/group/origin_group.h"
#include "group/layout.h"

namespace steadydisk {

// A client without operations does not use its owner.
GroupSet::~GroupSet() {
  cancel_operations();
  context_.steps.cancel_steps(this);
  context_.steps.destroy_elements(std::move(clients_), [](const auto& /*client*/) {});
}

// The first step runs at once, so a small volume never waits.
void GroupSet::update_clients() {
  const proto::VolumeAssignment& header = assignment_.header;
  if (origin_snapshot_epoch_ != header.origin_snapshot_epoch()) {
    origin_snapshot_epoch_ = header.origin_snapshot_epoch();
    updated_count_ = 0;
  }
  group_count_ =
      std::max<size_t>(group_count_, get_layout(header).get_group_count(header.size_bytes()));
  context_.steps.cancel_steps(this);
  update_next_clients();
}

void GroupSet::update_next_clients() {
  const bool had_all_clients = has_all_clients();
  const bool was_complete = is_complete();
  if (is_key_missing_ && assignment_.cipher) {
    for (const auto& client : clients_) {
      client->cipher.block_cipher = assignment_.cipher;
    }
  }
  is_key_missing_ = cipher_layout_.is_encrypted() && !assignment_.cipher;
  const size_t end_index = std::min(group_count_, updated_count_ + kGroupsPerStep);
  for (; updated_count_ < end_index; ++updated_count_) {
    if (updated_count_ == clients_.size()) {
      clients_.push_back(std::make_unique<GroupClient>(
          context_, owner_, assignment_.groups.get_groups()[updated_count_].id));
      clients_.back()->enable_routing(assignment_.header.volume_id() + updated_count_);
      clients_.back()->cipher = {cipher_layout_, static_cast<uint32_t>(updated_count_),
                                 assignment_.cipher};
    }
    update_client(updated_count_);
  }
  if (updated_count_ < group_count_) {
    context_.steps.add_step([this] { update_next_clients(); }, this);
  }
  if ((!had_all_clients && has_all_clients()) || (!was_complete && is_complete())) {
    on_progress_();
  }
}

void GroupSet::update_client(size_t index) {
  if (index >= clients_.size()) {
    return;
  }
  GroupClient& client = *clients_[index];
  client.set_placement(assignment_.groups.get_groups()[index].members);
  if (!assignment_.origin_groups || index >= assignment_.origin_groups->get_groups().size()) {
    client.set_origin(nullptr);
    return;
  }
  const PlacementList::Group& origin = assignment_.origin_groups->get_groups()[index];
  if (!client.get_origin()) {
    client.set_origin(std::make_shared<OriginGroup>(context_, origin.id, origin_snapshot_epoch_));
  }
  client.get_origin()->client.set_placement(origin.members);
}

void GroupSet::adopt_membership(size_t index, GroupId group_id, const Membership& membership) {
  if (index >= clients_.size()) {
    return;
  }
  GroupClient* client = clients_[index].get();
  if (client->get_stream().get_group_id() != group_id && client->get_origin()) {
    client = &client->get_origin()->client;
  }
  if (client->get_stream().get_group_id() == group_id) {
    client->get_stream().get_locator().adopt_membership(membership);
  }
}

void GroupSet::cancel_operations() {
  for (const auto& client : clients_) {
    client->cancel_operations();
  }
}

}  // namespace steadydisk
