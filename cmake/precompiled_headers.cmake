# Four fifths of the compile time go to headers and their templates, so each layer shares one
# precompiled header. This needs Clang. See journal/build-time.md.

set(library_headers
    absl/container/btree_map.h absl/container/btree_set.h absl/container/flat_hash_map.h
    absl/container/flat_hash_set.h absl/container/inlined_vector.h absl/functional/function_ref.h
    algorithm deque filesystem gmock/gmock.h list map ranges set spdlog/spdlog.h
    base/check.h base/codec.h base/result.h io/runtime.h)

# Precompiles the remaining arguments for the targets that match `target_pattern` and no earlier one.
function(add_precompiled_header name target_pattern)
  set(source ${PROJECT_BINARY_DIR}/precompiled_${name}.cc)
  file(CONFIGURE OUTPUT ${source} CONTENT "")
  add_library(precompiled_${name} OBJECT ${source})
  set(headers ${library_headers} ${ARGN})
  list(TRANSFORM headers REPLACE ".+" "<\\0>")
  target_precompile_headers(precompiled_${name} PRIVATE ${headers})
  target_compile_definitions(precompiled_${name} PRIVATE GTEST_HAS_PTHREAD=1
                             $<TARGET_PROPERTY:steadydisk_base,INTERFACE_COMPILE_DEFINITIONS>)
  target_include_directories(precompiled_${name} PRIVATE ${PROJECT_SOURCE_DIR}/src)
  target_include_directories(precompiled_${name} SYSTEM PRIVATE ${PROJECT_BINARY_DIR}/generated)
  add_dependencies(precompiled_${name} generated_sources)
  set(precompiled_names ${precompiled_names} ${name} PARENT_SCOPE)
  set(precompiled_patterns ${precompiled_patterns} "^(steadydisk_)?(${target_pattern})" PARENT_SCOPE)
endfunction()

function(use_precompiled_header target)
  foreach(name pattern IN ZIP_LISTS precompiled_names precompiled_patterns)
    if(target MATCHES ${pattern})
      target_precompile_headers(${target} REUSE_FROM precompiled_${name})
      return()
    endif()
  endforeach()
endfunction()

if(USE_PRECOMPILED_HEADERS)
  # ccache needs a precompiled header that depends only on the contents of its inputs. Those include
  # comments, so the presets set CCACHE_COMMENTS.
  add_compile_options("SHELL:-Xclang -fno-pch-timestamp")
  add_precompiled_header(scenario_test sim_scenarios sim/scenarios/cluster_fixture.h)
  add_precompiled_header(sim "sim(_cluster|_workload|_test|$)" sim/cluster/cluster.h)
  add_precompiled_header(manager_test manager_test manager/manager_fixture.h)
  add_precompiled_header(manager_volume manager_volume catalog/catalog.pb.h)
  add_precompiled_header(manager_state "manager_(state|placement|server)"
                         manager/state/cluster_state.h)
  add_precompiled_header(manager manager manager/server/leader_context.h)
  add_precompiled_header(replication_test replication_test replication/group_fixture.h)
  add_precompiled_header(replication "replication|node" replication/member/member_context.h)
  add_precompiled_header(cli cli CLI/CLI.hpp nlohmann/json.hpp control/admin.pb.h)
  add_precompiled_header(bench bench nlohmann/json.hpp control/admin.pb.h)
  add_precompiled_header(
    control "access|admin|api|backup|catalog|control|daemon|discovery|gateway|monitor|restore|salvage"
    control/control.pb.h wire/channel.h)
  add_precompiled_header(wire "client|wire" wire/message.h)
  add_precompiled_header(base ".")
endif()
