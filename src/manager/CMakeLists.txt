add_component(manager DEPENDS steadydisk_catalog steadydisk_client
              TEST_DEPENDS steadydisk_admin steadydisk_simio)
