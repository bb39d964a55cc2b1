add_component(gateway_group DEPENDS steadydisk_access steadydisk_encryption
              steadydisk_gateway_dispatch
              steadydisk_gateway_metrics steadydisk_volume TEST_DEPENDS steadydisk_simio)
