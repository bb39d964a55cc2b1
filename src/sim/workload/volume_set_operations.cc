// The part of VolumeSetDriver that clones, migrates, resizes, reverts and regroups volumes.

#include "base/rare_path.h"
#include "sim/cluster/random_choice.h"
#include "sim/workload/volume_set_driver.h"

namespace steadydisk::sim {
namespace {

using Migration = proto::MigrateVolumes;

constexpr uint64_t kMaxResizedSize = 12 * kExtentSize;

bool has_error(const Result<proto::AdminReply>& reply, ErrorCode code) {
  return !reply && reply.error().code == code;
}

}  // namespace

std::optional<VolumeSetDriver::CloneSource> VolumeSetDriver::draw_clone_source() {
  if (live_snapshots_.empty()) {
    return std::nullopt;
  }
  return CloneSource{draw_element(random_, volumes_), draw_element(random_, live_snapshots_)};
}

void VolumeSetDriver::define_clone() {
  clone_source_ =
      mode_ == Mode::kChurn && random_.draw_chance(0.1) ? find_clone_source_() : std::nullopt;
  if (!clone_source_) {
    return;
  }
  state_ = State::kCreating;
  const VolumeModel& origin = *clone_source_->volume;
  // The origin's present size is at least that of its snapshot.
  VolumeModel& clone =
      recorder_.add_volume(origin.get_size() + draw_one_of<uint64_t>(random_, {0, 0, kExtentSize}));
  recorder_.record_restore(clone, origin.snapshots.at(clone_source_->snapshot));
  for (const Interval region : origin.regions) {
    clone.regions.push_back({region.begin - origin.sectors.begin + clone.sectors.begin,
                             region.end - origin.sectors.begin + clone.sectors.begin});
  }
  volumes_ = {&clone};
  create_volumes();
}

void VolumeSetDriver::choose_operation() {
  if (scenario_.migrates_volumes && (volumes_.size() == 1 || is_grouped_) &&
      random_.draw_chance(0.06)) {
    state_ = State::kStartingMigration;
    is_abort_possible_ = random_.draw_chance(0.5);
    is_abort_sent_ = false;
    for (VolumeModel* volume : volumes_) {
      recorder_.record_migration_start(*volume,
                                       (*volume->gateway_index + 1) % scenario_.gateway_count);
    }
  } else if (scenario_.resizes_volumes && random_.draw_chance(0.03)) {
    plan_resize();
  } else if (scenario_.regroups_volumes && volumes_.size() > 1 && random_.draw_chance(0.06)) {
    state_ = std::exchange(is_grouped_, false) ? State::kLeaving : State::kJoining;
    ++grouping_number_;
  } else if (scenario_.reverts_volumes && !live_snapshots_.empty() && random_.draw_chance(0.04)) {
    is_revert_planned_ = true;
    state_ = State::kDetaching;
  }
}

void VolumeSetDriver::start_migration() {
  proto::AdminRequest request;
  add_volume_names(*request.mutable_migrate_volumes()->mutable_names());
  request.mutable_migrate_volumes()->set_gateway(
      cluster_.get_gateways()[*volumes_.front()->standby_gateway_index]->get_name());
  send_request(request, is_volume_request_pending_, [this](const auto& reply) {
    if (reply || has_error(reply, ErrorCode::kAlreadyExists)) {
      state_ = State::kMigrating;
      on_export_();
    }
  });
}

// The standby's clients write when they like, so either request may find the migration completed.
void VolumeSetDriver::end_migration() {
  if (state_ == State::kMigrating) {
    if (mode_ == Mode::kChurn && !random_.draw_chance(0.15)) {
      return;
    }
    state_ = State::kEndingMigration;
    for (VolumeModel* volume : volumes_) {
      recorder_.record_abort_request(*volume);
    }
  }
  proto::AdminRequest request;
  add_volume_names(*request.mutable_migrate_volumes()->mutable_names());
  request.mutable_migrate_volumes()->set_action(is_abort_possible_ ? Migration::ABORT
                                                                   : Migration::FINISH);
  request.mutable_migrate_volumes()->set_force(random_.draw_chance(0.5));
  is_abort_sent_ |= is_abort_possible_;
  send_request(request, is_volume_request_pending_, [this](const auto& reply) {
    // The migration has ended, and only the request for that outcome succeeds.
    if (has_error(reply, ErrorCode::kFailedPrecondition) &&
        !std::exchange(is_abort_possible_, !is_abort_possible_)) {
      check_migration_aborted(reply.error());
    }
    if (!reply) {
      return;
    }
    const auto& gateways = cluster_.get_gateways();
    const auto owner = std::ranges::find(gateways, reply->volumes(0).gateway(), &Host::get_name);
    for (VolumeModel* volume : volumes_) {
      recorder_.record_migration_end(*volume, owner - gateways.begin());
    }
    state_ = State::kAttached;
  });
}

// FINISH may be refused only because an ABORT, which has failed, has left a volume at its source.
void VolumeSetDriver::check_migration_aborted(const Error& refusal) {
  proto::AdminRequest request;
  request.mutable_list_volumes();
  is_volume_request_pending_ = true;
  cluster_.send_admin_request(request, [this, refusal](const Result<proto::AdminReply>& reply) {
    if (!reply) {
      return check_migration_aborted(refusal);
    }
    is_volume_request_pending_ = false;
    const auto is_at_source = [&](const proto::VolumeInfo& info) {
      const auto volume = std::ranges::find(volumes_, info.name(), &VolumeModel::name);
      return volume != volumes_.end() && info.standby_gateway().empty() &&
             info.gateway() == cluster_.get_gateways()[*(*volume)->gateway_index]->get_name();
    };
    count_rare_path<"sim.finish_refused">();
    if (!is_abort_sent_ || std::ranges::none_of(reply->volumes(), is_at_source)) {
      recorder_.get_violations().report(
          fmt::format("migration: FINISH of {} is refused with is_abort_sent={}: {}",
                      volumes_.front()->name, is_abort_sent_, refusal.message));
    }
  });
}

bool VolumeSetDriver::is_ready_for_gateway_fence() const {
  if (!fenced_gateway_index_) {
    return false;
  }
  const bool is_involved =
      !volumes_.empty() && (volumes_.front()->gateway_index == fenced_gateway_index_ ||
                            volumes_.front()->standby_gateway_index == fenced_gateway_index_);
  return !is_involved || (!is_volume_request_pending_ &&
                          (state_ == State::kAttached || state_ == State::kMigrating));
}

void VolumeSetDriver::begin_gateway_fence() {
  for (VolumeModel* volume : volumes_) {
    if (volume->standby_gateway_index == fenced_gateway_index_) {
      recorder_.record_abort_request(*volume);
    }
  }
}

void VolumeSetDriver::finish_gateway_fence() {
  const size_t gateway_index = std::exchange(fenced_gateway_index_, std::nullopt).value();
  for (VolumeModel* volume : volumes_) {
    if (volume->standby_gateway_index == gateway_index) {
      // The source has kept the volume, unless the standby had written. Then it is detached.
      recorder_.record_migration_end(*volume, *volume->gateway_index);
      state_ = State::kDetaching;
    } else if (volume->gateway_index == gateway_index && volume->standby_gateway_index) {
      recorder_.record_migration_end(*volume, *volume->standby_gateway_index);
      state_ = State::kAttached;
    } else if (volume->gateway_index == gateway_index) {
      recorder_.record_detach(*volume);
      state_ = State::kAttaching;
    }
  }
}

void VolumeSetDriver::plan_resize() {
  VolumeModel& volume = *draw_element(random_, volumes_);
  const uint64_t size =
      volume.get_size() + draw_one_of<uint64_t>(random_, {1 << 20, kExtentSize, 3 * kExtentSize});
  if (size > kMaxResizedSize && !scenario_.has_feature(Feature::kThinVolumes)) {
    return;
  }
  state_ = State::kResizing;
  resized_volume_ = &volume;
  volume.sectors.end = volume.sectors.begin + size / kSectorSize;
  // Replacing the previous such region bounds the space that the volume uses.
  const uint64_t block_count = draw_between(random_, 1, scenario_.max_region_blocks);
  volume.regions.resize(std::min<size_t>(volume.regions.size(), 2));
  volume.regions.push_back(
      {volume.sectors.end - block_count * kBlockSize / kSectorSize, volume.sectors.end});
}

void VolumeSetDriver::resize_volume() {
  proto::AdminRequest request;
  request.mutable_resize_volume()->set_name(resized_volume_->name);
  request.mutable_resize_volume()->set_size_bytes(resized_volume_->get_size());
  send_request(request, is_volume_request_pending_, [this](const auto& reply) {
    if (reply) {
      state_ = State::kAttached;
    }
  });
}

void VolumeSetDriver::regroup_volumes() {
  proto::AdminRequest request;
  proto::SetConsistencyGroup& body = *request.mutable_set_consistency_group();
  if (state_ == State::kJoining) {
    add_volume_names(*body.mutable_names());
    body.set_consistency_group(consistency_group_);
  } else {
    body.add_names(volumes_[grouping_number_ / 2 % 2]->name);
  }
  send_request(request, is_volume_request_pending_, [this](const auto& reply) {
    if (reply) {
      is_grouped_ = std::exchange(state_, State::kAttached) == State::kJoining;
    }
  });
}

// The attachment and the snapshots that follow the reply do not wait for the revert's end, so the
// manager must hold them back.
void VolumeSetDriver::revert_volumes() {
  if (is_snapshot_request_pending_) {
    return;
  }
  if (revert_snapshot_.empty()) {
    if (live_snapshots_.empty()) {
      state_ = State::kAttaching;
      return;
    }
    revert_snapshot_ = draw_element(random_, live_snapshots_);
  }
  proto::AdminRequest request;
  add_snapshot_names(revert_snapshot_, *request.mutable_revert_volumes());
  started_revert_snapshot_ = revert_snapshot_;
  send_request(request, is_volume_request_pending_, [this](const auto& reply) {
    if (reply && mode_ == Mode::kChurn && random_.draw_chance(0.2)) {
      abort_revert();  // The next step reverts the partly restored volumes again.
    } else if (reply) {
      for (VolumeModel* volume : volumes_) {
        recorder_.record_restore(*volume, volume->snapshots.at(revert_snapshot_));
      }
      revert_snapshot_.clear();
      state_ = State::kAttaching;
      attach_volumes();
    }
  });
}

void VolumeSetDriver::abort_revert() {
  proto::AdminRequest request;
  add_snapshot_names(started_revert_snapshot_, *request.mutable_abort_reverts());
  send_request(request, is_volume_request_pending_, [this](const auto& reply) {
    if (reply || has_error(reply, ErrorCode::kFailedPrecondition) ||
        has_error(reply, ErrorCode::kNotFound)) {
      started_revert_snapshot_.clear();
    }
  });
}

}  // namespace steadydisk::sim
