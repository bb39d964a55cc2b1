#include "csi/provisioner.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>

#include <algorithm>
#include <span>
#include <thread>
#include <vector>

#include "base/checksum.h"
#include "base/export_name.h"
#include "csi/ext4_repair.h"

namespace steadydisk::csi {
namespace {

constexpr char kNameLabel[] = "csi/name";
constexpr char kMigrationLabel[] = "csi/vm-migration";
constexpr char kSourceSnapshotLabel[] = "csi/source-snapshot";
constexpr char kSourceVolumeLabel[] = "csi/source-volume";
constexpr char kDeletedLabel[] = "csi/deleted";

constexpr std::string_view kSnapshotPrefix = "csi.";
// The clone of a volume copies from such a snapshot, which exists only during CreateVolume.
constexpr std::string_view kCloneSnapshotPrefix = "csi-clone.";
// Kubernetes's longest name is "snapshot-" and a UUID.
constexpr size_t kMaxPlainNameBytes = 45;
// A name rarely has more than one generation, and the page must also show the next name.
constexpr uint32_t kLookupPageSize = 2;
constexpr Duration kCopyPollInterval = 100ms;

// The result has no period. Only a hash begins with an underscore.
std::string encode_name(const std::string& name) {
  const auto is_plain = [](char character) {
    return absl::ascii_isalnum(character) || character == '-' || character == '_';
  };
  if (name.size() <= kMaxPlainNameBytes && absl::ascii_isalnum(name.front()) &&
      std::ranges::all_of(name, is_plain)) {
    return name;
  }
  const auto bytes = std::as_bytes(std::span(name));
  return fmt::format("_{:016x}{:016x}", compute_hash(bytes, 1), compute_hash(bytes, 2));
}

std::string get_label(const proto::VolumeInfo& volume, std::string_view key) {
  const auto found = std::ranges::find(volume.labels(), key, &proto::VolumeLabel::key);
  return found == volume.labels().end() ? "" : found->value();
}

void add_label(auto& body, const char* key, const std::string& value) {
  proto::VolumeLabel& label = *body.add_labels();
  label.set_key(key);
  label.set_value(value);
}

// An empty value stands for an absent label.
proto::CreateVolumes make_labeled_creation(const spec::CreateVolumeRequest& request) {
  proto::CreateVolumes body;
  add_label(body, kNameLabel, request.name());
  add_label(body, kMigrationLabel, allows_migration(request.parameters()) ? "true" : "");
  add_label(body, kSourceSnapshotLabel, request.volume_content_source().snapshot().snapshot_id());
  add_label(body, kSourceVolumeLabel, request.volume_content_source().volume().volume_id());
  return body;
}

std::string get_clone_snapshot_id(const spec::CreateVolumeRequest& request) {
  return fmt::format("{}@{}{}",
                     parse_object_id(request.volume_content_source().volume().volume_id()).name,
                     kCloneSnapshotPrefix, encode_name(request.name()));
}

proto::SnapshotName parse_snapshot_id(const std::string& id) {
  const ExportName parts = split_export_name(parse_object_id(id).name);
  proto::SnapshotName name;
  name.set_volume(parts.volume);
  name.set_snapshot(parts.snapshot.value_or(""));
  return name;
}

CallResult<uint64_t> reserve_journal_space(const spec::CreateVolumeRequest& request,
                                           uint64_t size_bytes) {
  const bool is_formatted =
      !request.has_volume_content_source() &&
      std::ranges::any_of(request.volume_capabilities(), &spec::VolumeCapability::has_mount);
  if (!is_formatted || size_bytes >= kMinBytesForJournal) {
    return size_bytes;
  }
  if (!is_in_range(request.capacity_range(), kMinBytesForJournal)) {
    return make_call_error(grpc::OUT_OF_RANGE,
                           "limit_bytes={} is below the {} that a file system with a journal needs",
                           request.capacity_range().limit_bytes(), kMinBytesForJournal);
  }
  return kMinBytesForJournal;
}

void discard_reply(const proto::AdminReply& /*reply*/) {}

}  // namespace

bool is_hidden(const proto::VolumeInfo& volume) {
  return !get_label(volume, kDeletedLabel).empty();
}

bool is_hidden(const proto::SnapshotInfo& snapshot) {
  return snapshot.name().starts_with(kCloneSnapshotPrefix);
}

spec::Volume describe_volume(const proto::VolumeInfo& info) {
  spec::Volume volume;
  volume.set_volume_id(get_object_id(info));
  volume.set_capacity_bytes(static_cast<int64_t>(info.size_bytes()));
  if (!get_label(info, kMigrationLabel).empty()) {
    (*volume.mutable_volume_context())[kMigrationParameter] = "true";
  }
  if (const std::string id = get_label(info, kSourceSnapshotLabel); !id.empty()) {
    volume.mutable_content_source()->mutable_snapshot()->set_snapshot_id(id);
  }
  if (const std::string id = get_label(info, kSourceVolumeLabel); !id.empty()) {
    volume.mutable_content_source()->mutable_volume()->set_volume_id(id);
  }
  return volume;
}

spec::Snapshot describe_snapshot(const proto::SnapshotInfo& info, const std::string& volume_id) {
  spec::Snapshot snapshot;
  snapshot.set_snapshot_id(get_object_id(info));
  snapshot.set_source_volume_id(volume_id);
  snapshot.set_size_bytes(static_cast<int64_t>(info.size_bytes()));
  snapshot.mutable_creation_time()->set_seconds(info.created_unix_seconds());
  snapshot.set_ready_to_use(info.state() == "ready");
  return snapshot;
}

CallResult<VolumeView> Provisioner::get_visible_volume(const std::string& id) {
  CallResult<VolumeView> volume = cluster_.get_volume(id);
  if (volume && is_hidden(volume->info)) {
    return make_call_error(grpc::NOT_FOUND, "volume '{}' was deleted", id);
  }
  return volume;
}

CallResult<> Provisioner::create_volume(const spec::CreateVolumeRequest& request,
                                        spec::Volume& volume) {
  return check_parameters(request.parameters(), /*is_for_volume=*/true)
      .and_then([&] {
        return check_capabilities(request.volume_capabilities(),
                                  allows_migration(request.parameters()));
      })
      .and_then([&] { return select_size(request.capacity_range(), 0); })
      .and_then([&](uint64_t) { return look_up_name(request.name()); })
      .and_then([&](const NameLookup& found) {
        return found.volume ? confirm_volume(request, *found.volume)
                            : add_volume(request, found.free_name);
      })
      .and_then([&](const proto::VolumeInfo& info) -> CallResult<> {
        volume = describe_volume(info);
        if (!request.volume_content_source().has_volume()) {
          return {};
        }
        return wait_for_copy(get_object_id(info)).and_then([&] {
          return delete_snapshot(get_clone_snapshot_id(request));
        });
      })
      .map_error([&](const grpc::Status& error) { return classify_failure(request, error); });
}

// An abandoned call of another controller takes and deletes the same snapshot. That call may create
// the volume, so the orchestrator must not get a final error.
grpc::Status Provisioner::classify_failure(const spec::CreateVolumeRequest& request,
                                           const grpc::Status& error) {
  const spec::VolumeContentSource& source = request.volume_content_source();
  const bool is_conflict =
      source.has_volume() &&
      (error.error_code() == grpc::FAILED_PRECONDITION ||
       (error.error_code() == grpc::NOT_FOUND &&
        !has_code(get_visible_volume(source.volume().volume_id()), grpc::NOT_FOUND)));
  return is_conflict ? grpc::Status(grpc::ABORTED, error.error_message()) : error;
}

CallResult<Provisioner::NameLookup> Provisioner::look_up_name(const std::string& name) {
  const std::string prefix = tenant_prefix_ + encode_name(name) + ".";
  NameLookup found;
  uint64_t next_generation = 0;
  const auto visit = [&](const proto::VolumeInfo& volume) {
    if (!volume.name().starts_with(prefix)) {
      return false;
    }
    // A volume that this driver has not created only occupies its generation.
    if (uint32_t generation = 0;
        absl::SimpleAtoi(volume.name().substr(prefix.size()), &generation)) {
      next_generation = std::max(next_generation, uint64_t{generation} + 1);
    }
    if (get_label(volume, kNameLabel) == name && !is_hidden(volume)) {
      found.volume = volume;
    }
    return !found.volume;
  };
  return cluster_.visit_volumes(prefix, kLookupPageSize, visit).map([&] {
    found.free_name = prefix + std::to_string(next_generation);
    return found;
  });
}

CallResult<proto::VolumeInfo> Provisioner::confirm_volume(const spec::CreateVolumeRequest& request,
                                                          const proto::VolumeInfo& volume) {
  if (!is_in_range(request.capacity_range(), volume.size_bytes())) {
    return make_call_error(grpc::ALREADY_EXISTS, "volume '{}' already exists, with size_bytes={}",
                           volume.name(), volume.size_bytes());
  }
  const proto::CreateVolumes expected = make_labeled_creation(request);
  for (const proto::VolumeLabel& label : expected.labels()) {
    if (const std::string value = get_label(volume, label.key()); value != label.value()) {
      return make_call_error(grpc::ALREADY_EXISTS, "volume '{}' already exists, with {}='{}'",
                             volume.name(), label.key(), value);
    }
  }
  if (volume.state() == "creating") {
    return make_call_error(grpc::ABORTED, "volume '{}' is still being created", volume.name());
  }
  return volume;
}

CallResult<std::optional<proto::SnapshotInfo>> Provisioner::prepare_source(
    const spec::CreateVolumeRequest& request) {
  const spec::VolumeContentSource& source = request.volume_content_source();
  if (!request.has_volume_content_source()) {
    return std::nullopt;
  }
  if (!source.snapshot().snapshot_id().empty()) {
    return cluster_.get_snapshot(source.snapshot().snapshot_id());
  }
  if (!source.has_volume()) {
    return make_call_error(grpc::INVALID_ARGUMENT,
                           "the volume_content_source has no snapshot_id or volume_id");
  }
  // The snapshot of an interrupted call lacks the writes since then.
  const std::string id = get_clone_snapshot_id(request);
  return cluster_.get_volume(source.volume().volume_id())
      .and_then([&](const VolumeView&) { return delete_snapshot(id); })
      .and_then([&] { return get_visible_volume(source.volume().volume_id()); })
      .and_then([&](const VolumeView& volume) {
        return take_snapshot(volume, parse_snapshot_id(id).snapshot());
      });
}

CallResult<proto::VolumeInfo> Provisioner::add_volume(const spec::CreateVolumeRequest& request,
                                                      const std::string& name) {
  const auto source = prepare_source(request);
  if (!source) {
    return tl::unexpected(source.error());
  }
  CallResult<proto::VolumeInfo> volume =
      select_size(request.capacity_range(), *source ? (*source)->size_bytes() : 0)
          .and_then([&](uint64_t size_bytes) { return reserve_journal_space(request, size_bytes); })
          .and_then([&](uint64_t size_bytes) {
            proto::AdminRequest creation;
            proto::CreateVolumes& body = *creation.mutable_create_volumes();
            body = make_labeled_creation(request);
            body.add_names(name);
            body.set_size_bytes(size_bytes);
            if (*source) {
              *body.mutable_origin() = parse_snapshot_id(get_object_name(**source));
              creation.set_subject_id((*source)->id());
            }
            return cluster_.send_request(std::move(creation));
          })
          .map([](const proto::AdminReply& reply) { return reply.volumes(0); });
  // After a final error the orchestrator does not call again.
  if (!volume && !has_code(volume, grpc::UNAVAILABLE) &&
      request.volume_content_source().has_volume()) {
    if (const CallResult<> deleted = delete_snapshot(get_clone_snapshot_id(request)); !deleted) {
      return tl::unexpected(deleted.error());
    }
  }
  // The request of an interrupted call has arrived since the lookup.
  if (has_code(volume, grpc::ALREADY_EXISTS)) {
    return make_call_error(grpc::ABORTED, "an earlier call has created volume '{}' meanwhile",
                           name);
  }
  return volume;
}

CallResult<> Provisioner::wait_for_copy(const std::string& id) {
  for (;; std::this_thread::sleep_for(kCopyPollInterval)) {
    const CallResult<VolumeView> volume = cluster_.get_volume(id);
    if (!volume) {
      return tl::unexpected(volume.error());
    }
    const proto::CopyProgress& copy = volume->info.copy();
    if (copy.operation() != "clone") {
      return {};
    }
    if (cluster_.is_cancelled()) {
      return make_call_error(grpc::UNAVAILABLE, "volume '{}' has copied {} of {} bytes {}", id,
                             copy.done_bytes(), copy.total_bytes(), copy.stall_cause());
    }
  }
}

CallResult<> Provisioner::delete_volume(const std::string& id) {
  const CallResult<VolumeView> volume = cluster_.get_volume(id);
  if (!volume) {
    return has_code(volume, grpc::NOT_FOUND) ? delete_clone_snapshots(id)
                                             : tl::unexpected(volume.error());
  }
  return release_volume(*volume).and_then([&] {
    return get_label(volume->info, kSourceVolumeLabel).empty() ? CallResult<>()
                                                               : delete_clone_snapshots(id);
  });
}

// It needs only the name, because a repeated call no longer finds the clone's labels.
CallResult<> Provisioner::delete_clone_snapshots(const std::string& clone_id) {
  const std::string name = parse_object_id(clone_id).name;
  const size_t name_end = name.rfind('.');
  if (!name.starts_with(tenant_prefix_) || name_end == std::string::npos ||
      name_end < tenant_prefix_.size()) {
    return {};
  }
  proto::ListSnapshots selection;
  selection.set_snapshot(std::string(kCloneSnapshotPrefix) +
                         name.substr(tenant_prefix_.size(), name_end - tenant_prefix_.size()));
  std::vector<std::string> ids;
  CallResult<> result = cluster_.visit_snapshots(selection, [&](const proto::SnapshotInfo& info) {
    if (info.name() == selection.snapshot() && info.volume().starts_with(tenant_prefix_) &&
        info.volume().find('/', tenant_prefix_.size()) == std::string::npos) {
      ids.push_back(get_object_id(info));
    }
    return true;
  });
  for (const std::string& id : ids) {
    // The manager keeps a snapshot from which a later clone of that name copies.
    if (CallResult<> deleted = delete_snapshot(id); !has_code(deleted, grpc::FAILED_PRECONDITION)) {
      result = result.and_then([&] { return deleted; });
    }
  }
  return result;
}

CallResult<> Provisioner::release_volume(const VolumeView& volume) {
  const std::string& name = volume.info.name();
  const std::string id = get_object_id(volume.info);
  if (!volume.info.gateway().empty()) {
    return make_call_error(grpc::FAILED_PRECONDITION, "volume '{}' is published to node '{}'", id,
                           volume.info.gateway());
  }
  bool has_own_snapshot = false;
  std::string kept_snapshot;
  proto::AdminRequest snapshot_deletion;
  proto::ListSnapshots selection;
  selection.set_volume(name);
  const CallResult<> listed =
      cluster_.visit_snapshots(selection, [&](const proto::SnapshotInfo& snapshot) {
        if (snapshot.name().starts_with(kSnapshotPrefix) || is_hidden(snapshot)) {
          has_own_snapshot = true;
        } else if (snapshot.schedule().empty() || snapshot.is_protected()) {
          kept_snapshot = get_object_name(snapshot);
        } else {
          *snapshot_deletion.mutable_delete_snapshots()->add_names() =
              parse_snapshot_id(get_object_name(snapshot));
        }
        return true;
      });
  if (!listed) {
    return has_code(listed, grpc::NOT_FOUND) ? CallResult<>() : listed;
  }
  // Hiding the volume would only move this failure to the deletion of its last own snapshot.
  if (!kept_snapshot.empty() && !(has_own_snapshot && is_hidden(volume.info))) {
    return make_call_error(grpc::FAILED_PRECONDITION,
                           "volume '{}' has the snapshot '{}', which only an administrator deletes",
                           id, kept_snapshot);
  }
  proto::AdminRequest request;
  if (!has_own_snapshot) {
    // A schedule never deletes its latest snapshots, so they would keep the volume for good.
    if (snapshot_deletion.has_delete_snapshots()) {
      snapshot_deletion.mutable_delete_snapshots()->set_if_exists(true);
      if (const auto reply = cluster_.change_volume(volume, std::move(snapshot_deletion));
          !reply && !has_code(reply, grpc::NOT_FOUND)) {
        return tl::unexpected(reply.error());
      }
    }
    request.mutable_delete_volumes()->add_names(name);
    request.mutable_delete_volumes()->set_if_exists(true);
    return cluster_.change_volume(volume, std::move(request)).map(discard_reply);
  }
  if (is_hidden(volume.info)) {
    return {};
  }
  // This and delete_snapshot() each change first and then read, so one of them sees both changes.
  request.mutable_label_volume()->set_name(name);
  add_label(*request.mutable_label_volume(), kDeletedLabel, "true");
  return cluster_.change_volume(volume, std::move(request)).and_then([&](const proto::AdminReply&) {
    return release_if_hidden(id);
  });
}

CallResult<> Provisioner::release_if_hidden(const std::string& id) {
  const CallResult<VolumeView> volume = cluster_.get_volume(id);
  if (!volume) {
    return has_code(volume, grpc::NOT_FOUND) ? CallResult<>() : tl::unexpected(volume.error());
  }
  return is_hidden(volume->info) ? release_volume(*volume) : CallResult<>();
}

CallResult<> Provisioner::create_snapshot(const spec::CreateSnapshotRequest& request,
                                          spec::Snapshot& snapshot) {
  // A snapshot's name is unique among all volumes.
  proto::ListSnapshots selection;
  selection.set_snapshot(std::string(kSnapshotPrefix) + encode_name(request.name()));
  const std::string& volume_id = request.source_volume_id();
  const std::string volume_name = parse_object_id(volume_id).name;
  std::string existing_volume;
  const auto visit = [&](const proto::SnapshotInfo& info) {
    if (info.name() == selection.snapshot()) {
      existing_volume = info.volume();
    }
    return existing_volume != volume_name;
  };
  return check_parameters(request.parameters(), /*is_for_volume=*/false)
      .and_then([&] { return cluster_.visit_snapshots(selection, visit); })
      .and_then([&]() -> CallResult<VolumeView> {
        if (existing_volume.empty()) {
          return get_visible_volume(volume_id);
        }
        if (existing_volume != volume_name) {
          return make_call_error(grpc::ALREADY_EXISTS, "snapshot '{}' exists for volume '{}'",
                                 request.name(), existing_volume);
        }
        return cluster_.get_volume(volume_id);
      })
      .and_then(
          [&](const VolumeView& volume) { return take_snapshot(volume, selection.snapshot()); })
      .map([&](const proto::SnapshotInfo& info) { snapshot = describe_snapshot(info, volume_id); });
}

CallResult<proto::SnapshotInfo> Provisioner::take_snapshot(const VolumeView& volume,
                                                           const std::string& name) {
  const std::string id = volume.info.name() + "@" + name;
  proto::AdminRequest request;
  *request.mutable_create_snapshots()->add_names() = parse_snapshot_id(id);
  request.mutable_create_snapshots()->set_if_not_exists(true);
  CallResult<proto::SnapshotInfo> snapshot =
      cluster_.change_volume(volume, std::move(request)).and_then([&](const proto::AdminReply&) {
        return cluster_.get_snapshot(id);
      });
  if (!snapshot && !has_code(snapshot, grpc::FAILED_PRECONDITION)) {
    return tl::unexpected(snapshot.error());
  }
  // The manager refuses the creation if another call has replaced the volume meanwhile.
  return cluster_.get_volume(get_object_id(volume.info)).and_then([&](const VolumeView&) {
    return snapshot;
  });
}

CallResult<> Provisioner::delete_snapshot(const std::string& id) {
  proto::SnapshotName name = parse_snapshot_id(id);
  if (name.volume().empty() || name.snapshot().empty()) {
    return {};
  }
  proto::AdminRequest request;
  if (parse_object_id(id).catalog_id) {
    const CallResult<proto::SnapshotInfo> snapshot = cluster_.get_snapshot(id);
    if (!snapshot) {
      return has_code(snapshot, grpc::NOT_FOUND) ? release_if_hidden(name.volume())
                                                 : tl::unexpected(snapshot.error());
    }
    name.set_snapshot(snapshot->name());
    request.set_subject_id(snapshot->id());
  }
  *request.mutable_delete_snapshots()->add_names() = name;
  request.mutable_delete_snapshots()->set_if_exists(true);
  if (const auto reply = cluster_.send_request(std::move(request));
      !reply && !has_code(reply, grpc::NOT_FOUND)) {
    return tl::unexpected(reply.error());
  }
  return release_if_hidden(name.volume());
}

}  // namespace steadydisk::csi
