#include "manager/tasks/request_order.h"

#include <functional>

#include "base/checksum.h"
#include "base/export_name.h"
#include "base/rare_path.h"

namespace steadydisk {
namespace {

using Request = proto::AdminRequest;

// An object that a request concerns.
struct Subject {
  const char* kind;
  std::string name;
  uint64_t id = 0;                       // Of a volume or snapshot.
  bool is_newer = false;                 // It was created after the request was issued.
  proto::RequestStamp* stamp = nullptr;  // Null if the request commutes with the others.
  // Saves the record. A volume has none, because a request can name thousands, and its tasks save
  // them at the catalog's pace.
  std::function<void(CatalogWriter&)> save_record;
  bool has_joined = false;  // A consistency group has gained a volume since the request was issued.
  PendingChanges* pending_changes = nullptr;  // Of a volume, or a snapshot's volume.
  uint64_t snapshot_id = 0;
};

// Names that do not exist are omitted. Planning the request reports them.
class SubjectCollector {
 public:
  SubjectCollector(ClusterState& state, const Request& request)
      : state_(state), clock_(request.issue_clock()) {
    add_volume_subjects(request);
    add_snapshot_subjects(request);
    for (NodeState& node : state.get_nodes()) {
      if (!node.record.is_replaced() &&
          std::ranges::count(request.change_nodes().names(), node.record.name()) > 0) {
        subjects_.push_back({"node", node.record.name(), 0, node.record.id() > clock_.node_count(),
                             node.record.mutable_stamp(),
                             [&node](CatalogWriter& writer) { writer.put_record(node.record); }});
      }
    }
  }

  std::vector<Subject> take_subjects() { return std::move(subjects_); }

 private:
  using VolumeStamp = proto::RequestStamp* (proto::VolumeRecord::*)();
  using SnapshotStamp = proto::RequestStamp* (proto::SnapshotRecord::*)();
  static constexpr VolumeStamp kAttachment = &proto::VolumeRecord::mutable_attachment_stamp;

  // The bodies that `request` does not have are empty, and add nothing.
  void add_volume_subjects(const Request& request) {
    for (const auto* names :
         {&request.attach_volumes().names(), &request.detach_volumes().names(),
          &request.delete_volumes().names(), &request.set_consistency_group().names()}) {
      for (const std::string& name : *names) {
        add_export(name, kAttachment, &proto::SnapshotRecord::mutable_attachment_stamp);
      }
    }
    for (const std::string& name : request.migrate_volumes().names()) {
      if (VolumeState* volume = state_.find_volume(name)) {
        for (VolumeState* peer : state_.list_epoch_peers(*volume)) {
          add_volume(peer, kAttachment);
        }
      }
    }
    if (const GatewayState* gateway = state_.find_gateway(request.fence_gateway().name())) {
      for (const VolumeId id : gateway->volume_ids) {
        VolumeState* volume = state_.find_volume(id);
        add_volume(volume, kAttachment);
        for (const auto& [name, snapshot] : volume->snapshots) {
          if (std::ranges::count(snapshot.gateways(), gateway->name) > 0) {
            add_snapshot(volume, name, &proto::SnapshotRecord::mutable_attachment_stamp);
          }
        }
      }
    }
    for (const std::string& name : request.limit_volumes().names()) {
      add_volume(state_.find_volume(name), &proto::VolumeRecord::mutable_limit_stamp);
    }
    add_volume(state_.find_volume(request.resize_volume().name()), nullptr);
    // A grant orders the steps of one volume's imports.
    add_volume(state_.find_volume(request.change_import().volume()),
               request.change_import().grant() == 0 ? kAttachment : nullptr);
    for (const proto::SnapshotName& name : request.create_snapshots().names()) {
      add_volume(state_.find_volume(name.volume()), nullptr);
    }
    for (VolumeState* volume :
         state_.list_consistency_group(request.create_snapshots().consistency_group())) {
      add_volume(volume, nullptr);
    }
  }

  void add_snapshot_subjects(const Request& request) {
    const proto::SnapshotName& origin = request.create_volumes().origin();
    add_snapshot(state_.find_volume(origin.volume()), origin.snapshot(), nullptr);
    for (const std::string& name : request.protect_snapshots().names()) {
      add_export(name, nullptr, &proto::SnapshotRecord::mutable_protection_stamp);
    }
    visit_selection(request.delete_snapshots(), [&](VolumeState* volume, const std::string& name) {
      add_snapshot(volume, name, nullptr);
    });
    visit_selection(request.abort_reverts(), [&](VolumeState* volume, const std::string&) {
      add_volume(volume, kAttachment);
    });
    visit_selection(request.revert_volumes(), [&](VolumeState* volume, const std::string& name) {
      add_volume(volume, kAttachment);
      add_snapshot(volume, name, nullptr);
    });
  }

  void visit_selection(const proto::SnapshotSelection& selection,
                       absl::FunctionRef<void(VolumeState*, const std::string&)> visit) {
    for (const proto::SnapshotName& name : selection.names()) {
      visit(state_.find_volume(name.volume()), name.snapshot());
    }
    if (!selection.consistency_group().empty()) {
      for (VolumeState* volume : state_.list_consistency_group(selection.consistency_group())) {
        if (volume->record.join_id() >= clock_.next_id()) {
          subjects_.push_back({.kind = "consistency group",
                               .name = selection.consistency_group(),
                               .has_joined = true});
        }
        visit(volume, selection.snapshot());
      }
    } else if (!selection.snapshot().empty()) {
      for (const auto& [name, volume] : state_.get_volumes()) {
        visit(volume, selection.snapshot());
      }
    }
  }

  void add_export(const std::string& name, VolumeStamp volume_stamp, SnapshotStamp snapshot_stamp) {
    const ExportName parts = split_export_name(name);
    if (parts.snapshot) {
      add_snapshot(state_.find_volume(parts.volume), *parts.snapshot, snapshot_stamp);
    } else {
      add_volume(state_.find_volume(name), volume_stamp);
    }
  }

  void add_volume(VolumeState* volume, VolumeStamp get_stamp) {
    if (volume != nullptr) {
      proto::VolumeRecord& record = volume->record;
      subjects_.push_back({"volume", record.name(), record.id(), record.id() >= clock_.next_id(),
                           get_stamp != nullptr ? (record.*get_stamp)() : nullptr});
      subjects_.back().pending_changes = &volume->pending_changes;
    }
  }

  void add_snapshot(VolumeState* volume, const std::string& name, SnapshotStamp get_stamp) {
    if (volume != nullptr && volume->snapshots.contains(name)) {
      proto::SnapshotRecord& record = volume->snapshots.at(name);
      subjects_.push_back({"snapshot", volume->record.name() + "@" + name, record.id(),
                           record.id() >= clock_.next_id(),
                           get_stamp != nullptr ? (record.*get_stamp)() : nullptr,
                           [&record](CatalogWriter& writer) { writer.put_record(record); }});
      subjects_.back().pending_changes = &volume->pending_changes;
      subjects_.back().snapshot_id = record.id();
    }
  }

  ClusterState& state_;
  const proto::CatalogClock& clock_;
  std::vector<Subject> subjects_;
};

// The task of such a request ends no attachment that begins later.
bool is_redundant_detach(ClusterState& state, const Request& request, const Subject& subject) {
  const VolumeState* volume = state.find_volume(subject.name);
  return request.has_detach_volumes() && volume != nullptr && volume->record.gateway().empty();
}

// Identifies the state that the request asks for. Zero if equal requests conflict too.
uint64_t hash_target(const Request& request) {
  std::string target;
  if (request.has_attach_volumes()) {
    target = request.attach_volumes().gateway();
  } else if (request.has_change_tenant()) {
    target = request.change_tenant().SerializeAsString();
  } else if (!request.has_detach_volumes()) {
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

// An abort and a gateway's fence do this in their tasks.
void cancel_opposite_changes(const Request& request, const Subject& subject) {
  PendingChanges& changes = *subject.pending_changes;
  if (request.has_attach_volumes()) {
    changes.cancel_changes(PendingChange::kDetach, subject.snapshot_id);
  } else if (request.has_detach_volumes()) {
    changes.cancel_changes(PendingChange::kAttach, subject.snapshot_id);
  } else if (request.has_migrate_volumes() &&
             request.migrate_volumes().action() == proto::MigrateVolumes::START) {
    changes.cancel_changes(PendingChange::kAbort);
  }
}

// Another request's later stamp stays, or a repetition of this one would pass for the latest.
void update_stamp(const Request& request, uint64_t id, proto::RequestStamp& stamp) {
  if (is_stamp_later(request, stamp)) {
    return;
  }
  if (!has_same_target(request, stamp)) {
    stamp.set_target_hash(hash_target(request));
    stamp.set_conflicting_id(stamp.target_hash() != 0 ? stamp.id() : 0);
  }
  stamp.set_id(id);
  stamp.set_request_id(request.request_id());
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
  if (state.get_cluster_record().format_version() < 2) {
    clock.set_order_epoch(state.get_writer().get_order_epoch());
  }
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

Result<> check_api_call_is_bound(const Request& request) {
  if (request.has_caller() && request.retry_key().empty() &&
      request.attach_volumes().forget_clients()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "forget_clients needs a request_id, because a delayed call could otherwise "
                      "forget a later client");
  }
  if (request.has_caller() && request.retry_key().empty() && request.subject_id() == 0 &&
      (request.has_delete_volumes() || request.has_delete_snapshots() ||
       request.detach_volumes().force())) {
    return make_error(ErrorCode::kInvalidArgument,
                      "a deletion or forced detach needs a request_id, or the id of its object or "
                      "attachment, because a delayed call could otherwise undo a later one");
  }
  return {};
}

uint64_t compute_attachment_id(const proto::VolumeRecord& volume) {
  const std::string text = fmt::format("{} {} {} {}", volume.id(),
                                       std::max(volume.first_grant(), volume.handover_grant()),
                                       volume.gateway(), volume.standby_gateway());
  return volume.gateway().empty() ? 0 : compute_hash(std::as_bytes(std::span(text))) | 1;
}

Result<> check_subject_id(ClusterState& state, const Request& request) {
  if (request.subject_id() == 0) {
    return {};
  }
  for (const Subject& subject : SubjectCollector(state, request).take_subjects()) {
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

Result<> check_request_order(ClusterState& state, const Request& request) {
  if (!request.has_issue_clock()) {
    return {};
  }
  for (const std::string& name :
       {request.attach_volumes().gateway(), request.migrate_volumes().gateway()}) {
    if (const GatewayState* gateway = state.find_gateway(name);
        gateway != nullptr && gateway->fence_id != 0 &&
        gateway->fence_id >= request.issue_clock().next_id()) {
      return refuse_outdated_request("gateway", name, "fenced");
    }
  }
  // A deletion that has been accepted before skips the newer objects by itself.
  const bool skips_newer_subjects = state.find_deletion(request.request_id()) != nullptr;
  for (const Subject& subject : SubjectCollector(state, request).take_subjects()) {
    if (subject.has_joined) {
      return refuse_outdated_request(subject.kind, subject.name, "changed");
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

bool is_resent_across(const Request& request, uint64_t id) {
  return request.issue_clock().is_resent() && request.retry_key().empty() &&
         id >= request.issue_clock().next_id();
}

void stamp_subjects(ClusterState& state, const Request& request) {
  // A deleted volume has no stamp, and until then one would only refuse an equal request.
  if (request.has_delete_volumes()) {
    return;
  }
  if (GatewayState* gateway = state.find_gateway(request.fence_gateway().name());
      gateway != nullptr && !gateway->is_removed) {
    gateway->fence_id = state.allocate_id();
    state.save_gateway(*gateway);
  }
  uint64_t id = 0;
  for (const Subject& subject : SubjectCollector(state, request).take_subjects()) {
    if (subject.stamp != nullptr) {
      id = id != 0 ? id : state.allocate_id();
      // A delayed detach is admitted for a detached volume, but has preceded a pending attach.
      if (subject.pending_changes != nullptr && !is_stamp_later(request, *subject.stamp)) {
        cancel_opposite_changes(request, subject);
      }
      update_stamp(request, id, *subject.stamp);
      if (subject.save_record) {
        subject.save_record(state.get_writer());
      }
    }
  }
}

Result<> check_stamp(const Request& request, const proto::RequestStamp& stamp,
                     std::string_view kind, std::string_view name) {
  const bool have_later_requests_agreed =
      has_same_target(request, stamp) && stamp.conflicting_id() < request.issue_clock().next_id();
  if (is_stamp_later(request, stamp) && !have_later_requests_agreed) {
    return refuse_outdated_request(kind, name, "changed");
  }
  return {};
}

proto::RequestStamp make_stamp(ClusterState& state, const Request& request,
                               proto::RequestStamp previous) {
  update_stamp(request, state.allocate_id(), previous);
  return previous;
}

}  // namespace steadydisk
