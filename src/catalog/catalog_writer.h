#pragma once

#include <deque>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "catalog/catalog_keys.h"
#include "catalog/leader_election.h"
#include "catalog/record_text.h"

namespace steadydisk {

// Commits the leader's changes in order, in batches, so the durable catalog is always a prefix of
// them. Each transaction is conditional on the leader key and rewrites it. That renews the
// leadership, and lets at most one copy of a resent transaction commit.
class CatalogWriter {
 public:
  // The leader key takes one operation of each transaction.
  static constexpr size_t kMaxAtomicChanges = KeyValueStore::kMaxTransactionOperations - 1;
  // Work that can wait starts only below this get_backlog(), so that it leaves etcd to repairs.
  static constexpr size_t kMaxRoutineBacklog = 3;

  // `on_deposed` is called once, when another manager leads or no transaction has committed for
  // `leader_timeout`. It may destroy the writer. No other callback runs after it.
  CatalogWriter(EventLoop& loop, KeyValueStore& store, Duration leader_timeout,
                Callback<> on_deposed);

  // Until this call every change and every callback waits, so a standby can prepare to lead.
  void start_committing(Leadership leadership);

  template <typename Record>
  void put_record(const Record& record) {
    add_change(convert_to_utf8(make_key(record)), encode_record(record));
  }
  // `record` becomes durable with the previous change, or before it. It uses no reserved change.
  template <typename Record>
  void put_prerequisite_record(const Record& record) {
    add_prerequisite(convert_to_utf8(make_key(record)), encode_record(record));
  }
  template <typename Record>
  void erase_record(const Record& record) {
    add_change(convert_to_utf8(make_key(record)), std::nullopt);
  }
  // Stores what CatalogLoader has converted.
  void replace_record(const std::string& old_key, std::string value);
  // Makes the next `change_count` changes atomic. Add them before returning to the event loop.
  void reserve_changes(size_t change_count);

  // Runs `callback` once every change added so far is durable, at once if there is none. Callbacks
  // run in order, and must not destroy the writer.
  void run_when_durable(Callback<> callback);

  // Makes run_when_durable() wait for a transaction that has not been sent yet. Its commit proves
  // that no other manager had changed the catalog before this call.
  void confirm_leadership() { reserve_changes(0); }

  // Random for each leadership. Zero before start_committing().
  uint64_t get_session_id() const { return leadership_.record.session_id(); }
  uint64_t get_order_epoch() const { return leadership_.record.order_epoch(); }

  // The number of transactions that are not yet durable.
  size_t get_backlog() const { return transactions_.size(); }

 private:
  struct Transaction {
    std::map<std::string, std::optional<std::string>> changes;
    size_t size_bytes = 0;
    std::vector<Callback<>> callbacks;
    bool is_renewal = false;  // It has no changes, and nothing waits for it.
    bool is_sent = false;
    bool is_ambiguous = false;  // A copy of it has failed with kUnavailable.

    void set_change(std::string key, std::optional<std::string> value);
  };

  // A record that does not parse would stop every later leader, so its text is made valid.
  template <typename Record>
  static std::string encode_record(const Record& record) {
    std::string value = record.SerializeAsString();
    if (!Record().ParseFromString(value)) {
      value = convert_record_to_utf8(*Record::descriptor(), value);
    }
    return value;
  }
  void add_change(std::string key, std::optional<std::string> value);
  void add_prerequisite(std::string key, std::string value);
  void send_next_transaction();
  void send_transaction();
  void resolve_ambiguous_transaction();
  void finish_transaction(KeyValueStore::Revision revision);
  void start_timers();
  void step_down();

  EventLoop& loop_;
  KeyValueStore& store_;
  Leadership leadership_;
  Duration leader_timeout_;
  Callback<> on_deposed_;
  std::deque<Transaction> transactions_;  // The first holds what precedes start_committing().
  size_t reserved_change_count_ = 0;
  size_t uncompacted_change_count_ = 0;
  size_t uncompacted_bytes_ = 0;
  Instant send_time_;  // Of the first transaction.
  Instant compaction_time_;
  KeyValueStore::Revision compaction_revision_ = 0;
  Timer send_timer_;
  Timer expiry_timer_;
  Lifetime lifetime_;
};

}  // namespace steadydisk
