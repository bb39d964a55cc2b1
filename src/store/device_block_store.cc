#include "store/device_block_store.h"

namespace steadydisk {

DeviceBlockStore::DeviceBlockStore(std::unique_ptr<StoreCore> core,
                                   Callback<const Error&> on_failure)
    : core_(std::move(core)) {
  core_->device.set_failure_handler(std::move(on_failure));
  core_->device.get_probe().set_own_superblock(core_->checkpointer->get_superblock());
  core_->journal.emplace(core_->loop, core_->device, *core_->data_area, core_->state,
                         *core_->checkpointer);
  core_->reclaimer.emplace(core_->loop, core_->device, core_->scheduler, core_->state,
                           *core_->journal, *core_->data_area);
  core_->metadata_scrubber.emplace(core_->loop, core_->device, core_->scheduler, *core_->journal,
                                   *core_->checkpointer);
  core_->state.reclaim_requests.clear();
  for (const auto& [member_id, state] : core_->state.get_replicas()) {
    replicas_.try_emplace(member_id, *core_, state);
    core_->state.reclaim_requests.insert(member_id);
  }
  core_->reclaimer->schedule_step();
  version_subscription_ = core_->versions.subscribe_to_rise([this] { update_format_version(); });
  update_format_version();
}

void DeviceBlockStore::update_format_version() {
  const FormatVersion version = core_->versions.get_cluster_version();
  if (core_->checkpointer->get_superblock().format_version < version) {
    core_->journal->raise_format_version(version);
  }
}

void DeviceBlockStore::set_node_metadata(std::string metadata) {
  core_->commit_change(change::SetNodeMetadata{std::move(metadata)}, Journal::Commit::kAtOnce);
}

std::vector<StoredReplica*> DeviceBlockStore::list_replicas() {
  std::vector<StoredReplica*> replicas;
  replicas.reserve(replicas_.size());
  for (auto& [member_id, replica] : replicas_) {
    replicas.push_back(&replica);
  }
  return replicas;
}

Result<StoredReplica*> DeviceBlockStore::create_replica(GroupId group_id, MemberId member_id,
                                                        GroupState state) {
  if (member_id == 0 || replicas_.contains(member_id)) {
    return make_error(member_id == 0 ? ErrorCode::kInvalidArgument : ErrorCode::kAlreadyExists,
                      "create_replica: member_id={} is zero or in use (group_id={})", member_id,
                      group_id);
  }
  if (Result<> space = core_->check_space(0, ResourceUsage::Threshold::kCritical); !space) {
    return tl::unexpected(space.error());
  }
  core_->commit_change(change::DefineReplica{member_id, group_id, std::move(state)},
                       Journal::Commit::kAtOnce);
  return &replicas_.try_emplace(member_id, *core_, core_->state.get_replicas().at(member_id))
              .first->second;
}

void DeviceBlockStore::delete_replica(MemberId member_id) {
  if (replicas_.erase(member_id) > 0) {
    core_->commit_change(change::DeleteReplica{member_id}, Journal::Commit::kAtOnce);
  }
}

void DeviceBlockStore::record_resident_bytes(uint64_t resident_bytes) {
  constexpr uint64_t kCompactionThresholdDivisor = 256;
  const PoolUsage pool = get_pool_usage();
  core_->excess_memory_bytes = core_->memory_budget.count_excess_bytes(
      core_->state.get_memory_bytes(), pool, resident_bytes);
  if (pool.compactable_bytes > core_->memory_budget.map_bytes / kCompactionThresholdDivisor) {
    core_->memory_compactor.start_pass();
  }
}

StoreStatistics DeviceBlockStore::get_statistics() const {
  const SlotAllocator& allocator = core_->data_area->get_allocator();
  const SpaceAccount account = core_->get_account();
  return {.capacity_bytes = allocator.get_slot_count() * kBlockSize,
          .write_limit_bytes = core_->geometry->get_write_limit_slot_count() * kBlockSize,
          .reserve_bytes = core_->geometry->get_reserve_slot_count() * kBlockSize,
          .used_bytes = (allocator.get_slot_count() - account.free_slot_count) * kBlockSize,
          .retained_bytes = core_->state.get_usage().retained_slot_count * kBlockSize,
          .reclaim_backlog_bytes = core_->reclaimer->count_backlog_slots() * kBlockSize,
          .metadata_bytes = account.metadata.used_bytes,
          .metadata_limit_bytes = account.metadata.get_limit_bytes(ResourceUsage::Threshold::kFull),
          .memory_bytes = account.memory.used_bytes,
          .memory_limit_bytes = account.memory.get_limit_bytes(ResourceUsage::Threshold::kFull),
          .memory_budget_bytes = core_->memory_budget.total_bytes,
          .replica_count = replicas_.size(),
          .device_read_bytes = core_->device.get_read_bytes(),
          .device_written_bytes = core_->device.get_written_bytes(),
          .checkpoint_count = core_->checkpointer->get_checkpoint_count(),
          .damaged_metadata_block_count = core_->repaired_metadata_block_count +
                                          core_->metadata_scrubber->get_damaged_block_count(),
          .metadata_capacity_bytes = account.metadata.capacity_bytes,
          .history_bytes = core_->state.get_usage().history_bytes,
          .is_device_unreadable = core_->device.get_probe().is_device_unreadable(),
          .write_stall_seconds = core_->device.get_probe().get_write_stall_seconds()};
}

}  // namespace steadydisk
