#pragma once

#include <string>

#include "control/admin.pb.h"

namespace steadydisk {

// Does nothing if `location` is empty.
inline void add_duplicate_process(const char* role, const std::string& name,
                                  const std::string& location, proto::ClusterStatus& status) {
  if (!location.empty()) {
    proto::DuplicateProcess& duplicate = *status.add_duplicate_processes();
    duplicate.set_role(role);
    duplicate.set_name(name);
    duplicate.set_location(location);
  }
}

}  // namespace steadydisk
