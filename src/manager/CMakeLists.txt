add_component(manager DEPENDS steadydisk_access steadydisk_catalog steadydisk_client
                      TEST_DEPENDS steadydisk_simio)
