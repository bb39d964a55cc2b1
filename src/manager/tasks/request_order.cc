#include "manager/tasks/request_order.h"

#include <algorithm>
#include <functional>

#include "base/checksum.h"
#include "base/export_name.h"
#include "base/rare_path.h"
#include "base/version.h"
#include "manager/state/export_names.h"
#include "manager/volume/attachment.h"

namespace steadydisk {
namespace {

using Request = proto::AdminRequest;
using Scope = RequestSubject::Scope;
using Access = RequestSubject::Access;

// A request can name thousands of volumes. Its tasks then save their stamps at the catalog's pace.
constexpr size_t kMaxVolumesSavedAtOnce = 64;

// An existing object that a request concerns.
struct Subject {
  const char* kind;
  std::string name;
  uint64_t id = 0;                       // Of a volume or snapshot.
  bool is_newer = false;                 // It was created after the request was issued.
  proto::RequestStamp* stamp = nullptr;  // Null if the request commutes with the others.
  std::function<void(CatalogWriter&)> save_record;
  const char* later_event = nullptr;          // For refuse_outdated_request(), if it has no stamp.
  PendingChanges* pending_changes = nullptr;  // Of a volume, or a snapshot's volume.
  uint64_t snapshot_id = 0;
  bool is_volume = false;
  bool is_attachment = false;  // `stamp` is a volume's attachment_stamp.
};

// Names that do not exist are omitted. Planning the request reports them.
class SubjectResolver {
 public:
  SubjectResolver(ClusterState& state, const Request& request, const RequestDescriptor& descriptor)
      : state_(state), clock_(request.issue_clock()) {
    for (const RequestSubject& named : descriptor.subjects) {
      if (named.access != Access::kName && named.access != Access::kCreate) {
        resolve_subject(named);
      }
    }
  }

  std::vector<Subject> take_subjects() { return std::move(subjects_); }

 private:
  void resolve_subject(const RequestSubject& named) {
    switch (named.scope) {
      case Scope::kVolume:
        return add_object(state_.find_volume(named.name), named);
      case Scope::kVolumeAndPeers:
        if (VolumeState* volume = state_.find_volume(named.name)) {
          for (VolumeState* peer : state_.list_epoch_peers(*volume)) {
            add_object(peer, named);
          }
        }
        return;
      case Scope::kConsistencyGroup:
        return add_consistency_group(named);
      case Scope::kAllVolumes:
        for (const auto& [name, volume] : state_.get_volumes()) {
          add_object(volume, named);
        }
        return;
      case Scope::kGateway:
        return add_gateway(named);
      case Scope::kNode:
        return add_node(named.name);
      case Scope::kSchedule:  // Their services call check_stamp().
      case Scope::kTenant:
        return;
    }
  }

  void add_consistency_group(const RequestSubject& named) {
    // A new snapshot must cover the volumes that have joined, and does them no harm.
    const bool accepts_new_members = named.access == Access::kUse && !named.snapshot;
    for (VolumeState* volume : state_.list_consistency_group(named.name)) {
      if (volume->record.join_id() >= clock_.next_id() && !accepts_new_members) {
        subjects_.push_back(
            {.kind = "consistency group", .name = named.name, .later_event = "changed"});
      }
      add_object(volume, named);
    }
  }

  void add_gateway(const RequestSubject& named) {
    const GatewayState* gateway = state_.find_gateway(named.name);
    if (gateway == nullptr) {
      return;
    }
    if (named.access == Access::kUse) {
      if ((gateway->fence_id != 0 && gateway->fence_id >= clock_.next_id()) ||
          !gateway->running_fence.expired()) {
        subjects_.push_back({.kind = "gateway", .name = named.name, .later_event = "fenced"});
      }
      return;
    }
    for (const VolumeId id : gateway->volume_ids) {
      VolumeState& volume = *state_.find_volume(id);
      add_volume(volume, named.access);
      for (auto& [name, snapshot] : volume.snapshots) {
        if (std::ranges::count(snapshot.gateways(), gateway->name) > 0) {
          add_snapshot(volume, snapshot, named.access);
        }
      }
    }
  }

  void add_node(const std::string& name) {
    for (NodeState& node : state_.get_nodes()) {
      if (!node.record.is_replaced() && node.record.name() == name) {
        subjects_.push_back({"node", name, 0, node.record.id() > clock_.node_count(),
                             node.record.mutable_stamp(),
                             [&node](CatalogWriter& writer) { writer.put_record(node.record); }});
      }
    }
  }

  void add_object(VolumeState* volume, const RequestSubject& named) {
    if (volume != nullptr && !named.snapshot) {
      add_volume(*volume, named.access);
    } else if (volume != nullptr && volume->snapshots.contains(*named.snapshot)) {
      add_snapshot(*volume, volume->snapshots.at(*named.snapshot), named.access);
    }
  }

  // A deletion would undo every kind of change.
  void add_volume(VolumeState& volume, Access access) {
    proto::VolumeRecord& record = volume.record;
    const auto add_stamp = [&](proto::RequestStamp* stamp) {
      subjects_.push_back(
          {.kind = "volume",
           .name = record.name(),
           .id = record.id(),
           .is_newer = record.id() >= clock_.next_id(),
           .stamp = stamp,
           .save_record = [&record](CatalogWriter& writer) { writer.put_record(record); },
           .pending_changes = &volume.pending_changes,
           .is_volume = true,
           .is_attachment = access == Access::kChangeAttachment});
    };
    const bool is_deletion = access == Access::kDelete;
    if (access == Access::kUse) {
      add_stamp(nullptr);
    }
    if (access == Access::kChangeAttachment || is_deletion) {
      add_stamp(record.mutable_attachment_stamp());
    }
    if (access == Access::kChangeSize || is_deletion) {
      add_stamp(record.mutable_size_stamp());
    }
    if (access == Access::kChangeSettings || is_deletion) {
      add_stamp(record.mutable_limit_stamp());
    }
    if (access == Access::kChangeLabels || is_deletion) {
      add_stamp(record.mutable_label_stamp());
    }
  }

  // A deletion needs no stamp, because it is refused while the snapshot is attached or protected.
  void add_snapshot(VolumeState& volume, proto::SnapshotRecord& record, Access access) {
    subjects_.push_back(
        {.kind = "snapshot",
         .name = volume.record.name() + "@" + record.name(),
         .id = record.id(),
         .is_newer = record.id() >= clock_.next_id(),
         .stamp = access == Access::kChangeAttachment ? record.mutable_attachment_stamp()
                  : access == Access::kChangeSettings ? record.mutable_protection_stamp()
                                                      : nullptr,
         .save_record = [&record](CatalogWriter& writer) { writer.put_record(record); },
         .pending_changes = &volume.pending_changes,
         .snapshot_id = record.id()});
  }

  ClusterState& state_;
  const proto::CatalogClock& clock_;
  std::vector<Subject> subjects_;
};

bool has_access(const RequestDescriptor& descriptor, Access access) {
  return std::ranges::count(descriptor.subjects, access, &RequestSubject::access) > 0;
}

// A merge changes records without a stamp, and a lost catalog's ids say nothing about this one's.
bool is_revision_current(const ClusterState& state, uint64_t revision) {
  const uint64_t min_revision = state.get_cluster_record().next_id_after_merge();
  return revision == state.get_next_id() || revision == min_revision ||
         (revision > min_revision && state.was_id_issued(revision - 1));
}

Result<> check_expected_revision(const ClusterState& state, const Request& request,
                                 const Subject& subject) {
  const uint64_t revision = request.issue_clock().next_id();
  if (!request.issue_clock().is_expected_revision()) {
    return make_error(ErrorCode::kUnsupportedVersion,
                      "this API daemon ignores expected_revision; upgrade it");
  }
  if (revision == 0) {
    return make_error(ErrorCode::kInvalidArgument,
                      "a change of {} '{}' needs expected_revision: pass the `revision` of the "
                      "latest response about it",
                      subject.kind, subject.name);
  }
  if (!is_revision_current(state, revision)) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "expected_revision={} is unknown, or precedes a catalog restore; read {} "
                      "'{}' again",
                      revision, subject.kind, subject.name);
  }
  return {};
}

// The task of such a request ends no attachment that begins later.
bool is_redundant_detach(ClusterState& state, const Request& request, const Subject& subject) {
  const VolumeState* volume = state.find_volume(subject.name);
  return request.has_detach_volumes() && volume != nullptr && volume->record.gateway().empty();
}

// Identifies the state that the request asks for. Zero if equal requests conflict too. A volume
// only grows, so no resize undoes another.
uint64_t hash_target(const Request& request) {
  std::string target;
  if (request.has_attach_volumes()) {
    target = request.attach_volumes().gateway();
  } else if (request.has_change_tenant()) {
    target = request.change_tenant().SerializeAsString();
  } else if (!request.has_detach_volumes() && !request.has_resize_volume()) {
    return 0;
  }
  target = fmt::format("{} {}", static_cast<int>(request.body_case()), target);
  return compute_hash(std::as_bytes(std::span(target))) | 1;
}

bool has_same_target(const Request& request, const proto::RequestStamp& stamp) {
  return stamp.target_hash() != 0 && stamp.target_hash() == hash_target(request);
}

bool is_stamp_later(const Request& request, const proto::RequestStamp& stamp) {
  return request.has_issue_clock() && stamp.id() >= request.issue_clock().next_id() &&
         stamp.request_id() != request.request_id();
}

// True if a request since the issue of this one has asked for another state.
bool has_later_conflict(const Request& request, const proto::RequestStamp& stamp) {
  return is_stamp_later(request, stamp) &&
         (!has_same_target(request, stamp) ||
          stamp.conflicting_id() >= request.issue_clock().next_id());
}

bool is_accepted_resend(const Request& request, const proto::RequestStamp& stamp) {
  return stamp.request_id() == request.request_id() && is_resent_across(request, stamp.id());
}

// A migration's abort, a gateway's fence, a revert and a regrouping also do this in their tasks.
void cancel_opposite_changes(const Request& request, const Subject& subject) {
  PendingChanges& changes = *subject.pending_changes;
  // A revert that started now would discard what this request leads to. A promotion is a revert.
  // A revert does not change the size stamp, so it can be later than a resize that is resent.
  const bool is_new_resize =
      request.has_resize_volume() && !is_accepted_resend(request, *subject.stamp);
  if ((subject.is_attachment || is_new_resize) && !request.has_revert_volumes() &&
      request.change_standbys().action() != proto::ChangeStandbys::PROMOTE) {
    changes.cancel_changes(PendingChange::kRevert);
  }
  if (request.has_attach_volumes()) {
    changes.cancel_changes(PendingChange::kDetach, subject.snapshot_id);
  } else if (request.detach_volumes().force()) {
    changes.cancel_changes(PendingChange::kAttach, subject.snapshot_id);
  } else if (request.has_detach_volumes()) {
    changes.suspend_attaches(subject.snapshot_id);
  } else if (request.has_migrate_volumes() &&
             request.migrate_volumes().action() == proto::MigrateVolumes::START) {
    changes.cancel_changes(PendingChange::kAbort);
    changes.cancel_changes(PendingChange::kDetach);
  }
}

// Each request that can take effect outdates the earlier revisions. One with a later conflict has
// none, and leaves the stamp, or its repetition would pass for the latest request. A resend keeps
// the position of its accepted attempt, or it would outdate the requests that were issued since.
void update_stamp(const Request& request, uint64_t id, proto::RequestStamp& stamp) {
  if (has_later_conflict(request, stamp) || is_accepted_resend(request, stamp)) {
    return;
  }
  if (!has_same_target(request, stamp)) {
    stamp.set_target_hash(hash_target(request));
    stamp.set_conflicting_id(stamp.target_hash() != 0 ? stamp.id() : 0);
  }
  stamp.set_id(id);
  stamp.set_request_id(request.request_id());
}

bool has_label(const proto::VolumeRecord& record, const proto::VolumeLabel& expected) {
  const auto label = std::ranges::find(record.labels(), expected.key(), &proto::VolumeLabel::key);
  return (label != record.labels().end() ? label->value() : "") == expected.value();
}

// False for a request that asks for an event, such as a revert, since no later one undoes that.
bool lacks_requested_state(ClusterState& state, const Request& request,
                           const proto::AdminReply& reply, const Subject& subject) {
  const auto [volume_name, snapshot_name] = split_export_name(subject.name);
  const VolumeState& volume = *state.find_volume(volume_name);
  const proto::VolumeRecord& record = volume.record;
  const proto::SnapshotRecord* snapshot =
      snapshot_name ? &volume.snapshots.at(*snapshot_name) : nullptr;
  const std::string& gateway = request.attach_volumes().gateway();
  const auto is_export_replaced = [&](const proto::ExportInfo& info) {
    return info.name() == record.name() && !info.nbd_export().empty() &&
           info.nbd_export() !=
               format_nbd_export(state, make_attachment_export(state, record, gateway));
  };
  const proto::LimitVolumes& limits = request.limit_volumes();
  const proto::MigrateVolumes& migration = request.migrate_volumes();
  switch (request.body_case()) {
    case Request::kAttachVolumes:
      return snapshot != nullptr ? record.gateway() != gateway &&
                                       std::ranges::count(snapshot->gateways(), gateway) == 0
                                 : record.gateway() != gateway ||
                                       std::ranges::any_of(reply.exports(), is_export_replaced);
    case Request::kDetachVolumes:
      return snapshot != nullptr ? !snapshot->gateways().empty()
                                 : request.subject_id() == 0 && !record.gateway().empty();
    case Request::kFenceGateway:
      return true;  // Its subjects are what the gateway has now.
    case Request::kMigrateVolumes:
      return migration.action() == proto::MigrateVolumes::START
                 ? migration.gateway() != record.standby_gateway() &&
                       migration.gateway() != record.gateway()
                 : !record.standby_gateway().empty();
    case Request::kSetConsistencyGroup:
      return record.consistency_group() != request.set_consistency_group().consistency_group();
    case Request::kLimitVolumes:
      return (limits.has_iops() && limits.iops() != record.limits().iops()) ||
             (limits.has_bytes_per_second() &&
              limits.bytes_per_second() != record.limits().bytes_per_second());
    case Request::kLabelVolume:
      return !std::ranges::all_of(request.label_volume().labels(),
                                  std::bind_front(has_label, std::cref(record)));
    case Request::kShareSnapshots:
      return snapshot != nullptr && snapshot->is_shared() != request.share_snapshots().is_shared();
    default:
      return false;
  }
}

}  // namespace

Result<> refuse_outdated_request(std::string_view kind, std::string_view name,
                                 std::string_view event) {
  count_rare_path<"manager.outdated_request">();
  return make_error(
      ErrorCode::kFailedPrecondition,
      "another request has {} {} '{}' since this one was issued; check its state, and "
      "repeat the command if it still applies",
      event, kind, name);
}

proto::CatalogClock read_catalog_clock(const ClusterState& state, Instant now) {
  proto::CatalogClock clock;
  clock.set_leader_time_ns(now.time_since_epoch() / 1ns);
  clock.set_next_id(state.get_next_id());
  clock.set_node_count(state.get_nodes().size());
  clock.set_checks_subject_id(true);
  return clock;
}

Result<> check_request_delay(const Request& request, Instant now) {
  const Duration delay = now.time_since_epoch() - Duration(request.issue_clock().leader_time_ns());
  if (request.has_issue_clock() && delay > kMaxRequestDelay) {
    count_rare_path<"manager.expired_request">();
    return make_error(ErrorCode::kUnavailable, "the request has expired after delay_ms={}",
                      delay / 1ms);
  }
  return {};
}

Result<> check_subject_id(ClusterState& state, const Request& request,
                          const RequestDescriptor& descriptor) {
  if (request.subject_id() == 0) {
    return {};
  }
  for (const Subject& subject : SubjectResolver(state, request, descriptor).take_subjects()) {
    const VolumeState* volume = state.find_volume(subject.name);
    const bool is_attachment = request.has_detach_volumes() && volume != nullptr;
    const uint64_t id = is_attachment ? compute_attachment_id(volume->record) : subject.id;
    if (id != request.subject_id() && !is_redundant_detach(state, request, subject)) {
      return make_error(
          ErrorCode::kNotFound, "{} '{}' with id={} does not exist; that name now has id={}",
          is_attachment ? "attachment" : subject.kind, subject.name, request.subject_id(), id);
    }
  }
  return {};
}

Result<> check_request_order(ClusterState& state, const Request& request,
                             const RequestDescriptor& descriptor) {
  if (!request.has_issue_clock()) {
    return {};
  }
  const std::vector<Subject> subjects = SubjectResolver(state, request, descriptor).take_subjects();
  if (request.has_caller() && !subjects.empty() && !has_access(descriptor, Access::kCreate)) {
    if (Result<> valid = check_expected_revision(state, request, subjects.back()); !valid) {
      return valid;
    }
  }
  // A deletion that has been accepted before skips the newer objects by itself.
  const bool skips_newer_subjects = state.find_deletion(request.request_id()) != nullptr;
  for (const Subject& subject : subjects) {
    if (subject.later_event != nullptr) {
      return refuse_outdated_request(subject.kind, subject.name, subject.later_event);
    }
    if (subject.is_newer && !skips_newer_subjects) {
      return refuse_outdated_request(subject.kind, subject.name, "created");
    }
    if (!subject.is_newer && subject.stamp != nullptr &&
        !is_redundant_detach(state, request, subject)) {
      if (Result<> result = check_stamp(request, *subject.stamp, subject.kind, subject.name);
          !result) {
        return result;
      }
    }
  }
  return {};
}

bool has_seen_undoing_change(ClusterState& state, const Request& request, uint64_t request_id,
                             const proto::AdminReply& reply) {
  if (!request.issue_clock().is_expected_revision() || reply.revision() == 0) {
    return false;
  }
  Request answered = request;
  answered.set_request_id(request_id);
  answered.mutable_issue_clock()->set_next_id(reply.revision());
  return std::ranges::any_of(
      SubjectResolver(state, answered, describe_request(answered)).take_subjects(),
      [&](const Subject& subject) {
        return (subject.is_volume || subject.snapshot_id != 0) && !subject.is_newer &&
               subject.stamp != nullptr && has_later_conflict(answered, *subject.stamp) &&
               subject.stamp->id() < request.issue_clock().next_id() &&
               lacks_requested_state(state, request, reply, subject);
      });
}

bool is_resent_across(const Request& request, uint64_t id) {
  return request.issue_clock().is_resent() && request.retry_key().empty() &&
         id >= request.issue_clock().next_id();
}

std::vector<VolumeId> stamp_subjects(ClusterState& state, const Request& request,
                                     const RequestDescriptor& descriptor) {
  // A deleted object has no stamp, and until then one would only refuse an equal request.
  if (has_access(descriptor, Access::kDelete)) {
    return {};
  }
  if (GatewayState* gateway = state.find_gateway(request.fence_gateway().name());
      gateway != nullptr && !gateway->is_removed) {
    gateway->fence_id = state.allocate_id();
    state.save_gateway(*gateway);
  }
  uint64_t id = 0;
  std::vector<VolumeId> deferred_ids;
  const std::vector<Subject> subjects = SubjectResolver(state, request, descriptor).take_subjects();
  for (const Subject& subject : subjects) {
    if (subject.stamp != nullptr) {
      id = id != 0 ? id : state.allocate_id();
      // A delayed detach is admitted for a detached volume, but has preceded a pending attach.
      if (subject.pending_changes != nullptr && !has_later_conflict(request, *subject.stamp)) {
        cancel_opposite_changes(request, subject);
      }
      update_stamp(request, id, *subject.stamp);
      if (!subject.is_volume || subjects.size() <= kMaxVolumesSavedAtOnce) {
        subject.save_record(state.get_writer());
      } else {
        state.defer_volume_save(subject.id);
        deferred_ids.push_back(subject.id);
      }
    }
  }
  return deferred_ids;
}

Result<> check_stamp(const Request& request, const proto::RequestStamp& stamp,
                     std::string_view kind, std::string_view name) {
  if (has_later_conflict(request, stamp)) {
    return refuse_outdated_request(kind, name, "changed");
  }
  return {};
}

Request copy_order_fields(const Request& request) {
  Request copy;
  copy.set_request_id(request.request_id());
  if (request.has_issue_clock()) {
    *copy.mutable_issue_clock() = request.issue_clock();
  }
  return copy;
}

proto::RequestStamp make_stamp(ClusterState& state, const Request& request,
                               proto::RequestStamp previous) {
  update_stamp(request, state.allocate_id(), previous);
  return previous;
}

}  // namespace steadydisk
