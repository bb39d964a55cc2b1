#include "manager/tasks/hold_expirer.h"

#include "manager/tasks/snapshot_protection.h"

namespace steadydisk {
namespace {

constexpr Duration kCheckInterval = 1s;

}  // namespace

void HoldExpirer::load_holds() {
  for (const auto& [volume_name, volume] : context_.state.get_volumes()) {
    for (const auto& [name, snapshot] : volume->snapshots) {
      for (const proto::SnapshotRecord::Hold& hold : snapshot.holds()) {
        extend_hold({volume->record.id(), name, hold.holder_id()});
      }
    }
  }
}

void HoldExpirer::record_renewal(const proto::AccessSnapshots& request) {
  const VolumeState* volume = context_.state.find_volume(request.volume());
  if (volume == nullptr || request.holder_id() == 0) {
    return;
  }
  for (const auto& [name, snapshot] : volume->snapshots) {
    const Key key{volume->record.id(), name, request.holder_id()};
    if (std::ranges::count(snapshot.holds(), request.holder_id(),
                           &proto::SnapshotRecord::Hold::holder_id) > 0) {
      extend_hold(key);
    } else {
      deadlines_.erase(key);
    }
  }
}

void HoldExpirer::extend_hold(const Key& key) {
  deadlines_[key] = context_.get_time() + kHoldSeconds * 1s - kCheckInterval;
  if (!timer_.is_pending()) {
    timer_.start(kCheckInterval, [this] { remove_expired_holds(); });
  }
}

void HoldExpirer::remove_expired_holds() {
  std::erase_if(deadlines_, [this](const auto& entry) {
    if (entry.second > context_.get_time()) {
      return false;
    }
    const auto& [volume_id, name, holder_id] = entry.first;
    if (VolumeState* volume = context_.state.find_volume(volume_id);
        volume != nullptr && volume->snapshots.contains(name)) {
      update_snapshot_hold(context_, *volume, name, holder_id, /*is_held=*/false);
    }
    return true;
  });
  if (!deadlines_.empty()) {
    timer_.start(kCheckInterval, [this] { remove_expired_holds(); });
  }
}

}  // namespace steadydisk
