add_component(bench_store DEPENDS steadydisk_bench_load steadydisk_config steadydisk_store
                                  steadydisk_uring)

add_executable(steadydisk_store_benchmark main.cc)
target_link_libraries(steadydisk_store_benchmark PRIVATE steadydisk_bench_store)

if(BUILD_TESTING)
  add_test(NAME store_benchmark_traffic
           COMMAND steadydisk_store_benchmark traffic --capacity 64MiB --overwrites 1 --seconds 0.2)
  add_test(NAME store_benchmark_metadata
           COMMAND steadydisk_store_benchmark metadata --capacity 8GiB --seconds 0.2)
endif()
