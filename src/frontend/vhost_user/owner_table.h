#pragma once

#include <absl/functional/function_ref.h>

#include <filesystem>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <set>
#include <string>

#include "base/client_address.h"
#include "uring/uring_event_loop.h"
#include "uring/worker_pool.h"

namespace steadydisk::vhost_user {

bool is_same_process(const ClientAddress& first, const ClientAddress& second);

// An attachment serves only its owner: the last process that has created a device for it. So a
// migration's paused source cannot repeat a write over its destination's. Each owner is in a file
// before it is served, and so outlives the gateway's process.
class OwnerTable {
 public:
  // Blocks to read the files.
  OwnerTable(UringEventLoop& loop, std::filesystem::path directory);

  // `export_name` has a token. The owner does not change while the result exists. After null,
  // repeat the call.
  Result<std::shared_ptr<void>> claim_attachment(const std::string& export_name,
                                                 const ClientAddress& process, bool is_new_device);
  // Includes those whose connection has ended. It visits every attachment.
  size_t count_attachments(const ClientAddress& process) const;
  void remove_attachment(const std::string& export_name);
  // True if the owner's previous connection is known to have followed a complete handshake. Only
  // one connection gets that answer, also across restarts, because its own handshake can fail.
  bool take_handshake_evidence(const std::string& export_name);
  // The owner's connection follows a complete handshake. Call release_handshake_evidence() when it
  // ends, unless the process does too.
  void record_handshake_evidence(const std::string& export_name);
  void release_handshake_evidence(const std::string& export_name);
  // No owner changes while it is suspended, so that both processes of a reload have the same.
  void set_suspended(bool is_suspended) { is_suspended_ = is_suspended; }
  bool is_saving() const;

 private:
  struct Entry {
    std::optional<ClientAddress> owner;
    std::weak_ptr<void> claim;
    bool is_saving = false;
    Result<> save_result;
  };

  void save_owner(const std::string& file_name, const ClientAddress& process);
  void remove_file(const std::string& file_name);
  void update_handshake_file(const std::string& file_name,
                             absl::FunctionRef<void(int&)> change_count);

  UringEventLoop& loop_;
  std::filesystem::path directory_;
  std::map<std::string, Entry> entries_;        // By file name.
  std::set<std::string> handshake_file_names_;  // Of the evidence that is in no file.
  std::mutex mutex_;
  // By file name: the open connections with recorded evidence. Guarded by `mutex_`.
  std::map<std::string, int> recorded_counts_;
  bool is_suspended_ = false;
  Lifetime lifetime_;
  WorkerPool worker_{"vhost-owners", 1};
};

}  // namespace steadydisk::vhost_user
