add_component(sim_cluster DEPENDS steadydisk_admin steadydisk_gateway steadydisk_manager
              steadydisk_node steadydisk_sim_history)
