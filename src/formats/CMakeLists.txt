# Only tests: they pin the bytes of every released message and stored record.
add_component(formats TEST_DEPENDS steadydisk_backup steadydisk_catalog steadydisk_gateway_export
                                   steadydisk_api steadydisk_node)
if(BUILD_TESTING)
  target_compile_definitions(formats_test PRIVATE
                             GOLDEN_DIRECTORY="${PROJECT_SOURCE_DIR}/tests/formats")
endif()
