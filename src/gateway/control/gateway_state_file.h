#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "gateway/export/export_table.h"
#include "gateway/export/gateway_state.pb.h"
#include "io/state_file.h"

namespace steadydisk {

// The result is empty if the file is absent or corrupt. Fails if it is foreign or too new.
Result<proto::GatewayState> load_gateway_state(StateFile& state_file, const std::string& name,
                                               VersionState& versions);

// Paces the saves of the state file, and finds the last revision of the assignments that needs no
// further save.
class GatewayStateFile {
 public:
  struct Handlers {
    std::function<proto::GatewayState()> make_state;  // Without the assignments.
    Callback<> on_change;  // Must only schedule a call of advance_saves().
  };

  GatewayStateFile(EventLoop& loop, StateFile& file, ExportTable& exports, Handlers handlers);

  void mark_changed();
  // `on_done` runs after the next save to begin, with or without success.
  void request_save(Callback<> on_done);
  // Only the placements of groups have changed.
  void mark_placements_changed();
  void advance_saves();
  // Only `last_save_count` more saves start before resume_saves().
  void suspend_saves(int last_save_count);
  void resume_saves();
  bool has_finished_last_save() const { return remaining_save_count_ == 0 && !is_saving_; }

  // Revisions belong to one connection to a manager.
  void reset_revisions() { received_revision_ = saving_revision_ = applied_revision_ = 0; }
  void set_received_revision(uint64_t revision) { received_revision_ = revision; }
  uint64_t get_received_revision() const { return received_revision_; }
  // Its save has ended, with or without success.
  uint64_t get_applied_revision() const { return applied_revision_; }
  bool is_saving() const { return is_saving_; }
  const std::optional<Error>& get_save_error() const { return save_error_; }

 private:
  void save_state();
  void handle_save(const Result<>& result, ExportTable::Grants grants);

  StateFile& file_;
  ExportTable& exports_;
  Handlers handlers_;
  bool is_changed_ = false;
  bool is_saving_ = false;
  std::optional<int> remaining_save_count_;
  std::optional<Error> save_error_;
  int64_t size_bytes_ = 0;
  uint64_t received_revision_ = 0;
  uint64_t saving_revision_ = 0;
  uint64_t applied_revision_ = 0;
  std::vector<Callback<>> save_waiters_;  // For the next save.
  Timer save_timer_;
  Timer placement_save_timer_;
  Lifetime lifetime_;
};

}  // namespace steadydisk
