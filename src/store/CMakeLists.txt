add_component(store DEPENDS steadydisk_group steadydisk_io steadydisk_sched
              TEST_DEPENDS steadydisk_simio)
