add_component(sim_scenarios DEPENDS steadydisk_sim_cluster TEST_DEPENDS steadydisk_backup
              steadydisk_sim_workload TEST_SHARD_COUNT 16)
