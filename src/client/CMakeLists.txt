add_component(client DEPENDS steadydisk_discovery steadydisk_health steadydisk_wire
              TEST_DEPENDS steadydisk_simio)
