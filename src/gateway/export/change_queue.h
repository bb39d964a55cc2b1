#pragma once

#include <list>
#include <optional>
#include <string>

#include "control/control.pb.h"
#include "gateway/group/change_request.h"

namespace steadydisk {

// Executes one export's change queries, and knows the snapshots that can be their base.
class ChangeQueue {
 public:
  using ChangesCallback = Callback<Result<Volume::Changes>>;

  // `snapshot_epoch` is zero for the volume itself.
  ChangeQueue(EventLoop& loop, const std::vector<std::unique_ptr<GroupClient>>& groups,
              SnapshotEpoch snapshot_epoch)
      : loop_(loop), groups_(groups), snapshot_epoch_(snapshot_epoch) {}

  void update_bases(const proto::VolumeAssignment& assignment);
  std::vector<std::string> list_base_names() const;

  // Zero if there is no such base.
  SnapshotEpoch find_base_epoch(const std::string& base_name) const;

  // These behave like the methods of RequestQueue. `base_epoch` is what `base_name` must mean.
  void submit(const Lifetime& client, ReadRequest::Kind kind, const std::string& base_name,
              SnapshotEpoch base_epoch, Interval bytes, ChangesCallback on_done);
  void start_serving();
  void cancel_requests(const Lifetime& client);
  void fail_requests(const Error& error);

 private:
  struct Base {
    std::string name;
    SnapshotEpoch epoch;
    uint64_t size_bytes;
  };
  struct Entry {
    const Lifetime* client = nullptr;
    ChangeRequest::Query query;
    ChangesCallback on_done;
    std::optional<ChangeRequest> request;
  };
  using EntryIterator = std::list<Entry>::iterator;

  // Null if there is none.
  const Base* find_base(const std::string& name) const;
  void start_request(EntryIterator entry);
  void complete_request(EntryIterator entry, Result<Volume::Changes> result);

  EventLoop& loop_;
  const std::vector<std::unique_ptr<GroupClient>>& groups_;
  SnapshotEpoch snapshot_epoch_;
  // Unsorted, because each new snapshot replaces all of them while the loop serves requests.
  std::vector<Base> bases_;
  bool is_serving_ = false;
  std::optional<Error> failure_;
  std::list<Entry> entries_;
};

}  // namespace steadydisk
