#include "frontend/nbd/block_status.h"

#include <algorithm>

#include "frontend/nbd/reply.h"

namespace steadydisk::nbd {
namespace {

std::string get_base_name(const std::string& bitmap_context) {
  return bitmap_context.substr(kDirtyBitmapPrefix.size());
}

void query_context(const Export& target, const Request& request, uint32_t context_id, Packet reply,
                   Callback<Result<Packet>> on_done) {
  auto add_chunk = [&target, request, context_id, reply = std::move(reply),
                    on_done = std::move(on_done)](const Result<ExtentMap>& extents) mutable {
    if (!extents) {
      on_done(tl::unexpected(extents.error()));
      return;
    }
    const bool is_last = context_id == target.contexts.size();
    reply.append(encode_block_status(request, context_id, *extents, is_last));
    if (is_last) {
      on_done(std::move(reply));
    } else {
      query_context(target, request, context_id + 1, std::move(reply), std::move(on_done));
    }
  };
  const std::string& context = target.contexts[context_id - 1];
  if (context == kAllocationContext) {
    target.volume->query_allocation(
        request.offset, request.size,
        [add_chunk = std::move(add_chunk)](Result<Volume::Allocation> result) mutable {
          add_chunk(result.map([](Volume::Allocation& allocation) {
            return ExtentMap{allocation.end_offset, std::move(allocation.data_bytes), kExtentData,
                             kExtentZeroHole};
          }));
        },
        {.is_background = target.is_background});
    return;
  }
  target.volume->query_changes(
      get_base_name(context), request.offset, request.size,
      [add_chunk = std::move(add_chunk)](Result<Volume::Changes> result) mutable {
        add_chunk(result.map([](Volume::Changes& changes) {
          return ExtentMap{changes.end_offset, std::move(changes.changed_bytes), kExtentDirty,
                           kExtentClean};
        }));
      });
}

}  // namespace

std::vector<std::string> match_contexts(const ChangeSource& volume,
                                        const std::vector<std::string_view>& queries,
                                        bool is_selection) {
  std::vector<std::string> contexts{std::string(kAllocationContext)};
  for (const std::string& base_name : volume.list_base_names()) {
    contexts.push_back(std::string(kDirtyBitmapPrefix) + base_name);
  }
  if (!is_selection && queries.empty()) {
    return contexts;
  }
  // A base can be named with its token, which each query then checks.
  for (const std::string_view query : queries) {
    const std::string_view plain_query =
        query.substr(0, query.find(':', kDirtyBitmapPrefix.size()));
    if (query.starts_with(kDirtyBitmapPrefix) && std::ranges::count(contexts, plain_query) > 0 &&
        std::ranges::count(contexts, query) == 0) {
      contexts.emplace_back(query);
    }
  }
  std::erase_if(contexts, [&](const std::string& context) {
    return std::ranges::none_of(queries, [&](std::string_view query) {
      return query == context ||
             (!is_selection && query.ends_with(':') && context.starts_with(query));
    });
  });
  if (is_selection && contexts.size() > kMaxSelectedContextCount) {
    contexts.resize(kMaxSelectedContextCount);
  }
  return contexts;
}

void select_contexts(Export& target, std::vector<std::string> contexts) {
  target.contexts = std::move(contexts);
  for (const std::string& context : target.contexts) {
    if (context != kAllocationContext) {
      target.is_background = true;
      target.volume->hold_base(get_base_name(context));
    }
  }
}

void query_block_status(const Export& target, const Request& request,
                        Callback<Result<Packet>> on_done) {
  query_context(target, request, /*context_id=*/1, Packet(), std::move(on_done));
}

}  // namespace steadydisk::nbd
