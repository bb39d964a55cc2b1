#pragma once

#include "base/result.h"
#include "control/admin.pb.h"

namespace steadydisk {

// Warns on standard error of each export in `reply` whose plain name its gateway refuses.
void print_plain_name_warnings(const proto::AdminReply& reply);

// Prints a <disk> element with the plain path, or else with the socket of the token.
Result<> print_libvirt_xml(const proto::VolumeInfo& volume, bool is_json);

}  // namespace steadydisk
