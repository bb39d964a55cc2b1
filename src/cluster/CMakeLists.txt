find_package(nlohmann_json REQUIRED)
add_component(cluster DEPENDS steadydisk_admin steadydisk_catalog steadydisk_config steadydisk_tls
                              steadydisk_key_provider
                              absl::cleanup nlohmann_json::nlohmann_json steadydisk_nbd)
