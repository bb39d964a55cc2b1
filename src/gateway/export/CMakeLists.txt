add_component(gateway_export DEPENDS steadydisk_discovery steadydisk_gateway_group
              steadydisk_reload)
add_protobuf_sources(gateway_export gateway_state.proto)
