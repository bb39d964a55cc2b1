#pragma once

#include "control/admin.pb.h"

namespace steadydisk {

// Warns on standard error of each export in `reply` whose plain name its gateway refuses.
void print_plain_name_warnings(const proto::AdminReply& reply);

}  // namespace steadydisk
