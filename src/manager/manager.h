#pragma once

#include <memory>
#include <optional>
#include <string>

#include "io/key_value_store.h"
#include "io/runtime.h"
#include "manager/server/manager_options.h"

namespace steadydisk {

struct CatalogContents;
struct Leadership;
class CatalogLoader;
class CatalogMirror;
class CatalogRestorer;
class CatalogWriter;
class ControlHostMonitor;
class ControlServer;
class Leader;
class LeaderElection;

// A manager daemon. It competes for leadership, and while it leads it serves nodes, gateways and
// administrators. A standby mirrors the catalog, and prepares to lead as soon as the leader has
// missed a renewal. A leader resigns if fewer daemons reach it than a standby. Destroying it is a
// crash.
class Manager {
 public:
  // `on_fatal_error` is called at most once, from the event loop, if the manager cannot listen or
  // cannot decode the catalog. An unreachable `store` is retried without limit.
  // `runtime` and `store` must outlive the manager.
  Manager(Runtime runtime, KeyValueStore& store, ManagerOptions options,
          Callback<const Error&> on_fatal_error);
  ~Manager();

  // Ends all service, and tells the other managers, so that the status shows it at once. `on_done`
  // runs within `leader_timeout`.
  void stop_service(Callback<> on_done);

  // True once this manager has won the election and loaded the catalog.
  bool is_leader() const { return is_leader_; }

 private:
  void start_campaign();
  void create_writer();
  void handle_election(const Leadership& leadership);
  void handle_poll(const KeyValueStore::Item& leader_key, bool is_leader_silent);
  void handle_mirror_update(bool are_records_changed);
  void start_preparation();
  void decode_mirror();
  void load_catalog();
  void discard_preparation();
  void finish_takeover();
  void resign_if_unreachable();
  void stop_leading();
  void report_fatal_error(const Error& error);

  Runtime runtime_;
  KeyValueStore& store_;
  ManagerOptions options_;
  Callback<const Error&> on_fatal_error_;
  std::unique_ptr<ControlServer> server_;
  std::unique_ptr<ControlHostMonitor> control_hosts_;
  std::unique_ptr<LeaderElection> election_;
  std::optional<uint64_t> session_id_;  // Once elected.
  std::optional<std::string> silent_leader_value_;
  std::unique_ptr<CatalogMirror> mirror_;
  std::unique_ptr<CatalogWriter> writer_;
  // A preparation verifies and decodes the mirror, and loads it into `leader_`. Before the election
  // it is valid only while the leader key, which the election replaces, has `silent_leader_value_`.
  std::optional<Lifetime> preparation_;
  std::unique_ptr<CatalogLoader> loader_;
  std::unique_ptr<Result<CatalogContents>> contents_;  // If they have to wait for the election.
  std::unique_ptr<Leader> leader_;
  std::optional<Result<>> load_result_;
  std::unique_ptr<CatalogRestorer> restorer_;  // Instead of `leader_`.
  Timer restart_timer_{runtime_.loop};
  Timer reachability_timer_{runtime_.loop};
  bool is_leader_ = false;
  Lifetime lifetime_;
};

}  // namespace steadydisk
