#pragma once

#include <memory>
#include <set>

#include "sim/recorder.h"
#include "volume/volume.h"

namespace steadydisk::sim {

// An open volume or snapshot whose requests go into the history. Destroying it, which a callback
// may do, abandons the requests in flight.
class RecordedHandle {
 public:
  using Completion = Callback<Result<>>;

  // Returns null if `directory` does not export `name`, or if `name` is a snapshot that was never
  // acknowledged, about which nothing is promised.
  static std::unique_ptr<RecordedHandle> open_export(Recorder& recorder, VolumeDirectory& directory,
                                                     size_t gateway_index, const std::string& name);

  RecordedHandle(Recorder& recorder, std::unique_ptr<Volume> volume, VolumeModel& model,
                 size_t gateway_index, std::optional<size_t> snapshot_index);
  ~RecordedHandle();

  VolumeModel& get_model() { return model_; }
  bool is_snapshot() const { return snapshot_index_.has_value(); }
  size_t get_pending_count() const { return pending_writes_.size() + pending_read_count_; }

  void write(Interval sectors, bool is_zeroes, Completion on_done);
  void read(Interval sectors, Completion on_done);
  // A hole counts as a read of zeros.
  void query_allocation(Interval sectors, Completion on_done);
  // The acknowledged snapshots that are older than this one. Empty for a volume.
  std::vector<std::string> list_base_names() const;
  void query_changes(const std::string& base_name, Interval sectors, Completion on_done);
  void set_background() { volume_->set_background(); }

 private:
  uint64_t get_offset(SectorAddress sector) const;
  bool is_fenced() const;
  ReadRecord begin_read(Interval sectors);
  Result<> finish_read(Interval sectors, ReadRecord read, Result<std::vector<WriteId>> values);
  void check_error(const Error& error, Interval sectors, bool may_lack_space);

  Recorder& recorder_;
  std::unique_ptr<Volume> volume_;
  VolumeModel& model_;
  size_t gateway_index_;
  std::optional<size_t> snapshot_index_;
  // VolumeModel::detach_count at the open. None if the gateway was already fenced then.
  std::optional<uint64_t> attachment_number_;
  std::set<WriteId> pending_writes_;
  size_t pending_read_count_ = 0;
};

}  // namespace steadydisk::sim
