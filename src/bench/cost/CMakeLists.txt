# The minimal program calls intel-ipsec-mb.
if(NOT CMAKE_SYSTEM_PROCESSOR STREQUAL x86_64)
  return()
endif()

add_component(bench_cost DEPENDS steadydisk_access steadydisk_bench_harness steadydisk_client
                                 steadydisk_replication_member IPSec_MB)

add_executable(steadydisk_cost_benchmark main.cc)
target_link_libraries(steadydisk_cost_benchmark PRIVATE steadydisk_bench_cost)

if(BUILD_TESTING)
  add_test(NAME cost_benchmark COMMAND steadydisk_cost_benchmark $<TARGET_FILE:steadydisk> --peers 4
                                       --iops 200 --rounds 1)
endif()
