add_component(io DEPENDS steadydisk_base)
