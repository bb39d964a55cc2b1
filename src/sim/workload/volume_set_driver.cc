#include "sim/workload/volume_set_driver.h"

#include "group/layout.h"
#include "sim/cluster/random_choice.h"

namespace steadydisk::sim {
namespace {

constexpr size_t kMaxLiveSnapshots = 3;
constexpr size_t kMaxThinRegionCount = 12;
constexpr uint64_t kSectorsPerBlock = kBlockSize / kSectorSize;

// Each region starts at an extent or spans the boundary between two.
std::vector<Interval> draw_regions(Random& random, Interval sectors, uint64_t max_blocks) {
  const uint64_t block_count = (sectors.end - sectors.begin) / kSectorsPerBlock;
  std::vector<Interval> regions(draw_between(random, 1, 3));
  for (Interval& region : regions) {
    const uint64_t size = draw_between(random, 1, max_blocks);
    const uint64_t boundary = random.draw_below(block_count) / kBlocksPerExtent * kBlocksPerExtent;
    const uint64_t first = boundary - std::min(boundary, random.draw_below(size));
    region = {sectors.begin + first * kSectorsPerBlock,
              sectors.begin + std::min(first + size, block_count) * kSectorsPerBlock};
  }
  return regions;
}

// Single blocks at any offset, as a file system's metadata.
void add_scattered_regions(Random& random, VolumeModel& volume) {
  for (size_t count = random.draw_below(kMaxThinRegionCount); count > 0; --count) {
    const SectorAddress first =
        volume.sectors.begin + random.draw_below(volume.get_size() / kBlockSize) * kSectorsPerBlock;
    volume.regions.push_back({first, first + kSectorsPerBlock});
  }
}

// Covers the volume, and alternates between `stream_count` equal parts of it.
void add_fill_ranges(VolumeModel& volume, uint64_t stream_count, uint64_t write_bytes) {
  const uint64_t stream_bytes = volume.get_size() / stream_count;
  for (uint64_t index = 0; index < volume.get_size() / write_bytes; ++index) {
    const uint64_t offset =
        index % stream_count * stream_bytes + index / stream_count * write_bytes;
    const SectorAddress first = volume.sectors.begin + offset / kSectorSize;
    volume.fill_ranges.push_back({first, first + write_bytes / kSectorSize});
  }
}

uint64_t draw_volume_size(Random& random, const Scenario& scenario, bool is_filler) {
  if (is_filler) {
    return (scenario.has_feature(Feature::kNearlyFullStores) ? kGroupsPerStripe : 4) * kExtentSize;
  }
  if (scenario.has_feature(Feature::kThinVolumes)) {
    return draw_one_of<uint64_t>(random, {1 << 30, uint64_t{10} << 30, kSegmentSize,
                                          kSegmentSize + kExtentSize, uint64_t{100} << 30});
  }
  // Nine extents put two in one group, and a size that is no multiple of an extent ends in part of
  // one.
  return draw_one_of<uint64_t>(random, {1 << 20, 1 << 20, kExtentSize, 2 * kExtentSize,
                                        5 * kExtentSize / 2, 9 * kExtentSize});
}

bool is_done(const Result<proto::AdminReply>& reply, ErrorCode equivalent_error) {
  return reply || reply.error().code == equivalent_error;
}

}  // namespace

VolumeSetDriver::VolumeSetDriver(Cluster& cluster, Recorder& recorder, bool is_filler,
                                 RequestSender send_request, Callback<> on_export,
                                 CloneSourceFinder find_clone_source)
    : cluster_(cluster),
      recorder_(recorder),
      scenario_(cluster.get_scenario()),
      random_(cluster.get_world().get_random("volume_set_driver")),
      is_filler_(is_filler),
      send_request_(std::move(send_request)),
      on_export_(std::move(on_export)),
      find_clone_source_(std::move(find_clone_source)) {
  define_volumes();
  schedule_step();
}

void VolumeSetDriver::force_move(size_t gateway_index) {
  if ((state_ == State::kAttached || state_ == State::kMigrating) && !fenced_gateway_index_ &&
      volumes_.front()->gateway_index == gateway_index) {
    state_ = State::kDetaching;
    detach_volumes(/*is_forced=*/true);
  }
}

bool VolumeSetDriver::is_settled() const {
  return state_ ==
             (mode_ == Mode::kDelete || volumes_.empty() ? State::kDeleted : State::kAttached) &&
         !is_volume_request_pending_ && !is_limit_request_pending_ && !fenced_gateway_index_ &&
         !is_snapshot_request_pending_ && obsolete_snapshots_.empty();
}

std::string VolumeSetDriver::describe_state() const {
  return fmt::format("volume={} state={} obsolete_snapshot_count={} last_error={}",
                     volumes_.empty() ? "" : volumes_.front()->name, static_cast<int>(state_),
                     obsolete_snapshots_.size(), last_error_);
}

void VolumeSetDriver::schedule_step() {
  cluster_.get_world().schedule_event(random_.draw_duration(1ms, 60ms), [this] {
    if (!is_volume_request_pending_ && !is_ready_for_gateway_fence()) {
      advance_volumes();
    }
    if (!is_snapshot_request_pending_) {
      advance_snapshots();
    }
    schedule_step();
  });
}

void VolumeSetDriver::advance_volumes() {
  // On full stores, the current operation may never succeed.
  const bool should_abandon = mode_ == Mode::kDelete && !is_filler_;
  if (should_abandon &&
      (state_ == State::kAttaching || state_ == State::kResizing || state_ == State::kReverting)) {
    is_deletion_planned_ = true;
    state_ = State::kDetaching;
  }
  switch (state_) {
    case State::kCreating:
      return should_abandon ? abandon_creation() : create_volumes();
    case State::kAttaching:
      return attach_volumes();
    case State::kAttached:
      return choose_change();
    case State::kStartingMigration:
      return start_migration();
    case State::kMigrating:
    case State::kEndingMigration:
      return end_migration();
    case State::kResizing:
      return resize_volume();
    case State::kJoining:
    case State::kLeaving:
      return regroup_volumes();
    case State::kReverting:
      return revert_volumes();
    case State::kDetaching:
      return detach_volumes(/*is_forced=*/random_.draw_chance(0.7));
    case State::kDeleting:
      return delete_volumes();
    case State::kDeleted:
      if (mode_ != Mode::kDelete) {
        define_volumes();
      }
  }
}

void VolumeSetDriver::choose_change() {
  const bool is_churning = mode_ == Mode::kChurn && !is_filler_;
  is_deletion_planned_ = mode_ == Mode::kDelete ||
                         (is_churning && scenario_.recreates_volumes && random_.draw_chance(0.01));
  if (is_deletion_planned_ ||
      (is_churning && scenario_.moves_attachments && random_.draw_chance(0.04))) {
    state_ = State::kDetaching;
  } else if (is_churning && !is_limit_request_pending_ && random_.draw_chance(0.02)) {
    change_limits();
  } else if (is_churning) {
    choose_operation();
  }
}

void VolumeSetDriver::change_limits() {
  proto::AdminRequest request;
  proto::LimitVolumes& limits = *request.mutable_limit_volumes();
  add_volume_names(*limits.mutable_names());
  limits.set_iops(draw_one_of<uint64_t>(random_, {0, 0, 0, 500}));
  limits.set_bytes_per_second(draw_one_of<uint64_t>(random_, {0, 0, 0, 8 << 20}));
  send_request(request, is_limit_request_pending_, [](const Result<proto::AdminReply>&) {});
}

void VolumeSetDriver::define_volumes() {
  if (find_clone_source_) {
    state_ = State::kDeleted;
    volumes_.clear();
    define_clone();
    return;
  }
  state_ = State::kCreating;
  const uint64_t size = draw_volume_size(random_, scenario_, is_filler_);
  volumes_.resize(is_filler_ ? 1 : draw_between(random_, 1, 2));
  for (VolumeModel*& volume : volumes_) {
    volume = &recorder_.add_volume(size);
    volume->regions = draw_regions(random_, volume->sectors, scenario_.max_region_blocks);
    if (is_filler_ && scenario_.has_feature(Feature::kNearlyFullStores)) {
      add_fill_ranges(*volume, kGroupsPerStripe, 64 << 10);
    } else if (is_filler_) {
      add_fill_ranges(*volume, 1, 256 << 10);
    } else if (scenario_.has_feature(Feature::kThinVolumes)) {
      add_scattered_regions(random_, *volume);
    }
  }
  consistency_group_ = volumes_.size() > 1 ? "group-" + volumes_.front()->name : "";
  is_grouped_ = volumes_.size() > 1 && !(scenario_.regroups_volumes && random_.draw_chance(0.5));
}

void VolumeSetDriver::create_volumes() {
  proto::AdminRequest request;
  proto::CreateVolumes& body = *request.mutable_create_volumes();
  add_volume_names(*body.mutable_names());
  body.set_size_bytes(volumes_.front()->get_size());
  body.set_stripe_size_bytes(scenario_.layout.stripe_size_bytes);
  body.set_consistency_group(is_grouped_ ? consistency_group_ : "");
  // An earlier attempt may have created only some of the volumes.
  body.set_if_not_exists(volumes_.size() > 1);
  if (clone_source_) {
    body.mutable_origin()->set_volume(clone_source_->volume->name);
    body.mutable_origin()->set_snapshot(clone_source_->snapshot);
  }
  send_request(request, is_volume_request_pending_, [this](const auto& reply) {
    if (volumes_.size() > 1 ? reply.has_value() : is_done(reply, ErrorCode::kAlreadyExists)) {
      state_ = State::kAttaching;
      attach_volumes();  // At once, to meet a clone whose copy is unfinished.
    } else if (clone_source_ && (reply.error().code == ErrorCode::kNotFound ||
                                 reply.error().code == ErrorCode::kNoSpace)) {
      if (reply.error().code == ErrorCode::kNoSpace) {
        recorder_.on_clone_refusal(reply.error());
      }
      state_ = State::kDeleted;  // The origin has been deleted, or its clone may never fit.
      volumes_.clear();
    }
  });
}

void VolumeSetDriver::attach_volumes() {
  if (is_ready_for_gateway_fence()) {
    return;
  }
  const size_t gateway_index =
      volumes_.front()->gateway_index.value_or(random_.draw_below(scenario_.gateway_count));
  for (VolumeModel* volume : volumes_) {
    if (!volume->gateway_index) {
      recorder_.record_attach(*volume, gateway_index);
    }
  }
  proto::AdminRequest request;
  add_volume_names(*request.mutable_attach_volumes()->mutable_names());
  request.mutable_attach_volumes()->set_gateway(cluster_.get_gateways()[gateway_index]->get_name());
  send_request(request, is_volume_request_pending_, [this](const auto& reply) {
    if (reply) {
      state_ = State::kAttached;
      on_export_();
    }
  });
}

void VolumeSetDriver::detach_volumes(bool is_forced) {
  proto::AdminRequest request;
  add_volume_names(*request.mutable_detach_volumes()->mutable_names());
  request.mutable_detach_volumes()->set_force(is_forced);
  send_request(request, is_volume_request_pending_, [this](const auto& reply) {
    if (reply) {
      for (VolumeModel* volume : volumes_) {
        recorder_.record_detach(*volume);
      }
      const State next_state =
          std::exchange(is_revert_planned_, false) ? State::kReverting : State::kAttaching;
      state_ = is_deletion_planned_ ? State::kDeleting : next_state;
    }
  });
}

void VolumeSetDriver::delete_volumes() {
  if (!started_revert_snapshot_.empty()) {
    return abort_revert();
  }
  obsolete_snapshots_.merge(live_snapshots_);
  if (is_snapshot_request_pending_ || !obsolete_snapshots_.empty()) {
    return;
  }
  proto::AdminRequest request;
  add_volume_names(*request.mutable_delete_volumes()->mutable_names());
  send_request(request, is_volume_request_pending_, [this](const auto& reply) {
    if (is_done(reply, ErrorCode::kNotFound)) {
      state_ = State::kDeleted;
    }
  });
}

// A refused request may have created only some of the volumes, so each is deleted separately.
void VolumeSetDriver::abandon_creation() {
  proto::AdminRequest request;
  request.mutable_delete_volumes()->add_names(volumes_.back()->name);
  send_request(request, is_volume_request_pending_, [this](const auto& reply) {
    if (is_done(reply, ErrorCode::kNotFound)) {
      volumes_.pop_back();
      state_ = volumes_.empty() ? State::kDeleted : State::kCreating;
    }
  });
}

void VolumeSetDriver::advance_snapshots() {
  if (!obsolete_snapshots_.empty()) {
    return delete_snapshot(*obsolete_snapshots_.begin());
  }
  const bool is_usable = state_ != State::kCreating && state_ < State::kReverting;
  if (mode_ != Mode::kChurn || !scenario_.takes_snapshots || is_filler_ || !is_usable ||
      !random_.draw_chance(0.12)) {
    return;
  }
  if (random_.draw_below(kMaxLiveSnapshots) >= live_snapshots_.size()) {
    create_snapshot();
  } else if (random_.draw_chance(0.3)) {
    export_snapshot(draw_element(random_, live_snapshots_));
  } else {
    obsolete_snapshots_.insert(live_snapshots_.extract(draw_element(random_, live_snapshots_)));
  }
}

void VolumeSetDriver::create_snapshot() {
  const std::string name = fmt::format("s{}-{}", ++snapshot_count_, volumes_.front()->name);
  proto::AdminRequest request;
  proto::SnapshotSelection& selection = *request.mutable_create_snapshots();
  if (consistency_group_.empty() || scenario_.regroups_volumes) {
    add_snapshot_names(name, selection);
  } else {
    selection.set_consistency_group(consistency_group_);
    selection.set_snapshot(name);
  }
  const Tick requested = recorder_.advance_tick();
  send_request(request, is_snapshot_request_pending_,
               [this, name, requested, was_grouped = is_grouped_,
                grouping_number = grouping_number_](const auto& reply) {
                 (reply ? live_snapshots_ : obsolete_snapshots_).insert(name);
                 if (!reply) {
                   return;
                 }
                 // P6 spans the volumes only if they were in one consistency group throughout.
                 const bool is_one_cut = was_grouped && grouping_number == grouping_number_;
                 std::optional<size_t> index;
                 for (VolumeModel* volume : volumes_) {
                   if (!index || !is_one_cut) {
                     index = recorder_.add_snapshot(volume->name + "@" + name, requested);
                   }
                   volume->snapshots[name] = {*index, volume->lineage};
                 }
               });
}

void VolumeSetDriver::export_snapshot(const std::string& name) {
  exported_snapshots_.insert(name);
  proto::AdminRequest request;
  request.mutable_attach_volumes()->add_names(volumes_.front()->name + "@" + name);
  request.mutable_attach_volumes()->set_gateway(
      draw_element(random_, cluster_.get_gateways())->get_name());
  send_request(request, is_snapshot_request_pending_, [](const auto&) {});
}

void VolumeSetDriver::delete_snapshot(const std::string& name) {
  const bool is_exported = exported_snapshots_.contains(name);
  proto::AdminRequest request;
  if (is_exported) {
    request.mutable_detach_volumes()->add_names(volumes_.front()->name + "@" + name);
    request.mutable_detach_volumes()->set_force(true);
  } else {
    request.mutable_delete_snapshots()->set_force(random_.draw_chance(0.8));
    // The name is unique, and after a failed request only some of the volumes may have it.
    request.mutable_delete_snapshots()->set_snapshot(name);
  }
  send_request(request, is_snapshot_request_pending_, [this, name, is_exported](const auto& reply) {
    if (is_done(reply, ErrorCode::kNotFound)) {
      (is_exported ? exported_snapshots_ : obsolete_snapshots_).erase(name);
    }
  });
}

void VolumeSetDriver::send_request(const proto::AdminRequest& request, bool& is_busy,
                                   ReplyHandler on_reply) {
  is_busy = true;
  send_request_(request, [this, &is_busy, on_reply = std::move(on_reply)](
                             const Result<proto::AdminReply>& reply) mutable {
    is_busy = false;
    last_error_ = reply ? "" : reply.error().message;
    on_reply(reply);
  });
}

void VolumeSetDriver::add_snapshot_names(const std::string& name,
                                         proto::SnapshotSelection& selection) const {
  for (const VolumeModel* volume : volumes_) {
    proto::SnapshotName& full_name = *selection.add_names();
    full_name.set_volume(volume->name);
    full_name.set_snapshot(name);
  }
}

void VolumeSetDriver::add_volume_names(
    google::protobuf::RepeatedPtrField<std::string>& names) const {
  for (const VolumeModel* volume : volumes_) {
    *names.Add() = volume->name;
  }
}

}  // namespace steadydisk::sim
