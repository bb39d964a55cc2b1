#include "manager/server/control_host_monitor.h"

#include <algorithm>
#include <utility>

#include "control/duplicate_report.h"
#include "control/software_version.h"
#include "encryption/provider/key_provider.h"

namespace steadydisk {
namespace {

constexpr int kMaxMissedChecks = 3;
constexpr size_t kMaxManagerCount = 100;
constexpr Duration kRetryDelay = 100ms;

}  // namespace

void ControlHostMonitor::Liveness::record_check(bool is_seen) {
  was_seen |= is_seen;
  missed_count = is_seen ? 0 : std::min(missed_count + 1, kMaxMissedChecks);
}

const char* ControlHostMonitor::Liveness::get_state(const char* live_state) const {
  if (missed_count == kMaxMissedChecks) {
    return "down";
  }
  return was_seen ? live_state : "unknown";
}

proto::EtcdMemberInfo ControlHostMonitor::ServerEntry::make_info() const {
  proto::EtcdMemberInfo info;
  info.set_endpoint(status.endpoint);
  info.set_state(liveness.get_state("up"));
  info.set_database_bytes(status.database_bytes);
  info.mutable_alarms()->Add(status.alarms.begin(), status.alarms.end());
  info.set_certificate_expiry_unix_seconds(status.certificate_expiry_unix_seconds);
  return info;
}

ControlHostMonitor::ControlHostMonitor(Runtime runtime, KeyValueStore& store, ControlServer& server,
                                       const ManagerOptions& options,
                                       Callback<const Error&> on_duplicate)
    : runtime_(runtime),
      store_(store),
      server_(server),
      options_(options),
      on_duplicate_(std::move(on_duplicate)),
      timer_(runtime.loop) {
  start_checks();
}

void ControlHostMonitor::start_checks() {
  // With a fixed period, a clone could always overwrite its original's verdict before reading it.
  const Duration jitter =
      runtime_.get_random("control_host_monitor").draw_duration(0ns, options_.leader_timeout / 8);
  timer_.start(options_.leader_timeout + jitter, [this] { start_checks(); });
  refresh_key_provider();
  if (pending_check_count_ > 0) {
    return;
  }
  pending_check_count_ = 2;
  ++check_count_;
  store_.read_range(std::string(kManagerKeyBegin), kManagerKeyEnd, kMaxManagerCount,
                    lifetime_.bind([this](const Result<KeyValueStore::Page>& page) {
                      --pending_check_count_;
                      if (page) {
                        record_managers(page->items);
                        watch_managers(page->revision + 1);
                        // It follows the read, which would otherwise miss the write of a duplicate.
                        store_.commit_transaction({}, {make_own_record(/*has_stopped=*/false)},
                                                  [](const auto&) {});
                      }
                    }));
  store_.probe_servers(lifetime_.bind([this](std::vector<KeyValueStore::ServerStatus> statuses) {
    --pending_check_count_;
    record_servers(std::move(statuses));
  }));
}

void ControlHostMonitor::refresh_key_provider() {
  if (options_.key_provider != nullptr && !std::exchange(is_describing_keys_, true)) {
    options_.key_provider->describe_keys(lifetime_.bind([this](const Result<std::string>& text) {
      is_describing_keys_ = false;
      key_provider_ = text ? *text : text.error().message;
    }));
  }
}

std::vector<proto::KeyStatus::Manager> ControlHostMonitor::list_key_providers() const {
  std::vector<proto::KeyStatus::Manager> managers(1);
  managers.back().set_name(options_.name);
  managers.back().set_provider(key_provider_);
  for (const auto& [name, entry] : managers_) {
    if (name != options_.name) {
      managers.emplace_back().set_name(name);
      managers.back().set_provider(entry.record.key_provider());
    }
  }
  return managers;
}

KeyValueStore::Change ControlHostMonitor::make_own_record(bool has_stopped) const {
  proto::ManagerRecord record;
  record.set_has_stopped(has_stopped);
  record.set_certificate_expiry_unix_seconds(runtime_.network.get_certificate_expiry());
  *record.mutable_software() = describe_software(runtime_.versions);
  record.set_waiting_peer_count(
      server_.count_waiting_daemons(runtime_.loop.get_time() - options_.leader_timeout / 2));
  record.set_process_id(process_id_);
  record.set_location(options_.location);
  record.set_start_count(start_count_);
  record.set_key_provider(key_provider_);
  record.set_duplicate_process_id(duplicate_process_id_);
  record.set_observed_process_id(observed_process_id_);
  record.set_duplicate_location(duplicate_.get_location(runtime_.loop.get_time()));
  return {std::string(kManagerKeyBegin) + options_.name, record.SerializeAsString()};
}

void ControlHostMonitor::announce_stop(Callback<> on_done) {
  lifetime_.reset();
  watch_.reset();
  retry_timer_.cancel();
  on_stop_announced_ = std::move(on_done);
  // A process that has not read its key has not written it either.
  timer_.start(start_count_ == 0 ? 0ns : options_.leader_timeout, [this] {
    lifetime_.reset();
    retry_timer_.cancel();
    on_stop_announced_();
  });
  if (start_count_ != 0) {
    write_stop_record();
  }
}

void ControlHostMonitor::write_stop_record() {
  store_.commit_transaction({}, {make_own_record(/*has_stopped=*/true)},
                            lifetime_.bind([this](const Result<KeyValueStore::Revision>& result) {
                              if (result) {
                                timer_.cancel();
                                on_stop_announced_();
                              } else {
                                retry_timer_.start(kRetryDelay, [this] { write_stop_record(); });
                              }
                            }));
}

// A rolling restart asks for the status before the next check. Each check replaces the watch, which
// can stall without a failure.
void ControlHostMonitor::watch_managers(KeyValueStore::Revision first_revision) {
  retry_timer_.cancel();
  watch_ = store_.watch_range(
      std::string(kManagerKeyBegin), kManagerKeyEnd, first_revision,
      [this, first_revision](const Result<KeyValueStore::Update>& update) {
        if (!update) {
          retry_timer_.start(kRetryDelay,
                             [this, first_revision] { watch_managers(first_revision); });
          return;
        }
        for (const KeyValueStore::Change& change : update->changes) {
          const auto entry = managers_.find(change.key.substr(kManagerKeyBegin.size()));
          if (proto::ManagerRecord record; entry != managers_.end() && change.value &&
                                           record.ParseFromString(*change.value) &&
                                           record.has_stopped()) {
            entry->second.stop_revision = update->revision;
          }
        }
      });
}

// A process acts only on a record that has its own id. Its writer has read this process's record,
// so both were alive at that time, which excludes the delayed write of a dead predecessor.
void ControlHostMonitor::detect_duplicate(const proto::ManagerRecord& record) {
  if (record.process_id() == process_id_) {
    return;
  }
  observed_process_id_ = record.process_id();
  if (start_count_ == 0) {
    return;
  }
  if (std::pair(record.start_count(), record.process_id()) > std::pair(start_count_, process_id_)) {
    if (record.observed_process_id() == process_id_) {
      duplicate_.record_location(record.location(), runtime_.loop.get_time());
    }
    duplicate_process_id_ = record.process_id();
  } else if (record.duplicate_process_id() == process_id_ && on_duplicate_) {
    std::exchange(on_duplicate_, nullptr)(
        {ErrorCode::kAlreadyExists,
         fmt::format(
             "another running process ({}) has the manager name '{}'; give a cloned machine "
             "its own name",
             record.location(), options_.name)});
  }
}

// An operator retires a manager by deleting its key.
void ControlHostMonitor::record_managers(const std::vector<KeyValueStore::Item>& items) {
  std::map<std::string, ManagerEntry> previous = std::exchange(managers_, {});
  for (const KeyValueStore::Item& item : items) {
    const std::string name = item.key.substr(kManagerKeyBegin.size());
    ManagerEntry& entry = managers_[name] = previous[name];
    entry.record.ParseFromString(item.value);
    if (entry.revision != 0 && entry.has_stopped()) {
      restart_check_number_ = check_count_;
    }
    if (entry.record.has_stopped()) {
      entry.stop_revision = std::max(entry.stop_revision, item.revision);
    }
    if (name == options_.name && entry.revision != item.revision) {
      detect_duplicate(entry.record);
    }
    if (entry.revision != 0) {
      entry.liveness.record_check(entry.revision != item.revision);
    }
    if (std::exchange(entry.revision, item.revision) != item.revision) {
      entry.superseded_check_number = last_read_check_number_;
    }
  }
  last_read_check_number_ = check_count_;
  if (start_count_ == 0) {
    const auto own = managers_.find(options_.name);
    start_count_ = (own != managers_.end() ? own->second.record.start_count() : 0) + 1;
  }
}

void ControlHostMonitor::record_servers(std::vector<KeyValueStore::ServerStatus> statuses) {
  if (std::ranges::none_of(statuses, &KeyValueStore::ServerStatus::is_up)) {
    return;
  }
  servers_.resize(statuses.size());
  // A control host restarts its etcd member together with its manager.
  const bool is_restarting =
      restart_check_number_ == check_count_ ||
      std::ranges::any_of(managers_, [](const auto& entry) { return entry.second.has_stopped(); });
  for (size_t index = 0; index < statuses.size(); ++index) {
    servers_[index].liveness.was_seen &= !is_restarting;
    servers_[index].liveness.record_check(statuses[index].is_up);
    servers_[index].status = std::move(statuses[index]);
  }
  // With a NOSPACE alarm no manager can lead, so only the standbys can report it.
  proto::FromManager::NotLeader message;
  for (const ServerEntry& entry : servers_) {
    if (!entry.status.alarms.empty()) {
      *message.add_alarmed_etcd_members() = entry.make_info();
    }
  }
  server_.set_not_leader_message(std::move(message));
}

bool ControlHostMonitor::have_standbys_written_since(uint64_t check_count) const {
  return std::ranges::all_of(managers_, [&](const auto& entry) {
    return entry.first == options_.name || entry.second.superseded_check_number > check_count;
  });
}

const std::string* ControlHostMonitor::find_more_reachable_standby() const {
  const Instant threshold = runtime_.loop.get_time() - options_.leader_timeout;
  for (const auto& [name, entry] : managers_) {
    const size_t waiting_count = entry.record.waiting_peer_count();
    if (name != options_.name && !entry.has_stopped() && entry.liveness.was_seen &&
        entry.liveness.missed_count == 0 && waiting_count > 0 &&
        waiting_count > server_.count_served_daemons(threshold)) {
      return &name;
    }
  }
  return nullptr;
}

void ControlHostMonitor::add_control_hosts(proto::ClusterStatus& status) const {
  proto::ManagerInfo& leader = *status.add_managers();
  leader.set_name(options_.name);
  leader.set_state("leader");
  add_duplicate_process("manager", options_.name, duplicate_.get_location(runtime_.loop.get_time()),
                        status);
  *leader.mutable_software() = describe_software(runtime_.versions);
  leader.set_certificate_expiry_unix_seconds(runtime_.network.get_certificate_expiry());
  for (const auto& [name, entry] : managers_) {
    if (name != options_.name) {
      proto::ManagerInfo& info = *status.add_managers();
      info.set_name(name);
      info.set_state(entry.has_stopped() ? "down" : entry.liveness.get_state("standby"));
      if (info.state() == "standby") {
        add_duplicate_process("manager", name, entry.record.duplicate_location(), status);
      }
      if (info.state() == "standby") {
        *info.mutable_software() = get_announced_software(entry.record);
      }
      info.set_certificate_expiry_unix_seconds(entry.record.certificate_expiry_unix_seconds());
    }
  }
  for (const ServerEntry& entry : servers_) {
    *status.add_etcd_members() = entry.make_info();
  }
}

}  // namespace steadydisk
