add_component(health DEPENDS steadydisk_group)
