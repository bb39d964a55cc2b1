#include "config/address.h"

#include <absl/strings/numbers.h>

namespace steadydisk {

Result<> check_addresses(const std::vector<std::string>& addresses) {
  for (const std::string& address : addresses) {
    const size_t colon = address.rfind(':');
    uint32_t port = 0;
    const bool is_host_and_port =
        colon != std::string::npos && colon > 0 && address.find('/') == std::string::npos &&
        absl::SimpleAtoi(address.substr(colon + 1), &port) && port < 65536;
    if (!is_host_and_port && !address.starts_with("unix:")) {
      return make_error(ErrorCode::kInvalidArgument,
                        "invalid address \"{}\": expected HOST:PORT or unix:PATH", address);
    }
  }
  return {};
}

}  // namespace steadydisk
