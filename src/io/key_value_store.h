#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/callback.h"
#include "base/result.h"

namespace steadydisk {

// The linearizable subset of etcd that the catalog uses. Every read and transaction calls back on
// the event loop within a bounded time, unless the store is destroyed first. After kUnavailable, a
// transaction may have committed, or may still commit later.
class KeyValueStore {
 public:
  using Revision = int64_t;

  static constexpr size_t kMaxTransactionOperations = 128;
  static constexpr size_t kMaxTransactionBytes = 1 << 20;

  struct Item {
    std::string key;
    std::string value;
    Revision revision = 0;  // Of the key's last modification.
  };
  struct Page {
    std::vector<Item> items;
    bool has_more = false;
    Revision revision = 0;       // Of the store.
    size_t range_key_count = 0;  // Includes the keys beyond the limit.
  };
  struct Condition {
    std::string key;
    Revision revision = 0;  // Zero requires that the key does not exist.
  };
  struct Change {
    std::string key;
    std::optional<std::string> value;  // None deletes the key.
  };
  // The changes of one or more whole transactions, in order.
  struct Update {
    std::vector<Change> changes;
    Revision revision = 0;  // Of the last.
    int64_t transaction_count = 0;
  };
  // The remaining fields are unset unless the server is up, which needs its cluster's leader.
  struct ServerStatus {
    std::string endpoint;
    bool is_up = false;
    uint64_t database_bytes = 0;
    std::vector<std::string> alarms;
    int64_t certificate_expiry_unix_seconds = 0;  // Zero without TLS.
  };

  virtual ~KeyValueStore() = default;

  // The first `limit` items in [begin_key, end_key), ascending.
  virtual void read_range(std::string begin_key, std::string end_key, size_t limit,
                          Callback<Result<Page>> on_done) = 0;
  // Applies all changes, which have distinct keys, if all conditions hold, and returns the new
  // revision, which is one higher if any key has changed. Fails with kFailedPrecondition if one
  // does not hold.
  virtual void commit_transaction(std::vector<Condition> conditions, std::vector<Change> changes,
                                  Callback<Result<Revision>> on_done) = 0;
  // Reports every change in [begin_key, end_key) from `first_revision` on, until it reports a
  // failure or the handle is destroyed. Without a failure, a watch can also stall, skip compacted
  // revisions, or omit the deletions of the revision at which the history was compacted.
  [[nodiscard]] virtual std::shared_ptr<void> watch_range(std::string begin_key,
                                                          std::string end_key,
                                                          Revision first_revision,
                                                          Callback<Result<Update>> on_update) = 0;
  // Discards the history below `revision`.
  virtual void compact_history(Revision revision) = 0;
  // Asks each configured server for its own state. The order never changes.
  virtual void probe_servers(Callback<std::vector<ServerStatus>> on_done) = 0;
};

}  // namespace steadydisk
