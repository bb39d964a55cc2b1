add_subdirectory(member)
add_subdirectory(consensus)
add_subdirectory(recovery)
add_subdirectory(spare)
add_subdirectory(transfer)
add_component(replication DEPENDS steadydisk_replication_consensus steadydisk_replication_recovery
                                  steadydisk_replication_transfer
                          TEST_DEPENDS steadydisk_simio)

if(BUILD_TESTING)
  add_test(NAME replication_unfinalized COMMAND replication_test)
  set_tests_properties(replication_unfinalized PROPERTIES ENVIRONMENT STEADYDISK_TEST_UNFINALIZED=1)
endif()
