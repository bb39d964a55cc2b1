find_package(nlohmann_json REQUIRED)
add_component(daemon DEPENDS steadydisk_config steadydisk_etcd steadydisk_gateway steadydisk_manager
                             steadydisk_nbd steadydisk_worker steadydisk_csi
                             steadydisk_node steadydisk_sched steadydisk_tls steadydisk_vhost_user
                             steadydisk_api steadydisk_monitor absl::synchronization
                             nlohmann_json::nlohmann_json
                     TEST_DEPENDS steadydisk_simio)
if(USE_TCMALLOC)
  set_source_files_properties(huge_page_heap.cc PROPERTIES COMPILE_DEFINITIONS USE_TCMALLOC)
  target_link_libraries(steadydisk_daemon PUBLIC tcmalloc_minimal)
endif()
