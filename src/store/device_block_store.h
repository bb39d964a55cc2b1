#pragma once

#include <map>
#include <memory>

#include "store/device_replica.h"

namespace steadydisk {

class DeviceBlockStore final : public BlockStore {
 public:
  // `core` has been recovered up to its checkpointer.
  DeviceBlockStore(std::unique_ptr<StoreCore> core, Callback<const Error&> on_failure);

  uint64_t get_store_id() const override { return core_->checkpointer->get_superblock().store_id; }
  uint64_t get_journal_sequence() const override { return core_->journal->get_durable_position(); }
  bool may_be_torn(MemberId member_id, LogIndex index) const override {
    return core_->possibly_torn_entries.contains({member_id, index});
  }
  const std::string& get_node_metadata() const override { return core_->state.get_node_metadata(); }
  void set_node_metadata(std::string metadata) override;

  std::vector<StoredReplica*> list_replicas() override;
  Result<StoredReplica*> create_replica(GroupId group_id, MemberId member_id,
                                        GroupState state) override;
  void delete_replica(MemberId member_id) override;
  void sync(Callback<> on_durable) override { core_->journal->sync(std::move(on_durable)); }

  void scrub_metadata() override;
  void probe_device() override {
    core_->device.get_probe().run_tick();
    core_->device.get_lease().renew_lease();
  }

  size_t get_pending_bytes() const override { return core_->journal->get_pending_bytes(); }
  Duration get_device_delay() const override {
    return std::max(core_->device.get_delay(), core_->journal->get_blocked_duration());
  }
  void record_resident_bytes(uint64_t resident_bytes) override;
  SpaceLevel get_space_level() const override { return core_->get_account().get_level(); }
  SpaceResource find_revert_limit() const override {
    return core_->get_account().find_revert_limit();
  }
  SpaceResource get_scarcest_resource() const override {
    return core_->get_account().get_scarcest_resource();
  }
  StoreStatistics get_statistics() const override;
  Result<> check_consistency() const override { return core_->check_consistency(); }

 private:
  // Has the superblocks rewritten if their format_version is below the cluster version.
  void update_format_version();
  // Starts the pager once the checkpoint log is split.
  void update_pager();
  PagingStatistics get_paging_statistics() const;

  std::unique_ptr<StoreCore> core_;
  std::shared_ptr<void> version_subscription_;
  std::map<MemberId, DeviceReplica> replicas_;
};

}  // namespace steadydisk
