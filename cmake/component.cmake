add_custom_target(fuzzers)
add_custom_target(generated_sources)

# Defines the library steadydisk_<name> from the sources in the current directory except main.cc,
# the test program <name>_test from its *_test.cc files, and <name>_X_fuzz from each X_fuzz.cc.
# TEST_SHARD_COUNT splits the test program into that many parallel runs.
function(add_component name)
  cmake_parse_arguments(PARSE_ARGV 1 component "" "TEST_SHARD_COUNT" "DEPENDS;TEST_DEPENDS")
  file(GLOB sources CONFIGURE_DEPENDS *.cc *.h)
  file(GLOB test_sources CONFIGURE_DEPENDS *_test.cc)
  list(FILTER sources EXCLUDE REGEX "(_test|_fuzz|/main)\\.cc$")

  add_library(steadydisk_${name} STATIC ${sources})
  set_target_properties(steadydisk_${name} PROPERTIES LINKER_LANGUAGE CXX)
  target_include_directories(steadydisk_${name} PUBLIC ${PROJECT_SOURCE_DIR}/src)
  target_link_libraries(steadydisk_${name} PUBLIC ${component_DEPENDS})
  use_precompiled_header(steadydisk_${name})

  if(BUILD_TESTING AND test_sources)
    add_executable(${name}_test ${test_sources})
    target_link_libraries(${name}_test PRIVATE steadydisk_${name} ${component_TEST_DEPENDS}
                                               GTest::gmock GTest::gtest_main)
    target_link_options(${name}_test PRIVATE -Wl,--compress-debug-sections=zlib)
    use_precompiled_header(${name}_test)
    if(component_TEST_SHARD_COUNT)
      math(EXPR last_index "${component_TEST_SHARD_COUNT} - 1")
      foreach(index RANGE ${last_index})
        add_test(NAME ${name}_${index} COMMAND ${name}_test)
        set_tests_properties(${name}_${index} PROPERTIES ENVIRONMENT
          "GTEST_TOTAL_SHARDS=${component_TEST_SHARD_COUNT};GTEST_SHARD_INDEX=${index}")
      endforeach()
    else()
      add_test(NAME ${name} COMMAND ${name}_test)
    endif()
  endif()

  # Without BUILD_FUZZERS a fuzz target is only compiled, so that it stays correct and is linted.
  file(GLOB fuzz_sources CONFIGURE_DEPENDS *_fuzz.cc)
  foreach(fuzz_source ${fuzz_sources})
    get_filename_component(stem ${fuzz_source} NAME_WE)
    if(BUILD_FUZZERS)
      add_executable(${name}_${stem} ${fuzz_source})
      target_link_options(${name}_${stem} PRIVATE -fsanitize=fuzzer)
      add_dependencies(fuzzers ${name}_${stem})
    else()
      add_library(${name}_${stem} OBJECT ${fuzz_source})
    endif()
    target_link_libraries(${name}_${stem} PRIVATE steadydisk_${name} ${component_TEST_DEPENDS})
  endforeach()
endfunction()

# Adds the gRPC services of .proto files that add_protobuf_sources() has compiled.
function(add_grpc_sources name)
  find_program(GRPC_PLUGIN grpc_cpp_plugin REQUIRED)
  set(output_root ${PROJECT_BINARY_DIR}/generated)
  foreach(proto_file ${ARGN})
    file(RELATIVE_PATH path ${PROJECT_SOURCE_DIR}/src ${CMAKE_CURRENT_SOURCE_DIR}/${proto_file})
    string(REGEX REPLACE "\\.proto$" ".grpc.pb" stem ${output_root}/${path})
    add_custom_command(
      OUTPUT ${stem}.cc ${stem}.h
      COMMAND protobuf::protoc -I ${PROJECT_SOURCE_DIR}/src --plugin=protoc-gen-grpc=${GRPC_PLUGIN}
              --grpc_out ${output_root} ${path}
      DEPENDS ${proto_file})
    target_sources(steadydisk_${name} PRIVATE ${stem}.cc ${stem}.h)
    target_sources(${name}_generated_sources PRIVATE ${stem}.h)
  endforeach()
endfunction()

# Compiles .proto files of the current directory into steadydisk_<name>. The generated header of
# src/a/b.proto is included as "a/b.pb.h".
function(add_protobuf_sources name)
  set(output_root ${PROJECT_BINARY_DIR}/generated)
  file(MAKE_DIRECTORY ${output_root})
  foreach(proto_file ${ARGN})
    file(RELATIVE_PATH path ${PROJECT_SOURCE_DIR}/src ${CMAKE_CURRENT_SOURCE_DIR}/${proto_file})
    string(REGEX REPLACE "\\.proto$" ".pb" stem ${output_root}/${path})
    add_custom_command(
      OUTPUT ${stem}.cc ${stem}.h
      COMMAND protobuf::protoc -I ${PROJECT_SOURCE_DIR}/src --cpp_out ${output_root} ${path}
      DEPENDS ${ARGN})
    target_sources(steadydisk_${name} PRIVATE ${stem}.cc ${stem}.h)
    list(APPEND headers ${stem}.h)
  endforeach()
  add_custom_target(${name}_generated_sources DEPENDS ${headers})
  add_dependencies(generated_sources ${name}_generated_sources)
  target_include_directories(steadydisk_${name} SYSTEM PUBLIC ${output_root})
  target_link_libraries(steadydisk_${name} PUBLIC protobuf::libprotobuf)
endfunction()
