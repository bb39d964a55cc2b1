add_component(simio DEPENDS steadydisk_io)
