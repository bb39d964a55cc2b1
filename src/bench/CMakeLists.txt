add_subdirectory(load)
add_subdirectory(report)
add_subdirectory(harness)
add_component(bench DEPENDS steadydisk_bench_harness steadydisk_sched)
