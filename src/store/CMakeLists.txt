add_subdirectory(versions)
add_subdirectory(persistence)
add_subdirectory(paging)
add_component(store DEPENDS steadydisk_store_paging TEST_DEPENDS steadydisk_simio
              TEST_SHARD_COUNT 6)
