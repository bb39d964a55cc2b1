add_component(threaded_cluster DEPENDS steadydisk_io
              TEST_DEPENDS steadydisk_admin steadydisk_gateway steadydisk_manager steadydisk_node
                           steadydisk_sched steadydisk_tls)
