add_component(base DEPENDS absl::any_invocable absl::flat_hash_map absl::flat_hash_set absl::btree
                           absl::inlined_vector absl::strings fmt::fmt spdlog::spdlog tl::expected
                           xxhash)
