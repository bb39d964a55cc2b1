pkg_check_modules(grpc REQUIRED IMPORTED_TARGET grpc++)
add_component(api DEPENDS steadydisk_admin steadydisk_tls PkgConfig::grpc)
add_protobuf_sources(api steadydisk_v1.proto)
add_grpc_sources(api steadydisk_v1.proto)
