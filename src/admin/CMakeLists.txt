add_component(admin DEPENDS steadydisk_access steadydisk_tls absl::status
                    TEST_DEPENDS steadydisk_simio)
