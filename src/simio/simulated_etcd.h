#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "io/key_value_store.h"
#include "simio/simulated_process.h"

namespace steadydisk {

// A linearizable key-value server. It must outlive its clients. In partitions it is the host
// kHost. A request that it has received takes effect even if its client has crashed.
class SimulatedEtcd {
 public:
  static constexpr const char* kHost = "etcd";

  using Revision = KeyValueStore::Revision;
  using Items = std::map<std::string, KeyValueStore::Item>;

  // Each probability applies to one request, which fails with kUnavailable after `timeout`. A lost
  // reply fails or stalls a watch.
  struct Options {
    LatencyModel latency{200us, 2ms};  // One way.
    Duration timeout = 1s;
    double lost_request_probability = 0;
    double lost_reply_probability = 0;    // The request has taken effect.
    double late_request_probability = 0;  // It takes effect up to `max_lateness` after the timeout.
    Duration max_lateness = 3s;
  };

  explicit SimulatedEtcd(SimulatedWorld& world) : world_(world) {}

  std::unique_ptr<KeyValueStore> create_client(SimulatedProcess& process);

  Options& get_options() { return options_; }
  // During an outage every request is lost.
  void set_available(bool is_available) { is_available_ = is_available; }

  // The existing watches deliver nothing more, and report no failure.
  void stall_watches();
  // While set, watches skip every revision, and report no failure.
  void set_watches_skipping(bool is_skipping) { are_watches_skipping_ = is_skipping; }
  // While set, watches omit every deletion, as those of a revision that was compacted.
  void set_watches_omitting_deletions(bool is_omitting) { are_deletions_omitted_ = is_omitting; }
  // What the clients' probes return. It has no effect on their other requests.
  std::vector<KeyValueStore::ServerStatus>& get_server_statuses() { return server_statuses_; }

  const Items& get_items() const { return items_; }
  // Stands for a restore from a backup, which stalls every watch.
  void set_items(Items items);
  Revision get_revision() const { return revision_; }
  Revision get_compacted_revision() const { return compacted_revision_; }

 private:
  class Client;
  struct Watch;

  KeyValueStore::Page read_range(const std::string& begin_key, const std::string& end_key,
                                 size_t limit) const;
  Result<Revision> commit_transaction(const std::vector<KeyValueStore::Condition>& conditions,
                                      const std::vector<KeyValueStore::Change>& changes);

  void send_history(const std::shared_ptr<Watch>& watch);

  SimulatedWorld& world_;
  Options options_;
  bool is_available_ = true;
  bool are_watches_skipping_ = false;
  bool are_deletions_omitted_ = false;
  std::vector<KeyValueStore::ServerStatus> server_statuses_;
  Items items_;
  Revision revision_ = 1;
  Revision compacted_revision_ = 0;
  std::map<Revision, std::vector<KeyValueStore::Change>> history_;
  std::vector<std::weak_ptr<Watch>> watches_;
  Lifetime lifetime_;
};

}  // namespace steadydisk
