#pragma once

#include <absl/functional/function_ref.h>

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/callback.h"
#include "base/result.h"
#include "control/control.pb.h"

namespace steadydisk {

// As a `max_start_time`, it excludes every process.
inline constexpr uint64_t kBootTime = 2;  // 1 stands for an unknown start of the gateway.

// The clients that have opened an export, and have not been seen to end. A client that loses its
// connection opens the same name again, at any later time, and repeats its requests. The ledger
// refuses it if the name has come to mean another attachment or snapshot since. From cluster
// version 4 on, ExportMarks do that, and the ledger gets no new record. The old ones stay in force,
// because no mark tells a former client from the client of an export that began below version 4.
class ClientLedger {
 public:
  struct Record {
    proto::ExportClient client;
    size_t connection_count = 0;
    // A connection was lost, and none is known to have replaced it.
    bool is_disconnected = false;
    // Its process has connected since, or its IP address has read. Until that writes, it may be a
    // second client.
    bool may_have_reconnected = false;
    bool is_from_predecessor = false;  // No connection to this process has used the record.
    uint64_t sequence = 0;             // Of the first copy that has it. Zero if it was loaded.
  };
  // Of the newest copies that survive this process, and for TCP clients also a reboot.
  struct SavedSequences {
    uint64_t local = 0;
    uint64_t remote = 0;
  };
  using RecordPointer = std::shared_ptr<Record>;
  // A record that names no process never expires, and cannot be dropped safely. At this number of
  // records, those of ended snapshots are compacted. If that is not enough, such a client is
  // refused.
  static constexpr size_t kMaxRecordCount = 32768;
  static constexpr size_t kHashesPerRecord = 16;  // For that limit.

  // `on_change` reports a change of list_clients(). It must only schedule work.
  explicit ClientLedger(Callback<> on_change) : on_change_(std::move(on_change)) {}

  // In clock ticks since the boot. Nothing if the process has exited, and zero if it is unknown.
  std::function<std::optional<uint64_t>(uint32_t process_id)> get_start_time = [](uint32_t) {
    return 0;
  };
  // Of a copy that is made now.
  std::function<uint64_t()> get_sequence = [] { return 0; };
  std::function<bool()> accepts_new_records = [] { return true; };

  // Fails if `client` may have used its export_name for an export that has ended.
  Result<> check_client(const proto::ExportClient& client);
  // True if `client` was admitted to its export below cluster version 4.
  bool was_client_admitted(const proto::ExportClient& client) const;
  // Unless accepts_new_records(), a new client's record is not part of the ledger.
  RecordPointer add_connection(const proto::ExportClient& client);
  // If it returns false, the next set_saved_sequences() calls `on_progress`.
  bool poll_saved(std::span<const RecordPointer> records, Callback<> on_progress);
  void set_saved_sequences(SavedSequences sequences);
  bool has_waiting_client() const { return !save_waiters_.empty(); }
  // `has_client_ended` means that the client has closed the connection, and will not reconnect.
  void remove_connection(const RecordPointer& record, bool has_client_ended);
  // Call for each write. It shows that the connection is not just an inspection of the volume.
  void record_reconnection(Record& record);
  // Call for each other request. Over TCP, it tells a reconnection from a query of the size.
  void record_read(Record& record);
  // The exit of a client without a process id is invisible. After these calls it no longer counts
  // as a user: another client has taken its export over, or it has had time to reconnect.
  void record_successor(const Record& successor);
  void stop_expecting_clients();
  // Nothing while the ledger is far from kMaxRecordCount.
  std::optional<std::string> describe_exhaustion() const;

  // Adds the clients of earlier processes of this gateway. They count as disconnected.
  void load_clients(const proto::ExportClients& saved);
  void forget_loaded_clients();  // Except those that have reconnected.
  void list_clients(proto::ExportClients& output) const;
  // Call with each new header of a volume. It is empty if the volume is not assigned.
  void update_exports(uint64_t volume_id, const proto::VolumeAssignment& header);
  void end_unassigned_exports(absl::FunctionRef<bool(uint64_t volume_id)> is_assigned);
  // Call when the session with `grant` has ended, even if the attachment continues.
  void end_session_clients(uint64_t volume_id, uint64_t grant);

  // Call when the volume's fence with `grant` has committed, and its clients continue.
  void renew_clients(uint64_t volume_id, uint64_t grant);
  // True if a client that still counts as one of the volume's was last served below `grant`.
  bool has_client_before(uint64_t volume_id, uint64_t grant) const;

  // Forgets the clients of the ended exports with `name`, and of a volume's snapshots.
  void forget_ended_clients(const std::string& name);
  void forget_exited_processes();
  // Visits the clients that are expected to reconnect to an export which has not ended.
  void visit_disconnected_clients(absl::FunctionRef<void(const proto::ExportClient&)> visit) const;

 private:
  // With the weight of their `name_hashes`.
  size_t count_records() const;
  void compact_records();
  void stop_expecting_client(Record& record);
  void erase_records(absl::FunctionRef<bool(const Record&)> is_selected);
  RecordPointer find_record(const proto::ExportClient& client) const;
  void set_export_ended(Record& record, bool has_ended);

  Callback<> on_change_;
  std::multimap<uint64_t, RecordPointer> records_;  // By volume_id.
  SavedSequences saved_sequences_;
  std::vector<Callback<>> save_waiters_;
};

}  // namespace steadydisk
