#include "backup/snapshot_usage.h"

#include "backup/change_walk.h"

namespace steadydisk::backup {
namespace {

Result<> measure_snapshot(const DirectClient& client, Volume& snapshot,
                          const std::string& previous_name, SnapshotUsage& usage) {
  const auto add_data_to = [](uint64_t& total) {
    return [&total](Interval bytes, bool is_data) {
      total += is_data ? bytes.end - bytes.begin : 0;
      return Result<>();
    };
  };
  return visit_changes(client, snapshot, previous_name, {0, snapshot.get_size()},
                       add_data_to(usage.written_bytes))
      .and_then([&] {
        return visit_exclusive_versions(client, snapshot, add_data_to(usage.exclusive_bytes));
      });
}

}  // namespace

Result<std::vector<SnapshotUsage>> measure_snapshots(const Environment& environment,
                                                     const std::string& volume) {
  DirectClient client(environment);
  proto::AdminRequest request;
  request.mutable_access_snapshots()->set_volume(volume);
  const Result<proto::AdminReply> reply = client.request_access(request);
  if (!reply) {
    return tl::unexpected(reply.error());
  }
  client.start_renewals([request] { return request; });
  std::vector<SnapshotUsage> usages;
  for (const proto::SnapshotInfo& snapshot : reply->snapshots()) {
    client.report_progress("measuring", usages.size(), reply->snapshots_size());
    SnapshotUsage usage{snapshot.name()};
    const Result<> result =
        client.open_export(volume + "@" + snapshot.name()).and_then([&](const auto& handle) {
          return measure_snapshot(client, *handle, usages.empty() ? "" : usages.back().name, usage);
        });
    if (!result) {
      return tl::unexpected(client.explain_error(result.error()));
    }
    usages.push_back(std::move(usage));
  }
  return usages;
}

}  // namespace steadydisk::backup
