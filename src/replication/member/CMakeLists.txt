add_component(replication_member DEPENDS steadydisk_store steadydisk_wire TEST_DEPENDS
              steadydisk_simio)
