add_subdirectory(cost)
add_subdirectory(emulation)
add_subdirectory(load)
add_subdirectory(report)
add_subdirectory(harness)
add_subdirectory(store)
add_component(bench DEPENDS steadydisk_backup steadydisk_bench_emulation steadydisk_bench_harness
                            steadydisk_sched steadydisk_store)
