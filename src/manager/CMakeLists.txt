add_subdirectory(volume)
add_subdirectory(state)
add_subdirectory(placement)
add_subdirectory(server)
add_subdirectory(registry)
add_subdirectory(jobs)
add_subdirectory(repair)
add_subdirectory(tasks)
add_component(manager DEPENDS steadydisk_manager_repair steadydisk_manager_tasks steadydisk_restore
                      TEST_DEPENDS steadydisk_admin steadydisk_simio steadydisk_worker
              TEST_SHARD_COUNT 12)
