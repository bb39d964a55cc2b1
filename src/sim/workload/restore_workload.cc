#include "sim/workload/restore_workload.h"

#include <google/protobuf/text_format.h>

#include <cstring>

#include "base/check.h"
#include "catalog/catalog_keys.h"
#include "group/layout.h"
#include "sim/cluster/random_choice.h"

namespace steadydisk::sim {
namespace {

constexpr size_t kMaxVolumeCount = 5;
constexpr size_t kMaxExtentCount = 9;
constexpr int kMaxAttemptCount = 30;
constexpr Duration kRequestTimeout = 60s;

Buffer make_block(uint64_t version) {
  Buffer block = Buffer::allocate_zeroed(kBlockSize);
  std::memcpy(block.data(), &version, sizeof(version));
  return block;
}

}  // namespace

RestoreWorkload::RestoreWorkload(Cluster& cluster, ViolationLog& violations)
    : cluster_(cluster),
      violations_(violations),
      random_(cluster.get_world().get_random("restore_workload")) {
  for (size_t index = 0; index < cluster.get_gateways().size(); ++index) {
    cluster.get_gateways()[index]->add_crash_handler([this, index] { close_handles(index); });
  }
}

void RestoreWorkload::close_handles(size_t gateway_index) {
  for (auto& [id, volume] : volumes_) {
    if (volume.gateway_index == gateway_index) {
      volume.handle.reset();
    }
  }
}

template <typename Record>
std::vector<Record> RestoreWorkload::list_records(std::string_view kind) const {
  std::vector<Record> records;
  const std::string prefix = fmt::format("{}{}/", kRecordKeyBegin, kind);
  for (const auto& [key, item] : cluster_.get_etcd().get_items()) {
    if (key.starts_with(prefix)) {
      STEADYDISK_CHECK(records.emplace_back().ParseFromString(item.value), "key={}", key);
    }
  }
  return records;
}

std::optional<proto::VolumeRecord> RestoreWorkload::find_volume(uint64_t id) const {
  const auto records = list_records<proto::VolumeRecord>("volume");
  const auto record = std::ranges::find(records, id, &proto::VolumeRecord::id);
  return record == records.end() ? std::nullopt : std::optional(*record);
}

std::string RestoreWorkload::get_volume_name(uint64_t id) const {
  return find_volume(id).value_or(proto::VolumeRecord()).name();
}

std::string RestoreWorkload::get_snapshot_name(uint64_t id, SnapshotEpoch epoch) const {
  for (const auto& record : list_records<proto::SnapshotRecord>("snapshot")) {
    if (record.volume_id() == id && record.epoch() == epoch) {
      return record.name();
    }
  }
  return "";
}

Result<proto::AdminReply> RestoreWorkload::execute_request(const std::string& text) {
  proto::AdminRequest request;
  STEADYDISK_CHECK(google::protobuf::TextFormat::ParseFromString(text, &request), "text={}", text);
  return cluster_.execute_admin_request(request);
}

bool RestoreWorkload::require_request(const std::string& text) {
  for (int attempt = 1; !violations_.get_first(); ++attempt) {
    const Result<proto::AdminReply> reply = execute_request(text);
    if (reply) {
      return true;
    }
    if (attempt == kMaxAttemptCount) {
      violations_.report(fmt::format("request '{}' fails: {}", text, reply.error().message));
    }
    cluster_.get_world().run_for(1s);
  }
  return false;
}

void RestoreWorkload::run_random_step() {
  if (volumes_.empty() || (volumes_.size() < kMaxVolumeCount && random_.draw_chance(0.2))) {
    return create_volume("", {});
  }
  auto& [id, volume] = draw_element(random_, volumes_);
  const SnapshotEpoch epoch =
      volume.snapshots.empty() ? 0 : draw_element(random_, volume.snapshots).first;
  switch (random_.draw_below(epoch == 0 ? 8 : 12)) {
    case 0:
      return detach_volume(id);
    case 1:
      return resize_volume(id);
    case 2:
      return migrate_volume(id);
    case 3:
      return delete_volume(id);
    case 4:
    case 5:
      return create_snapshot(id);
    case 8:
      return revert_volume(id, epoch);
    case 9:
      return delete_snapshot(id, epoch);
    case 10:
      return create_volume(fmt::format("origin {{ volume: '{}' snapshot: '{}' }}",
                                       get_volume_name(id), get_snapshot_name(id, epoch)),
                           volume.snapshots.at(epoch));
    default:
      return write_volume(id);
  }
}

void RestoreWorkload::run_fallible_step() {
  const uint64_t id = volumes_.empty() ? 0 : draw_element(random_, volumes_).first;
  const std::optional<proto::VolumeRecord> record = find_volume(id);
  if (!record || random_.draw_chance(0.4)) {
    create_volume("", {});
  } else if (random_.draw_chance(0.5)) {
    create_snapshot(id);
  } else {
    for (size_t count = random_.draw_below(60); count > 0; --count) {
      std::ignore =
          execute_request(fmt::format("limit_volumes {{ names: '{}' iops: 0 }}", record->name()));
    }
  }
}

void RestoreWorkload::create_volume(const std::string& origin, Contents contents) {
  contents.resize(std::max(contents.size(), draw_one_of<size_t>(random_, {1, 1, 2, 8})));
  const Result<proto::AdminReply> reply =
      execute_request(fmt::format("create_volumes {{ names: 'v{}' size_bytes: {} {} }}",
                                  ++name_count_, contents.size() * kExtentSize, origin));
  if (reply) {
    volumes_[reply->volumes(0).id()].contents = std::move(contents);
  }
}

// The names recur, so a backup may know one with another epoch.
void RestoreWorkload::create_snapshot(uint64_t id) {
  const std::string name = fmt::format("s{}", random_.draw_below(3));
  const std::string volume_name = get_volume_name(id);
  if (!execute_request(fmt::format("create_snapshots {{ names {{ volume: '{}' snapshot: '{}' }} }}",
                                   volume_name, name))) {
    return;
  }
  for (const auto& record : list_records<proto::SnapshotRecord>("snapshot")) {
    if (record.volume_id() == id && record.name() == name) {
      VolumeModel& volume = volumes_.at(id);
      if (!volume.snapshots.emplace(record.epoch(), volume.contents).second) {
        violations_.report(
            fmt::format("{}@{} repeats epoch={}", volume_name, name, record.epoch()));
      }
    }
  }
}

std::unique_ptr<Volume> RestoreWorkload::open_export(const std::string& name,
                                                     size_t gateway_index) {
  Result<std::unique_ptr<Volume>> handle;
  cluster_.get_world().run_until(
      [&] {
        handle = cluster_.get_gateways()[gateway_index]->get_gateway()->open_volume(name);
        return handle.has_value();
      },
      kRequestTimeout);
  if (!handle) {
    violations_.report(fmt::format("{} does not open: {}", name, handle.error().message));
    return nullptr;
  }
  return std::move(*handle);
}

void RestoreWorkload::attach_volume(uint64_t id) {
  VolumeModel& volume = volumes_.at(id);
  if (volume.handle == nullptr) {
    detach_volume(id);
    volume.gateway_index = random_.draw_below(cluster_.get_gateways().size());
    if (require_request(fmt::format("attach_volumes {{ names: '{}' gateway: 'gateway{}' }}",
                                    get_volume_name(id), volume.gateway_index))) {
      volume.handle = open_export(get_volume_name(id), volume.gateway_index);
    }
  }
}

void RestoreWorkload::detach_volume(uint64_t id) {
  volumes_.at(id).handle.reset();
  require_request(fmt::format("detach_volumes {{ names: '{}' }}", get_volume_name(id)));
}

void RestoreWorkload::write_volume(uint64_t id) {
  attach_volume(id);
  VolumeModel& volume = volumes_.at(id);
  for (size_t index = 0; index < volume.contents.size() && !violations_.get_first(); ++index) {
    volume.contents[index] = ++request_count_;
    const auto result = std::make_shared<std::optional<Result<>>>();
    volume.handle->write(index * kExtentSize, make_block(volume.contents[index]),
                         [result](const Result<>& outcome) { *result = outcome; });
    cluster_.get_world().run_until([&] { return result->has_value(); }, kRequestTimeout);
    if (const Result<> outcome = result->value_or(make_error(ErrorCode::kUnavailable, "timeout"));
        !outcome) {
      violations_.report(fmt::format("a write to extent {} of {} fails: {}", index,
                                     get_volume_name(id), outcome.error().message));
    }
  }
}

void RestoreWorkload::resize_volume(uint64_t id) {
  VolumeModel& volume = volumes_.at(id);
  volume.contents.resize(
      std::min(kMaxExtentCount, volume.contents.size() + draw_between(random_, 1, 4)));
  require_request(fmt::format("resize_volume {{ name: '{}' size_bytes: {} }}", get_volume_name(id),
                              volume.contents.size() * kExtentSize));
  if (volume.handle != nullptr) {
    volume.handle.reset();
    volume.handle = open_export(get_volume_name(id), volume.gateway_index);
  }
  write_volume(id);
}

void RestoreWorkload::migrate_volume(uint64_t id) {
  attach_volume(id);
  VolumeModel& volume = volumes_.at(id);
  const size_t destination = (volume.gateway_index + 1) % cluster_.get_gateways().size();
  const std::string name = get_volume_name(id);
  if (require_request(fmt::format("migrate_volumes {{ names: '{}' gateway: 'gateway{}' }}", name,
                                  destination))) {
    volume.gateway_index = destination;
    volume.handle = open_export(name, destination);
    write_volume(id);
    require_request(fmt::format("migrate_volumes {{ names: '{}' action: FINISH }}", name));
  }
}

// The model has the snapshot's contents at once, so the groups must know of the revert.
void RestoreWorkload::revert_volume(uint64_t id, SnapshotEpoch epoch) {
  detach_volume(id);
  require_request(fmt::format("revert_volumes {{ names {{ volume: '{}' snapshot: '{}' }} }}",
                              get_volume_name(id), get_snapshot_name(id, epoch)));
  VolumeModel& volume = volumes_.at(id);
  const size_t extent_count = volume.contents.size();
  volume.contents = volume.snapshots.at(epoch);
  volume.contents.resize(extent_count);
  cluster_.get_world().run_until(
      [&] { return !find_volume(id).value_or(proto::VolumeRecord()).is_fence_pending(); },
      kRequestTimeout);
}

void RestoreWorkload::delete_snapshot(uint64_t id, SnapshotEpoch epoch) {
  const std::string name = get_snapshot_name(id, epoch);
  volumes_.at(id).snapshots.erase(epoch);
  require_request(
      fmt::format("delete_snapshots {{ names {{ volume: '{}' snapshot: '{}' }} force: true "
                  "if_exists: true }}",
                  get_volume_name(id), name));
}

void RestoreWorkload::delete_volume(uint64_t id) {
  detach_volume(id);
  for (const auto& record : list_records<proto::SnapshotRecord>("snapshot")) {
    if (record.volume_id() == id) {
      delete_snapshot(id, record.epoch());
    }
  }
  volumes_.erase(id);
  require_request(
      fmt::format("delete_volumes {{ names: '{}' if_exists: true }}", get_volume_name(id)));
}

// Such a volume may lack copies, so its requests can time out although they take effect.
void RestoreWorkload::delete_obsolete_objects() {
  for (const auto& record : list_records<proto::SnapshotRecord>("snapshot")) {
    const auto volume = volumes_.find(record.volume_id());
    if (volume == volumes_.end() || !volume->second.snapshots.contains(record.epoch())) {
      std::ignore = execute_request(
          fmt::format("delete_snapshots {{ names {{ volume: '{}' snapshot: '{}' }} force: true }}",
                      get_volume_name(record.volume_id()), record.name()));
    }
  }
  for (const auto& record : list_records<proto::VolumeRecord>("volume")) {
    if (!volumes_.contains(record.id())) {
      if (record.has_revert()) {
        std::ignore = execute_request(
            fmt::format("abort_reverts {{ names {{ volume: '{}' snapshot: '{}' }} }}",
                        record.name(), record.revert().name()));
      }
      std::ignore = execute_request(
          fmt::format("detach_volumes {{ names: '{}' force: true }}", record.name()));
      // As in docs/operations/recovery.md: without a quorum, the manager cannot rule out newer
      // snapshots.
      if (const auto reply =
              execute_request(fmt::format("delete_volumes {{ names: '{}' }}", record.name()));
          !reply && reply.error().message.find("too few copies") != std::string::npos &&
          has_group_without_quorum(record.id())) {
        std::ignore = execute_request(
            fmt::format("delete_volumes {{ names: '{}' force: true }}", record.name()));
      }
    }
  }
}

// Reads the stores, so that a manager which overlooks a quorum does not excuse itself.
bool RestoreWorkload::has_group_without_quorum(uint64_t volume_id) const {
  for (const auto& stripe : list_records<proto::StripeRecord>("stripe")) {
    for (const proto::GroupRecord& group : stripe.groups()) {
      const auto stores_voter = [&](const std::unique_ptr<NodeHost>& node) {
        const StoredReplica* replica = node->find_replica(group.id());
        return replica != nullptr && std::ranges::count(group.voters(), replica->get_member_id(),
                                                        &proto::MemberRecord::id) > 0;
      };
      if (stripe.volume_id() == volume_id &&
          std::ranges::count_if(cluster_.get_nodes(), stores_voter) < 2) {
        return true;
      }
    }
  }
  // The groups of a resize have no record if a deletion has left too few of their copies.
  std::vector<int> copy_counts;  // By group index.
  for (const auto& node : cluster_.get_nodes()) {
    for (const StoredReplica* replica : node->list_replicas()) {
      const ReplicaLabel& label = replica->get_metadata().label;
      if (label.volume_id == volume_id && !replica->get_metadata().is_spare) {
        const uint64_t size_bytes =
            std::max(label.volume_size_bytes, replica->get_applied_state().head.volume_size_bytes);
        copy_counts.resize(
            std::max<size_t>(copy_counts.size(), label.layout.get_group_count(size_bytes)));
        ++copy_counts.at(label.group_index);
      }
    }
  }
  return std::ranges::any_of(copy_counts, [](int count) { return count < 2; });
}

Violation RestoreWorkload::check_volumes_listed() {
  for (const auto& [id, volume] : volumes_) {
    const std::optional<proto::VolumeRecord> record = find_volume(id);
    if (!record) {
      return fmt::format("volume_id={} is not in the catalog", id);
    }
    if (!record->is_ready() || record->size_bytes() != volume.contents.size() * kExtentSize ||
        record->has_incomplete_merge() || record->has_origin() || record->has_revert()) {
      return fmt::format("extent_count={} is expected in an idle volume: {}",
                         volume.contents.size(), record->ShortDebugString());
    }
    for (const auto& [epoch, contents] : volume.snapshots) {
      if (get_snapshot_name(id, epoch).empty()) {
        return fmt::format("{} lacks the snapshot with epoch={}", record->name(), epoch);
      }
    }
  }
  return std::nullopt;
}

void RestoreWorkload::verify_volumes() {
  for (auto& [id, volume] : volumes_) {
    attach_volume(id);
    if (violations_.get_first()) {
      return;
    }
    verify_contents(*volume.handle, volume.contents, get_volume_name(id));
    for (const auto& [epoch, contents] : volume.snapshots) {
      const std::string name = get_volume_name(id) + "@" + get_snapshot_name(id, epoch);
      if (const std::unique_ptr<Volume> handle = open_export(name, volume.gateway_index)) {
        verify_contents(*handle, contents, name);
      }
    }
  }
}

void RestoreWorkload::verify_contents(Volume& handle, const Contents& contents,
                                      const std::string& name) {
  if (handle.get_size() != contents.size() * kExtentSize) {
    return violations_.report(fmt::format("{} has size={}, expected extent_count={}", name,
                                          handle.get_size(), contents.size()));
  }
  for (size_t index = 0; index < contents.size() && !violations_.get_first(); ++index) {
    ++request_count_;
    const auto outcome = std::make_shared<std::string>();
    handle.read(index * kExtentSize, kBlockSize,
                [outcome](const Result<std::vector<Buffer>>& buffers) {
                  uint64_t version = 0;
                  if (buffers) {
                    std::memcpy(&version, buffers->front().data(), sizeof(version));
                  }
                  *outcome = buffers ? std::to_string(version) : buffers.error().message;
                });
    cluster_.get_world().run_until([&] { return !outcome->empty(); }, kRequestTimeout);
    if (*outcome != std::to_string(contents[index])) {
      violations_.report(fmt::format("extent {} of {} reads as '{}', expected version={}", index,
                                     name, *outcome, contents[index]));
    }
  }
}

}  // namespace steadydisk::sim
