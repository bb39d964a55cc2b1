#include "bench/cost/minimal_cluster.h"

#define NO_COMPAT_IMB_API_053
#include <intel-ipsec-mb.h>
#include <liburing.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <cstring>
#include <thread>

#include "base/check.h"
#include "base/checksum.h"
#include "posix/descriptor.h"

namespace steadydisk::cost_bench {
namespace {

enum HostIndex : uint8_t { kGateway, kPrimary, kFirstBackup, kSecondBackup, kHostCount };
enum class Type : uint8_t { kWrite, kAppend, kAppendReply, kRead, kConfirm, kClientReply };

constexpr size_t kBlockBytes = 4096;
constexpr size_t kTagBytes = 16;
constexpr size_t kBufferBytes = 32 << 10;
constexpr size_t kBufferCount = 32;
constexpr size_t kHugePageBytes = 2 << 20;
constexpr size_t kJournalBytes = 16 << 20;
constexpr size_t kDataBytesPerPeer = 2 << 20;
constexpr size_t kMaxPendingCount = 16;  // A socket's buffer holds this many, so no send blocks.
constexpr size_t kSlotCount = 4096;
constexpr Duration kWarmUpDuration = 100ms;
constexpr Duration kDrainDuration = 20ms;
constexpr std::array<uint8_t, 16> kKeyAndNonce{};

// As large as a frame of the product without its payload.
struct Header {
  Type type;
  uint32_t slot;
  std::array<uint32_t, 22> padding;
};

struct Link {
  alignas(64) gcm_key_data key;
  FileDescriptor socket;
  std::vector<uint8_t> partial_input;
  std::vector<uint8_t> output;  // From a pool, so that it is cached.
  size_t output_size = 0;
};

struct Request {
  Instant start_time;
  Link* client = nullptr;
  int missing_reply_count = 0;
};

Instant get_time() { return std::chrono::steady_clock::now(); }

}  // namespace

struct MinimalCluster::State {
  CostOptions options;
  std::unique_ptr<IMB_MGR, decltype(&free_mb_mgr)> library{alloc_mb_mgr(0), free_mb_mgr};
  Role role = Role::kPrimary;
  std::atomic<bool> is_loaded = false;
  std::atomic<bool> is_measured = false;
  std::atomic<bool> is_polling = false;
  std::vector<std::unique_ptr<Host>> hosts;
};

class MinimalCluster::Host {
 public:
  Host(State& state, HostIndex index) : state_(state), index_(index), random_(index) {
    for (size_t offset = 0; index != kGateway && offset < kJournalBytes + data_bytes_;
         offset += kRequestBytes) {
      write_store(kRequestBytes, offset);
    }
  }

  void connect_to_host(Host& server) {
    const FileDescriptor listener(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
    sockaddr_in storage{AF_INET, 0, {htonl(INADDR_LOOPBACK)}};
    auto* address = reinterpret_cast<sockaddr*>(&storage);
    socklen_t size = sizeof(storage);
    STEADYDISK_CHECK(bind(listener.get(), address, size) == 0 && listen(listener.get(), 1) == 0 &&
                     getsockname(listener.get(), address, &size) == 0);
    links_[server.index_].resize(state_.options.peer_count);
    server.links_[index_].resize(state_.options.peer_count);
    for (size_t peer = 0; peer < state_.options.peer_count; ++peer) {
      const int client = socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0);
      STEADYDISK_CHECK(connect(client, address, size) == 0, "{}", std::strerror(errno));
      initialize_link(links_[server.index_][peer], client);
      initialize_link(server.links_[index_][peer], accept(listener.get(), nullptr, nullptr));
    }
  }

  void run_loop() {
    start_ring();
    Instant arrival_time = index_ == kGateway ? get_time() : Instant::max();
    for (bool is_measured = false; state_.is_polling;) {
      const Instant start_time = get_time();
      if ((IO_URING_READ_ONCE(*ring_.sq.kflags) & IORING_SQ_TASKRUN) == 0 &&
          io_uring_sq_ready(&ring_) == 0 && start_time < arrival_time) {
        continue;
      }
      io_uring_submit_and_get_events(&ring_);
      if (io_uring_cq_ready(&ring_) == 0 && start_time < arrival_time) {
        continue;
      }
      if (!std::exchange(is_measured, state_.is_measured) && is_measured) {
        interval.start = sample_;
      }
      receive_messages();
      while (arrival_time <= start_time && pending_count_ < kMaxPendingCount) {
        start_request();
        arrival_time = state_.is_loaded ? arrival_time + state_.options.draw_arrival_gap(random_)
                                        : Instant::max();
      }
      flush_messages();
      ++sample_.iteration_count;
      sample_.work_us += (get_time() - start_time) / 1.0us;
      if (is_measured) {
        interval.end = sample_;
      }
    }
    io_uring_queue_exit(&ring_);
  }

  CostInterval interval;  // Of the last run_loop().

 private:
  void initialize_link(Link& link, int descriptor) {
    link.socket = FileDescriptor(descriptor);
    const int is_enabled = 1;
    setsockopt(descriptor, IPPROTO_TCP, TCP_NODELAY, &is_enabled, sizeof(is_enabled));
    IMB_AES128_GCM_PRE(library_, kKeyAndNonce.data(), &link.key);
  }

  void start_ring() {
    STEADYDISK_CHECK(io_uring_queue_init(4 * state_.options.peer_count, &ring_,
                                         IORING_SETUP_SINGLE_ISSUER | IORING_SETUP_DEFER_TASKRUN |
                                             IORING_SETUP_TASKRUN_FLAG) == 0);
    madvise(buffers_.get(), kHugePageBytes, MADV_HUGEPAGE);
    buffer_ring_ = {};
    io_uring_buf_reg registration{.ring_addr = reinterpret_cast<uintptr_t>(buffer_ring_.data()),
                                  .ring_entries = kBufferCount};
    STEADYDISK_CHECK(io_uring_register_buf_ring(&ring_, &registration, 0) == 0);
    for (size_t buffer_id = 0; buffer_id < kBufferCount; ++buffer_id) {
      provide_buffer(buffer_id);
    }
    for (std::vector<Link>& links : links_) {
      for (Link& link : links) {
        submit_receive(link);
      }
    }
  }

  uint8_t* get_buffer(size_t buffer_id) { return buffers_.get() + buffer_id * kBufferBytes; }

  void provide_buffer(size_t buffer_id) {
    uint16_t& tail = buffer_ring_[0].resv;
    io_uring_buf& entry = buffer_ring_[tail++ % kBufferCount];
    entry.addr = reinterpret_cast<uintptr_t>(get_buffer(buffer_id));
    entry.len = kBufferBytes;
    entry.bid = buffer_id;
  }

  void submit_receive(Link& link) {
    io_uring_sqe* entry = io_uring_get_sqe(&ring_);
    io_uring_prep_recv_multishot(entry, link.socket.get(), nullptr, 0, 0);
    entry->flags |= IOSQE_BUFFER_SELECT;
    entry->buf_group = 0;
    io_uring_sqe_set_data(entry, &link);
  }

  void receive_messages() {
    for (; io_uring_cq_ready(&ring_) > 0; io_uring_cq_advance(&ring_, 1)) {
      const io_uring_cqe& completion = ring_.cq.cqes[*ring_.cq.khead & ring_.cq.ring_mask];
      Link& link = *static_cast<Link*>(io_uring_cqe_get_data(&completion));
      if (completion.res > 0) {
        const size_t buffer_id = completion.flags >> IORING_CQE_BUFFER_SHIFT;
        handle_bytes(link, std::span(get_buffer(buffer_id), completion.res));
        provide_buffer(buffer_id);
      }
      if ((completion.flags & IORING_CQE_F_MORE) == 0) {
        submit_receive(link);
      }
    }
  }

  // A record is its size in four bytes, a Header, an optional payload and a tag.
  void handle_bytes(Link& link, std::span<const uint8_t> bytes) {
    std::vector<uint8_t> joined = std::exchange(link.partial_input, {});
    if (!joined.empty()) {
      joined.insert(joined.end(), bytes.begin(), bytes.end());
      bytes = joined;
    }
    for (uint32_t size = 0; bytes.size() >= sizeof(size); bytes = bytes.subspan(size)) {
      std::memcpy(&size, bytes.data(), sizeof(size));
      if (bytes.size() < size) {
        break;
      }
      handle_message(link, decrypt_record(link, bytes.first(size)));
    }
    link.partial_input.assign(bytes.begin(), bytes.end());
  }

  Header decrypt_record(Link& link, std::span<const uint8_t> record) {
    gcm_context_data context;
    Header header;
    const uint8_t* input = record.data() + sizeof(uint32_t);
    IMB_AES128_GCM_INIT(library_, &link.key, &context, kKeyAndNonce.data(), record.data(),
                        sizeof(uint32_t));
    IMB_AES128_GCM_DEC_UPDATE(library_, &link.key, &context, reinterpret_cast<uint8_t*>(&header),
                              input, sizeof(header));
    if (record.size() > kRequestBytes) {
      IMB_AES128_GCM_DEC_UPDATE(library_, &link.key, &context, payload_.data(),
                                input + sizeof(header), kRequestBytes);
      compute_checksums();
    }
    std::array<uint8_t, kTagBytes> tag;
    IMB_AES128_GCM_DEC_FINALIZE(library_, &link.key, &context, tag.data(), kTagBytes);
    STEADYDISK_CHECK(std::memcmp(tag.data(), record.last(kTagBytes).data(), kTagBytes) == 0);
    return header;
  }

  void send_message(Link& link, Type type, uint32_t slot, size_t payload_size) {
    if (link.output_size == 0) {
      dirty_links_.push_back(&link);
      if (!free_outputs_.empty()) {
        link.output = std::move(free_outputs_.back());
        free_outputs_.pop_back();
      }
    }
    const Header header{type, slot};
    const uint32_t size = sizeof(size) + sizeof(header) + payload_size + kTagBytes;
    link.output.resize(std::max(link.output.size(), link.output_size + size));
    uint8_t* record = &link.output[std::exchange(link.output_size, link.output_size + size)];
    std::memcpy(record, &size, sizeof(size));
    gcm_context_data context;
    IMB_AES128_GCM_INIT(library_, &link.key, &context, kKeyAndNonce.data(), record, sizeof(size));
    IMB_AES128_GCM_ENC_UPDATE(library_, &link.key, &context, record + sizeof(size),
                              reinterpret_cast<const uint8_t*>(&header), sizeof(header));
    if (payload_size > 0) {
      IMB_AES128_GCM_ENC_UPDATE(library_, &link.key, &context,
                                record + sizeof(size) + sizeof(header), payload_.data(),
                                payload_size);
    }
    IMB_AES128_GCM_ENC_FINALIZE(library_, &link.key, &context, record + size - kTagBytes,
                                kTagBytes);
    ++sample_.message_count;
  }

  void flush_messages() {
    if (std::exchange(has_journal_record_, false)) {
      write_store(kBlockBytes, journal_record_count_++ * kBlockBytes % kJournalBytes);
    }
    for (Link* link : dirty_links_) {
      const auto size = static_cast<ssize_t>(std::exchange(link->output_size, 0));
      STEADYDISK_CHECK(syscall(SYS_sendto, link->socket.get(), link->output.data(), size, 0,
                               nullptr, 0) == size);
      free_outputs_.push_back(std::move(link->output));
      ++sample_.send_count;
    }
    dirty_links_.clear();
  }

  void start_request() {
    const uint32_t slot = started_count_++ % kSlotCount;
    requests_[slot].start_time = get_time();
    ++pending_count_;
    if (state_.role == Role::kPrimary || state_.role == Role::kBackup) {
      compute_checksums();
      send_message(draw_link(kPrimary), Type::kWrite, slot, kRequestBytes);
    } else {
      send_message(draw_link(kPrimary), state_.role == Role::kReader ? Type::kRead : Type::kConfirm,
                   slot, 0);
    }
  }

  void handle_message(Link& link, const Header& header) {
    Request& request = requests_[header.slot];
    sample_.request_count += header.type != Type::kAppendReply ? 1 : 0;
    switch (header.type) {
      case Type::kWrite:
        request = {.client = &link, .missing_reply_count = 1};
        send_message(draw_link(kFirstBackup), Type::kAppend, header.slot, kRequestBytes);
        send_message(draw_link(kSecondBackup), Type::kAppend, header.slot, kRequestBytes);
        store_payload();
        break;
      case Type::kAppend:
        store_payload();
        send_message(link, Type::kAppendReply, header.slot, 0);
        break;
      case Type::kAppendReply:
        if (--request.missing_reply_count == 0) {
          send_message(*request.client, Type::kClientReply, header.slot, 0);
        }
        break;
      case Type::kRead:
        STEADYDISK_CHECK(pread(store_.get(), payload_.data(), kRequestBytes, draw_offset()) > 0);
        ++sample_.file_call_count;
        compute_checksums();
        send_message(link, Type::kClientReply, header.slot, kRequestBytes);
        break;
      case Type::kConfirm:
        send_message(link, Type::kClientReply, header.slot, 0);
        break;
      case Type::kClientReply:
        --pending_count_;
        sample_.latency_us += (get_time() - request.start_time) / 1.0us;
        break;
    }
  }

  void compute_checksums() const {
    compute_hash(std::as_bytes(std::span(payload_).first(kBlockBytes)));
    compute_hash(std::as_bytes(std::span(payload_).last(kBlockBytes)));
  }

  void store_payload() {
    write_store(kRequestBytes, draw_offset());
    has_journal_record_ = true;
  }

  void write_store(size_t size, size_t offset) {
    STEADYDISK_CHECK(pwrite(store_.get(), payload_.data(), size, offset) > 0, "{}",
                     std::strerror(errno));
    ++sample_.file_call_count;
  }

  size_t draw_offset() {
    return kJournalBytes + random_.draw_below(data_bytes_ / kRequestBytes) * kRequestBytes;
  }
  Link& draw_link(HostIndex host) { return links_[host][random_.draw_below(links_[host].size())]; }

  alignas(kBlockBytes) std::array<uint8_t, kRequestBytes> payload_{};
  alignas(kBlockBytes) std::array<io_uring_buf, kBufferCount> buffer_ring_{};
  State& state_;
  HostIndex index_;
  Random random_;
  IMB_MGR* library_ = state_.library.get();
  size_t data_bytes_ = kDataBytesPerPeer * state_.options.peer_count;
  FileDescriptor store_{memfd_create("store", MFD_CLOEXEC)};
  io_uring ring_{};
  std::unique_ptr<uint8_t, decltype(&std::free)> buffers_{
      static_cast<uint8_t*>(std::aligned_alloc(kHugePageBytes, kHugePageBytes)), std::free};
  std::array<std::vector<Link>, kHostCount> links_;
  std::vector<Link*> dirty_links_;
  std::vector<std::vector<uint8_t>> free_outputs_;
  bool has_journal_record_ = false;
  size_t journal_record_count_ = 0;
  size_t started_count_ = 0;
  size_t pending_count_ = 0;
  CostSample sample_;
  std::array<Request, kSlotCount> requests_;
};

MinimalCluster::MinimalCluster(const CostOptions& options) : state_(new State{options}) {
  init_mb_mgr_auto(state_->library.get(), nullptr);
  auto& hosts = state_->hosts;
  for (const HostIndex index : {kGateway, kPrimary, kFirstBackup, kSecondBackup}) {
    hosts.push_back(std::make_unique<Host>(*state_, index));
  }
  hosts[kGateway]->connect_to_host(*hosts[kPrimary]);
  hosts[kPrimary]->connect_to_host(*hosts[kFirstBackup]);
  hosts[kPrimary]->connect_to_host(*hosts[kSecondBackup]);
}

MinimalCluster::~MinimalCluster() = default;

CostInterval MinimalCluster::measure_role(Role role, Duration duration) {
  const size_t measured_index = role == Role::kBackup ? kFirstBackup : kPrimary;
  state_->role = role;
  state_->is_loaded = state_->is_polling = true;
  std::array<std::jthread, kHostCount> threads;
  for (size_t index = 0; index < kHostCount; ++index) {
    threads[index] = std::jthread([=, this] {
      state_->options.pin_thread(0, index == measured_index ? 0 : index + (index < measured_index));
      state_->hosts[index]->run_loop();
    });
  }
  std::this_thread::sleep_for(kWarmUpDuration);
  state_->is_measured = true;
  std::this_thread::sleep_for(duration);
  state_->is_measured = state_->is_loaded = false;
  std::this_thread::sleep_for(kDrainDuration);
  state_->is_polling = false;
  threads = {};

  CostInterval interval = state_->hosts[measured_index]->interval;
  interval.end.latency_us =
      state_->hosts[kGateway]->interval.compute_mean(&CostSample::latency_us) *
      (interval.end.request_count - interval.start.request_count);
  return interval;
}

}  // namespace steadydisk::cost_bench
