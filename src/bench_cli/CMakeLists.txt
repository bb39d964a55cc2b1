add_component(bench_cli DEPENDS steadydisk_bench steadydisk_cli)

add_executable(steadydisk-bench main.cc)
target_link_libraries(steadydisk-bench PRIVATE steadydisk_bench_cli)
