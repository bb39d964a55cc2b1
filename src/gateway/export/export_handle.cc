#include "gateway/export/export_handle.h"

#include <algorithm>
#include <list>
#include <map>
#include <utility>

#include "gateway/export/name_checker.h"
#include "group/layout.h"
#include "volume/request_validation.h"

namespace steadydisk {
namespace {

// Bounds the pieces, and so the duration, of one allocation query.
constexpr uint64_t kMaxAllocationQueryBytes = 4 * kExtentRowSize;

IoKind get_io_kind(const VolumeRequest& request) {
  if (request.is_write()) {
    return request.data.empty() ? IoKind::kWriteZeroes : IoKind::kWrite;
  }
  return request.is_read() ? IoKind::kRead : IoKind::kQuery;
}

}  // namespace

class ExportHandle final : public Volume, private VolumeSession::Lease {
 public:
  ExportHandle(std::shared_ptr<VolumeSession> session, const ExportHandleOptions& options)
      : session_(std::move(session)),
        plain_names_(options.plain_names),
        users_(options.users),
        token_(options.token),
        has_plain_name_(options.has_plain_name),
        lease_(session_->leases_.insert(session_->leases_.end(), this)) {
    if (session_->is_snapshot()) {
      hold_snapshot("", session_->snapshot_epoch_);
    }
  }
  ~ExportHandle() override {
    session_->leases_.erase(lease_);
    session_->requests_.cancel_requests(lifetime_);
    for (const auto& [name, snapshot] : held_snapshots_) {
      session_->context_.open_snapshots.erase(snapshot);
      session_->context_.on_change();
    }
    for (const PlainNameTable::UsagePointer& usage : plain_name_usages_) {
      PlainNameTable::remove_connection(*usage, has_ended_cleanly_);
      session_->context_.on_change();
    }
  }

  ExportToken get_token() const override { return token_; }
  bool has_ended() const override { return session_->has_ended(); }
  void subscribe_to_end(Callback<> on_end) override {
    on_end_ = std::move(on_end);
    if (has_ended()) {
      handle_end();
    }
  }
  std::vector<ExportUse> list_uses() const override {
    const proto::VolumeAssignment& header = session_->assignment_->header;
    std::vector<ExportUse> uses = {
        {.plain_name = session_->name_,
         .token = token_,
         .has_plain_name = has_plain_name_,
         .volume_id = header.volume_id(),
         .grant = session_->is_snapshot() ? 0 : session_->attachment_->get_grant().number,
         .snapshot_epoch = session_->snapshot_epoch_}};
    for (const auto& [base_name, snapshot] : held_snapshots_) {
      // A base that was deleted during the handshake has no epoch.
      if (const SnapshotEpoch epoch = snapshot->second; epoch != 0 && !base_name.empty()) {
        uses.push_back(
            {.plain_name = fmt::format("{}@{}", header.name(), get_plain_name(base_name)),
             .token = compute_base_token(epoch),
             .has_plain_name = is_plain_name(base_name),
             .volume_id = header.volume_id(),
             .snapshot_epoch = epoch});
      }
    }
    return uses;
  }
  bool is_migrating() const override { return session_->assignment_->header.is_migration_source(); }
  void set_stall_cause(const std::string& cause) override { stall_cause_ = cause; }
  Result<> admit_client() override {
    for (const ExportUse& use : list_uses()) {
      if (use.has_plain_name) {
        if (Result<> allowed = plain_names_.check_plain_name({use.plain_name, use.token});
            !allowed) {
          return allowed;
        }
      }
    }
    readmit_client();
    return {};
  }
  void readmit_client() override {
    for (const ExportUse& use : list_uses()) {
      if (auto usage = use.has_plain_name ? plain_names_.add_connection(use.token) : nullptr) {
        plain_name_usages_.push_back(std::move(usage));
      }
    }
  }
  void retain_bases(const std::vector<ExportToken>& tokens) override {
    std::vector<ExportToken> ended_tokens = tokens;
    bool has_ended_plain_name = false;
    for (auto& [name, snapshot] : held_snapshots_) {
      const auto [volume_id, epoch] = *snapshot;
      if (name.empty()) {
        continue;
      }
      if (const ExportToken token = compute_base_token(epoch);
          epoch != 0 && std::ranges::count(tokens, token) > 0) {
        std::erase(ended_tokens, token);
        continue;
      }
      session_->context_.open_snapshots.erase(snapshot);
      snapshot = session_->context_.open_snapshots.emplace(volume_id, 0);
      has_ended_plain_name |= is_plain_name(name);
    }
    // The client would take a later snapshot of that name for its base, if it reconnected.
    if (has_ended_plain_name) {
      ended_base_tokens_ = std::move(ended_tokens);
      plain_name_usages_ = plain_names_.import_ended_uses(ended_base_tokens_);
    }
  }
  std::vector<ExportToken> list_ended_base_tokens() const override { return ended_base_tokens_; }
  void record_client_process(const ClientAddress& client) override {
    for (const ExportUse& use : list_uses()) {
      user_entries_.push_back(users_.add_connection(use, client));
    }
  }
  void await_reconnection() override {
    for (const auto& user : std::exchange(user_entries_, {})) {
      users_.add_awaited_user(*user, session_->context_.pool.get_time());
    }
  }
  void record_clean_end() override { has_ended_cleanly_ = true; }

  WriterOrder& get_writer_order() override { return session_->writer_order_; }
  uint64_t get_size() const override { return session_->size_; }
  bool is_read_only() const override { return session_->is_snapshot(); }
  void subscribe_to_resize(Callback<> on_resize) override { on_resize_ = std::move(on_resize); }

  Callback<> defer_clean_end() override {
    return PlainNameTable::defer_removal(std::exchange(plain_name_usages_, {}),
                                         [&context = session_->context_] { context.on_change(); });
  }

  std::shared_ptr<void> subscribe_to_sole_use(uint64_t previous_stamp,
                                              Callback<uint64_t> on_change) override {
    return plain_names_.subscribe_to_sole_use(token_, previous_stamp, std::move(on_change));
  }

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
      request.base_size_bytes = base->size_bytes();
    } else if (!base_name.empty()) {
      request.error =
          make_error(ErrorCode::kNotFound,
                     "base={} was deleted, or is not an exported, older snapshot", base_name)
              .value();
    }
    submit_request(offset, size, std::move(request), {.is_background = true});
  }
  void query_exclusive_versions(uint64_t offset, uint64_t size,
                                VolumeRequest::QueryCallback on_done) override {
    VolumeRequest request{.on_done = std::move(on_done), .kind = Kind::kExclusiveVersions};
    if (!session_->is_snapshot()) {
      request.error =
          make_error(ErrorCode::kInvalidArgument, "export={} is not a snapshot", session_->name_)
              .value();
    }
    submit_request(offset, size, std::move(request), {.is_background = true});
  }

 private:
  using Kind = ReadRequest::Kind;

  ExportToken compute_base_token(SnapshotEpoch epoch) const {
    return compute_snapshot_token(
        {session_->context_.pool.get_cluster_id(), session_->assignment_->header.volume_id()},
        epoch);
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
    const bool is_found = base != snapshots.end() && is_base(*base) &&
                          matches_export_token(name, compute_base_token(base->epoch())) &&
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

  const std::string& get_stall_cause() const override { return stall_cause_; }
  void handle_resize() override {
    session_->context_.pool.get_runtime().loop.defer(lifetime_.bind([this] {
      if (on_resize_) {
        on_resize_();
      }
    }));
  }
  void handle_end() override {
    session_->context_.pool.get_runtime().loop.defer(lifetime_.bind([this] {
      if (on_end_) {
        std::exchange(on_end_, nullptr)();
      }
    }));
  }

  void submit_read(uint64_t offset, uint32_t size, ReadCallback on_done,
                   const IoOptions& options) override {
    submit_request(offset, size, {.read_sink = options.read_sink, .on_done = std::move(on_done)},
                   options);
  }
  void submit_write(uint64_t offset, Buffer data, WriteCallback on_done,
                    const IoOptions& options) override {
    const size_t size = data.size();
    submit_request(offset, size, {.data = std::move(data), .on_done = std::move(on_done)}, options);
  }
  void submit_write_zeroes(uint64_t offset, uint64_t size, WriteCallback on_done,
                           const IoOptions& options) override {
    submit_request(offset, size, {.on_done = std::move(on_done)}, options);
  }
  void submit_allocation_query(uint64_t offset, uint64_t size, AllocationCallback on_done,
                               const IoOptions& options) override {
    VolumeRequest::QueryCallback on_queried =
        [this, end_offset = offset + size,
         on_done = std::move(on_done)](Result<Changes> result) mutable {
          if (result && result->data_bytes.empty() && result->end_offset < end_offset &&
              session_->requests_.can_query_holes()) {
            extend_hole({result->end_offset, end_offset}, std::move(on_done));
            return;
          }
          on_done(result.map([](Changes& found) {
            return Allocation{found.end_offset, std::move(found.data_bytes)};
          }));
        };
    submit_request(offset, size, {.on_done = std::move(on_queried), .kind = Kind::kAllocation},
                   options);
  }

  // The changes since the empty volume are its data too. That query is paced, but skips holes.
  void extend_hole(Interval rest, AllocationCallback on_done) {
    query_changes("", rest.begin, rest.end - rest.begin,
                  [rest, on_done = std::move(on_done)](Result<Changes> found) mutable {
                    on_done(found ? Allocation{found->end_offset, std::move(found->data_bytes)}
                                  : Allocation{rest.begin, {}});
                  });
  }

  // A query answers only for a prefix of its range.
  static uint64_t clip_query_size(const VolumeRequest& request, uint64_t offset, uint64_t size) {
    if (request.is_change_query()) {
      return std::min(size, kSegmentSize - offset % kSegmentSize);
    }
    return request.kind == Kind::kAllocation
               ? std::min(size, kMaxAllocationQueryBytes - offset % kExtentRowSize)
               : size;
  }
  void submit_request(uint64_t offset, uint64_t size, VolumeRequest&& request,
                      const IoOptions& options) {
    request.client = &lifetime_;
    if (const std::optional<RequestViolation> violation = find_request_violation(
            {get_size(), is_read_only()}, get_io_kind(request), offset, size)) {
      request.error = make_error(ErrorCode::kInvalidArgument, "{} (export={} offset={} length={})",
                                 violation->cause, session_->name_, offset, size)
                          .value();
      request.defer_completion(session_->context_.pool.get_runtime().loop);
      return;
    }
    if (request.is_write() && !std::exchange(has_mutated_, true)) {
      for (const auto& user : user_entries_) {
        users_.record_first_mutation(*user);
      }
    }
    size = clip_query_size(request, offset, size);
    const Instant now = session_->context_.pool.get_time();
    request.is_background = options.is_background && !request.is_write();
    request.offset = offset;
    request.end_offset = request.answered_end_offset = offset + size;
    request.is_at_volume_end = offset + size == session_->assignment_->header.size_bytes();
    request.times = {options.arrival_time.value_or(now), now};
    if (session_->context_.checks_snapshot_names && !request.error &&
        (session_->is_snapshot() || request.base_epoch != 0)) {
      name_checker_.submit_request(std::move(request));
    } else {
      session_->requests_.submit(std::move(request));
    }
  }

  std::shared_ptr<VolumeSession> session_;
  PlainNameTable& plain_names_;
  ExportUsers& users_;
  std::vector<std::shared_ptr<const proto::ExportUser>> user_entries_;
  ExportToken token_;
  bool has_plain_name_;
  std::vector<PlainNameTable::UsagePointer> plain_name_usages_;
  std::vector<ExportToken> ended_base_tokens_;
  bool has_ended_cleanly_ = false;
  bool has_mutated_ = false;
  NameChecker name_checker_{session_->context_, *session_->assignment_, session_->requests_};
  std::list<Lease*>::iterator lease_;
  Callback<> on_resize_;
  Callback<> on_end_;
  std::string stall_cause_;
  // By base name. The empty name stands for the exported snapshot.
  std::map<std::string, GatewayContext::OpenSnapshots::iterator> held_snapshots_;
  Lifetime lifetime_;
};

std::unique_ptr<Volume> open_export_handle(std::shared_ptr<VolumeSession> session,
                                           const ExportHandleOptions& options) {
  return std::make_unique<ExportHandle>(std::move(session), options);
}

}  // namespace steadydisk
