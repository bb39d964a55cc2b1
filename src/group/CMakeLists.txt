add_component(group DEPENDS steadydisk_base)
