add_component(gateway_metrics DEPENDS steadydisk_client steadydisk_control TEST_DEPENDS
              steadydisk_simio)
