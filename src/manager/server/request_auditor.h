#pragma once

#include <map>

#include "access/audit_log.h"
#include "control/control.pb.h"

namespace steadydisk {

// Writes each administrative change, its outcome and each denial to the audit log.
class RequestAuditor {
 public:
  // A null `log` records nothing. `peer` is null for a connection without TLS.
  explicit RequestAuditor(AuditLog* log) : log_(log) {}

  bool needs_record(const proto::ToManager& message) const;
  // The request must not run before `on_done` has reported success.
  void record_request(const PeerIdentity* peer, const proto::ToManager& message,
                      Callback<Result<>> on_done);
  // Does nothing unless the request was recorded.
  void record_reply(const proto::AdminReply& reply);
  void record_denial(const PeerIdentity& peer, const proto::ToManager& message, const Error& error);
  // Drops the requests that will get no reply.
  void discard_request(uint64_t request_id) { outcomes_.erase(request_id); }
  void discard_requests() { outcomes_.clear(); }

 private:
  AuditLog* log_;
  std::map<uint64_t, AuditRecord> outcomes_;  // By request_id. Each awaits its reply.
};

}  // namespace steadydisk
