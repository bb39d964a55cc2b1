#pragma once

#include <string_view>

#include "base/result.h"
#include "io/network_profile.h"

namespace steadydisk {

// Parses any subset of "delay=2ms,loss=2%,mtu=1500,rate=100Mbit". Errors name `setting_name`.
Result<NetworkProfile> parse_network_profile(std::string_view setting_name,
                                             const std::string& text);

}  // namespace steadydisk
