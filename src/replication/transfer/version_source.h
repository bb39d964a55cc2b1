#pragma once

#include "replication/member/member_context.h"
#include "replication/transfer/block_repairer.h"

namespace steadydisk {

// Reads stored versions as background work, for other members and for the scrub. Applied versions
// are committed, so any member can do this, even one that is retired or has an old disk.
class VersionSource {
 public:
  VersionSource(MemberContext& context, BlockRepairer& repairer)
      : context_(context), repairer_(repairer) {}
  ~VersionSource();

  void handle_fetch(ChannelId channel, FetchRequest&& request);

  // Verifies one step of versions from `start` on. `on_done` receives the next cursor and the bytes
  // read. It does not run if the replica is deleted first.
  void scrub_versions(VersionCursor start, Callback<VersionCursor, size_t> on_done);
  // The scrub must wait meanwhile, or what it finds would not be repaired.
  bool is_repair_backlogged() const { return repairer_.is_backlogged(); }

 private:
  // Turns a clone's query into one for the versions of the snapshot `origin`. Returns false if the
  // member lacks a version that the query could match.
  bool resolve_query(VersionQuery& query, const std::optional<OriginFetch>& origin) const;
  bool holds_indexes(const IntervalSet& indexes) const;
  void fill_reply(VersionData versions, const std::optional<OriginFetch>& origin,
                  FetchReply& reply) const;
  void send_versions(ChannelId channel, FetchReply reply, Instant arrival_time);
  // With `snapshot_index`, it reads only that snapshot's data. It starts the repair of the corrupt
  // versions that it finds.
  void read_step(VersionQuery query, std::optional<LogIndex> snapshot_index,
                 std::unique_ptr<BackgroundScheduler::Permit> permit,
                 Callback<VersionData> on_done);

  MemberContext& context_;
  BlockRepairer& repairer_;
  size_t queued_fetch_count_ = 0;
  Lifetime lifetime_;
};

}  // namespace steadydisk
