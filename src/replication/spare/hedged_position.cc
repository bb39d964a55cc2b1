#include "replication/spare/hedged_position.h"

#include <algorithm>

#include "wire/microseconds.h"

namespace steadydisk {

void record_hedged_position(MemberContext& context, LogIndex index, Callback<uint32_t> on_durable) {
  context.update_metadata([&](ReplicaMetadata& metadata) {
    metadata.hedged_position = std::max(metadata.hedged_position, context.log.get_position(index));
  });
  context.node.store.sync([&loop = context.node.runtime.loop, start_time = context.node.get_time(),
                           on_durable = std::move(on_durable)]() mutable {
    on_durable(count_microseconds(loop.get_time() - start_time));
  });
}

LogPosition get_hedged_position(const MemberContext& context) {
  const std::deque<LogEntry>& tail = context.stored.get_log_tail();
  return std::min(context.get_metadata().hedged_position,
                  tail.empty() ? context.log.get_last_position() : tail.back().position);
}

}  // namespace steadydisk
