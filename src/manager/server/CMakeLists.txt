add_component(manager_server DEPENDS steadydisk_access steadydisk_key_provider
                                     steadydisk_manager_state)
