#include "node/memory_monitor.h"

#include "base/buffer_usage.h"

namespace steadydisk {
namespace {

constexpr Duration kSampleInterval = 100ms;
// Under overload, commits release buffers far more often, and a takeover would not help.
constexpr uint64_t kStallSampleCount = 1s / kSampleInterval;
// For code, free buffers and connections.
constexpr uint64_t kBaseBytes = uint64_t{112} << 20;
// For the free buffers and connections of each further thread.
constexpr uint64_t kThreadBytes = uint64_t{64} << 20;
// The store's backlog, and the uncommitted data that may wait for one peer.
constexpr uint64_t kRequestBytes = uint64_t{48} << 20;

}  // namespace

uint64_t MemoryMonitor::get_base_bytes(size_t thread_count) {
  return kBaseBytes + (thread_count - 1) * kThreadBytes;
}

// In its size class, a buffer takes up to twice the size of its data.
uint64_t MemoryMonitor::get_max_buffer_bytes(uint64_t log_cache_bytes) {
  return kRequestBytes + 2 * log_cache_bytes;
}

MemoryMonitor::MemoryMonitor(EventLoop& loop, const ShardOptions& options, BlockStore& store,
                             NodeTransport& transport, ReplicaSet& replicas)
    : options_(options), store_(store), transport_(transport), replicas_(replicas), timer_(loop) {
  if (options.read_resident_bytes != nullptr) {
    sample_memory();
  }
}

bool MemoryMonitor::are_buffers_exhausted() const {
  return options_.read_resident_bytes != nullptr &&
         get_used_buffer_bytes() > options_.max_buffer_bytes + 2 * replicas_.count_borrowed_bytes();
}

void MemoryMonitor::sample_memory() {
  timer_.start(kSampleInterval, [this] { sample_memory(); });
  store_.record_resident_bytes(static_cast<uint64_t>(
      options_.memory_fraction * static_cast<double>(options_.read_resident_bytes())));
  // The replies to a client that has stopped reading would keep all others waiting.
  if (are_buffers_exhausted()) {
    ++exhausted_sample_count_;
    transport_.close_stalled_channel();
  } else {
    exhausted_sample_count_ = 0;
  }
}

bool MemoryMonitor::admit_message(ChannelId channel, const Message& message) {
  if (!are_buffers_exhausted()) {
    exhausted_sample_count_ = 0;
    return true;
  }
  const auto reject = [&](const RequestHeader& header, Rejection::Reason reason) {
    transport_.send_reply(channel,
                          Rejection{header.group_id, header.member_id, header.request_id, reason});
    return false;
  };
  if (const auto* read = std::get_if<ReadRequest>(&message);
      read != nullptr && read->kind != ReadRequest::Kind::kConfirm) {
    return reject(read->header, Rejection::Reason::kBusy);
  }
  const auto* request = std::get_if<CommitRequest>(&message);
  const auto* mutation = request != nullptr ? std::get_if<Mutation>(&request->operation) : nullptr;
  if (mutation == nullptr || mutation->data.empty()) {
    return true;
  }
  if (Replica* replica = replicas_.find_replica(request->header.member_id);
      exhausted_sample_count_ >= kStallSampleCount && replica != nullptr &&
      replica->get_group_id() == request->header.group_id) {
    replica->refuse_write(channel, *request);
    return false;
  }
  // Only the primary knows when kBusy is safe for a write: see Primary::handle_request().
  return reject(request->header, Rejection::Reason::kUnavailable);
}

}  // namespace steadydisk
