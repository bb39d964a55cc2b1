#include "gateway/export/change_queue.h"

#include <algorithm>

#include "group/layout.h"

namespace steadydisk {

void ChangeQueue::update_bases(const proto::VolumeAssignment& assignment) {
  bases_.clear();
  for (const proto::SnapshotExport& snapshot : assignment.snapshots()) {
    if (snapshot_epoch_ == 0 || snapshot.epoch() < snapshot_epoch_) {
      bases_.push_back({snapshot.name(), snapshot.epoch(), snapshot.size_bytes()});
    }
  }
}

std::vector<std::string> ChangeQueue::list_base_names() const {
  std::vector<std::string> names;
  names.reserve(bases_.size());
  for (const Base& base : bases_) {
    names.push_back(base.name);
  }
  std::ranges::sort(names);
  return names;
}

const ChangeQueue::Base* ChangeQueue::find_base(const std::string& name) const {
  const auto base = std::ranges::find(bases_, name, &Base::name);
  return base != bases_.end() ? &*base : nullptr;
}

SnapshotEpoch ChangeQueue::find_base_epoch(const std::string& base_name) const {
  const Base* base = find_base(base_name);
  return base != nullptr ? base->epoch : 0;
}

void ChangeQueue::submit(const Lifetime& client, ReadRequest::Kind kind,
                         const std::string& base_name, SnapshotEpoch base_epoch, Interval bytes,
                         ChangesCallback on_done) {
  const auto entry = entries_.emplace(entries_.end());
  entry->client = &client;
  entry->query = {.bytes = bytes, .kind = kind, .snapshot_epoch = snapshot_epoch_};
  entry->on_done = std::move(on_done);
  if (failure_) {
    complete_request(entry, tl::unexpected(*failure_));
    return;
  }
  if (const Base* base = find_base(base_name); base != nullptr && base->epoch == base_epoch) {
    entry->query.base_epoch = base_epoch;
    entry->query.base_group_count = get_group_count(base->size_bytes);
  } else if (!base_name.empty()) {
    complete_request(
        entry, make_error(ErrorCode::kNotFound,
                          "base={} was deleted, or is not an exported, older snapshot", base_name));
    return;
  }
  if (is_serving_) {
    start_request(entry);
  }
}

void ChangeQueue::start_serving() {
  if (!std::exchange(is_serving_, true)) {
    for (auto entry = entries_.begin(); entry != entries_.end(); ++entry) {
      start_request(entry);
    }
  }
}

void ChangeQueue::cancel_requests(const Lifetime& client) {
  entries_.remove_if([&](const Entry& entry) { return entry.client == &client; });
}

void ChangeQueue::fail_requests(const Error& error) {
  failure_ = error;
  while (!entries_.empty()) {
    complete_request(entries_.begin(), tl::unexpected(error));
  }
}

void ChangeQueue::start_request(EntryIterator entry) {
  entry->request.emplace(groups_, entry->query, [this, entry](Result<Volume::Changes> result) {
    complete_request(entry, std::move(result));
  });
}

void ChangeQueue::complete_request(EntryIterator entry, Result<Volume::Changes> result) {
  loop_.defer(
      entry->client->bind([on_done = std::move(entry->on_done),
                           result = std::move(result)]() mutable { on_done(std::move(result)); }));
  entries_.erase(entry);
}

}  // namespace steadydisk
