#pragma once

#include "access/request_descriptor.h"
#include "manager/jobs/job_context.h"

// A worker has no permission of its own. It may access only the volumes of its running attempts.
namespace steadydisk {

// For a request with a job_attempt_id. `peer` is null without TLS. Fails with kFenced once the
// attempt has ended, which also stops its transfer at the next renewal.
Result<> authorize_job_request(const JobContext& context, const PeerIdentity* peer,
                               const proto::AdminRequest& request);

// Adds the tickets with which `worker` can use the VolumeAccess of `reply`, if that has one.
void add_worker_tickets(const LeaderContext& context, const PeerIdentity& worker,
                        proto::AdminReply& reply);

}  // namespace steadydisk
