#pragma once

#include <tl/expected.hpp>

#include "group/group_state.h"
#include "wire/client_messages.h"

namespace steadydisk {

bool is_valid_change_request(const ReadRequest& request);

// Translates the epochs of a change query into log indexes. `as_of_index` is that of the request's
// snapshot, or the applied index. Fails if this member's answer could differ from a complete one's.
// `base_end` is the member's get_base_end().
tl::expected<ChangeQuery, Rejection::Reason> make_change_query(const ReadRequest& request,
                                                               LogIndex as_of_index,
                                                               const GroupState& state,
                                                               const IntervalSet& gaps,
                                                               BlockNumber base_end);

}  // namespace steadydisk
