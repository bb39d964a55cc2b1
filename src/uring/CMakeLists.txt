add_component(uring DEPENDS steadydisk_io steadydisk_posix uring)
