add_subdirectory(versions)
add_subdirectory(persistence)
add_component(store DEPENDS steadydisk_store_persistence TEST_DEPENDS steadydisk_simio
              TEST_SHARD_COUNT 6)
