add_component(reload DEPENDS steadydisk_uring steadydisk_volume)
add_protobuf_sources(reload reload.proto)
