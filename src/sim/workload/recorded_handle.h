#pragma once

#include <memory>
#include <set>

#include "sim/workload/recorder.h"
#include "volume/volume.h"

namespace steadydisk::sim {

// An open volume or snapshot whose requests go into the history. Destroying it, which a callback
// may do, abandons the requests in flight. Its methods take the addresses of the VolumeModel, and
// clip them to the handle's size.
class RecordedHandle {
 public:
  using Completion = Callback<Result<>>;

  // Returns null if `directory` does not export `name`, or if `name` is a snapshot that was never
  // acknowledged, about which nothing is promised.
  static std::unique_ptr<RecordedHandle> open_export(Recorder& recorder, VolumeDirectory& directory,
                                                     size_t gateway_index, const std::string& name);

  RecordedHandle(Recorder& recorder, std::unique_ptr<Volume> volume, VolumeModel& model,
                 size_t gateway_index, std::optional<SnapshotModel> snapshot);
  ~RecordedHandle();

  VolumeModel& get_model() { return model_; }
  bool is_snapshot() const { return snapshot_index_.has_value(); }
  // True if the gateway is the destination of a migration that is not known to have ended.
  bool is_standby() const {
    return !is_snapshot() && model_.standby_gateway_index == gateway_index_;
  }
  uint64_t get_size() const { return volume_->get_size(); }
  size_t get_pending_count() const { return pending_writes_.size() + pending_read_count_; }

  void write(Interval sectors, bool is_zeroes, Completion on_done);
  void read(Interval sectors, Completion on_done);
  // A hole counts as a read of zeros.
  void query_allocation(Interval sectors, Completion on_done);
  // The acknowledged snapshots of the same lineage that are older than this one. Empty for a
  // volume.
  std::vector<std::string> list_base_names() const;
  void query_changes(const std::string& base_name, Interval sectors, Completion on_done);
  void set_background() { options_.is_background = true; }

 private:
  // The values of a read's sectors, if their labels belong to the lineage with these addresses.
  using Decoder = absl::FunctionRef<std::vector<WriteId>(Interval sectors)>;
  struct PendingRead {
    ReadRecord record;
    bool is_standby;
  };

  // Converts the model's addresses to those of the lineage, which the other methods take.
  Interval map_sectors(Interval sectors) const;
  uint64_t get_offset(SectorAddress sector) const;
  bool is_fenced() const;
  PendingRead begin_read();
  Result<> finish_read(Interval sectors, PendingRead read, Result<> result, Decoder decode);
  void check_error(const Error& error, Interval sectors, bool may_lack_space);

  Recorder& recorder_;
  std::unique_ptr<Volume> volume_;
  IoOptions options_;
  VolumeModel& model_;
  size_t gateway_index_;
  std::optional<size_t> snapshot_index_;
  Lineage& lineage_;
  AttachmentId attachment_id_;
  std::set<WriteId> pending_writes_;
  size_t pending_read_count_ = 0;
};

}  // namespace steadydisk::sim
