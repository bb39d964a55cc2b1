pkg_check_modules(grpc REQUIRED IMPORTED_TARGET grpc++)
add_component(csi DEPENDS steadydisk_admin steadydisk_cluster PkgConfig::grpc)
add_protobuf_sources(csi csi.proto plugin_registration.proto)
add_grpc_sources(csi csi.proto plugin_registration.proto)
