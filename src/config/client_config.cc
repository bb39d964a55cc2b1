#include "config/client_config.h"

#include "config/address.h"
#include "config/setting_table.h"

namespace steadydisk {

Result<ClientConfig> load_client_config(const std::filesystem::path& path) {
  ClientConfig config;
  SettingTable table;
  table.add_setting("managers", config.manager_addresses, "Addresses of the managers");
  table.add_setting("tls_directory", config.tls_directory, "An admin or read-only credential");
  if (Result<> result = table.load_file(path); !result) {
    return tl::unexpected(result.error());
  }
  if (config.manager_addresses.empty()) {
    return make_error(ErrorCode::kInvalidArgument, "{}: the key \"managers\" is missing",
                      path.string());
  }
  if (Result<> result = check_addresses(config.manager_addresses); !result) {
    return make_error(result.error().code, "{}: key \"managers\": {}", path.string(),
                      result.error().message);
  }
  return config;
}

}  // namespace steadydisk
