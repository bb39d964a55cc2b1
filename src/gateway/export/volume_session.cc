#include "gateway/export/volume_session.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/check.h"
#include "base/rare_path.h"
#include "control/alarms.h"
#include "control/volume_availability.h"
#include "group/layout.h"

namespace steadydisk {

VolumeSession::VolumeSession(GatewayContext& context, std::shared_ptr<const Assignment> assignment,
                             const proto::SnapshotExport* snapshot, Callback<> on_change)
    : context_(context),
      assignment_(std::move(assignment)),
      snapshot_epoch_(snapshot != nullptr ? snapshot->epoch() : 0),
      name_(assignment_->header.name() + (snapshot != nullptr ? "@" + snapshot->name() : "")),
      size_(snapshot != nullptr ? snapshot->size_bytes() : assignment_->header.size_bytes()),
      on_change_(std::move(on_change)),
      groups_(context, *assignment_, *this, [this] { handle_group_progress(); }),
      requests_(context, groups_.get_clients(), get_layout(assignment_->header), name_,
                snapshot_epoch_, [this](const Error& error) { end_session(error); }) {
  if (!is_snapshot() && attachment_.emplace(assignment_->header).is_standby()) {
    requests_.begin_standby(assignment_->header.grant(), [this] { on_change_(); });
  }
  update_assignment();
}

void VolumeSession::update_assignment() {
  const proto::VolumeAssignment& header = assignment_->header;
  if (attachment_) {
    attachment_->update_assignment(header);
    handover_grant_ = std::max(handover_grant_, get_known_handover_grant(header));
    apply_limits();
  }
  groups_.update_clients();
}

void VolumeSession::apply_limits() {
  const proto::VolumeLimits& limits = assignment_->header.limits();
  requests_.set_limits(limits.iops(), limits.bytes_per_second());
}

void VolumeSession::promote_standby() {
  count_rare_path<"gateway.standby_promoted">();
  attachment_->promote_standby();
  pause_time_ = std::min(pause_time_, context_.pool.get_time());
  requests_.end_standby();
}

std::optional<bool> VolumeSession::poll_earlier_promotion() {
  if (!std::exchange(is_promotion_queried_, true)) {
    groups_.get_clients().front()->commit_barrier([this](AttachmentEpoch found) {
      has_earlier_promotion_ = found.grant == attachment_->get_grant().number;
      if (*has_earlier_promotion_ && attachment_->is_standby()) {
        requests_.request_promotion();
      }
      on_change_();
    });
  }
  return has_earlier_promotion_;
}

void VolumeSession::start_fence(uint64_t min_restart_count) {
  attachment_->start_fence();
  pause_time_ = std::min(pause_time_, context_.pool.get_time());
  // A fence restarts the sequence numbers, so no mutation may be in flight.
  requests_.pause_serving(
      fence_lifetime_.bind([this, min_restart_count] { start_fence_round(min_restart_count); }));
}

void VolumeSession::start_fence_round(uint64_t min_restart_count) {
  STEADYDISK_CHECK(!requests_.is_serving() && !attachment_->has_ended() && !fence_round_);
  const Attachment::Grant grant = attachment_->get_grant();
  const bool is_renewal = attachment_->get_state() == Attachment::State::kRenewing;
  const VolumeLayout layout = get_layout(assignment_->header);
  fence_round_ = std::make_unique<FenceRound>(
      groups_.get_clients(),
      FenceRound::Options{.fence = {.attachment = {grant.number, min_restart_count},
                                    .session_id = session_id_,
                                    .layout = layout},
                          .volume_id = assignment_->header.volume_id(),
                          .handover_grant = handover_grant_,
                          .group_count = layout.get_group_count(grant.size_bytes),
                          .owned_group_count = is_renewal ? layout.get_group_count(size_) : 0},
      *this);
}

void VolumeSession::handle_fence_commit() {
  handover_grant_ = std::max(handover_grant_, fence_round_->get_handover_grant());
  if (!fence_round_->record_commit()) {
    return;
  }
  fence_round_.reset();
  attachment_->commit_fence();
  if (const uint64_t size = attachment_->get_grant().size_bytes;
      std::exchange(size_, size) != size) {
    std::ranges::for_each(leases_, &Lease::handle_resize);
  }
  if (attachment_->get_state() == Attachment::State::kServing) {
    count_rare_path<"gateway.attachment_renewed">();
    start_queue();
  }
  on_change_();
}

void VolumeSession::start_serving() {
  attachment_->is_standby() ? attachment_->start_standby() : attachment_->start_serving();
  start_queue();
}

void VolumeSession::handle_group_progress() {
  if (has_ended()) {
    return;
  }
  if (!requests_.is_serving() &&
      (is_snapshot() || attachment_->get_state() == Attachment::State::kServing ||
       attachment_->get_state() == Attachment::State::kStandby)) {
    start_queue();
  }
  on_change_();
}

// Only the requests wait for the key. A fence must not, because its consistency group waits for it.
void VolumeSession::start_queue() {
  if (groups_.is_key_missing()) {
    return;
  }
  pause_time_ = Instant::max();
  requests_.start_serving();
}

bool VolumeSession::is_opening() const {
  return fence_round_ && attachment_->get_state() == Attachment::State::kOpening;
}

void VolumeSession::handle_newer_attachment(AttachmentEpoch attachment) {
  if (is_opening() && attachment.grant <= attachment_->get_grant().number) {
    // Another fence has followed the round's read. No request has been served yet.
    count_rare_path<"gateway.fence_round_repeated">();
    const uint64_t restart_count = fence_round_->get_restart_count();
    cancel_group_operations();
    start_fence_round(restart_count);
  } else if (is_opening() && attachment_->try_adopt_grant(attachment)) {
    count_rare_path<"gateway.saved_grant_outdated">();
    cancel_group_operations();
    on_change_();
  } else {
    end_session({ErrorCode::kFenced, fmt::format("a group has grant={} restart_count={}",
                                                 attachment.grant, attachment.restart_count)});
  }
}

void VolumeSession::end_session(const Error& error) {
  if (has_ended()) {
    return;
  }
  // `error` may belong to a request that is about to be destroyed.
  const Error failure{error.code, fmt::format("export {} has ended: {}", name_, error.message)};
  spdlog::info("{}", failure.message);
  if (attachment_) {
    attachment_->end_attachment();
  }
  cancel_group_operations();
  requests_.fail_requests(failure);
  std::ranges::for_each(leases_, &Lease::handle_end);
  on_change_();
}

std::optional<SnapshotEpoch> VolumeSession::poll_highest_epoch() {
  if (groups_.has_all_clients() && !std::exchange(are_epochs_queried_, true)) {
    query_epochs(0, 0);
  }
  return highest_epoch_;
}

void VolumeSession::query_epochs(size_t group_index, SnapshotEpoch highest_epoch) {
  if (group_index == groups_.get_clients().size()) {
    highest_epoch_ = highest_epoch;
    on_change_();
    return;
  }
  groups_.get_clients()[group_index]->query_snapshot_epoch([=, this](SnapshotEpoch epoch) {
    query_epochs(group_index + 1, std::max(highest_epoch, epoch));
  });
}

void VolumeSession::cancel_group_operations() {
  groups_.cancel_operations();
  fence_round_.reset();
  fence_lifetime_.reset();
}

GroupId VolumeSession::get_group_id(size_t index) const {
  return groups_.get_clients()[index]->get_stream().get_group_id();
}

std::optional<VolumeSession::Wait> VolumeSession::find_oldest_wait(bool includes_background) const {
  return fence_round_ ? Wait{pause_time_, fence_round_->get_awaited_index()}
                      : requests_.find_oldest_wait(includes_background);
}

void VolumeSession::add_stall_alarm(proto::GatewayHeartbeat& report) const {
  const Instant now = context_.pool.get_time();
  if (const std::optional<Wait> wait = find_oldest_wait();
      wait && wait->start_time <= now - kUnavailabilityDelay) {
    add_alarm(report, proto::Alarm::CLIENT_STALLED, assignment_->header.volume_id(),
              fmt::format("a client of snapshot {} is stalled: a read waits for group {}", name_,
                          get_group_id(wait->group_index)));
  }
}

std::optional<ExportFault> VolumeSession::detect_fault(proto::GatewayHeartbeat& report) {
  if (has_ended()) {
    add_alarm(report, proto::Alarm::EXPORT_ENDED, assignment_->header.volume_id(),
              requests_.get_failure()->message);
    return ExportFault{unavailability::kExportFenced, requests_.get_failure()->message};
  }
  const auto stalled = std::ranges::find_if(
      leases_, [](const Lease* lease) { return !lease->get_stall_cause().empty(); });
  if (stalled != leases_.end()) {
    add_alarm(
        report, proto::Alarm::CLIENT_STALLED, assignment_->header.volume_id(),
        fmt::format("a client of volume {} is stalled: {}", name_, (*stalled)->get_stall_cause()));
  }
  const std::optional<Wait> wait = find_oldest_wait();
  const GroupSet::Clients& clients = groups_.get_clients();
  if (wait && clients[wait->group_index]->get_stream().is_watermark_missing()) {
    rolled_back_group_index_ = wait->group_index;
  }
  if (rolled_back_group_index_ &&
      clients[*rolled_back_group_index_]->get_stream().is_watermark_missing()) {
    const GroupId group_id = get_group_id(*rolled_back_group_index_);
    report.set_has_stalled_volume(true);
    add_alarm(report, proto::Alarm::COMMITTED_WRITES_LOST, assignment_->header.volume_id(),
              fmt::format("volume {} is stalled: group_id={} has lost committed writes", name_,
                          group_id));
    return ExportFault{unavailability::kRequestsStalled,
                       fmt::format("group {} has lost committed writes", group_id)};
  }
  const Instant now = context_.pool.get_time();
  const Instant threshold = now - kUnavailabilityDelay;
  if (wait && wait->start_time <= threshold) {
    return ExportFault{
        fence_round_ ? unavailability::kExportOpening : unavailability::kRequestsStalled,
        fmt::format("{} has waited {} s for group {}", fence_round_ ? "the fence" : "a request",
                    (now - wait->start_time) / 1s, get_group_id(wait->group_index))};
  }
  if (pause_time_ <= threshold) {
    return ExportFault{unavailability::kExportOpening,
                       attachment_->get_state() == Attachment::State::kFenced
                           ? "the export waits for another volume of its consistency group"
                           : "the export waits for the state file or for the identity check"};
  }
  if (const auto& failed = requests_.get_last_failed_request();
      failed && failed->end_time > threshold) {
    return ExportFault{unavailability::kRequestsFailing, failed->error.message};
  }
  return std::nullopt;
}

}  // namespace steadydisk
