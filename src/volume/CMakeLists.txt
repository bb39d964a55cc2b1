add_component(volume DEPENDS steadydisk_io)
