#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "catalog/catalog_keys.h"
#include "catalog/leader_election.h"
#include "control/admin.pb.h"
#include "control/duplicate_sighting.h"
#include "manager/server/control_server.h"
#include "manager/server/manager_options.h"

namespace steadydisk {

// Does nothing if `location` is empty.
void add_duplicate_process(const char* role, const std::string& name, const std::string& location,
                           proto::ClusterStatus& status);

// Tracks the managers and the etcd members, for the status. Every manager runs one, so a new leader
// already knows that its predecessor is down. A manager shows that it could lead by rewriting its
// own key in etcd, once in each `leader_timeout`, and announces its exit in that key. The referents
// must outlive the monitor.
class ControlHostMonitor {
 public:
  // `on_duplicate` reports that a manager with the same name was running before this one.
  ControlHostMonitor(Runtime runtime, KeyValueStore& store, ControlServer& server,
                     const ManagerOptions& options, Callback<const Error&> on_duplicate);

  // Call before the process exits. `on_done` runs once etcd has the record, or after
  // `leader_timeout`.
  void announce_stop(Callback<> on_done);

  // Call on the leader.
  void add_control_hosts(proto::ClusterStatus& status) const;
  // Call on the leader. Returns the name of a standby at which more daemons wait than the leader
  // serves, or null. Such a standby keeps the majority once it leads, so leadership cannot flap.
  const std::string* find_more_reachable_standby() const;
  uint64_t get_check_count() const { return check_count_; }
  // True if every other manager has written its key after get_check_count() was `check_count`.
  bool have_standbys_written_since(uint64_t check_count) const;
  bool has_listed_managers() const { return !managers_.empty(); }
  // This manager first. Each entry is up to a few leader timeouts old.
  std::vector<proto::KeyStatus::Manager> list_key_providers() const;

 private:
  // It counts checks and not time, so no host is marked down because of an etcd outage or a pause
  // of this process.
  struct Liveness {
    bool was_seen = false;
    int missed_count = 0;

    void record_check(bool is_seen);
    const char* get_state(const char* live_state) const;
  };
  struct ManagerEntry {
    KeyValueStore::Revision revision = 0;
    proto::ManagerRecord record;
    Liveness liveness;
    KeyValueStore::Revision stop_revision = 0;  // Of its last record with `has_stopped`.
    uint64_t superseded_check_number = 0;       // Its key was written after this check had started.

    bool has_stopped() const { return stop_revision >= revision; }
  };
  struct ServerEntry {
    KeyValueStore::ServerStatus status;
    Liveness liveness;

    proto::EtcdMemberInfo make_info() const;
  };

  void start_checks();
  void refresh_key_provider();
  void detect_duplicate(const proto::ManagerRecord& record);
  KeyValueStore::Change make_own_record(bool has_stopped) const;
  void write_stop_record();
  void watch_managers(KeyValueStore::Revision first_revision);
  void record_managers(const std::vector<KeyValueStore::Item>& items);
  void record_servers(std::vector<KeyValueStore::ServerStatus> statuses);

  Runtime runtime_;
  KeyValueStore& store_;
  ControlServer& server_;
  const ManagerOptions& options_;
  Callback<const Error&> on_duplicate_;
  uint64_t process_id_ = runtime_.get_random("control_host_monitor").draw_bits() | 1;
  uint64_t start_count_ = 0;  // Zero until the first read.
  uint64_t duplicate_process_id_ = 0;
  uint64_t observed_process_id_ = 0;
  DuplicateSighting duplicate_;
  std::map<std::string, ManagerEntry> managers_;
  std::vector<ServerEntry> servers_;
  uint64_t check_count_ = 0;  // Those that have started.
  uint64_t last_read_check_number_ = 0;
  int pending_check_count_ = 0;
  std::string key_provider_;
  bool is_describing_keys_ = false;
  uint64_t restart_check_number_ = 0;  // Of the last check that began with a stopped manager.
  std::shared_ptr<void> watch_;
  Callback<> on_stop_announced_;
  Timer timer_;
  Timer retry_timer_{runtime_.loop};
  Lifetime lifetime_;
};

}  // namespace steadydisk
