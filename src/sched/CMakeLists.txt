add_component(sched DEPENDS steadydisk_io)
