#include "csi/cluster_client.h"

#include <algorithm>
#include <chrono>
#include <future>
#include <memory>
#include <utility>

#include "base/export_name.h"
#include "csi/object_id.h"

namespace steadydisk::csi {

// After a pause of the process, IsCancelled() can lag behind the deadline.
bool ClusterClient::is_cancelled() const {
  return context_.IsCancelled() || std::chrono::system_clock::now() >= context_.deadline();
}

CallResult<proto::AdminReply> ClusterClient::send_request(proto::AdminRequest request) {
  const auto promise = std::make_shared<std::promise<Result<proto::AdminReply>>>();
  std::future<Result<proto::AdminReply>> future = promise->get_future();
  auto send = [this, promise, request = std::move(request)]() mutable {
    connection_.client.send_request(
        std::move(request),
        [promise](Result<proto::AdminReply> reply) { promise->set_value(std::move(reply)); },
        [this] { return is_cancelled(); });
  };
  connection_.loop.post(
      [this, send = std::move(send)]() mutable { connection_.gate.run_or_defer(std::move(send)); });
  return convert_result(future.get());
}

CallResult<proto::AdminReply> ClusterClient::change_volume(const VolumeView& volume,
                                                           proto::AdminRequest request) {
  request.mutable_issue_clock()->set_next_id(volume.revision);
  return send_request(std::move(request));
}

CallResult<VolumeView> ClusterClient::get_volume(const std::string& id) {
  if (id.empty()) {
    return make_call_error(grpc::INVALID_ARGUMENT, "the request has an empty volume_id");
  }
  proto::AdminRequest request;
  const ObjectId parsed = parse_object_id(id);
  request.mutable_list_volumes()->set_name(parsed.name);
  return send_request(std::move(request))
      .and_then([&](const proto::AdminReply& reply) -> CallResult<VolumeView> {
        if (parsed.catalog_id && parsed.catalog_id != reply.volumes(0).id()) {
          return make_call_error(grpc::NOT_FOUND,
                                 "volume '{}' does not exist; that name now has id={}", id,
                                 reply.volumes(0).id());
        }
        return VolumeView{reply.volumes(0), reply.revision()};
      });
}

CallResult<proto::SnapshotInfo> ClusterClient::get_snapshot(const std::string& id) {
  CallResult<proto::SnapshotInfo> snapshot =
      make_call_error(grpc::NOT_FOUND, "snapshot '{}' does not exist", id);
  const ObjectId parsed = parse_object_id(id);
  const ExportName parts = split_export_name(parsed.name);
  if (parts.volume.empty() || parts.snapshot.value_or("").empty()) {
    return snapshot;
  }
  proto::ListSnapshots selection;
  selection.set_volume(parts.volume);
  if (!parsed.catalog_id || id.size() < kMaxObjectIdBytes) {
    selection.set_snapshot(*parts.snapshot);
  }
  const auto visit = [&](const proto::SnapshotInfo& info) {
    if (parsed.catalog_id ? parsed.catalog_id == info.id() : info.name() == parts.snapshot) {
      snapshot = info;
    }
    return !snapshot;
  };
  return visit_snapshots(selection, visit).and_then([&] { return snapshot; });
}

CallResult<> ClusterClient::visit_volumes(const std::string& first_name, uint32_t page_size,
                                          absl::FunctionRef<bool(const proto::VolumeInfo&)> visit) {
  proto::AdminRequest request;
  proto::ListPage& page = *request.mutable_list_volumes()->mutable_page();
  page.set_size(std::min(page_size, kMaxPageSize));
  page.set_token(first_name);
  for (;;) {
    const CallResult<proto::AdminReply> reply = send_request(request);
    if (!reply) {
      return tl::unexpected(reply.error());
    }
    if (!std::ranges::all_of(reply->volumes(), visit) || reply->next_page_token().empty()) {
      return {};
    }
    page.set_token(reply->next_page_token());
  }
}

CallResult<> ClusterClient::visit_snapshots(
    proto::ListSnapshots selection, absl::FunctionRef<bool(const proto::SnapshotInfo&)> visit) {
  proto::AdminRequest request;
  *request.mutable_list_snapshots() = std::move(selection);
  proto::ListPage& page = *request.mutable_list_snapshots()->mutable_page();
  page.set_size(kMaxPageSize);
  for (;;) {
    const CallResult<proto::AdminReply> reply = send_request(request);
    if (!reply) {
      return tl::unexpected(reply.error());
    }
    if (!std::ranges::all_of(reply->snapshots(), visit) || reply->next_page_token().empty()) {
      return {};
    }
    page.set_token(reply->next_page_token());
  }
}

}  // namespace steadydisk::csi
