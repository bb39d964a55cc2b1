add_component(uring DEPENDS steadydisk_io uring)
