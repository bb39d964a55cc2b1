add_component(gateway DEPENDS steadydisk_client steadydisk_control steadydisk_volume
              TEST_DEPENDS steadydisk_simio)
add_protobuf_sources(gateway gateway_state.proto)
