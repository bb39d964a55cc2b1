#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "frontend/nbd/request.h"

// The metadata contexts: base:allocation, and a dirty bitmap for each base of the export.
namespace steadydisk::nbd {

// Bounds the work and the memory of one request.
inline constexpr size_t kMaxSelectedContextCount = 4;

// The contexts of `volume` that the queries name. For a list, a query that ends in a colon also
// matches as a prefix, and no query matches all.
std::vector<std::string> match_contexts(const ChangeSource& volume,
                                        const std::vector<std::string_view>& queries,
                                        bool is_selection);

// Stores `contexts` in `target`. A client that selects a bitmap is making a backup: its reads
// become background work, and the bitmap's base is protected from deletion.
void select_contexts(Export& target, std::vector<std::string> contexts);

// Builds the whole reply, one chunk for each selected context. Destroying the volume cancels it.
void query_block_status(const Export& target, const Request& request,
                        Callback<Result<Packet>> on_done);

}  // namespace steadydisk::nbd
