#include "gateway/export/volume_session.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/check.h"
#include "base/rare_path.h"
#include "control/volume_availability.h"
#include "group/layout.h"

namespace steadydisk {
namespace {

// One allocation query fills the bulk window at most once.
constexpr uint64_t kMaxAllocationQueryBytes = 32 * kExtentSize;

}  // namespace

class VolumeSession::Handle final : public Volume {
 public:
  explicit Handle(std::shared_ptr<VolumeSession> session)
      : session_(std::move(session)), size_(session_->size_) {
    ++session_->handle_count_;
    if (session_->is_snapshot()) {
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
  bool is_read_only() const override { return session_->is_snapshot(); }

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
  void set_next_arrival_time(Instant time) override { next_arrival_time_ = time; }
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
    STEADYDISK_CHECK(session_->is_snapshot());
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
    const Instant now = session_->requests_.get_time();
    const Instant arrival_time = std::exchange(next_arrival_time_, {}).value_or(now);
    VolumeRequest request{.client = &lifetime_,
                          .offset = offset,
                          .end_offset = offset + size,
                          .data = std::move(data),
                          .on_done = decltype(VolumeRequest::on_done)(
                              std::in_place_type<Callback<Result<Value>>>, std::move(on_done)),
                          .is_background = is_background_,
                          .times = {arrival_time, now}};
    if (session_->standby_gate_) {
      session_->standby_gate_->submit_request(std::move(request));
    } else {
      session_->requests_.submit(std::move(request));
    }
  }

  std::shared_ptr<VolumeSession> session_;
  uint64_t size_;  // NBD cannot announce a resize.
  bool is_background_ = false;
  std::optional<Instant> next_arrival_time_;
  std::optional<OpenSnapshots::Hold> snapshot_hold_;
  std::map<std::string, OpenSnapshots::Hold> base_holds_;
  Lifetime lifetime_;
};

VolumeSession::VolumeSession(GatewayContext& context, StepQueue& steps,
                             const Assignment& assignment,
                             std::shared_ptr<SnapshotEpoch> snapshot_clock, Callback<> on_change)
    : VolumeSession(context, steps, assignment.header.volume_id(), assignment.header.name(),
                    assignment.header.size_bytes(), 0, std::move(snapshot_clock),
                    std::move(on_change)) {
  attachment_ = std::make_unique<Attachment>(assignment.header);
  if (attachment_->is_standby()) {
    standby_gate_ = std::make_unique<StandbyGate>(
        groups_.get_clients(), requests_, assignment.header.grant(), [this] { on_change_(); });
  }
  update_assignment(assignment);
}

VolumeSession::VolumeSession(GatewayContext& context, StepQueue& steps,
                             const Assignment& assignment, const proto::SnapshotExport& snapshot)
    : VolumeSession(context, steps, assignment.header.volume_id(),
                    assignment.header.name() + "@" + snapshot.name(), snapshot.size_bytes(),
                    snapshot.epoch(), std::make_shared<SnapshotEpoch>(),
                    [this] { start_queues(); }) {
  update_assignment(assignment);
}

VolumeSession::VolumeSession(GatewayContext& context, StepQueue& steps, uint64_t volume_id,
                             std::string name, uint64_t size, SnapshotEpoch snapshot_epoch,
                             std::shared_ptr<SnapshotEpoch> snapshot_clock, Callback<> on_change)
    : context_(context),
      open_snapshots_(context.open_snapshots),
      volume_id_(volume_id),
      snapshot_epoch_(snapshot_epoch),
      name_(std::move(name)),
      size_(size),
      session_id_(context.pool.get_runtime().random.draw_bits() | 1),
      on_change_(std::move(on_change)),
      groups_(context, steps, *this, std::move(snapshot_clock),
              [this] {
                if (!has_ended()) {
                  on_change_();
                }
              }),
      requests_(context, groups_.get_clients(), name_, snapshot_epoch,
                [this](const Error& error) { end_session(error); }),
      change_queries_(context.pool.get_runtime().loop, groups_.get_clients(), snapshot_epoch) {}

std::unique_ptr<Volume> VolumeSession::open_handle(std::shared_ptr<VolumeSession> session) {
  return std::make_unique<Handle>(std::move(session));
}

void VolumeSession::update_assignment(const Assignment& assignment) {
  const proto::VolumeAssignment& header = assignment.header;
  change_queries_.update_bases(header);
  if (attachment_) {
    attachment_->update_assignment(header);
    requests_.set_limits(header.limits().iops(), header.limits().bytes_per_second());
  }
  groups_.update_assignment(assignment);
}

void VolumeSession::start_standby() {
  attachment_->start_standby();
  pause_time_ = Instant::max();
  requests_.start_serving();
  standby_gate_->start_serving();
}

bool VolumeSession::needs_promotion() const {
  return standby_gate_ && standby_gate_->needs_promotion();
}

void VolumeSession::promote_standby() {
  count_rare_path<"gateway.standby_promoted">();
  attachment_->promote_standby();
  pause_time_ = std::min(pause_time_, context_.pool.get_time());
  requests_.pause_serving(nullptr);
  std::exchange(standby_gate_, nullptr)->release_requests();
}

void VolumeSession::start_fence(uint64_t min_restart_count) {
  attachment_->start_fence();
  pause_time_ = std::min(pause_time_, context_.pool.get_time());
  // A fence restarts the sequence numbers, so no mutation may be in flight.
  requests_.pause_serving(fence_lifetime_.bind([this, min_restart_count] {
    context_.pool.get_runtime().loop.defer(
        fence_lifetime_.bind([this, min_restart_count] { start_fence_round(min_restart_count); }));
  }));
}

void VolumeSession::start_fence_round(uint64_t min_restart_count) {
  STEADYDISK_CHECK(!requests_.is_serving() && !attachment_->has_ended() && !fence_round_);
  const Attachment::Grant grant = attachment_->get_grant();
  const bool is_renewal = attachment_->get_state() == Attachment::State::kRenewing;
  fence_round_ = std::make_unique<FenceRound>(
      groups_.get_clients(),
      FenceRound::Options{.fence = {{grant.number, min_restart_count}, session_id_},
                          .group_count = get_group_count(grant.size_bytes),
                          .owned_group_count = is_renewal ? get_group_count(size_) : 0},
      [this](AttachmentEpoch attachment) { handle_newer_attachment(attachment); });
}

void VolumeSession::handle_fence_commit() {
  if (!fence_round_->record_commit()) {
    return;
  }
  fence_round_.reset();
  attachment_->commit_fence();
  size_ = attachment_->get_grant().size_bytes;
  if (attachment_->get_state() == Attachment::State::kServing) {
    count_rare_path<"gateway.attachment_renewed">();
    start_queues();
  }
  on_change_();
}

void VolumeSession::start_serving() {
  attachment_->start_serving();
  start_queues();
}

void VolumeSession::start_queues() {
  if (!has_ended()) {
    pause_time_ = Instant::max();
    requests_.start_serving();
    change_queries_.start_serving();
  }
}

void VolumeSession::handle_newer_attachment(AttachmentEpoch attachment) {
  const bool is_opening = fence_round_ && attachment_->get_state() == Attachment::State::kOpening;
  if (is_opening && attachment.grant <= attachment_->get_grant().number) {
    // Another fence has followed the round's read. No request has been served yet.
    count_rare_path<"gateway.fence_round_repeated">();
    const uint64_t restart_count = fence_round_->get_restart_count();
    cancel_group_operations();
    start_fence_round(restart_count);
  } else if (is_opening && attachment_->try_adopt_grant(attachment)) {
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
  change_queries_.fail_requests(failure);
  if (standby_gate_) {
    std::exchange(standby_gate_, nullptr)->release_requests();
  }
  on_change_();
}

void VolumeSession::cancel_group_operations() {
  groups_.cancel_operations();
  fence_round_.reset();
  fence_lifetime_.reset();
}

GroupId VolumeSession::get_group_id(size_t index) const {
  return groups_.get_clients()[index]->get_stream().get_group_id();
}

std::optional<VolumeSession::Wait> VolumeSession::find_oldest_wait() const {
  if (fence_round_) {
    return Wait{pause_time_, fence_round_->get_awaited_index()};
  }
  if (const auto piece = requests_.find_oldest_piece()) {
    return Wait{piece->start_time, locate_block(piece->offset / kBlockSize).group_index};
  }
  return std::nullopt;
}

std::optional<ExportFault> VolumeSession::detect_fault() {
  if (has_ended()) {
    return ExportFault{unavailability::kExportFenced, requests_.get_failure()->message};
  }
  const std::optional<Wait> wait = find_oldest_wait();
  if (wait) {
    rolled_back_group_indexes_.insert(wait->group_index);
  }
  std::erase_if(rolled_back_group_indexes_, [&](size_t index) {
    return !groups_.get_clients()[index]->is_watermark_missing();
  });
  if (is_stalled()) {
    return ExportFault{unavailability::kRequestsStalled,
                       fmt::format("group {} has lost committed writes",
                                   get_group_id(*rolled_back_group_indexes_.begin()))};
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

void VolumeSession::append_alarms(std::vector<std::string>& alarms) const {
  if (has_ended()) {
    alarms.push_back(requests_.get_failure()->message);
    return;
  }
  for (const size_t index : rolled_back_group_indexes_) {
    alarms.push_back(fmt::format("volume {} is stalled: group_id={} has lost committed writes",
                                 name_, get_group_id(index)));
  }
}

}  // namespace steadydisk
