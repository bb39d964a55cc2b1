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
  core_->checkpointer->set_checkpoint_observer([this] { update_pager(); });
  update_pager();
  version_subscription_ = core_->versions.subscribe_to_rise([this] { update_format_version(); });
  update_format_version();
}

void DeviceBlockStore::update_format_version() {
  const FormatVersion version = core_->versions.get_cluster_version();
  if (core_->checkpointer->get_superblock().format_version < version) {
    core_->journal->raise_format_version(version);
  }
}

void DeviceBlockStore::update_pager() {
  // The rest of the maps' memory is a margin for the pool's fragments.
  constexpr uint64_t kPagerMemoryPercent = 90;
  const Superblock& superblock = core_->checkpointer->get_superblock();
  if (core_->pager) {
    core_->pager->get_writer().free_replaced_pages();
  } else if (superblock.log_split_position) {
    if (!core_->page_area) {
      core_->page_area.emplace(core_->device, superblock);
    }
    core_->pager.emplace(core_->loop, core_->device, core_->scheduler, core_->state,
                         *core_->journal, *core_->checkpointer, *core_->data_area,
                         *core_->page_area, core_->extent_pins, *core_->paged_map_options,
                         core_->memory_budget.map_bytes / 100 * kPagerMemoryPercent);
  }
}

void DeviceBlockStore::scrub_metadata() {
  core_->metadata_scrubber->start_scrub();
  if (core_->pager) {
    core_->pager->start_scrub();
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
  const bool is_reserved = member_id == 0 || member_id >= PageDirectory::kFirstPieceId;
  if (is_reserved || replicas_.contains(member_id)) {
    return make_error(is_reserved ? ErrorCode::kInvalidArgument : ErrorCode::kAlreadyExists,
                      "create_replica: member_id={} is reserved or in use (group_id={})", member_id,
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
    if (core_->pager) {
      core_->pager->record_deletion(member_id);
    }
    core_->commit_change(change::DeleteReplica{member_id}, Journal::Commit::kAtOnce);
  }
}

void DeviceBlockStore::record_resident_bytes(uint64_t resident_bytes) {
  constexpr uint64_t kCompactionThresholdDivisor = 256;
  const PoolUsage pool = get_pool_usage();
  core_->excess_memory_bytes = core_->memory_budget.count_excess_bytes(
      core_->state.get_memory_bytes() + get_paging_statistics().cache_bytes, pool, resident_bytes);
  if (pool.compactable_bytes > core_->memory_budget.map_bytes / kCompactionThresholdDivisor) {
    core_->memory_compactor.start_pass();
  }
}

PagingStatistics DeviceBlockStore::get_paging_statistics() const {
  if (!core_->pager) {
    return {};
  }
  const PageUsage& usage = core_->state.get_pages().get_usage();
  const PageCache& cache = core_->pager->get_cache();
  return {.page_count = usage.page_count,
          .page_bytes = usage.page_bytes,
          .cache_bytes = cache.get_used_bytes(),
          .buffered_version_count = core_->state.get_buffered_slot_count(),
          .load_count = cache.get_load_count(),
          .flush_count = core_->pager->get_writer().get_flush_count(),
          .damaged_page_count = cache.get_damaged_page_count(),
          .is_scanning = core_->pager->is_scanning(),
          .has_background_work = !core_->pager->is_idle()};
}

StoreStatistics DeviceBlockStore::get_statistics() const {
  const PageDirectory& pages = core_->state.get_pages();
  const SlotAllocator& allocator = core_->data_area->get_allocator();
  const SpaceAccount account = core_->get_account();
  return {
      .capacity_bytes = allocator.get_slot_count() * kBlockSize,
      .write_limit_bytes = core_->geometry->get_write_limit_slot_count() * kBlockSize,
      .reserve_bytes = core_->geometry->get_reserve_slot_count() * kBlockSize,
      .used_bytes = (allocator.get_slot_count() - account.free_slot_count) * kBlockSize,
      .retained_bytes =
          (core_->state.get_usage().retained_slot_count + pages.get_usage().retained_slot_count) *
          kBlockSize,
      .reclaim_backlog_bytes =
          (core_->reclaimer->count_backlog_slots() + pages.get_deleted_slot_count()) * kBlockSize,
      .metadata_bytes = account.metadata.used_bytes,
      .metadata_limit_bytes = account.metadata.get_limit_bytes(ResourceUsage::Threshold::kFull),
      .memory_bytes = account.memory.used_bytes,
      .memory_limit_bytes = account.memory.get_limit_bytes(ResourceUsage::Threshold::kFull),
      .memory_budget_bytes = core_->memory_budget.total_bytes,
      .replica_count = replicas_.size(),
      .device_read_bytes = core_->device.get_read_bytes(),
      .device_written_bytes = core_->device.get_written_bytes(),
      .checkpoint_count = core_->checkpointer->get_checkpoint_count(),
      .damaged_metadata_block_count =
          core_->repaired_metadata_block_count +
          core_->metadata_scrubber->get_damaged_block_count() +
          (core_->pager ? core_->pager->get_scrubber().get_rewritten_page_count() : 0),
      .metadata_capacity_bytes = account.metadata.capacity_bytes,
      .history_bytes = core_->state.get_usage().history_bytes,
      .is_device_unreadable = core_->device.get_probe().is_device_unreadable(),
      .write_stall_seconds = core_->device.get_probe().get_write_stall_seconds(),
      .paging = get_paging_statistics()};
}

}  // namespace steadydisk
