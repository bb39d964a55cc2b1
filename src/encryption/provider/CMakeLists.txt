find_package(CURL REQUIRED)
find_package(nlohmann_json REQUIRED)
add_component(key_provider DEPENDS steadydisk_control steadydisk_encryption absl::strings
                                   CURL::libcurl nlohmann_json::nlohmann_json)
