#include "sim/workload/damage_injector.h"

#include <spdlog/spdlog.h>

#include "base/rare_path.h"
#include "sim/cluster/random_choice.h"
#include "sim/history/sector_pattern.h"

namespace steadydisk::sim {
namespace {

using DiskOptions = SimulatedDisk::Options;

// Enough later journal records to prove that a damaged one had been durable.
constexpr uint64_t kProvingRecordCount = 16;

}  // namespace

DamageInjector::DamageInjector(Cluster& cluster, TearMonitor& tear_monitor, Damage damage)
    : cluster_(cluster),
      tear_monitor_(tear_monitor),
      world_(cluster.get_world()),
      random_(world_.get_random("damage_injector")),
      damage_(damage),
      victim_(*draw_element(random_, cluster.get_nodes())),
      disk_(victim_.get_disk()),
      damaged_write_count_(disk_.get_statistics().damaged_write_count) {
  victim_.set_damaged(damage != Damage::kNone);
  if (damage == Damage::kOldDisk || damage == Damage::kRecentDisk) {
    old_image_ = disk_.get_image();
  }
}

DamageInjector::~DamageInjector() {
  for (const auto& node : cluster_.get_nodes()) {
    node->set_damaged(false);
  }
}

bool DamageInjector::has_exposed_write() {
  return std::ranges::any_of(shuffle_other_nodes(),
                             [&](NodeHost* node) { return !list_exposed_writes(*node).empty(); });
}

std::vector<WriteId> DamageInjector::list_exposed_writes(NodeHost& node) const {
  std::vector<WriteId> ids;
  // A stalled disk may tear a write, but has none that could be corrupted afterwards.
  if (node.get_store() == nullptr ||
      node.get_disk().is_hanging() == cluster_.get_scenario().has_feature(Feature::kTailRot)) {
    return ids;
  }
  for (const StoredReplica* replica : node.list_replicas()) {
    const GroupId group_id = replica->get_group_id();
    for (const LogEntry& entry : replica->get_log_tail()) {
      const auto has_third_copy = [&](const auto& other) {
        const StoredReplica* copy = other->find_replica(group_id);
        return other.get() != &node && other.get() != &victim_ && copy != nullptr &&
               !other->get_disk().is_hanging() &&
               copy->get_applied_state().head.position.index + copy->get_log_tail().size() >=
                   entry.position.index;
      };
      if (entry.get_mutation() != nullptr && !entry.get_mutation()->data.empty() &&
          victim_.find_replica(group_id) != nullptr &&
          std::ranges::none_of(cluster_.get_nodes(), has_third_copy)) {
        ids.push_back(decode_label(entry.get_mutation()->data.get_bytes()).value);
      }
    }
  }
  std::erase(ids, kCorruptValue);
  return ids;
}

void DamageInjector::inject_damage() {
  spdlog::info("damage {}: {}", victim_.get_name(), get_damage_name(damage_));
  switch (damage_) {
    case Damage::kDataRot:
    case Damage::kBitRot:
      return corrupt_blocks(damage_ == Damage::kDataRot, draw_one_of(random_, {1, 4, 32}));
    case Damage::kSoleSourceRot:
      return corrupt_sole_source();
    case Damage::kLostWrites:
      return enable_device_errors(&DiskOptions::lost_write_probability, 20ms);
    case Damage::kMisdirectedWrites:
      return enable_device_errors(&DiskOptions::misdirected_write_probability, 20ms);
    case Damage::kReadErrors:
      return enable_device_errors(&DiskOptions::read_error_probability, 1s);
    case Damage::kDeviceFailure:
      enable_device_errors(&DiskOptions::write_error_probability, 1s);
      enable_device_errors(&DiskOptions::flush_error_probability, 1s);
      return schedule_event(random_.draw_duration(100ms, 5s), [this] { restart_victim(); });
    case Damage::kEmptyDisk:
      return replace_image({});
    case Damage::kRemovedDisk:
      victim_.crash(CrashKind::kPowerLoss);
      return replace_image(std::exchange(old_image_, disk_.get_image()));
    case Damage::kOldDisk:
      return roll_back_disk();
    case Damage::kRecentDisk:
      if (random_.draw_chance(0.5)) {
        return roll_back_disk();
      }
      old_image_ = disk_.get_image();
      return;
    case Damage::kHostLoss:
    case Damage::kSitePowerLoss:
      return lose_host();
    case Damage::kNone:
    case Damage::kCount:
      return;
  }
}

bool DamageInjector::may_crash(const Host& host) {
  const std::vector<BlockStore*> stores = victim_.list_stores();
  if (&host != &victim_ || stores.empty()) {
    return true;
  }
  const uint64_t damaged_write_count = disk_.get_statistics().damaged_write_count;
  if (std::exchange(damaged_write_count_, damaged_write_count) != damaged_write_count) {
    safe_journal_sequences_.clear();
    for (const BlockStore* store : stores) {
      safe_journal_sequences_.push_back(store->get_journal_sequence() + kProvingRecordCount);
    }
  }
  for (size_t index = 0; index < std::min(stores.size(), safe_journal_sequences_.size()); ++index) {
    if (stores[index]->get_journal_sequence() < safe_journal_sequences_[index]) {
      return false;
    }
  }
  safe_journal_sequences_.clear();
  return true;
}

void DamageInjector::start_host(Host& host) const {
  if (!is_host_lost_ || &host != &victim_) {
    host.start();
  }
}

void DamageInjector::wipe_victim() {
  tear_monitor_.record_host_wipe();
  disk_.wipe();
}

void DamageInjector::stop_damage() {
  lifetime_.reset();
  disk_.get_options() = {.latency = disk_.get_options().latency};
}

void DamageInjector::restart_victim() {
  is_host_lost_ = false;
  if (damage_ != Damage::kNone) {
    victim_.crash(CrashKind::kKill);
    victim_.start();
  }
}

void DamageInjector::corrupt_blocks(bool is_data_only, int count) {
  std::vector<uint64_t> block_indexes;
  for (const auto& [index, block] : disk_.get_image()) {
    if (!is_data_only || decode_label(block.get_bytes()).value != kCorruptValue) {
      block_indexes.push_back(index);
    }
  }
  for (; count > 0 && !block_indexes.empty(); --count) {
    const uint64_t index = draw_element(random_, block_indexes);
    spdlog::debug("corrupt device block {}", index);
    disk_.corrupt_block(index * Device::kDeviceBlockSize);
  }
}

std::vector<NodeHost*> DamageInjector::shuffle_other_nodes() {
  std::vector<NodeHost*> others;
  for (const auto& node : cluster_.get_nodes()) {
    if (&node->get_disk() != &disk_) {
      others.push_back(node.get());
    }
  }
  std::ranges::shuffle(others, random_.get_engine());
  return others;
}

void DamageInjector::corrupt_sole_source() {
  const std::vector<NodeHost*> others = shuffle_other_nodes();
  others[0]->crash(CrashKind::kKill);
  schedule_event(draw_log_uniform(random_, 50ms, 1500ms),
                 [this, lagging = others[0], intact = others[1]] {
                   intact->crash(CrashKind::kKill);
                   corrupt_blocks(/*is_data_only=*/true, draw_one_of(random_, {32, 512}));
                   lagging->start();
                   schedule_event(random_.draw_duration(100ms, 5s), [intact] { intact->start(); });
                 });
}

void DamageInjector::lose_host() {
  if (std::exchange(is_host_lost_, true)) {
    return;
  }
  NodeHost& survivor = *std::ranges::max(
      shuffle_other_nodes(), {}, [&](NodeHost* node) { return list_exposed_writes(*node).size(); });
  const std::vector<WriteId> exposed_writes = list_exposed_writes(survivor);
  for (Host* host : cluster_.get_hosts()) {
    if (host == &victim_ || damage_ == Damage::kSitePowerLoss) {
      host->crash(CrashKind::kPowerLoss);
      schedule_event(draw_log_uniform(random_, 1ms, 2s), [this, host] { start_host(*host); });
    }
  }
  if (!cluster_.get_scenario().has_feature(Feature::kTailRot)) {
    return;
  }
  const bool corrupts_both_copies = random_.draw_chance(0.3);
  for (const WriteId id : exposed_writes) {
    if (random_.draw_chance(0.8)) {
      corrupt_write(survivor, id);
      if (corrupts_both_copies) {
        corrupt_write(victim_, id);
      }
    }
  }
}

void DamageInjector::corrupt_write(NodeHost& node, WriteId id) {
  spdlog::info("corrupt write {} on {}", id, node.get_name());
  node.set_damaged(true);
  for (const auto& [index, block] : SimulatedDisk::Image(node.get_disk().get_image())) {
    if (const SectorLabel label = decode_label(block.get_bytes()); label.value == id) {
      &node == &victim_ ? tear_monitor_.record_lost_block(label.sector)
                        : tear_monitor_.record_corrupt_block(label.sector);
      node.get_disk().corrupt_block(index * Device::kDeviceBlockSize);
    }
  }
}

void DamageInjector::enable_device_errors(double DiskOptions::*probability, Duration max_duration) {
  disk_.get_options().*probability = draw_one_of(random_, {0.05, 0.3, 1.0});
  schedule_event(draw_log_uniform(random_, 500us, max_duration),
                 [this, probability] { disk_.get_options().*probability = 0; });
}

void DamageInjector::roll_back_disk() {
  const std::vector<DeviceSpan> ranges = victim_.list_shard_ranges();
  if (ranges.size() < 2 || random_.draw_chance(0.3)) {
    replace_image(old_image_);
    return;
  }
  count_rare_path<"sim.shard_rolled_back">();
  const DeviceSpan range = draw_element(random_, ranges);
  spdlog::info("roll back the range at offset={}", range.offset);
  victim_.crash(CrashKind::kKill);
  const uint64_t first_block = range.offset / kBlockSize;
  const uint64_t end_block = range.get_end() / kBlockSize;
  SimulatedDisk::Image image = disk_.get_image();
  image.erase(image.lower_bound(first_block), image.lower_bound(end_block));
  image.insert(old_image_.lower_bound(first_block), old_image_.lower_bound(end_block));
  replace_image(std::move(image));
}

void DamageInjector::replace_image(SimulatedDisk::Image image) {
  victim_.crash(CrashKind::kKill);
  disk_.restore_image(std::move(image));
  schedule_event(draw_log_uniform(random_, 1ms, 2s), [this] { victim_.start(); });
}

void DamageInjector::schedule_event(Duration delay, Callback<> callback) {
  world_.schedule_event(delay, lifetime_.bind(std::move(callback)));
}

}  // namespace steadydisk::sim
