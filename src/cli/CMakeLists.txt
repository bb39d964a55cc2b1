find_package(CLI11 REQUIRED)
add_component(cli DEPENDS steadydisk_backup steadydisk_cluster steadydisk_daemon steadydisk_deploy
                          steadydisk_salvage CLI11::CLI11)

add_executable(steadydisk main.cc)
target_link_libraries(steadydisk PRIVATE steadydisk_cli)
# `steadydisk bench` runs it.
add_dependencies(steadydisk steadydisk-bench)
