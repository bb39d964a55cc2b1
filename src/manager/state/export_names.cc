#include "manager/state/export_names.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "base/export_name.h"
#include "base/vhost_user_path.h"
#include "control/ledger_migration.h"
#include "manager/volume/attachment.h"

namespace steadydisk {
namespace {

bool has_export_tokens(const ClusterState& state) {
  return state.get_cluster_version() >= kExportTokenVersion;
}

bool is_snapshot_exported(const proto::VolumeRecord& record, const proto::SnapshotRecord& snapshot,
                          const std::string& gateway_name) {
  return snapshot.is_ready() && (record.gateway() == gateway_name ||
                                 std::ranges::count(snapshot.gateways(), gateway_name) > 0);
}

std::vector<NamedExport> list_gateway_exports(const ClusterState& state,
                                              const GatewayState& gateway) {
  std::vector<NamedExport> exports;
  for (const VolumeId id : gateway.volume_ids) {
    const VolumeState& volume = state.get_volume(id);
    const proto::VolumeRecord& record = volume.record;
    if (record.gateway() == gateway.name || record.standby_gateway() == gateway.name) {
      exports.push_back(make_attachment_export(state, record, gateway.name));
    }
    for (const auto& [name, snapshot] : volume.snapshots) {
      if (is_snapshot_exported(record, snapshot, gateway.name)) {
        exports.push_back(make_snapshot_export(state, record, snapshot));
      }
    }
  }
  return exports;
}

void mark_exports(ClusterState& state, const std::string& gateway_name,
                  const std::vector<NamedExport>& exports) {
  GatewayState& gateway = *state.find_gateway(gateway_name);
  if (has_export_tokens(state) && add_export_mark(gateway.export_marks, exports)) {
    commit_export_marks(state, gateway);
  }
}

void mark_all_new_names(const ClusterState& state, GatewayState& gateway) {
  mark_all_names(gateway.export_marks, list_gateway_exports(state, gateway));
}

bool has_registered_with_leader(const GatewayState& gateway) {
  return gateway.presence.session_id != 0;
}

void record_published_sequence(ClusterState& state, GatewayState& gateway) {
  proto::ExportMarks& marks = gateway.export_marks;
  if (marks.published_sequence() != marks.sequence()) {
    marks.set_published_sequence(marks.sequence());
    state.publish_export_marks(gateway);
  }
}

void inherit_export_marks(ClusterState& state, GatewayState& gateway,
                          const GatewayState& predecessor) {
  proto::ExportMarks inherited = predecessor.export_marks;
  for (const NamedExport& target : list_gateway_exports(state, predecessor)) {
    add_export_mark(inherited, {&target, 1});
  }
  for (const proto::ExportMark& mark : inherited.marks()) {
    (*gateway.export_marks.add_marks() = mark).clear_id();
  }
  if (inherited.is_incomplete() || !has_registered_with_leader(predecessor)) {
    mark_all_new_names(state, gateway);
  }
  commit_export_marks(state, gateway);
}

}  // namespace

NamedExport make_attachment_export(const ClusterState& state, const proto::VolumeRecord& record,
                                   const std::string& gateway_name) {
  const uint64_t handover_grant = record.gateway() == gateway_name
                                      ? get_known_handover_grant(record)
                                      : get_standby_grant(record);
  return {record.name(),
          compute_attachment_token({state.get_cluster_id(), record.id()}, handover_grant)};
}

NamedExport make_snapshot_export(const ClusterState& state, const proto::VolumeRecord& record,
                                 const proto::SnapshotRecord& snapshot) {
  return {record.name() + "@" + snapshot.name(),
          compute_snapshot_token({state.get_cluster_id(), record.id()}, snapshot.epoch())};
}

std::string format_nbd_export(const ClusterState& state, const NamedExport& target) {
  return has_export_tokens(state) ? append_export_token(target.name, target.token) : "";
}

proto::ExportInfo make_export_info(const ClusterState& state, const GatewayState& gateway,
                                   const NamedExport& target) {
  proto::ExportInfo info;
  info.set_name(target.name);
  info.set_nbd_export(format_nbd_export(state, target));
  info.set_nbd_socket(gateway.nbd_socket);
  info.set_is_plain_name_refused(!is_plain_name_allowed(gateway.export_marks, target));
  if (!split_export_name(target.name).snapshot) {
    info.set_vhost_user_socket(
        make_vhost_user_path(gateway.vhost_user_directory, info.nbd_export()));
  }
  return info;
}

void fill_vhost_user_sockets(const ClusterState& state, const proto::VolumeRecord& record,
                             proto::VolumeInfo& info) {
  for (const std::string& name : {record.gateway(), record.standby_gateway()}) {
    const auto found = state.get_gateways().find(name);
    if (found == state.get_gateways().end() || !has_export_tokens(state)) {
      continue;
    }
    const GatewayState& gateway = found->second;
    const proto::ExportInfo target =
        make_export_info(state, gateway, make_attachment_export(state, record, name));
    if (name != record.gateway()) {
      info.set_standby_vhost_user_socket(target.vhost_user_socket());
      continue;
    }
    info.set_vhost_user_socket(target.vhost_user_socket());
    if (!target.is_plain_name_refused()) {
      info.set_plain_vhost_user_socket(
          make_vhost_user_path(gateway.vhost_user_directory, record.name()));
    }
  }
}

void mark_ended_attachments(ClusterState& state, VolumeState& volume) {
  const proto::VolumeRecord& record = volume.record;
  const std::vector<PublishedAttachment> previous = std::exchange(volume.attachments, {});
  for (const std::string& name : {record.gateway(), record.standby_gateway()}) {
    if (!name.empty()) {
      volume.attachments.push_back({name, make_attachment_export(state, record, name).token,
                                    name == record.standby_gateway()});
    }
  }
  for (const PublishedAttachment& former : previous) {
    if (std::ranges::none_of(volume.attachments, [&](const PublishedAttachment& present) {
          return present.gateway_name == former.gateway_name && present.token == former.token;
        })) {
      mark_exports(state, former.gateway_name, {{record.name(), former.token}});
    }
    if (former.is_standby || former.gateway_name == record.gateway()) {
      continue;
    }
    std::vector<NamedExport> snapshots;
    for (const auto& [name, snapshot] : volume.snapshots) {
      if (snapshot.is_ready() && !is_snapshot_exported(record, snapshot, former.gateway_name)) {
        snapshots.push_back(make_snapshot_export(state, record, snapshot));
      }
    }
    mark_exports(state, former.gateway_name, snapshots);
  }
}

void mark_ended_snapshot(ClusterState& state, const VolumeState& volume,
                         const proto::SnapshotRecord& previous) {
  const auto present = volume.snapshots.find(previous.name());
  for (const std::string& gateway_name : volume.gateway_names) {
    if (is_snapshot_exported(volume.record, previous, gateway_name) &&
        (present == volume.snapshots.end() || present->second.epoch() != previous.epoch() ||
         !is_snapshot_exported(volume.record, present->second, gateway_name))) {
      mark_exports(state, gateway_name, {make_snapshot_export(state, volume.record, previous)});
    }
  }
  if (present == volume.snapshots.end() || !has_export_tokens(state)) {
    return;
  }
  // No group records a snapshot's attachment, so only a new sequence can reveal its loss.
  for (const std::string& gateway_name : present->second.gateways()) {
    if (std::ranges::count(previous.gateways(), gateway_name) == 0) {
      commit_export_marks(state, *state.find_gateway(gateway_name));
    }
  }
}

void mark_names_of_upgraded_gateways(ClusterState& state) {
  for (const auto& [name, unused] : state.get_gateways()) {
    GatewayState& gateway = *state.find_gateway(name);
    if (has_export_tokens(state) && gateway.export_marks.sequence() == 0) {
      // The rise sets this flag, unless it has confirmed the end of all former clients.
      if (state.get_cluster_record().may_lack_gateways()) {
        mark_all_new_names(state, gateway);
      }
      commit_export_marks(state, gateway);
    }
    if (state.get_cluster_version() >= kMinServingVersion && !gateway.ledger.clients().empty()) {
      add_ledger_marks(std::exchange(gateway.ledger, {}).clients(), gateway.export_marks);
      commit_export_marks(state, gateway);
    }
  }
}

void initialize_export_marks(ClusterState& state, GatewayState& gateway,
                             const proto::RegisterGateway& request) {
  if (!has_export_tokens(state)) {
    return;
  }
  gateway.first_session_id = request.session_id();
  gateway.export_marks.set_sequence(request.export_mark_sequence());
  if (request.cluster_id() != 0 || state.get_cluster_record().may_lack_gateways()) {
    mark_all_new_names(state, gateway);
  }
  commit_export_marks(state, gateway);
  record_published_sequence(state, gateway);
}

void verify_export_marks(ClusterState& state, GatewayState& gateway,
                         const proto::RegisterGateway& request) {
  // The first process has lost no state file. It lacks marks only if it has never got a reply.
  if (has_export_tokens(state) && request.export_mark_sequence() == 0 &&
      !has_registered_with_leader(gateway) && request.session_id() != gateway.first_session_id) {
    mark_all_new_names(state, gateway);
    commit_export_marks(state, gateway);
  }
  record_published_sequence(state, gateway);
}

void apply_mark_report(ClusterState& state, GatewayState& gateway) {
  const auto& ids = gateway.heartbeat.clean_mark_ids();
  const bool has_all_marks = gateway.heartbeat.applied_revision() >= gateway.get_pending_revision();
  if (erase_export_marks(gateway.export_marks, {ids.data(), static_cast<size_t>(ids.size())}) ||
      (has_all_marks && compact_export_marks(gateway.export_marks))) {
    commit_export_marks(state, gateway);
  }
}

void record_gateway_socket(ClusterState& state, GatewayState& gateway,
                           const proto::RegisterGateway& request) {
  if (gateway.boot_id != request.boot_id() || gateway.socket_path != request.socket_path()) {
    gateway.boot_id = request.boot_id();
    gateway.socket_path = request.socket_path();
    state.save_gateway(gateway);
  }
  if (!has_export_tokens(state) || gateway.boot_id.empty()) {
    return;
  }
  for (const auto& [name, other] : state.get_gateways()) {
    if (&other == &gateway || other.is_up() || other.boot_id != gateway.boot_id ||
        other.socket_path != gateway.socket_path) {
      continue;
    }
    GatewayState& predecessor = *state.find_gateway(name);
    inherit_export_marks(state, gateway, predecessor);
    predecessor.boot_id.clear();
    predecessor.socket_path.clear();
    predecessor.is_removed ? state.remove_gateway(predecessor) : state.save_gateway(predecessor);
  }
}

void commit_export_marks(ClusterState& state, GatewayState& gateway) {
  proto::ExportMarks& marks = gateway.export_marks;
  if (exceeds_mark_limit(marks)) {
    reduce_export_marks(marks);
    if (exceeds_mark_limit(marks)) {
      mark_all_new_names(state, gateway);
    }
  }
  marks.set_sequence(marks.sequence() + 1);
  if (gateway.presence.connection_id != 0) {
    marks.set_published_sequence(marks.sequence());
  }
  state.publish_export_marks(gateway);
}

}  // namespace steadydisk
