#include "backup/snapshot_reader.h"

#include <algorithm>

#include "backup/allocation_cursor.h"
#include "backup/request_window.h"

namespace steadydisk::backup {

Result<std::unique_ptr<SnapshotReader>> SnapshotReader::open_snapshot(
    const Environment& environment, const std::string& volume, const std::string& snapshot,
    const std::string& base_snapshot) {
  proto::AdminRequest request;
  proto::AccessSnapshots& access = *request.mutable_access_snapshots();
  access.set_volume(volume);
  access.add_snapshots(snapshot);
  if (!base_snapshot.empty()) {
    access.add_snapshots(base_snapshot);
  }
  if (environment.job_attempt_id == 0) {
    access.set_holder_id(environment.runtime.get_random("snapshot_reader").draw_bits() | 1);
  }

  std::unique_ptr<SnapshotReader> reader(new SnapshotReader(environment));
  const Result<proto::AdminReply> reply = reader->client_.request_access(request);
  if (!reply) {
    return tl::unexpected(reply.error());
  }
  reader->access_request_ = request;
  reader->client_.start_renewals([request] { return request; });
  reader->header_ = {.size_bytes = reply->snapshots(0).size_bytes(),
                     .volume = volume,
                     .snapshot = snapshot,
                     .identity = reply->snapshots(0).identity(),
                     .base_snapshot = base_snapshot,
                     .base_identity = base_snapshot.empty() ? "" : reply->snapshots(1).identity()};
  if (reader->client_.get_cluster_version() >= kSnapshotTimeVersion) {
    reader->header_.created_unix_seconds = reply->snapshots(0).created_unix_seconds();
    reader->header_.cut_identity = reply->snapshots(0).cut_identity();
    reader->header_.layout = reader->client_.get_volume_layout();
    reader->header_.wrapped_key = reader->client_.get_volume_key().ciphertext();
  }
  Result<std::unique_ptr<Volume>> handle = reader->client_.open_export(volume + "@" + snapshot);
  if (!handle) {
    return tl::unexpected(handle.error());
  }
  reader->snapshot_ = std::move(*handle);
  if (!base_snapshot.empty() && reader->snapshot_->list_base_names().empty()) {
    return make_error(ErrorCode::kInvalidArgument, "the base '{0}@{1}' is not older than '{0}@{2}'",
                      volume, base_snapshot, snapshot);
  }
  // A handle keeps its snapshot, whereas a renewal can give the name to another.
  if (!base_snapshot.empty()) {
    handle = reader->client_.open_export(volume + "@" + base_snapshot);
    if (!handle) {
      return tl::unexpected(handle.error());
    }
    reader->base_ = std::move(*handle);
  }
  return reader;
}

// A hold that cannot be released expires.
SnapshotReader::~SnapshotReader() {
  snapshot_.reset();
  base_.reset();
  client_.stop_renewals();
  if (access_request_.access_snapshots().holder_id() != 0) {
    access_request_.mutable_access_snapshots()->set_is_release(true);
    client_.send_request(access_request_);
  }
}

Result<> SnapshotReader::list_ranges(RangeVisitor visitor) {
  Interval run;
  bool is_data_run = false;
  const auto finish_run = [&] { return run.end > 0 ? visitor(run, is_data_run) : Result<>(); };
  return visit_ranges(0,
                      [&](Interval bytes, bool is_data) {
                        Result<> result;
                        if (bytes.begin != run.end || is_data != is_data_run) {
                          result = finish_run();
                          run.begin = bytes.begin;
                        }
                        run.end = std::min(bytes.end, header_.size_bytes);
                        is_data_run = is_data;
                        return result;
                      })
      .and_then(finish_run)
      .map_error([&](const Error& error) { return client_.explain_error(error); });
}

Result<> SnapshotReader::read_records(uint64_t offset, RecordVisitor visitor) {
  RequestWindow window(client_);
  const RequestWindow::Consumer visit_record = [&](Interval bytes,
                                                   const std::vector<Buffer>& contents) {
    client_.report_progress("exporting", bytes.end, header_.size_bytes);
    return visitor({bytes, contents.empty() ? Buffer() : contents.front()});
  };
  // The changes include the holes of wide trims. Only the base's data needs a zero record.
  AllocationCursor base_cursor(client_, base_.get());
  const auto read_range = [&](Interval bytes, bool is_data) -> Result<> {
    if (is_data) {
      return window.read_range({snapshot_.get()}, bytes, visit_record);
    }
    return base_cursor.visit_data(bytes, [&](Interval trimmed) {
      // The base can end inside a block, and an encrypted volume imports only whole ones.
      trimmed.end = std::min(bytes.end, (trimmed.end + kBlockSize - 1) / kBlockSize * kBlockSize);
      return window.read_range({}, trimmed, visit_record);
    });
  };
  return visit_ranges(offset, read_range)
      .and_then([&] { return window.finish_requests(); })
      .map_error([&](const Error& error) { return client_.explain_error(error); });
}

Result<> SnapshotReader::write_stream(StreamWriter& writer) {
  const auto write_record = [&](const StreamRecord& record) { return writer.write_record(record); };
  return (writer.get_position().stream_bytes == 0 ? writer.write_header(header_) : Result<>())
      .and_then([&] { return read_records(writer.get_position().volume_offset, write_record); })
      .and_then([&] { return writer.write_end(); });
}

Result<> SnapshotReader::visit_ranges(uint64_t offset, RangeVisitor visitor) {
  return visit_changes(client_, *snapshot_, header_.base_snapshot, {offset, snapshot_->get_size()},
                       [&](Interval bytes, bool is_data) {
                         return is_data || !header_.is_full() ? visitor(bytes, is_data)
                                                              : Result<>();
                       });
}

}  // namespace steadydisk::backup
