pkg_check_modules(grpc REQUIRED IMPORTED_TARGET grpc++)
find_program(GRPC_PLUGIN grpc_cpp_plugin REQUIRED)
add_component(api DEPENDS steadydisk_admin steadydisk_tls PkgConfig::grpc)
add_protobuf_sources(api steadydisk_v1.proto)

set(stem ${PROJECT_BINARY_DIR}/generated/api/steadydisk_v1.grpc.pb)
add_custom_command(
  OUTPUT ${stem}.cc ${stem}.h
  COMMAND protobuf::protoc -I ${PROJECT_SOURCE_DIR}/src --plugin=protoc-gen-grpc=${GRPC_PLUGIN}
          --grpc_out ${PROJECT_BINARY_DIR}/generated api/steadydisk_v1.proto
  DEPENDS steadydisk_v1.proto)
target_sources(steadydisk_api PRIVATE ${stem}.cc ${stem}.h)
target_sources(api_generated_sources PRIVATE ${stem}.h)
