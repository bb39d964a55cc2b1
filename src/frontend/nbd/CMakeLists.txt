add_component(nbd DEPENDS steadydisk_access steadydisk_volume
              TEST_DEPENDS steadydisk_simio steadydisk_uring)
add_subdirectory(ledger)
