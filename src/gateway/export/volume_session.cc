#include "gateway/export/volume_session.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/check.h"
#include "base/rare_path.h"
#include "control/volume_availability.h"
#include "gateway/group/origin_read.h"
#include "group/layout.h"

namespace steadydisk {
namespace {

// One allocation query fills the bulk window at most once.
constexpr uint64_t kMaxAllocationQueryBytes = 32 * kExtentSize;

std::vector<Member> list_members(const proto::GroupPlacement& placement) {
  std::vector<Member> members;
  for (const proto::Member& member : placement.members()) {
    members.push_back({member.id(), member.node_id()});
  }
  return members;
}

}  // namespace

class VolumeSession::Handle final : public Volume {
 public:
  explicit Handle(std::shared_ptr<VolumeSession> session)
      : session_(std::move(session)), size_(session_->size_) {
    ++session_->handle_count_;
    if (session_->is_snapshot_) {
      snapshot_hold_.emplace(session_->open_snapshots_, session_->volume_id_,
                             session_->snapshot_epoch_);
    }
  }
  ~Handle() override {
    --session_->handle_count_;
    if (session_->standby_gate_) {
      session_->standby_gate_->cancel_requests(lifetime_);
    }
    session_->requests_.cancel_requests(lifetime_);
    session_->change_queries_.cancel_requests(lifetime_);
  }

  uint64_t get_size() const override { return size_; }
  bool is_read_only() const override { return session_->is_snapshot_; }

  void read(uint64_t offset, uint32_t size, VolumeRequest::ReadCallback on_done) override {
    submit_request(offset, size, {}, std::move(on_done));
  }
  void write(uint64_t offset, Buffer data, VolumeRequest::WriteCallback on_done) override {
    STEADYDISK_CHECK(!is_read_only());
    const size_t size = data.size();
    submit_request(offset, size, std::move(data), std::move(on_done));
  }
  void write_zeroes(uint64_t offset, uint64_t size, VolumeRequest::WriteCallback on_done) override {
    STEADYDISK_CHECK(!is_read_only());
    submit_request(offset, size, {}, std::move(on_done));
  }
  void query_allocation(uint64_t offset, uint64_t size,
                        VolumeRequest::AllocationCallback on_done) override {
    submit_request(offset, std::min(size, kMaxAllocationQueryBytes - offset % kExtentSize), {},
                   std::move(on_done));
  }
  void set_background() override { is_background_ = true; }
  std::vector<std::string> list_base_names() const override {
    return session_->change_queries_.list_base_names();
  }
  void hold_base(const std::string& base_name) override {
    base_holds_.try_emplace(base_name, session_->open_snapshots_, session_->volume_id_,
                            session_->change_queries_.find_base_epoch(base_name));
  }
  void query_changes(const std::string& base_name, uint64_t offset, uint64_t size,
                     ChangeQueue::ChangesCallback on_done) override {
    check_range(offset, size);
    const auto hold = base_holds_.find(base_name);
    const SnapshotEpoch base_epoch = hold != base_holds_.end()
                                         ? hold->second.get_epoch()
                                         : session_->change_queries_.find_base_epoch(base_name);
    session_->change_queries_.submit(lifetime_, ReadRequest::Kind::kChanges, base_name, base_epoch,
                                     {offset, offset + size}, std::move(on_done));
  }
  void query_exclusive_versions(uint64_t offset, uint64_t size,
                                ChangeQueue::ChangesCallback on_done) override {
    STEADYDISK_CHECK(session_->is_snapshot_);
    check_range(offset, size);
    session_->change_queries_.submit(lifetime_, ReadRequest::Kind::kExclusiveVersions, "", 0,
                                     {offset, offset + size}, std::move(on_done));
  }

 private:
  void check_range(uint64_t offset, uint64_t size) const {
    STEADYDISK_CHECK(size > 0 && offset < get_size() && size <= get_size() - offset,
                     "offset={} size={} volume_size={}", offset, size, get_size());
  }
  template <typename Value>
  void submit_request(uint64_t offset, uint64_t size, Buffer data,
                      Callback<Result<Value>> on_done) {
    check_range(offset, size);
    VolumeRequest request{.client = &lifetime_,
                          .offset = offset,
                          .end_offset = offset + size,
                          .data = std::move(data),
                          .on_done = decltype(VolumeRequest::on_done)(
                              std::in_place_type<Callback<Result<Value>>>, std::move(on_done)),
                          .is_background = is_background_};
    if (session_->standby_gate_ && !session_->has_ended()) {
      session_->standby_gate_->submit_request(std::move(request));
    } else {
      session_->requests_.submit(std::move(request));
    }
  }

  std::shared_ptr<VolumeSession> session_;
  uint64_t size_;  // NBD cannot announce a resize.
  bool is_background_ = false;
  std::optional<OpenSnapshots::Hold> snapshot_hold_;
  std::map<std::string, OpenSnapshots::Hold> base_holds_;
  Lifetime lifetime_;
};

VolumeSession::VolumeSession(GatewayContext& context, const proto::VolumeAssignment& assignment,
                             std::shared_ptr<SnapshotEpoch> snapshot_clock, Callback<> on_change)
    : VolumeSession(context, assignment, assignment.name(), assignment.size_bytes(), 0,
                    std::move(snapshot_clock), std::move(on_change)) {
  set_limits(assignment.limits());
  if (assignment.is_standby()) {
    standby_gate_ =
        std::make_unique<StandbyGate>(groups_, requests_, grant_, [this] { on_change_(); });
    required_restart_count_ = 0;
    is_fence_committed_ = true;
  }
}

VolumeSession::VolumeSession(GatewayContext& context, const proto::VolumeAssignment& assignment,
                             const proto::SnapshotExport& snapshot)
    : VolumeSession(context, assignment, assignment.name() + "@" + snapshot.name(),
                    snapshot.size_bytes(), snapshot.epoch(), std::make_shared<SnapshotEpoch>(),
                    [] {}) {
  start_serving();
}

VolumeSession::VolumeSession(GatewayContext& context, const proto::VolumeAssignment& assignment,
                             std::string name, uint64_t size, SnapshotEpoch snapshot_epoch,
                             std::shared_ptr<SnapshotEpoch> snapshot_clock, Callback<> on_change)
    : context_(context),
      open_snapshots_(context.open_snapshots),
      volume_id_(assignment.volume_id()),
      snapshot_epoch_(snapshot_epoch),
      name_(std::move(name)),
      size_(size),
      is_snapshot_(snapshot_epoch != 0),
      grant_(assignment.grant()),
      fence_grant_{grant_, size},
      assigned_grant_(fence_grant_),
      session_id_(context.pool.get_runtime().random.draw_bits() | 1),
      snapshot_clock_(std::move(snapshot_clock)),
      on_change_(std::move(on_change)),
      is_assigned_as_owner_(!assignment.is_standby()),
      requests_(context, groups_, name_, snapshot_epoch,
                [this](const Error& error) { end_session(error); }),
      change_queries_(context.pool.get_runtime().loop, groups_, snapshot_epoch) {
  change_queries_.update_bases(assignment);
  update_groups(assignment);
}

std::unique_ptr<Volume> VolumeSession::open_handle(std::shared_ptr<VolumeSession> session) {
  return std::make_unique<Handle>(std::move(session));
}

void VolumeSession::set_snapshot_clock(std::shared_ptr<SnapshotEpoch> snapshot_clock) {
  *snapshot_clock = std::max(*snapshot_clock, *snapshot_clock_);
  snapshot_clock_ = std::move(snapshot_clock);
  for (const auto& group : groups_) {
    group->set_snapshot_clock(*snapshot_clock_);
  }
}

bool VolumeSession::can_continue(const proto::VolumeAssignment& assignment) const {
  return assignment.grant() == grant_ ||
         (assignment.grant() > grant_ && !has_ended() && !assignment.is_standby() &&
          assignment.first_grant() != 0 && assignment.first_grant() <= grant_);
}

void VolumeSession::update_assignment(const proto::VolumeAssignment& assignment) {
  change_queries_.update_bases(assignment);
  set_limits(assignment.limits());
  update_groups(assignment);
  if (!is_snapshot_) {
    assigned_grant_ = {assignment.grant(), assignment.size_bytes()};
    is_assigned_as_owner_ |= !assignment.is_standby();
    request_renewal_if_due();
  }
}

void VolumeSession::update_groups(const proto::VolumeAssignment& assignment) {
  for (int index = 0; index < assignment.groups_size(); ++index) {
    const proto::GroupPlacement& placement = assignment.groups(index);
    if (static_cast<size_t>(index) == groups_.size()) {
      groups_.push_back(std::make_unique<GroupClient>(context_, static_cast<Owner&>(*this),
                                                      *snapshot_clock_, placement.group_id(),
                                                      std::vector<Member>{}));
    }
    GroupClient& group = *groups_[index];
    group.set_placement(list_members(placement));
    if (index >= assignment.origin_groups_size()) {
      group.set_origin(nullptr);
      continue;
    }
    const proto::GroupPlacement& origin = assignment.origin_groups(index);
    if (!group.get_origin()) {
      group.set_origin(std::make_shared<OriginGroup>(context_, origin.group_id(),
                                                     assignment.origin_snapshot_epoch()));
    }
    group.get_origin()->get_client().set_placement(list_members(origin));
  }
}

bool VolumeSession::needs_promotion() const {
  return standby_gate_ && !has_ended() &&
         (is_assigned_as_owner_ || standby_gate_->needs_promotion());
}

void VolumeSession::promote_standby() {
  count_rare_path<"gateway.standby_promoted">();
  requests_.pause_serving(nullptr);
  pause_time_ = context_.pool.get_time();
  std::exchange(standby_gate_, nullptr)->release_requests();
  is_fence_committed_ = false;
  required_restart_count_ = has_ended() ? 0 : 1;
}

// The higher restart count makes the gateway save the assignment before the old one stops working.
void VolumeSession::request_renewal_if_due() {
  if (is_owner_ && is_fence_committed_ && assigned_grant_.number > grant_) {
    count_rare_path<"gateway.attachment_renewed">();
    fence_grant_ = assigned_grant_;
    is_fence_committed_ = false;
    required_restart_count_ = restart_count_ + 1;
  }
}

void VolumeSession::set_limits(const proto::VolumeLimits& limits) {
  if (!is_snapshot_) {
    requests_.set_limits(limits.iops(), limits.bytes_per_second());
  }
}

void VolumeSession::start_fence(uint64_t restart_count) {
  required_restart_count_ = 0;
  restart_count_ = restart_count;
  pause_time_ = std::min(pause_time_, context_.pool.get_time());
  // A fence restarts the sequence numbers, so no mutation may be in flight.
  requests_.pause_serving([this] {
    context_.pool.get_runtime().loop.defer(lifetime_.bind([this] { send_fences(); }));
  });
}

void VolumeSession::send_fences() {
  unfenced_group_count_ = has_ended() ? 0 : get_group_count(fence_grant_.size_bytes);
  for (size_t index = 0; index < unfenced_group_count_; ++index) {
    groups_[index]->commit_fence({{fence_grant_.number, restart_count_}, session_id_}, is_owner_);
  }
}

void VolumeSession::start_serving() {
  pause_time_ = Instant::max();
  if (!requests_.is_serving()) {
    requests_.start_serving();
  }
  if (!standby_gate_ && !std::exchange(has_served_writes_, true)) {
    change_queries_.start_serving();
  }
}

void VolumeSession::handle_fence_commit() {
  if (--unfenced_group_count_ > 0) {
    return;
  }
  is_owner_ = is_fence_committed_ = true;
  grant_ = fence_grant_.number;
  size_ = fence_grant_.size_bytes;
  request_renewal_if_due();
  on_change_();
}

void VolumeSession::handle_newer_attachment(AttachmentEpoch attachment) {
  if (is_owner_ || attachment.grant != grant_) {
    end_session({ErrorCode::kFenced, fmt::format("a group has grant={} restart_count={}",
                                                 attachment.grant, attachment.restart_count)});
    return;
  }
  // The state file was lost or is old. No request has been served under the refused attachment.
  count_rare_path<"gateway.restart_count_outdated">();
  cancel_group_operations();
  required_restart_count_ = attachment.restart_count + 1;
  on_change_();
}

void VolumeSession::end_session(const Error& error) {
  if (has_ended()) {
    return;
  }
  // `error` may belong to a request that is about to be destroyed.
  const Error failure{error.code, fmt::format("export {} has ended: {}", name_, error.message)};
  spdlog::info("{}", failure.message);
  required_restart_count_ = 0;
  cancel_group_operations();
  requests_.fail_requests(failure);
  change_queries_.fail_requests(failure);
  if (standby_gate_) {
    standby_gate_->release_requests();
  }
  on_change_();
}

void VolumeSession::cancel_group_operations() {
  for (const auto& group : groups_) {
    group->cancel_operations();
  }
}

bool VolumeSession::is_stalled() const {
  return !has_ended() && std::ranges::any_of(groups_, &GroupClient::is_watermark_missing);
}

std::optional<ExportFault> VolumeSession::find_fault() const {
  if (has_ended()) {
    return ExportFault{unavailability::kExportFenced, requests_.get_failure()->message};
  }
  const Instant now = context_.pool.get_time();
  const Instant threshold = now - kUnavailabilityDelay;
  if (const auto piece = requests_.find_oldest_piece(); piece && piece->start_time <= threshold) {
    GroupClient& group = *groups_[locate_block(piece->offset / kBlockSize).group_index];
    return ExportFault{
        unavailability::kRequestsStalled,
        fmt::format("the request at offset={} has waited {} s for group {}", piece->offset,
                    (now - piece->start_time) / 1s, group.get_stream().get_group_id())};
  }
  if (pause_time_ <= threshold) {
    return ExportFault{
        unavailability::kExportOpening,
        fmt::format("the export has waited {} s for its fence", (now - pause_time_) / 1s)};
  }
  if (const auto& failed = requests_.get_last_failed_request();
      failed && failed->end_time > threshold) {
    return ExportFault{unavailability::kRequestsFailing, failed->error.message};
  }
  return std::nullopt;
}

void VolumeSession::append_alarms(std::vector<std::string>& alarms) const {
  if (has_ended()) {
    alarms.push_back(requests_.get_failure()->message);
    return;
  }
  for (const auto& group : groups_) {
    if (group->is_watermark_missing()) {
      alarms.push_back(fmt::format("volume {} is stalled: group_id={} has lost committed writes",
                                   name_, group->get_stream().get_group_id()));
    }
  }
}

}  // namespace steadydisk
