add_component(worker DEPENDS steadydisk_backup steadydisk_config steadydisk_repository
              TEST_DEPENDS steadydisk_simio)
