#include "config/address.h"

#include "base/host_and_port.h"

namespace steadydisk {

Result<> check_addresses(const std::vector<std::string>& addresses) {
  for (const std::string& address : addresses) {
    if (!parse_host_and_port(address) && !address.starts_with("unix:")) {
      return make_error(ErrorCode::kInvalidArgument,
                        "invalid address \"{}\": expected HOST:PORT or unix:PATH", address);
    }
  }
  return {};
}

}  // namespace steadydisk
