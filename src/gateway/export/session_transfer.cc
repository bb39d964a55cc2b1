// The part of VolumeSession that moves it to another process.

#include <span>
#include <vector>

#include "base/check.h"
#include "base/codec.h"
#include "gateway/export/volume_session.h"
#include "reload/reload.pb.h"

namespace steadydisk {
namespace {

constexpr FormatVersion kMembershipVersion = 4;

void export_group(GroupClient& client, proto::reload::Group& state) {
  CommitStream& stream = client.get_stream();
  const PrimaryLocator& locator = stream.get_locator();
  state.set_group_id(stream.get_group_id());
  state.set_last_sequence(client.get_last_sequence());
  state.set_watermark_term(stream.get_watermark().term);
  state.set_watermark_index(stream.get_watermark().index);
  state.set_secured_term(stream.get_secured_position().term);
  state.set_secured_index(stream.get_secured_position().index);
  state.set_term(locator.get_term());
  state.set_primary_member_id(locator.get_likely_primary().id);
  state.set_primary_node_id(locator.get_likely_primary().node_id);
  std::vector<std::byte> membership;
  Encoder(membership, kMembershipVersion).encode(locator.get_membership());
  state.set_membership(membership.data(), membership.size());
}

void import_group(const proto::reload::Group& state, CommitStream& stream) {
  STEADYDISK_CHECK(state.group_id() == stream.get_group_id(), "group_id={} expected_group_id={}",
                   state.group_id(), stream.get_group_id());
  stream.raise_watermark({state.watermark_term(), state.watermark_index()});
  stream.set_secured_position({state.secured_term(), state.secured_index()});
  if (state.term() != 0) {
    stream.get_locator().set_likely_primary(state.term(),
                                            {state.primary_member_id(), state.primary_node_id()});
  }
  if (Membership membership;
      Decoder(std::as_bytes(std::span(state.membership())), kMembershipVersion)
          .decode(membership)) {
    stream.get_locator().adopt_membership(membership);
  }
}

}  // namespace

bool VolumeSession::is_drained() const {
  if (has_ended()) {
    return attachment_->can_continue(assignment_->header);
  }
  const Attachment::State state = attachment_->get_state();
  return (state == Attachment::State::kServing || state == Attachment::State::kStandby) &&
         attachment_->get_grant().number == assignment_->header.grant() && !find_oldest_wait();
}

void VolumeSession::export_state(proto::reload::Volume& state) const {
  state.set_fenced_handover_grant(handover_grant_);
  state.set_has_claimed_grant(attachment_->has_claimed_grant());
  state.set_snapshot_clock(*snapshot_clock);
  if (has_ended()) {
    state.set_end_cause(is_drained() ? requests_.get_failure()->message : "");
    return;
  }
  for (const auto& client : groups_.get_clients()) {
    export_group(*client, *state.add_groups());
  }
  if (is_drained() && !attachment_->is_standby()) {
    const AttachmentEpoch epoch = groups_.get_clients().front()->get_stream().get_attachment();
    state.set_grant(epoch.grant);
    state.set_restart_count(epoch.restart_count);
  }
}

void VolumeSession::import_state(const proto::reload::Volume& state) {
  handover_grant_ = state.fenced_handover_grant();
  raise_snapshot_clock(state.snapshot_clock());
  if (state.has_claimed_grant() && attachment_->is_standby()) {
    promote_standby();
  }
  if (!state.end_cause().empty()) {
    end_session({ErrorCode::kFenced, "before a reload, " + state.end_cause()});
  }
  const GroupSet::Clients& clients = groups_.get_clients();
  for (int index = 0; index < state.groups_size(); ++index) {
    import_group(state.groups(index), clients.at(index)->get_stream());
  }
  if (state.grant() == 0) {
    return;
  }
  STEADYDISK_CHECK(state.grant() == attachment_->get_grant().number &&
                       state.groups_size() == std::ssize(clients),
                   "grant={} group_count={}", state.grant(), state.groups_size());
  for (int index = 0; index < state.groups_size(); ++index) {
    clients[index]->continue_attachment({state.grant(), state.restart_count()},
                                        state.groups(index).last_sequence());
  }
  attachment_->continue_serving();
  start_queue();
}

}  // namespace steadydisk
