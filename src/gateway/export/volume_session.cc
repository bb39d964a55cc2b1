#include "gateway/export/volume_session.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <map>

#include "base/check.h"
#include "base/rare_path.h"
#include "control/alarms.h"
#include "control/volume_availability.h"
#include "gateway/export/name_checker.h"
#include "group/layout.h"

namespace steadydisk {
namespace {

// Bounds the pieces, and so the duration, of one allocation query.
constexpr uint64_t kMaxAllocationQueryBytes = 32 * kExtentSize;

}  // namespace

class VolumeSession::Handle final : public Volume {
 public:
  Handle(std::shared_ptr<VolumeSession> session, const HandleOptions& options)
      : session_(std::move(session)),
        clients_(options.clients),
        plain_names_(options.plain_names),
        token_(options.token),
        has_plain_name_(options.has_plain_name),
        size_(session_->size_) {
    if (session_->is_snapshot()) {
      hold_snapshot("", session_->snapshot_epoch_);
    }
  }
  ~Handle() override {
    session_->requests_.cancel_requests(lifetime_);
    for (const auto& [name, snapshot] : held_snapshots_) {
      session_->context_.open_snapshots.erase(snapshot);
      session_->context_.on_change();
    }
    for (const ClientLedger::RecordPointer& record : client_records_) {
      clients_.remove_connection(record, has_client_ended_ || is_client_unanswered_);
    }
    for (const PlainNameTable::UsagePointer& usage : plain_name_usages_) {
      PlainNameTable::remove_connection(*usage, has_ended_cleanly_ || is_client_unanswered_);
      session_->context_.on_change();
    }
  }

  Result<> register_client(const ClientAddress& address) override {
    const std::vector<ExportUse> uses = list_uses(address);
    for (const ExportUse& use : uses) {
      if (Result<> allowed = check_use(use); !allowed) {
        return allowed;
      }
    }
    for (const ExportUse& use : uses) {
      client_records_.push_back(clients_.add_connection(use.client));
      if (auto usage = use.has_plain_name ? plain_names_.add_connection(use.token) : nullptr) {
        plain_name_usages_.push_back(std::move(usage));
      }
    }
    return {};
  }
  bool poll_client_saved(Callback<> on_progress) override {
    is_client_unanswered_ =
        !clients_.poll_saved(client_records_, lifetime_.bind(std::move(on_progress)));
    return !is_client_unanswered_;
  }
  void record_client_end(ClientEnd end) override {
    has_client_ended_ = true;
    has_ended_cleanly_ = end == ClientEnd::kClean;
  }

  uint64_t get_size() const override { return size_; }
  bool is_read_only() const override { return session_->is_snapshot(); }

  void read(uint64_t offset, uint32_t size, VolumeRequest::ReadCallback on_done) override {
    submit_request(offset, size, {.on_done = std::move(on_done), .is_background = is_background_});
  }
  void write(uint64_t offset, Buffer data, VolumeRequest::WriteCallback on_done) override {
    const size_t size = data.size();
    submit_request(offset, size, {.data = std::move(data), .on_done = std::move(on_done)});
  }
  void write_zeroes(uint64_t offset, uint64_t size, VolumeRequest::WriteCallback on_done) override {
    submit_request(offset, size, {.on_done = std::move(on_done)});
  }
  void query_allocation(uint64_t offset, uint64_t size,
                        Callback<Result<Allocation>> on_done) override {
    VolumeRequest::QueryCallback on_queried =
        [on_done = std::move(on_done)](Result<Changes> result) mutable {
          on_done(result.map([](Changes& found) {
            return Allocation{found.end_offset, std::move(found.data_bytes)};
          }));
        };
    submit_request(offset, std::min(size, kMaxAllocationQueryBytes - offset % kExtentSize),
                   {.on_done = std::move(on_queried),
                    .kind = Kind::kAllocation,
                    .is_background = is_background_});
  }
  void set_next_arrival_time(Instant time) override { next_arrival_time_ = time; }
  void set_background() override { is_background_ = true; }

  std::vector<std::string> list_base_names() const override {
    std::vector<std::string> names;
    for (const proto::SnapshotExport& snapshot : session_->assignment_->header.snapshots()) {
      if (is_base(snapshot)) {
        names.push_back(snapshot.name());
      }
    }
    std::ranges::sort(names);
    return names;
  }
  void hold_base(const std::string& base_name) override {
    const proto::SnapshotExport* base = find_base(base_name);
    hold_snapshot(base_name, base != nullptr ? base->epoch() : 0);
  }
  void query_changes(const std::string& base_name, uint64_t offset, uint64_t size,
                     VolumeRequest::QueryCallback on_done) override {
    VolumeRequest request{.on_done = std::move(on_done), .kind = Kind::kChanges};
    if (const proto::SnapshotExport* base = find_base(base_name)) {
      request.base_epoch = base->epoch();
      request.base_group_count = get_group_count(base->size_bytes());
    } else if (!base_name.empty()) {
      request.error =
          make_error(ErrorCode::kNotFound,
                     "base={} was deleted, or is not an exported, older snapshot", base_name)
              .value();
    }
    submit_change_query(offset, size, std::move(request));
  }
  void query_exclusive_versions(uint64_t offset, uint64_t size,
                                VolumeRequest::QueryCallback on_done) override {
    STEADYDISK_CHECK(session_->is_snapshot());
    submit_change_query(offset, size,
                        {.on_done = std::move(on_done), .kind = Kind::kExclusiveVersions});
  }

 private:
  using Kind = ReadRequest::Kind;

  // Of the export, or of the base of a dirty bitmap.
  struct ExportUse {
    proto::ExportClient client;
    ExportToken token = 0;
    bool has_plain_name = false;
  };

  // The export's use is the first.
  std::vector<ExportUse> list_uses(const ClientAddress& address) const {
    const proto::VolumeAssignment& header = session_->assignment_->header;
    proto::ExportClient client;
    client.set_export_name(session_->name_);
    client.set_volume_id(header.volume_id());
    client.set_snapshot_epoch(session_->snapshot_epoch_);
    client.set_process_id(address.process_id);
    client.set_process_inode(address.process_inode);
    client.set_host(address.host);
    client.set_max_start_time(
        address.process_id == 0 ? 0 : clients_.get_start_time(address.process_id).value_or(0));
    client.set_is_advisory(has_export_tokens(session_->context_));
    std::vector<ExportUse> uses = {{client, token_, has_plain_name_}};
    if (!session_->is_snapshot()) {
      uses.front().client.set_grant(session_->attachment_->get_grant().number);
    }
    for (const auto& [base_name, snapshot] : held_snapshots_) {
      // A base that was deleted during the handshake has no epoch.
      if (const SnapshotEpoch epoch = snapshot->second; epoch != 0 && !base_name.empty()) {
        client.set_export_name(fmt::format("{}@{}", header.name(), get_plain_name(base_name)));
        client.set_snapshot_epoch(epoch);
        uses.push_back({client,
                        compute_snapshot_token(
                            {session_->context_.pool.get_cluster_id(), header.volume_id()}, epoch),
                        is_plain_name(base_name)});
      }
    }
    return uses;
  }
  Result<> check_use(const ExportUse& use) {
    if (!use.has_plain_name) {
      return {};
    }
    if (use.client.is_advisory() && !clients_.was_client_admitted(use.client)) {
      if (Result<> allowed = plain_names_.check_plain_name({use.client.export_name(), use.token});
          !allowed) {
        return allowed;
      }
    }
    return clients_.check_client(use.client);
  }

  bool is_base(const proto::SnapshotExport& snapshot) const {
    return !session_->is_snapshot() || snapshot.epoch() < session_->snapshot_epoch_;
  }
  // Null if there is none, or if this handle holds an earlier snapshot of that name.
  const proto::SnapshotExport* find_base(const std::string& name) const {
    const proto::VolumeAssignment& header = session_->assignment_->header;
    const auto& snapshots = header.snapshots();
    const auto base =
        std::ranges::find(snapshots, get_plain_name(name), &proto::SnapshotExport::name);
    const auto held = held_snapshots_.find(name);
    const bool is_found =
        base != snapshots.end() && is_base(*base) &&
        matches_export_token(name, compute_snapshot_token({session_->context_.pool.get_cluster_id(),
                                                           header.volume_id()},
                                                          base->epoch())) &&
        (held == held_snapshots_.end() || held->second->second == base->epoch());
    return is_found ? &*base : nullptr;
  }
  void hold_snapshot(const std::string& name, SnapshotEpoch epoch) {
    if (!held_snapshots_.contains(name)) {
      held_snapshots_[name] = session_->context_.open_snapshots.emplace(
          session_->assignment_->header.volume_id(), epoch);
      session_->context_.on_change();
    }
  }
  void submit_change_query(uint64_t offset, uint64_t size, VolumeRequest&& request) {
    request.is_background = true;
    submit_request(offset, std::min(size, kStripeSize - offset % kStripeSize), std::move(request));
  }
  void submit_request(uint64_t offset, uint64_t size, VolumeRequest&& request) {
    STEADYDISK_CHECK(size > 0 && offset < size_ && size <= size_ - offset &&
                         !(request.is_write() && is_read_only()),
                     "offset={} size={} volume_size={}", offset, size, size_);
    const Instant now = session_->context_.pool.get_time();
    request.client = &lifetime_;
    request.offset = offset;
    request.end_offset = request.answered_end_offset = offset + size;
    request.is_at_volume_end = offset + size == session_->assignment_->header.size_bytes();
    request.times = {std::exchange(next_arrival_time_, {}).value_or(now), now};
    if (request.is_write() && !client_records_.empty()) {
      clients_.record_reconnection(*client_records_.front());
      if (!std::exchange(has_written_, true)) {
        clients_.record_successor(*client_records_.front());
      }
    } else if (!client_records_.empty()) {
      clients_.record_read(*client_records_.front());
    }
    if (session_->context_.checks_snapshot_names && !request.error &&
        (session_->is_snapshot() || request.base_epoch != 0)) {
      name_checker_.submit_request(std::move(request));
    } else {
      session_->requests_.submit(std::move(request));
    }
  }

  std::shared_ptr<VolumeSession> session_;
  ClientLedger& clients_;
  PlainNameTable& plain_names_;
  ExportToken token_;
  bool has_plain_name_;
  std::vector<PlainNameTable::UsagePointer> plain_name_usages_;
  bool has_ended_cleanly_ = false;
  std::vector<ClientLedger::RecordPointer> client_records_;  // The export's is the first.
  bool has_client_ended_ = false;
  bool is_client_unanswered_ = false;
  bool has_written_ = false;
  NameChecker name_checker_{session_->context_, *session_->assignment_, session_->requests_};
  uint64_t size_;  // NBD cannot announce a resize.
  bool is_background_ = false;
  std::optional<Instant> next_arrival_time_;
  // By base name. The empty name stands for the exported snapshot.
  std::map<std::string, GatewayContext::OpenSnapshots::iterator> held_snapshots_;
  Lifetime lifetime_;
};

VolumeSession::VolumeSession(GatewayContext& context, std::shared_ptr<const Assignment> assignment,
                             const proto::SnapshotExport* snapshot, Callback<> on_change)
    : context_(context),
      assignment_(std::move(assignment)),
      snapshot_epoch_(snapshot != nullptr ? snapshot->epoch() : 0),
      name_(assignment_->header.name() + (snapshot != nullptr ? "@" + snapshot->name() : "")),
      size_(snapshot != nullptr ? snapshot->size_bytes() : assignment_->header.size_bytes()),
      on_change_(std::move(on_change)),
      groups_(context, *assignment_, *this,
              [this] {
                if (!has_ended()) {
                  is_snapshot() ? start_queue() : on_change_();
                }
              }),
      requests_(context, groups_.get_clients(), name_, snapshot_epoch_,
                [this](const Error& error) { end_session(error); }) {
  if (!is_snapshot() && attachment_.emplace(assignment_->header).is_standby()) {
    requests_.begin_standby(assignment_->header.grant(), [this] { on_change_(); });
  }
  update_assignment();
}

std::unique_ptr<Volume> VolumeSession::open_handle(std::shared_ptr<VolumeSession> session,
                                                   const HandleOptions& options) {
  return std::make_unique<Handle>(std::move(session), options);
}

void VolumeSession::update_assignment() {
  const proto::VolumeAssignment& header = assignment_->header;
  if (attachment_) {
    attachment_->update_assignment(header);
    handover_grant_ = std::max(handover_grant_, get_known_handover_grant(header));
    requests_.set_limits(header.limits().iops(), header.limits().bytes_per_second());
  }
  groups_.update_clients();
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
  fence_round_ = std::make_unique<FenceRound>(
      groups_.get_clients(),
      FenceRound::Options{.fence = {{grant.number, min_restart_count}, session_id_},
                          .volume_id = assignment_->header.volume_id(),
                          .handover_grant = handover_grant_,
                          .group_count = get_group_count(grant.size_bytes),
                          .owned_group_count = is_renewal ? get_group_count(size_) : 0},
      *this);
}

void VolumeSession::handle_fence_commit() {
  handover_grant_ = std::max(handover_grant_, fence_round_->get_handover_grant());
  if (!fence_round_->record_commit()) {
    return;
  }
  fence_round_.reset();
  attachment_->commit_fence();
  size_ = attachment_->get_grant().size_bytes;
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

void VolumeSession::start_queue() {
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
  on_change_();
}

std::optional<SnapshotEpoch> VolumeSession::poll_highest_epoch() {
  if (groups_.is_complete() && !std::exchange(are_epochs_queried_, true)) {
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

std::optional<VolumeSession::Wait> VolumeSession::find_oldest_wait() const {
  return fence_round_ ? Wait{pause_time_, fence_round_->get_awaited_index()}
                      : requests_.find_oldest_piece();
}

std::optional<ExportFault> VolumeSession::detect_fault(proto::GatewayHeartbeat& report) {
  if (has_ended()) {
    add_alarm(report, proto::Alarm::EXPORT_ENDED, assignment_->header.volume_id(),
              requests_.get_failure()->message);
    return ExportFault{unavailability::kExportFenced, requests_.get_failure()->message};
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
