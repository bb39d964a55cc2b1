#include "manager/jobs/worker_access.h"

#include <algorithm>

#include "access/tickets.h"
#include "control/volume_access.pb.h"

namespace steadydisk {
namespace {

bool is_subject_permitted(const proto::Job& job, const RequestSubject& subject, bool is_read) {
  if (subject.scope == RequestSubject::Scope::kConsistencyGroup) {
    return subject.access == RequestSubject::Access::kName &&
           subject.name == (job.has_standby() ? job.standby().standby().consistency_group()
                                              : job.restore().consistency_group());
  }
  return subject.scope == RequestSubject::Scope::kVolume &&
         std::ranges::any_of(job.volumes(), [&](const proto::JobVolume& volume) {
           return volume.name() == subject.name && (is_read || volume.lineage_volume_id() == 0);
         });
}

}  // namespace

Result<> authorize_job_request(const JobContext& context, const PeerIdentity* peer,
                               const proto::AdminRequest& request) {
  const JobEntry* entry = context.queue.find_attempt(request.job_attempt_id());
  if (entry == nullptr || (peer != nullptr && peer->name != entry->record.worker())) {
    return make_error(ErrorCode::kFenced, "this worker has no running attempt with id={}",
                      request.job_attempt_id());
  }
  for (const RequestSubject& subject : describe_request(request).subjects) {
    if (!is_subject_permitted(entry->record.job(), subject, request.has_access_snapshots())) {
      return make_error(ErrorCode::kPermissionDenied,
                        "permission denied: the job of attempt_id={} does not permit this use of "
                        "'{}'",
                        request.job_attempt_id(), subject.name);
    }
  }
  return {};
}

void add_worker_tickets(const LeaderContext& context, const PeerIdentity& worker,
                        proto::AdminReply& reply) {
  proto::VolumeAccess access;
  if (!access.ParseFromString(reply.volume_access()) || !access.has_assignment()) {
    return;
  }
  proto::VolumeAssignment& assignment = *access.mutable_assignment();
  AccessTicket permission = make_permission(assignment, /*is_origin=*/false);
  for (const proto::GroupPlacement& group : assignment.groups()) {
    permission.group_id = group.group_id();
    assignment.add_access_tickets(sign_ticket(context.options.ticket_keys, access.cluster_id(),
                                              get_ticket_holder(worker), permission));
  }
  reply.set_volume_access(access.SerializeAsString());
}

}  // namespace steadydisk
