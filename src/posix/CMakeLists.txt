add_component(posix DEPENDS steadydisk_base)
