add_subdirectory(history)
add_subdirectory(cluster)
add_subdirectory(workload)
add_subdirectory(scenarios)
add_subdirectory(threaded)
add_component(sim DEPENDS steadydisk_sim_workload)

add_executable(steadydisk_simulator main.cc)
target_link_libraries(steadydisk_simulator PRIVATE steadydisk_sim)

if(BUILD_TESTING)
  set(seed_count 500)
  if(CMAKE_CXX_FLAGS_RELEASE MATCHES "-fsanitize")
    set(seed_count 40)
  endif()
  add_test(NAME simulator_seeds COMMAND steadydisk_simulator --seed-count ${seed_count})
  add_test(NAME simulator_encryption COMMAND steadydisk_simulator --feature encryption --seed-count 8)
  add_test(NAME simulator_catalog_restores
           COMMAND steadydisk_simulator --feature catalog_restores --seed-count ${seed_count})
  # Separate executions differ in addresses and in the iteration order of hash containers.
  add_test(NAME simulator_determinism
           COMMAND sh -c [[first=$("$0" --seed-count 20) && [ "$first" = "$("$0" --seed-count 20)" ]; ]]
                   $<TARGET_FILE:steadydisk_simulator>)
endif()
