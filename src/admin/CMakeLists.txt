add_component(admin DEPENDS steadydisk_control steadydisk_tls absl::status
                    TEST_DEPENDS steadydisk_simio)
