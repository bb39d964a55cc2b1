find_package(OpenSSL 3 REQUIRED)
add_component(encryption DEPENDS steadydisk_group steadydisk_posix OpenSSL::Crypto)
add_subdirectory(provider)
