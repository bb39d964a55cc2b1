pkg_check_modules(grpc REQUIRED IMPORTED_TARGET grpc++)
add_component(etcd DEPENDS steadydisk_catalog steadydisk_tls PkgConfig::grpc)
add_protobuf_sources(etcd etcd_api.proto)
