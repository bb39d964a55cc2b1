#include "manager/tasks/volume_tasks.h"

#include "manager/state/attachment_state.h"
#include "manager/state/names.h"
#include "manager/state/reserved_names.h"
#include "manager/state/volume_copy.h"
#include "manager/state/volume_description.h"
#include "manager/tasks/backup_requests.h"
#include "manager/tasks/clone_space.h"
#include "manager/tasks/growth_checks.h"
#include "manager/tasks/key_tasks.h"
#include "manager/tasks/listing.h"
#include "manager/tasks/orchestrator_requests.h"
#include "manager/tasks/request_ledger.h"
#include "manager/tasks/request_order.h"
#include "manager/tasks/size_query.h"

namespace steadydisk {
namespace {

constexpr uint64_t kSectorSize = 512;

void erase_volume(const AdminContext& context, VolumeState& volume) {
  reserve_volume_name(context.state, volume);
  for (const Member member : context.state.erase_volume(volume)) {
    context.nodes.delete_replica(member);
  }
}

// A volume below kExtentRowSize would need more groups with small stripes, and groups are limited.
Result<VolumeLayout> select_layout(const ClusterState& state, const proto::VolumeRecord& record,
                                   uint64_t requested_bytes) {
  if (requested_bytes != 0 && requested_bytes != kSmallStripeSize &&
      requested_bytes != kExtentSize) {
    return make_error(ErrorCode::kInvalidArgument, "stripe_size_bytes={} is neither {} nor {}",
                      requested_bytes, kSmallStripeSize, kExtentSize);
  }
  if (record.has_origin()) {
    const VolumeLayout layout = get_layout(state.get_volume(record.origin().volume_id()).record);
    if (requested_bytes != 0 && requested_bytes != layout.stripe_size_bytes) {
      return make_error(ErrorCode::kInvalidArgument,
                        "a clone has the stripe_size_bytes={} of its origin, not {}",
                        layout.stripe_size_bytes, requested_bytes);
    }
    return layout;
  }
  const bool has_small_stripes = state.get_cluster_version() >= kSmallStripeVersion;
  if (requested_bytes == 0) {
    return has_small_stripes && record.size_bytes() >= kExtentRowSize
               ? VolumeLayout{kSmallStripeSize}
               : VolumeLayout{};
  }
  if (requested_bytes == kSmallStripeSize && !has_small_stripes) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "stripe_size_bytes={} needs cluster version {}; run `upgrade finalize`",
                      requested_bytes, kSmallStripeVersion);
  }
  return VolumeLayout{static_cast<uint32_t>(requested_bytes)};
}

// The record of a new volume, without its name. A clone is at least as large as its origin.
Result<proto::VolumeRecord> make_volume_record(ClusterState& state,
                                               const proto::CreateVolumes& request) {
  proto::VolumeRecord record;
  record.set_size_bytes(request.size_bytes());
  record.set_consistency_group(request.consistency_group());
  if (request.has_first_import()) {
    Result<proto::ImportState> import_state =
        request.has_origin()
            ? make_error(ErrorCode::kInvalidArgument, "a clone cannot have a first_import")
            : make_import_state(request.first_import());
    if (!import_state) {
      return tl::unexpected(import_state.error());
    }
    import_state->set_has_created_volume(true);
    import_state->set_abort_deletes_volume(request.first_import().deletes_volume());
    *record.mutable_import_state() = std::move(*import_state);
  }
  if (request.has_origin()) {
    const proto::SnapshotName& name = request.origin();
    const auto origin = find_ready_snapshot(state, name.volume(), name.snapshot());
    if (!origin) {
      return tl::unexpected(origin.error());
    }
    const uint64_t origin_size = (*origin)->size_bytes();
    if (request.size_bytes() != 0 && request.size_bytes() < origin_size) {
      return make_error(ErrorCode::kInvalidArgument,
                        "size_bytes={} is below the size_bytes={} of snapshot '{}@{}'",
                        request.size_bytes(), origin_size, name.volume(), name.snapshot());
    }
    record.set_size_bytes(std::max(request.size_bytes(), origin_size));
    record.mutable_origin()->set_volume_id((*origin)->volume_id());
    record.mutable_origin()->set_name(name.snapshot());
  }
  return validate_volume_size(record.size_bytes())
      .and_then([&] { return select_layout(state, record, request.stripe_size_bytes()); })
      .map([&](VolumeLayout layout) {
        set_layout(record, layout);
        return std::move(record);
      });
}

// A volume that this request has already created is no conflict.
Result<> check_name_is_free(ClusterState& state, const VolumeState* volume,
                            const proto::CreateVolumes& request, uint64_t request_id) {
  if (volume == nullptr || (request_id != 0 && volume->record.create_request_id() == request_id)) {
    return {};
  }
  const proto::VolumeRecord& record = volume->record;
  if (!request.if_not_exists()) {
    return make_error(ErrorCode::kAlreadyExists, "volume '{}' already exists", record.name());
  }
  const Result<uint64_t> size_bytes =
      request.has_origin() && request.size_bytes() == 0
          ? make_volume_record(state, request).map(&proto::VolumeRecord::size_bytes)
          : request.size_bytes();
  if (!size_bytes) {
    return tl::unexpected(size_bytes.error());
  }
  if (*size_bytes != record.size_bytes() ||
      request.consistency_group() != record.consistency_group()) {
    return make_error(ErrorCode::kAlreadyExists,
                      "volume '{}' already exists, with size_bytes={} and consistency_group='{}'",
                      record.name(), record.size_bytes(), record.consistency_group());
  }
  if (const uint32_t stripe_size_bytes = get_layout(record).stripe_size_bytes;
      request.stripe_size_bytes() != 0 && request.stripe_size_bytes() != stripe_size_bytes) {
    return make_error(ErrorCode::kAlreadyExists,
                      "volume '{}' already exists, with stripe_size_bytes={}", record.name(),
                      stripe_size_bytes);
  }
  return {};
}

// Ending a revert or an import needs a quorum. After its loss, the snapshot that either refers to
// can be deleted only with the volume.
bool has_only_referenced_snapshot(const VolumeState& volume) {
  if (volume.snapshots.size() != 1 || !volume.clone_ids.empty()) {
    return false;
  }
  const auto& [name, snapshot] = *volume.snapshots.begin();
  return !snapshot.is_protected() && snapshot.gateways().empty() &&
         (name == volume.record.revert().name() ||
          name == volume.record.import_state().base_snapshot());
}

Result<> check_deletable(const VolumeState& volume, bool is_forced) {
  if (!volume.record.gateway().empty()) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "volume '{}' is attached to gateway '{}'; detach it first",
                      volume.record.name(), volume.record.gateway());
  }
  if (has_only_referenced_snapshot(volume)) {
    return is_forced
               ? Result<>()
               : make_error(ErrorCode::kFailedPrecondition,
                            "volume '{}' has the snapshot '{}', which an unfinished revert or "
                            "import needs; end that, or use --force to delete both",
                            volume.record.name(), volume.snapshots.begin()->first);
  }
  std::vector<std::string> snapshot_names;
  snapshot_names.reserve(volume.snapshots.size());
  for (const auto& [name, snapshot] : volume.snapshots) {
    snapshot_names.push_back(name);
  }
  if (!snapshot_names.empty()) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "volume '{}' has snapshots; delete them first: {}", volume.record.name(),
                      format_name_list(snapshot_names));
  }
  return {};
}

// What the tasks of one request share.
struct CreationBatch {
  proto::CreateVolumes request;
  std::optional<Result<>> admission;  // Of all its volumes, decided before the first is added.
  std::optional<SizeQuery> origin_sizes;
};

class CreateVolumeTask final : public AdminTask {
 public:
  CreateVolumeTask(const AdminContext& context, std::shared_ptr<CreationBatch> batch,
                   uint32_t name_index, proto::VolumeRecord record)
      : AdminTask(context, record.name()),
        batch_(std::move(batch)),
        name_index_(name_index),
        record_(std::move(record)) {
    if (record_.has_origin()) {
      origin_id_ = get_referenced_snapshot(state_, record_.origin()).id();
    }
  }

  Outcome advance_task(bool is_expired) override {
    if (record_.id() == 0) {
      if (!is_expired && state_.has_unreported_node()) {
        return std::nullopt;
      }
      if (Outcome usable = wait_for_origin(is_expired); !usable || !*usable) {
        return usable;
      }
      if (state_.find_volume(record_.name()) == nullptr) {
        if (const Result<> released = check_name_is_released(state_, record_.name()); !released) {
          return wait_or_fail(is_expired, [&] { return released.error().message; });
        }
        if (Outcome assigned =
                assign_volume_key(context_, batch_->request, key_wrapping_, record_, is_expired);
            !assigned || !*assigned) {
          return assigned;
        }
      }
      if (Result<> added = add_volume(); !added) {
        return added;
      }
    }
    VolumeState* volume = state_.find_volume(record_.id());
    if (volume == nullptr) {
      return fail_as_deleted();
    }
    if (Outcome recorded =
            gate_.check_volume_ready(*volume, VolumeAction::kAcknowledgeClone, is_expired);
        volume->record.is_ready()) {
      const bool awaits_description =
          recorded && *recorded && needs_description(state_, volume->record) &&
          volume->record.create_request_id() == record_.create_request_id();
      return awaits_description ? wait_for_description(state_, *volume, /*revision=*/1, is_expired)
                                : recorded;
    }
    return wait_or_fail(is_expired, [&] {
      const Result<> capacity = context_.planner.check_capacity(1);
      std::string cause =
          capacity ? describe_stalled_volume(state_, *volume) : capacity.error().message;
      // A repetition under a new id would evade the wait for the abandoned voters.
      if (!std::ranges::all_of(volume->groups, [&](const GroupEntry& group) {
            return is_group_unused(state_, group) && group.record.abandoned_voters().empty();
          })) {
        return fmt::format("volume '{}' is still being created: {}", record_.name(), cause);
      }
      erase_volume(context_, *volume);
      return fmt::format("volume '{}' was not created: {}", record_.name(), cause);
    });
  }

  void fill_reply(proto::AdminReply& reply) const override {
    const VolumeState& volume = state_.get_volume(record_.id());
    *reply.add_volumes() = make_volume_info(state_, volume, /*with_groups=*/false);
    if (volume.record.create_request_id() != record_.create_request_id()) {
      reply.add_unchanged_name_indexes(name_index_);
    }
  }

  size_t count_awaited_groups() const override {
    return count_uncommitted_groups(record_.id(), GroupEntry::kBarrier, 1);
  }

 private:
  // A gateway reads through one origin at most, so the clone of a clone waits for the copy.
  Outcome wait_for_origin(bool is_expired) const {
    if (!record_.has_origin()) {
      return Result<>{};
    }
    const std::string& name = record_.origin().name();
    const VolumeState* origin = state_.find_volume(record_.origin().volume_id());
    if (origin == nullptr || !origin->snapshots.contains(name) ||
        origin->snapshots.at(name).id() != origin_id_) {
      return make_error(ErrorCode::kNotFound, "snapshot '{}' was deleted by another request", name);
    }
    if (is_volume_missing(state_, *origin)) {
      return make_error(ErrorCode::kNotFound, "no running node has a copy of volume '{}'",
                        origin->record.name());
    }
    if (!origin->record.has_origin()) {
      if (!batch_->origin_sizes) {
        batch_->origin_sizes.emplace(context_, *origin);
      }
      return batch_->admission || batch_->origin_sizes->is_done() ? Outcome(Result<>{})
                                                                  : std::nullopt;
    }
    return wait_or_fail(is_expired, [&] {
      return fmt::format("volume '{}' is itself a clone, whose copy has not ended",
                         origin->record.name());
    });
  }

  Result<> admit_batch() {
    if (!batch_->admission) {
      const size_t count = std::ranges::count_if(
          batch_->request.names(),
          [&](const std::string& name) { return state_.find_volume(name) == nullptr; });
      batch_->admission = check_new_volumes(context_, record_, count).and_then([&] {
        return record_.has_origin() ? check_clone_space(state_, record_.origin(), count)
                                    : Result<>();
      });
    }
    return *batch_->admission;
  }

  Result<> add_volume() {
    if (const VolumeState* existing = state_.find_volume(record_.name())) {
      record_.set_id(existing->record.id());
      return check_name_is_free(state_, existing, batch_->request, record_.create_request_id());
    }
    Result<> allowed = check_consistency_group_size(state_, record_.consistency_group(), 1)
                           .and_then([&] { return admit_batch(); })
                           .and_then([&] { return check_new_volumes(context_, record_, 1); });
    allowed = allowed.and_then([&] {
      return state_.get_tenants().check_quota(
          record_.name(), {.provisioned_bytes = record_.size_bytes(), .volume_count = 1});
    });
    if (!allowed) {
      return allowed;
    }
    record_.set_id(state_.allocate_id());
    record_.set_consistency_group_id(record_.id());
    if (const auto peers = state_.list_consistency_group(record_.consistency_group());
        !peers.empty()) {
      record_.set_consistency_group_id(find_consistency_group_id(peers).value_or(record_.id()));
      record_.set_snapshot_epoch(peers.front()->record.snapshot_epoch());
      record_.set_initial_snapshot_epoch(record_.snapshot_epoch());
    }
    record_.set_lacks_origin_evidence(record_.has_origin());
    record_.set_is_snapshot_update_pending(needs_description(state_, record_));
    VolumeState& volume =
        state_.add_volume(record_, [&] { return context_.planner.plan_new_group().value(); });
    if (record_.has_import_state()) {
      set_import_mark(state_, volume, /*is_unfinished=*/true);
    }
    return {};
  }

  std::shared_ptr<CreationBatch> batch_;
  uint32_t name_index_;
  proto::VolumeRecord record_;
  uint64_t origin_id_ = 0;
  KeyWrapping key_wrapping_;
};

class DeleteVolumeTask final : public AdminTask {
 public:
  DeleteVolumeTask(const AdminContext& context, const VolumeState& volume,
                   const proto::AdminRequest& request)
      : AdminTask(context, volume.record.name()),
        volume_id_(volume.record.id()),
        is_forced_(request.delete_volumes().force()),
        order_(copy_order_fields(request)) {}

  Outcome advance_task(bool is_expired) override {
    VolumeState* volume = state_.find_volume(volume_id_);
    if (volume == nullptr) {
      return Result<>{};
    }
    const proto::VolumeRecord& record = volume->record;
    for (const proto::RequestStamp* stamp : {&record.attachment_stamp(), &record.size_stamp(),
                                             &record.limit_stamp(), &record.label_stamp()}) {
      if (Result<> current = check_stamp(order_, *stamp, "volume", get_subject()); !current) {
        return current;
      }
    }
    if (Outcome confirmed = gate_.check_volume_ready(*volume, VolumeAction::kDelete, is_expired);
        !is_forced_ && (!confirmed || !*confirmed)) {
      return confirmed;
    }
    return delete_volume(context_, *volume, is_forced_);
  }

 private:
  VolumeId volume_id_;
  bool is_forced_;
  proto::AdminRequest order_;
};

Result<> validate_creation(ClusterState& state, const proto::CreateVolumes& request,
                           uint64_t request_id) {
  size_t new_count = 0;
  for (const std::string& name : request.names()) {
    const VolumeState* existing = state.find_volume(name);
    Result<> valid =
        validate_owned_name("volume", name)
            .and_then([&] { return validate_group_tenant(name, request.consistency_group()); })
            .and_then([&] { return check_name_is_free(state, existing, request, request_id); });
    if (!valid) {
      return valid;
    }
    new_count += existing == nullptr ? 1 : 0;
  }
  if (const std::string& group = request.consistency_group(); !group.empty()) {
    return validate_owned_name("consistency group", group).and_then([&] {
      return check_consistency_group_size(state, group, new_count);
    });
  }
  return {};
}

}  // namespace

Result<> validate_volume_size(uint64_t size_bytes) {
  if (size_bytes == 0 || size_bytes % kSectorSize != 0 || size_bytes > kMaxVolumeSize) {
    return make_error(ErrorCode::kInvalidArgument,
                      "size_bytes={} is not a positive multiple of {} up to {} TiB", size_bytes,
                      kSectorSize, kMaxVolumeSize >> 40);
  }
  return {};
}

Result<> check_consistency_group_size(ClusterState& state, const std::string& name,
                                      size_t new_count) {
  const size_t count = state.list_consistency_group(name).size() + new_count;
  if (!name.empty() && count > kMaxConsistencyGroupSize) {
    return make_error(ErrorCode::kInvalidArgument,
                      "consistency group '{}' would have {} volumes, and the maximum is {}", name,
                      count, kMaxConsistencyGroupSize);
  }
  return {};
}

Result<> delete_volume(const AdminContext& context, VolumeState& volume, bool is_forced) {
  return check_deletable(volume, is_forced).map([&] {
    context.ledger->record_undone_creation(volume.record.create_request_id());
    context.state.record_volume_deletion(volume.record.id());
    erase_volume(context, volume);
  });
}

Result<AdminTasks> plan_volume_creation(const AdminContext& context,
                                        const proto::CreateVolumes& request, uint64_t request_id) {
  return validate_name_list({request.names().begin(), request.names().end()})
      .and_then([&] { return validate_creation(context.state, request, request_id); })
      .and_then([&]() -> Result<AdminTasks> {
        const auto batch = std::make_shared<CreationBatch>(CreationBatch{.request = request});
        AdminTasks tasks;
        for (const std::string& name : request.names()) {
          // If an earlier attempt has created the volume, its origin may be gone by now.
          const VolumeState* existing = context.state.find_volume(name);
          Result<proto::VolumeRecord> record =
              existing != nullptr ? existing->record : make_volume_record(context.state, request);
          if (!record) {
            return tl::unexpected(record.error());
          }
          if (Result<> labeled = apply_labels(context, request.labels(), *record); !labeled) {
            return tl::unexpected(labeled.error());
          }
          record->set_name(name);
          record->set_create_request_id(request_id);
          tasks.push_back(
              std::make_unique<CreateVolumeTask>(context, batch, tasks.size(), std::move(*record)));
        }
        return tasks;
      });
}

Result<AdminTasks> plan_volume_deletion(const AdminContext& context,
                                        const proto::AdminRequest& request,
                                        proto::AdminReply& reply) {
  const proto::DeleteVolumes& deletion = request.delete_volumes();
  if (Result<> valid = validate_name_list({deletion.names().begin(), deletion.names().end()});
      !valid) {
    return tl::unexpected(valid.error());
  }
  const proto::DeletionRecord* first_attempt = context.state.find_deletion(request.request_id());
  AdminTasks tasks;
  for (int index = 0; index < deletion.names_size(); ++index) {
    const std::string& name = deletion.names(index);
    const VolumeState* volume = context.state.find_volume(name);
    if (first_attempt != nullptr &&
        (volume == nullptr || volume->record.id() >= first_attempt->next_id())) {
      continue;
    }
    if (volume == nullptr && deletion.if_exists()) {
      reply.add_unchanged_name_indexes(index);
      continue;
    }
    if (volume == nullptr) {
      return make_error(ErrorCode::kNotFound, "volume '{}' does not exist", name);
    }
    if (Result<> deletable = check_deletable(*volume, deletion.force()); !deletable) {
      return tl::unexpected(deletable.error());
    }
    tasks.push_back(std::make_unique<DeleteVolumeTask>(context, *volume, request));
  }
  if (first_attempt == nullptr) {
    context.state.add_deletion(request.request_id());
  }
  return tasks;
}

}  // namespace steadydisk
