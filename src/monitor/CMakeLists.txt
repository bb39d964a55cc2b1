find_package(prometheus-cpp REQUIRED)
add_component(monitor DEPENDS steadydisk_admin prometheus-cpp::core)
