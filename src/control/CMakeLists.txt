add_component(control DEPENDS steadydisk_health steadydisk_wire TEST_DEPENDS steadydisk_simio)
add_protobuf_sources(control admin.proto backup.proto control.proto jobs.proto volume_access.proto)
