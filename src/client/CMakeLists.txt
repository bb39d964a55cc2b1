add_component(client DEPENDS steadydisk_wire)
