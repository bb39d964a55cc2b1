#include "manager/server/request_auditor.h"

#include "access/manager_policy.h"
#include "access/request_descriptor.h"

namespace steadydisk {

bool RequestAuditor::needs_record(const proto::ToManager& message) const {
  return log_ != nullptr && message.has_admin_request() &&
         !describe_request(message.admin_request()).is_read_only();
}

void RequestAuditor::record_request(const PeerIdentity* peer, const proto::ToManager& message,
                                    Callback<Result<>> on_done) {
  AuditRecord record{.peer = peer != nullptr ? std::optional(*peer) : std::nullopt,
                     .action = get_request_name(message)};
  record.request.set_request_id(message.admin_request().request_id());
  outcomes_[record.request.request_id()] = record;
  record.request = message.admin_request();
  // The log outlives the volume, whose wrapped key must not.
  if (record.request.has_unwrap_key()) {
    record.request.mutable_unwrap_key()->mutable_key()->clear_ciphertext();
  } else if (record.request.create_volumes().has_adopted_key()) {
    record.request.mutable_create_volumes()->mutable_adopted_key()->clear_ciphertext();
  }
  log_->append_record(std::move(record), std::move(on_done));
}

void RequestAuditor::record_reply(const proto::AdminReply& reply) {
  if (auto entry = outcomes_.extract(reply.request_id())) {
    AuditRecord& record = entry.mapped();
    record.event =
        reply.has_failure() ? AuditRecord::Event::kFailed : AuditRecord::Event::kSucceeded;
    record.error = reply.failure().message();
    log_->append_record(std::move(record), [](const Result<>&) {});
  }
}

void RequestAuditor::record_denial(const PeerIdentity& peer, const proto::ToManager& message,
                                   const Error& error) {
  if (log_ != nullptr) {
    // Without the parameters, so that a peer with no permission cannot fill the log quickly.
    log_->append_record({AuditRecord::Event::kDenied,
                         peer,
                         get_request_name(message),
                         {},
                         error.message.substr(0, 512)},
                        [](const Result<>&) {});
  }
}

}  // namespace steadydisk
