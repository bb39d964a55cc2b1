#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <vector>

#include "base/callback.h"
#include "base/client_address.h"
#include "base/export_token.h"
#include "base/result.h"

namespace steadydisk {

// A connection's use of its export, or of a snapshot that it holds as a base.
struct ExportUse {
  std::string plain_name;
  ExportToken token = 0;
  bool has_plain_name = false;  // The client has omitted the token.
  uint64_t volume_id = 0;
  uint64_t grant = 0;           // Zero for a snapshot.
  uint64_t snapshot_epoch = 0;  // Zero for an attachment.
};

// One connection's use of one attachment or snapshot. While it exists, ending the export needs
// --force. It never refers to a later export of the same name.
class ExportLease {
 public:
  virtual ~ExportLease() = default;

  virtual ExportToken get_token() const = 0;
  // The export's own is the first.
  virtual std::vector<ExportUse> list_uses() const { return {}; }
  // True once every request fails: the export was detached, fenced or deleted.
  virtual bool has_ended() const = 0;
  // `on_end` runs once after has_ended() has become true, never inside this call, and may destroy
  // the handle. It replaces the previous subscription.
  virtual void subscribe_to_end(Callback<> on_end) = 0;
  // True while the export is the source of a migration.
  virtual bool is_migrating() const { return false; }
  // Raises an alarm, because the front end withholds the client's requests. Empty ends it.
  virtual void set_stall_cause(const std::string& /*cause*/) {}

  // Call once, after ChangeSource::hold_base(), for a client that would open the same names again
  // if it lost its connection. Fails with kFailedPrecondition if one is a plain name that a client
  // of an earlier export may use, and the handle must then be destroyed.
  virtual Result<> admit_client() = 0;
  // Replaces admit_client() for a client that is known to have used these very exports.
  virtual void readmit_client() {}
  // Call before readmit_client(), with the tokens that the client's previous lease has used. A base
  // with another token is a later snapshot of the same name, and counts as deleted.
  virtual void retain_bases(const std::vector<ExportToken>& /*tokens*/) {}
  // The tokens of retain_bases() that are no longer exported, if the client may lack them.
  virtual std::vector<ExportToken> list_ended_base_tokens() const { return {}; }
  // Call once for an admitted client. After a restart of the gateway, its exports then stay in use
  // until that process has reconnected or exited.
  virtual void record_client_process(const ClientAddress& /*client*/) {}
  // A reload ends this connection or takes it away. The client stays a user, as after a restart.
  virtual void await_reconnection() {}
  // The admitted client will not reconnect. Without this call, destroying the handle makes the
  // gateway refuse its plain names for later exports.
  virtual void record_clean_end() = 0;
  // The result replaces record_clean_end(), and may outlive the handle but not the directory. Later
  // exports refuse the plain names until it has been called and destroyed.
  virtual Callback<> defer_clean_end() { return nullptr; }

  // For a client that was admitted by the export's plain name. Reports a stamp, which is nonzero
  // while no other client may use that name: at once, and then within each change, until the result
  // is destroyed. `previous_stamp` is zero, or the last that an earlier process has reported.
  virtual std::shared_ptr<void> subscribe_to_sole_use(uint64_t /*previous_stamp*/,
                                                      Callback<uint64_t> /*on_change*/) {
    return nullptr;
  }
};

}  // namespace steadydisk
