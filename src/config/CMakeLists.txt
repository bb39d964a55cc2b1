find_package(tomlplusplus REQUIRED)
add_component(config DEPENDS steadydisk_posix absl::int128 absl::time tomlplusplus::tomlplusplus)
