add_component(gateway DEPENDS steadydisk_access steadydisk_client steadydisk_sched steadydisk_volume
              TEST_DEPENDS steadydisk_simio)
add_protobuf_sources(gateway gateway_state.proto)
