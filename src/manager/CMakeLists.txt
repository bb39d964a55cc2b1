add_component(manager DEPENDS steadydisk_access steadydisk_catalog steadydisk_client steadydisk_restore
                      TEST_DEPENDS steadydisk_simio)
