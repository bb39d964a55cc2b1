// The part of GroupRead that passes a plain read to a request loop.

#include "gateway/group/group_read.h"
#include "gateway/group/group_router.h"

namespace steadydisk {

GroupRead::~GroupRead() {
  if (remote_read_ != nullptr) {
    remote_read_->on_done = nullptr;
  }
}

bool GroupRead::try_start_remote_read(ReadDestination destination) {
  if (group_.get_router() == nullptr || kind_ != ReadRequest::Kind::kData ||
      options_.is_background || options_.needs_applied_watermark || options_.starts_with_barrier ||
      options_.keeps_ciphertext || group_.get_origin()) {
    return false;
  }
  if (group_.cipher.layout.is_encrypted()) {
    destination = {};
  }
  remote_read_ = group_.get_router()->try_start_read(
      blocks_, snapshot_epoch_, options_.is_deferrable, std::move(destination));
  if (remote_read_ == nullptr) {
    return false;
  }
  remote_read_->on_done = [this](LoopLink::Read& read) { handle_remote_read(read); };
  return true;
}

// Only this loop knows what an error means for the attachment, so it repeats a failed read.
void GroupRead::handle_remote_read(LoopLink::Read& read) {
  remote_read_ = nullptr;
  if (!read.has_succeeded) {
    start_round();
    return;
  }
  if (const auto& [sink, offset] = read.destination; sink) {
    sink->add_written_part({offset, offset + size_t{blocks_.count} * kBlockSize});
  }
  round_start_time_ = read.trace.attempt_time;
  sources_[0].member.node_id = read.trace.node_id;
  on_done_(ReadReply{.kind = kind_,
                     .data = group_.cipher.decrypt_blocks(blocks_.first, std::move(read.buffer))});
}

}  // namespace steadydisk
