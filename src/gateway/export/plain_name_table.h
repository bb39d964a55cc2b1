#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <map>
#include <memory>
#include <set>
#include <vector>

#include "base/callback.h"
#include "base/result.h"
#include "control/export_marks.h"
#include "reload/participants.h"

namespace steadydisk {

// Admits the connections that name an export without its token, and finds the ExportMarks that no
// client needs. It stores nothing: a mark stays unless this process has seen its exports begin and
// end, and each of those connections end cleanly. A client that proves to have been the previous
// process's only one replaces the first condition.
class PlainNameTable {
 public:
  // Of one export's plain name.
  struct Usage {
    size_t connection_count = 0;
    bool is_unclean = false;    // A client may open the name again.
    bool is_inherited = false;  // Another process may have served it.
    bool has_export_ended = false;
    std::weak_ptr<Callback<bool>> on_sole_use_change;

    void report_sole_use() const;
    bool has_possible_client() const { return connection_count > 0 || is_unclean || is_inherited; }
  };
  using UsagePointer = std::shared_ptr<Usage>;

  explicit PlainNameTable(uint64_t cluster_id) : cluster_id_(cluster_id) {}

  // Each AssignmentUpdate takes these three steps. `header` is empty for a removed volume.
  void begin_update(const proto::AssignmentUpdate& update);
  void update_exports(uint64_t volume_id, const proto::VolumeAssignment& header);
  // Returns true if get_marks() has changed.
  bool finish_update(const proto::AssignmentUpdate& update);

  const proto::ExportMarks& get_marks() const { return marks_; }
  // Further marks, which no AssignmentUpdate replaces. See control/ledger_migration.h.
  void set_ledger_marks(proto::ExportMarks marks) { ledger_marks_ = std::move(marks); }
  // False while they are those of the state file.
  bool are_marks_from_manager() const { return are_marks_from_manager_; }

  // Fails if a client of an earlier export with the name of `target` may exist.
  Result<> check_plain_name(const NamedExport& target) const;
  // The result is null if no assignment has `token`.
  UsagePointer add_connection(ExportToken token);
  static void remove_connection(Usage& usage, bool is_clean);
  // Removes a connection once the result is destroyed. Its end is clean if the result has run.
  static Callback<> defer_removal(std::vector<UsagePointer> usages,
                                  std::function<void()> on_removed);
  // As in GatewayOptions.
  void set_process_stamps(uint64_t stamp, uint64_t previous_stamp) {
    process_stamp_ = stamp;
    previous_process_stamp_ = previous_stamp;
  }
  // As in ExportLease. It replaces the previous subscription of `token`.
  std::shared_ptr<void> subscribe_to_sole_use(ExportToken token, uint64_t previous_stamp,
                                              Callback<uint64_t> on_change);
  // Adds `clean_mark_ids`.
  void report_clean_marks(proto::GatewayHeartbeat& heartbeat) const;

  // These two pass what this process has seen to the successor of a reload.
  void export_clean_names(reload::Finish& finish) const;
  void import_clean_names(const reload::Finish& finish);
  // As in VolumeDirectory. They precede the two above. The second adds a connection.
  void export_ended_uses(const std::vector<ExportToken>& tokens) {
    exported_tokens_.insert(tokens.begin(), tokens.end());
  }
  std::vector<UsagePointer> import_ended_uses(const std::vector<ExportToken>& tokens);
  bool has_exported_uses() const { return !exported_tokens_.empty(); }
  void mark_all_unclean();

 private:
  void bind_mark(const proto::ExportMark& mark);

  uint64_t cluster_id_;
  uint64_t process_stamp_ = 0;
  uint64_t previous_process_stamp_ = 0;
  proto::ExportMarks marks_;
  proto::ExportMarks ledger_marks_;
  bool are_marks_from_manager_ = false;
  bool are_new_exports_inherited_ = false;
  absl::flat_hash_map<ExportToken, UsagePointer> usages_;
  absl::flat_hash_map<uint64_t, std::vector<ExportToken>> tokens_;  // By volume_id.
  std::vector<ExportToken> ended_tokens_;                           // Of the current update.
  std::map<uint64_t, std::vector<UsagePointer>> marked_usages_;     // By ExportMark.id.
  std::set<ExportToken> exported_tokens_;
  std::map<ExportToken, UsagePointer> imported_usages_;  // Of exports without an assignment.
};

}  // namespace steadydisk
