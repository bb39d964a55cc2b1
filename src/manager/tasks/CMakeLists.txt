add_component(manager_tasks DEPENDS steadydisk_manager_jobs steadydisk_manager_placement
                                    steadydisk_manager_registry)
