add_component(base DEPENDS absl::any_invocable absl::flat_hash_map absl::flat_hash_set absl::btree
                           absl::inlined_vector absl::strings fmt::fmt spdlog::spdlog tl::expected
                           xxhash)
set_source_files_properties(version.cc PROPERTIES
                            COMPILE_DEFINITIONS STEADYDISK_RELEASE="${PROJECT_VERSION}")
