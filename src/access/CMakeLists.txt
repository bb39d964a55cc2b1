find_package(OpenSSL 3 REQUIRED)
add_component(access DEPENDS steadydisk_control OpenSSL::Crypto)
