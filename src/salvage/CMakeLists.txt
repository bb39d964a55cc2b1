add_component(salvage DEPENDS steadydisk_client steadydisk_control steadydisk_encryption
                              steadydisk_uring)
