#pragma once

#include "access/request_descriptor.h"
#include "manager/state/cluster_state.h"

// Makes a request act only on what it was issued against, however long the network delays it. The
// client reads the catalog's clock before it sends the request. Each object records when it was
// created, and when a request was last accepted for it. An API client reads the clock as the
// `revision` of a response, and sends it as `expected_revision`.
namespace steadydisk {

// Below AdminTimeouts::leader_timeout, for which a client waits after it has received the clock.
inline constexpr Duration kMaxRequestDelay = 4s;

proto::CatalogClock read_catalog_clock(const ClusterState& state, Instant now);

// Fails if the request's client may have timed out. A client that is still waiting sends it again.
Result<> check_request_delay(const proto::AdminRequest& request, Instant now);
// Fails if the request's name now belongs to another object than `subject_id`.
Result<> check_subject_id(ClusterState& state, const proto::AdminRequest& request,
                          const RequestDescriptor& descriptor);
// Fails if another request has created or changed one of the subjects since `issue_clock`.
// Requests for the same attachment, or the same tenant's quotas, do not conflict. Also fails for
// an API call that changes an existing object without a valid expected_revision.
Result<> check_request_order(ClusterState& state, const proto::AdminRequest& request,
                             const RequestDescriptor& descriptor);
// True if another request has undone the one with `request_id` on the same object, after its
// `reply` and before the expected_revision of `request`.
bool has_seen_undoing_change(ClusterState& state, const proto::AdminRequest& request,
                             uint64_t request_id, const proto::AdminReply& reply);
// True if an earlier attempt of the request may have preceded the allocation of `id`, and the
// ledger has no record of that attempt.
bool is_resent_across(const proto::AdminRequest& request, uint64_t id);
// Call once the request is accepted. If it names many volumes, their stamps become durable with
// their next changes. It returns those volumes, for save_deferred_volumes() before the reply.
std::vector<VolumeId> stamp_subjects(ClusterState& state, const proto::AdminRequest& request,
                                     const RequestDescriptor& descriptor);

// The same for a subject that is not in the ClusterState.
Result<> check_stamp(const proto::AdminRequest& request, const proto::RequestStamp& stamp,
                     std::string_view kind, std::string_view name);
// Tasks start long after their request's admission, so each checks its subject's stamp again before
// its change. This is the part of the request that they need for check_stamp().
proto::AdminRequest copy_order_fields(const proto::AdminRequest& request);
// `event` is the past participle of what the other request has done.
Result<> refuse_outdated_request(std::string_view kind, std::string_view name,
                                 std::string_view event);
proto::RequestStamp make_stamp(ClusterState& state, const proto::AdminRequest& request,
                               proto::RequestStamp previous = {});

}  // namespace steadydisk
