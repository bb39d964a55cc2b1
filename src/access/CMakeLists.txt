find_package(OpenSSL 3 REQUIRED)
add_component(access DEPENDS steadydisk_discovery OpenSSL::Crypto)
