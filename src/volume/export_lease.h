#pragma once

#include <string>

#include "base/callback.h"
#include "base/export_token.h"
#include "base/result.h"

namespace steadydisk {

// One connection's use of one attachment or snapshot. While it exists, ending the export needs
// --force. It never refers to a later export of the same name.
class ExportLease {
 public:
  virtual ~ExportLease() = default;

  virtual ExportToken get_token() const = 0;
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
  // The admitted client will not reconnect. Without this call, destroying the handle makes the
  // gateway refuse its plain names for later exports.
  virtual void record_clean_end() = 0;
};

}  // namespace steadydisk
