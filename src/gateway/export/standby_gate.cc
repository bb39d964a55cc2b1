#include "gateway/export/standby_gate.h"

#include <absl/container/btree_set.h>

#include <limits>

#include "base/rare_path.h"
#include "group/layout.h"

namespace steadydisk {

StandbyGate::StandbyGate(const std::vector<std::unique_ptr<GroupClient>>& groups,
                         RequestQueue& queue, uint64_t grant, Callback<> on_promotion_needed)
    : groups_(groups),
      queue_(queue),
      grant_(grant),
      on_promotion_needed_(std::move(on_promotion_needed)) {}

void StandbyGate::start_serving() {
  is_serving_ = true;
  start_round();
}

void StandbyGate::submit_request(VolumeRequest request) {
  if (std::holds_alternative<VolumeRequest::WriteCallback>(request.on_done)) {
    request_promotion();
  }
  waiting_requests_.push_back(std::move(request));
  start_round();
}

void StandbyGate::cancel_requests(const Lifetime& client) {
  for (auto* requests : {&round_reads_, &waiting_requests_}) {
    std::erase_if(*requests,
                  [&](const VolumeRequest& request) { return request.client == &client; });
  }
}

void StandbyGate::release_requests() {
  for (auto* requests : {&round_reads_, &waiting_requests_}) {
    for (VolumeRequest& request : std::exchange(*requests, {})) {
      queue_.submit(std::move(request));
    }
  }
}

void StandbyGate::start_round() {
  if (!is_serving_ || needs_promotion_ || pending_barrier_count_ > 0) {
    return;
  }
  round_reads_ = std::exchange(waiting_requests_, {});
  absl::btree_set<uint32_t> group_indexes;
  for (const VolumeRequest& read : round_reads_) {
    for (uint64_t extent = read.offset / kExtentSize; extent * kExtentSize < read.end_offset;
         ++extent) {
      group_indexes.insert(locate_block(extent * kBlocksPerExtent).group_index);
    }
  }
  pending_barrier_count_ = group_indexes.size();
  for (const uint32_t index : group_indexes) {
    // Only a later grant refuses these reads.
    groups_[index]->get_stream().set_attachment({grant_, std::numeric_limits<uint64_t>::max()});
    groups_[index]->commit_barrier(
        lifetime_.bind([this](AttachmentEpoch attachment) { handle_barrier(attachment); }));
  }
}

void StandbyGate::handle_barrier(AttachmentEpoch attachment) {
  if (attachment.grant == grant_) {
    // An earlier process of this gateway may have writes in flight, which only a fence ends.
    count_rare_path<"gateway.standby_found_own_grant">();
    request_promotion();
  }
  if (--pending_barrier_count_ > 0 || needs_promotion_) {
    return;
  }
  for (VolumeRequest& read : std::exchange(round_reads_, {})) {
    count_rare_path<"gateway.standby_read">();
    queue_.submit(std::move(read));
  }
  start_round();
}

void StandbyGate::request_promotion() {
  if (!std::exchange(needs_promotion_, true)) {
    on_promotion_needed_();
  }
}

}  // namespace steadydisk
