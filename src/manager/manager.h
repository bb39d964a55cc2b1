#pragma once

#include <memory>

#include "catalog/key_value_store.h"
#include "io/runtime.h"
#include "manager/server/manager_options.h"

namespace steadydisk {

struct CatalogContents;
class CatalogLoader;
class CatalogRestorer;
class CatalogWriter;
class ControlServer;
class Leader;
class LeaderElection;

// A manager daemon. It competes for leadership, and while it leads it serves nodes, gateways and
// administrators. Destroying it is a crash.
class Manager {
 public:
  // `on_fatal_error` is called at most once, from the event loop, if the manager cannot listen or
  // cannot decode the catalog. An unreachable `store` is retried without limit.
  // `runtime` and `store` must outlive the manager.
  Manager(Runtime runtime, KeyValueStore& store, ManagerOptions options,
          Callback<const Error&> on_fatal_error);
  ~Manager();

  // True once this manager has won the election and loaded the catalog.
  bool is_leader() const { return is_leader_; }

 private:
  void start_campaign();
  void read_catalog();
  void start_leading();
  void finish_loading(const Result<>& result);
  void stop_leading();
  void report_fatal_error(const Error& error);

  Runtime runtime_;
  KeyValueStore& store_;
  ManagerOptions options_;
  Callback<const Error&> on_fatal_error_;
  std::unique_ptr<ControlServer> server_;
  std::unique_ptr<LeaderElection> election_;
  std::unique_ptr<CatalogWriter> writer_;
  std::unique_ptr<CatalogLoader> loader_;
  // Of `loader_`, if it has finished before the election.
  std::unique_ptr<Result<CatalogContents>> contents_;
  std::unique_ptr<Leader> leader_;
  std::unique_ptr<CatalogRestorer> restorer_;  // Instead of `leader_`.
  Timer restart_timer_{runtime_.loop};
  bool is_leader_ = false;
  Lifetime lifetime_;
};

}  // namespace steadydisk
