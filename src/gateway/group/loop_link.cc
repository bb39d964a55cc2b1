#include "gateway/group/loop_link.h"

#include <set>

#include "base/rare_path.h"
#include "gateway/group/remote_group.h"
#include "gateway/group/request_loop.h"

namespace steadydisk {
namespace {

// The volumes' windows do not bound the reads that their clients have cancelled.
constexpr size_t kMaxReadBytes = size_t{64} << 20;

}  // namespace

Callback<std::vector<LoopEvent>> LoopLink::make_event_sender() const {
  return [mailbox = registration_.get_mailbox()](std::vector<LoopEvent> events) {
    mailbox.post([events = std::move(events)](LoopLink& link) {
      prefetch_operations(events);
      link.release_executed_batches();
      for (const LoopEvent& event : events) {
        std::visit([&](const auto& alternative) { link.handle_event(alternative); }, event);
      }
    });
  };
}

RemoteGroupId LoopLink::add_group(RemoteGroup& group) {
  groups_[++last_remote_group_id_] = &group;
  return last_remote_group_id_;
}

void LoopLink::remove_group(RemoteGroupId id) {
  groups_.erase(id);
  send_command(GroupCancellation{id, /*is_final=*/true});
}

bool LoopLink::is_available() {
  const auto is_stalled = [this] {
    return !post_times_.empty() &&
           control_loop_.get_time() - post_times_.front() > StallDetector::kStallThreshold;
  };
  if (is_stalled()) {
    release_executed_batches();
    if (is_stalled()) {
      count_rare_path<"gateway.request_loop_stalled">();
      return false;
    }
  }
  return read_bytes_ < kMaxReadBytes;
}

LoopLink::Read& LoopLink::create_read(BlockRange blocks, ReadDestination destination) {
  const size_t size_bytes = size_t{blocks.count} * kBlockSize;
  Read& read = reads_.emplace_back();
  read.position = std::prev(reads_.end());
  read.blocks = blocks;
  read.buffer = destination.sink ? Buffer() : Buffer::allocate(size_bytes);
  read.bytes = read.buffer.get_bytes();
  read.destination = std::move(destination);
  read_bytes_ += size_bytes;
  return read;
}

LoopLink::Commit& LoopLink::create_commit(Buffer data) {
  Commit& commit = commits_.emplace_back();
  commit.position = std::prev(commits_.end());
  commit.data = data.get_bytes();
  payloads_.push_back({posted_batch_count_ + 1, std::move(data)});
  return commit;
}

void LoopLink::send_command(LoopCommand command) {
  check_owner_thread(control_loop_);
  commands_.reserve(kMaxLoopBatchSize);
  commands_.push_back(std::move(command));
  if (commands_.size() == kMaxLoopBatchSize) {
    flush_commands();
  } else if (!std::exchange(is_flush_scheduled_, true)) {
    control_loop_.defer(lifetime_.bind([this] {
      is_flush_scheduled_ = false;
      flush_commands();
    }));
  }
}

void LoopLink::flush_commands() {
  if (commands_.empty()) {
    return;
  }
  ++posted_batch_count_;
  post_times_.push_back(control_loop_.get_time());
  mailbox_->post([commands = std::exchange(commands_, {})](RequestLoop& loop) {
    loop.execute_batch(commands);
  });
}

void LoopLink::release_executed_batches() {
  const uint64_t executed_count = progress_.executed_batch_count.load(std::memory_order_acquire);
  while (post_times_.size() > posted_batch_count_ - executed_count) {
    post_times_.pop_front();
  }
  while (!payloads_.empty() && payloads_.front().batch_number <= executed_count) {
    payloads_.pop_front();
  }
}

void LoopLink::update_waiting_groups() {
  release_executed_batches();
  std::set<RemoteGroupId> ids;
  for (const Commit& commit : commits_) {
    ids.insert(commit.remote_group_id);
  }
  for (const RemoteGroupId id : ids) {
    if (RemoteGroup* group = find_group(id)) {
      group->send_update();
    }
  }
}

RemoteGroup* LoopLink::find_group(RemoteGroupId id) const {
  const auto entry = groups_.find(id);
  return entry != groups_.end() ? entry->second : nullptr;
}

void LoopLink::handle_event(RemoteRead* operation) {
  Read& read = *static_cast<Read*>(operation);
  read_bytes_ -= size_t{read.blocks.count} * kBlockSize;
  if (read.on_done) {
    find_group(read.remote_group_id)->import_result(read);
    std::exchange(read.on_done, nullptr)(read);
  }
  reads_.erase(read.position);
}

void LoopLink::handle_event(RemoteCommit* operation) {
  Commit& commit = *static_cast<Commit*>(operation);
  if (RemoteGroup* group = find_group(commit.remote_group_id)) {
    group->handle_commit(commit);
  }
  commits_.erase(commit.position);
}

void LoopLink::handle_event(const GroupReadiness& readiness) {
  if (RemoteGroup* group = find_group(readiness.remote_group_id)) {
    group->mark_ready();
  }
}

void LoopLink::handle_event(const MissingWatermark& missing) {
  if (RemoteGroup* group = find_group(missing.remote_group_id)) {
    group->record_missing_watermark();
  }
}

}  // namespace steadydisk
