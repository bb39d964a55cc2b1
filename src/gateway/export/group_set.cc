#include "gateway/export/group_set.h"

#include "gateway/group/origin_read.h"
#include "group/layout.h"

namespace steadydisk {
namespace {

std::vector<Member> list_members(const proto::GroupPlacement& placement) {
  std::vector<Member> members;
  for (const proto::Member& member : placement.members()) {
    members.push_back({member.id(), member.node_id()});
  }
  return members;
}

}  // namespace

GroupSet::GroupSet(GatewayContext& context, StepQueue& steps, GroupClient::Owner& owner,
                   std::shared_ptr<SnapshotEpoch> snapshot_clock, Callback<> on_complete)
    : context_(context),
      steps_(steps),
      owner_(owner),
      snapshot_clock_(std::move(snapshot_clock)),
      on_complete_(std::move(on_complete)) {}

// A client without operations uses neither its owner nor its snapshot clock.
GroupSet::~GroupSet() {
  cancel_operations();
  steps_.start_task([clients = std::move(clients_)]() mutable {
    clients.resize(clients.size() - std::min(clients.size(), kGroupsPerStep));
    return !clients.empty();
  });
}

void GroupSet::update_assignment(const Assignment& assignment) {
  placements_ = assignment.groups;
  origin_snapshot_epoch_ = assignment.header.origin_snapshot_epoch();
  if (std::exchange(origin_placements_, assignment.origin_groups) != assignment.origin_groups) {
    updated_count_ = 0;
  }
  group_count_ = std::max<size_t>(group_count_, get_group_count(assignment.header.size_bytes()));
  if (updated_count_ == group_count_) {
    return;
  }
  task_lifetime_.reset();
  steps_.start_task([run_step = task_lifetime_.bind(
                         [this](bool& has_more) { has_more = update_next_clients(); })]() mutable {
    bool has_more = false;
    run_step(has_more);
    return has_more;
  });
}

bool GroupSet::update_next_clients() {
  const bool was_complete = is_complete();
  const size_t end_index = std::min(group_count_, updated_count_ + kGroupsPerStep);
  for (; updated_count_ < end_index; ++updated_count_) {
    if (updated_count_ == clients_.size()) {
      clients_.push_back(std::make_unique<GroupClient>(
          context_, owner_, *snapshot_clock_, placements_->get_placement(updated_count_).group_id(),
          std::vector<Member>{}));
    }
    update_client(updated_count_);
  }
  if (!was_complete && is_complete()) {
    on_complete_();
  }
  return updated_count_ < group_count_;
}

void GroupSet::update_client(size_t index) {
  if (index >= clients_.size()) {
    return;
  }
  GroupClient& client = *clients_[index];
  client.set_placement(list_members(placements_->get_placement(index)));
  if (!origin_placements_ || index >= origin_placements_->get_size()) {
    client.set_origin(nullptr);
    return;
  }
  const proto::GroupPlacement& origin = origin_placements_->get_placement(index);
  if (!client.get_origin()) {
    client.set_origin(
        std::make_shared<OriginGroup>(context_, origin.group_id(), origin_snapshot_epoch_));
  }
  client.get_origin()->get_client().set_placement(list_members(origin));
}

void GroupSet::adopt_membership(size_t index, GroupId group_id, const Membership& membership) {
  if (index >= clients_.size()) {
    return;
  }
  GroupClient* client = clients_[index].get();
  if (client->get_stream().get_group_id() != group_id && client->get_origin()) {
    client = &client->get_origin()->get_client();
  }
  if (client->get_stream().get_group_id() == group_id) {
    client->get_stream().get_locator().adopt_membership(membership);
  }
}

void GroupSet::set_snapshot_clock(std::shared_ptr<SnapshotEpoch> snapshot_clock) {
  *snapshot_clock = std::max(*snapshot_clock, *snapshot_clock_);
  snapshot_clock_ = std::move(snapshot_clock);
  for (const auto& client : clients_) {
    client->set_snapshot_clock(*snapshot_clock_);
  }
}

void GroupSet::cancel_operations() {
  for (const auto& client : clients_) {
    client->cancel_operations();
  }
}

}  // namespace steadydisk
