find_package(OpenSSL 3 REQUIRED)
add_component(tls DEPENDS steadydisk_config steadydisk_uring OpenSSL::SSL)
