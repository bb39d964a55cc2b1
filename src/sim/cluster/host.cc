#include "sim/cluster/host.h"

#include <spdlog/spdlog.h>

#include <limits>
#include <set>

#include "base/rare_path.h"
#include "sched/paced_scheduler.h"
#include "simio/read_error_device.h"
#include "store/test_power_loss.h"

namespace steadydisk::sim {
namespace {

constexpr Duration kOperatorDelay = 200ms;
constexpr size_t kMaxSimulatedShardCount = 4;

size_t parse_node_index(const std::string& name) {
  return std::stoul(name.substr(std::string_view("node").size()));
}

}  // namespace

Runtime HostThread::get_runtime() {
  const Runtime runtime = SimulatedLoopThread::get_runtime();
  return {runtime.loop, *network_, runtime.random, runtime.versions};
}

Host::Host(Environment& environment, std::string name)
    : environment_(environment),
      process_(environment.world, std::move(name)),
      frame_tap_(link_, environment.world.get_random("host"),
                 [this](MessageType type) { environment_.on_message(*this, type); }) {
  process_.set_max_wake_delay(environment.scenario.max_wake_delay);
  process_.crash();
  if (environment.scenario.has_feature(Feature::kUpgrade)) {
    install_version(kRelease04Version);
  }
}

HostThread& Host::get_thread(size_t index) {
  while (threads_.size() <= index) {
    threads_.emplace_back(process_, frame_tap_).set_network_profile(network_profile_);
  }
  return threads_[index];
}

void Host::set_network_profile(const NetworkProfile& profile) {
  network_profile_ = profile;
  link_.set_profile(profile);
  for (HostThread& thread : threads_) {
    thread.set_network_profile(profile);
  }
}

void Host::start() {
  if (!is_running()) {
    spdlog::info("start {}", get_name());
    process_.restart();
    ++start_count_;
    const RunningLoopScope scope(process_);
    create_daemon();
  }
}

std::string Host::get_location() const {
  return fmt::format("host {}, start {}", get_name(), start_count_);
}

void Host::crash(CrashKind kind) {
  spdlog::info("{} {}", kind == CrashKind::kKill ? "kill" : "power off", get_name());
  process_.crash(kind);
  const RunningLoopScope scope(process_);
  destroy_daemon(kind);
}

Callback<const Error&> Host::make_fatal_error_handler() {
  return [this](const Error& error) {
    spdlog::warn("fatal error: {}", error.message);
    environment_.world.schedule_event(0ns, process_.get_lifetime().bind([this, error] {
      crash(CrashKind::kKill);
      if (!repair_host(error)) {
        environment_.violations.report(
            fmt::format("exit: {} stopped: {}", get_name(), error.message));
      }
      environment_.world.schedule_event(kOperatorDelay, [this] { start(); });
    }));
  };
}

NodeHost::NodeHost(Environment& environment, std::string name)
    : Host(environment, std::move(name)),
      disk_size_(environment.scenario.shard_count * environment.scenario.device_size),
      disk_(environment.world, disk_size_) {
  disk_.get_options().latency = environment.scenario.disk_latency;
}

std::vector<BlockStore*> NodeHost::list_stores() {
  return node_ == nullptr ? std::vector<BlockStore*>() : node_->list_stores();
}

std::vector<StoredReplica*> NodeHost::list_replicas() {
  std::vector<StoredReplica*> replicas;
  for (BlockStore* store : list_stores()) {
    std::ranges::copy(store->list_replicas(), std::back_inserter(replicas));
  }
  return replicas;
}

std::vector<DeviceSpan> NodeHost::list_shard_ranges() const {
  std::vector<ShardTableEntry> table;
  for (const uint64_t block : {uint64_t{0}, kBlocksPerSuperblockCopy}) {
    if (const auto copy = decode_superblock(disk_.get_durable_block(block).get_bytes())) {
      const auto copy_table =
          copy->shard.table.empty() ? std::vector{make_table_entry(*copy)} : copy->shard.table;
      table = copy_table.size() > table.size() ? copy_table : table;
    }
  }
  return steadydisk::list_shard_ranges(table);
}

void NodeHost::request_extension() {
  is_extension_requested_ = true;
  // An interrupted extension has left its space.
  const std::vector<DeviceSpan> ranges = list_shard_ranges();
  if (!ranges.empty() && ranges.back().get_end() == disk_size_ &&
      ranges.size() < kMaxSimulatedShardCount) {
    disk_.set_size(disk_size_ += get_environment().scenario.device_size);
  }
}

void NodeHost::stall_thread(size_t index, Duration duration) {
  spdlog::info("stall thread {} of {} for {} ms", index, get_name(), duration / 1ms);
  (index == 0 ? get_process() : get_thread(index - 1).get_loop()).stall_thread(duration);
  stall_end_time_ =
      std::max(stall_end_time_, get_environment().world.get_elapsed_time() + duration);
}

StoredReplica* NodeHost::find_replica(GroupId group_id) {
  const std::vector<StoredReplica*> replicas = list_replicas();
  const auto replica = std::ranges::find(replicas, group_id, &StoredReplica::get_group_id);
  return replica == replicas.end() ? nullptr : *replica;
}

std::string NodeHost::get_host_label() {
  const Scenario& scenario = get_environment().scenario;
  return scenario.has_feature(Feature::kSharedHosts) && get_name() == "node1"
             ? "node0"
             : fmt::format("node{}", parse_node_index(get_name()) / scenario.nodes_per_host);
}

std::string NodeHost::get_rack_label() {
  const Scenario& scenario = get_environment().scenario;
  return scenario.has_feature(Feature::kRacks)
             ? fmt::format("rack{}", parse_node_index(get_name()) % scenario.rack_count)
             : "";
}

// During the recovery, a quarter of the reads fail, but none twice. With shards, that ends at the
// first write, because one may then serve while another recovers.
std::unique_ptr<Device> NodeHost::open_device(SimulatedProcess& loop) {
  const Scenario& scenario = get_environment().scenario;
  const uint64_t max_write_count =
      scenario.shard_count > 1 || scenario.has_feature(Feature::kShards)
          ? disk_.get_statistics().write_count
          : std::numeric_limits<uint64_t>::max();
  return std::make_unique<ReadErrorDevice>(
      disk_.open_device(loop),
      [this, max_write_count, failed_offsets = std::set<uint64_t>()](uint64_t offset) mutable {
        const SimulatedDisk::Statistics& statistics = disk_.get_statistics();
        return get_store() == nullptr && statistics.write_count <= max_write_count &&
               statistics.read_count % 4 == 0 && failed_offsets.insert(offset).second;
      });
}

std::vector<ShardThread> NodeHost::start_threads(size_t shard_count) {
  std::vector<LoopThread*> threads;
  while (threads.size() + 1 < std::min(shard_count, get_environment().scenario.node_thread_count)) {
    threads.push_back(&get_thread(threads.size()));
  }
  if (threads.empty()) {
    return {};
  }
  shard_threads_ = std::make_unique<ShardThreadSet>(
      get_runtime(), *device_, threads,
      [this](size_t index) { return open_device(get_thread(index).get_loop()); },
      PacedSchedulerOptions());
  return shard_threads_->get_threads();
}

void NodeHost::create_daemon() {
  const Environment& environment = get_environment();
  get_process().set_identity({PeerRole::kNode, get_name()});
  device_ = open_device(get_process());
  if (const DeviceProfile profile = environment.scenario.device_profile;
      profile != DeviceProfile::kNone) {
    device_ = std::make_unique<ProfiledDevice>(
        get_process(), environment.world.get_random("device_profile"), std::move(device_),
        ProfiledDeviceOptions{profile, profile == DeviceProfile::kFiora && get_name() == "node1"});
  }
  scheduler_ = std::make_unique<PacedScheduler>(get_process());
  if (!std::exchange(is_extension_requested_, false)) {
    start_node();
    return;
  }
  extension_ = extend_device_layout(
      get_runtime(), *device_, *scheduler_, 1, [this](const Result<DeviceLayout>& layout, size_t) {
        spdlog::info("extension: {}", layout ? "ok" : layout.error().message);
        if (layout) {
          count_rare_path<"sim.device_extended">();
        }
        extension_.reset();
        start_node();
      });
}

void NodeHost::start_node() {
  const Environment& environment = get_environment();
  node_ =
      std::make_unique<Node>(get_runtime(), *device_, *scheduler_,
                             NodeOptions{.name = get_name(),
                                         .host = get_host_label(),
                                         .rack = get_rack_label(),
                                         .listen_address = get_name() + ":7100",
                                         .manager_addresses = environment.manager_addresses,
                                         .ticket_keys = {kTicketKey},
                                         .format_shard_count = environment.scenario.shard_count,
                                         .scrub_interval = environment.scenario.scrub_interval,
                                         .log_cache_bytes = environment.scenario.log_cache_bytes,
                                         .location = get_location(),
                                         .file_identity = 1},
                             make_fatal_error_handler(),
                             [this](size_t shard_count) { return start_threads(shard_count); });
}

void NodeHost::destroy_daemon(CrashKind kind) {
  node_.reset();
  shard_threads_.reset();
  extension_.reset();
  stall_end_time_ = {};
  scheduler_.reset();
  device_.reset();
  if (kind == CrashKind::kPowerLoss) {
    cut_power();
  }
}

// Each shard raises its own format version, and the lowest decides the damage that they tolerate.
void NodeHost::cut_power() {
  std::vector<uint64_t> first_blocks = {0};
  for (const DeviceSpan range : list_shard_ranges()) {
    first_blocks.push_back(range.offset / kBlockSize);
  }
  cut_store_power(disk_, first_blocks);
}

bool NodeHost::repair_host(const Error& error) {
  if (error.code == ErrorCode::kFenced) {
    return true;  // It has regained its node id, and only needs a restart.
  }
  if (is_damaged_ && error.message.starts_with("shard 0 is stale")) {
    count_rare_path<"sim.operator_lists_shards">();
    is_extension_requested_ = true;
  } else if (is_damaged_ && error.code != ErrorCode::kIoError) {
    count_rare_path<"sim.operator_wipes_store">();
    spdlog::info("wipe {}", get_name());
    disk_.wipe();
  }
  return is_damaged_;
}

void GatewayHost::create_daemon() {
  get_process().set_identity({PeerRole::kGateway, get_name()});
  std::vector<LoopThread*> request_threads;
  while (request_threads.size() < get_environment().scenario.gateway_loop_count) {
    request_threads.push_back(&get_thread(request_threads.size()));
  }
  spread_policy_.emplace(get_process(), SpreadPolicy::make_alternating_options());
  gateway_ = start_gateway(get_runtime(), state_file_,
                           GatewayOptions{.name = get_name(),
                                          .manager_addresses = get_environment().manager_addresses,
                                          .location = get_location(),
                                          .key_cache = &key_cache_,
                                          .request_threads = request_threads,
                                          .spread_policy = &*spread_policy_},
                           make_fatal_error_handler());
}

void GatewayHost::destroy_daemon(CrashKind kind) {
  if (kind != CrashKind::kKill) {
    key_cache_.retain_keys({});
  }
  for (Callback<>& on_crash : crash_handlers_) {
    on_crash();
  }
  gateway_.reset();
}

bool GatewayHost::repair_host(const Error&) {
  if (state_file_.load()) {
    return false;
  }
  state_file_.set_contents("");
  return true;
}

KeyProvider::Environment ManagerHost::make_key_environment() {
  SimulatedWorld& world = get_environment().world;
  Random& random = world.get_random("key_provider");
  const auto run_later = [this, &random](Callback<> callback) {
    get_process().start_timer(get_process().get_time() + random.draw_duration(100us, 10ms),
                              std::move(callback));
  };
  const auto generate_key = [&random] {
    std::string bytes(PlaintextKey::kSizeBytes, '\0');
    std::ranges::generate(bytes, [&] { return static_cast<char>(random.draw_bits()); });
    return PlaintextKey::parse_key(bytes, compute_check_value(bytes)).value();
  };
  return {[run_later](Callback<> job, bool /*is_urgent*/) { run_later(std::move(job)); }, run_later,
          generate_key};
}

void ManagerHost::create_daemon() {
  get_process().set_identity({PeerRole::kManager, get_name()});
  etcd_client_ = etcd_.create_client(get_process());
  ManagerOptions options{get_name(), get_address(), {kTicketKey}};
  options.rebalance_delay = get_environment().scenario.rebalance_delay;
  options.rack_timeout = get_environment().scenario.rack_timeout;
  if (has_key_provider) {
    options.key_provider = &key_provider_.emplace(get_key_wrapper(), make_key_environment());
  }
  manager_ =
      std::make_unique<Manager>(get_runtime(), *etcd_client_, options, make_fatal_error_handler());
}

void ManagerHost::destroy_daemon(CrashKind) {
  manager_.reset();
  etcd_client_.reset();
}

}  // namespace steadydisk::sim
