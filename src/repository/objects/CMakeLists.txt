find_package(CURL REQUIRED)
find_package(OpenSSL 3 REQUIRED)
find_package(pugixml REQUIRED)
add_component(repository_objects DEPENDS steadydisk_posix absl::time CURL::libcurl OpenSSL::Crypto
                                         pugixml::pugixml)
