add_component(control DEPENDS steadydisk_wire)
add_protobuf_sources(control admin.proto control.proto)
