#pragma once

#include "manager/state/cluster_state.h"

// Makes a request act only on what it was issued against, however long the network delays it. The
// client reads the catalog's clock before it sends the request. Each object records when it was
// created, and when a request was last accepted for it.
namespace steadydisk {

// Below AdminTimeouts::leader_timeout, for which a client waits after it has received the clock.
inline constexpr Duration kMaxRequestDelay = 4s;

proto::CatalogClock read_catalog_clock(const ClusterState& state, Instant now);

// Fails if the request's client may have timed out. A client that is still waiting sends it again.
Result<> check_request_delay(const proto::AdminRequest& request, Instant now);
// The API daemon reads the clock only when a call arrives, so `issue_clock` does not reveal an
// earlier delay. Fails for a destructive call that has neither a retry_key nor a subject_id.
Result<> check_api_call_is_bound(const proto::AdminRequest& request);
// Identifies the attachment, with its gateways. Zero while the volume is detached.
uint64_t compute_attachment_id(const proto::VolumeRecord& volume);
// Fails if the request's name now belongs to another object than `subject_id`.
Result<> check_subject_id(ClusterState& state, const proto::AdminRequest& request);
// Fails if another request has created or changed one of the subjects since `issue_clock`.
// Requests for the same attachment, or the same tenant's quotas, do not conflict.
Result<> check_request_order(ClusterState& state, const proto::AdminRequest& request);
// True if an earlier attempt of the request may have preceded the allocation of `id`, and the
// ledger has no record of that attempt.
bool is_resent_across(const proto::AdminRequest& request, uint64_t id);
// Call once the request is accepted. A volume's stamp becomes durable with its next change.
void stamp_subjects(ClusterState& state, const proto::AdminRequest& request);

// The same for a subject that is not in the ClusterState.
Result<> check_stamp(const proto::AdminRequest& request, const proto::RequestStamp& stamp,
                     std::string_view kind, std::string_view name);
// `event` is the past participle of what the other request has done.
Result<> refuse_outdated_request(std::string_view kind, std::string_view name,
                                 std::string_view event);
proto::RequestStamp make_stamp(ClusterState& state, const proto::AdminRequest& request,
                               proto::RequestStamp previous = {});

}  // namespace steadydisk
