#include "io/threaded_network.h"

#include <atomic>
#include <deque>

#include "base/check.h"

namespace steadydisk {
namespace {

// A window ends at either limit. The second detects a burst before it has built a long queue.
constexpr Duration kUtilizationWindow = 10ms;
constexpr size_t kMaxWindowRequestCount = 256;

// Each direction posts the bytes of one loop iteration together. Every posted callback owns the
// relay, so either thread may destroy it, but only after close_transport().
class Relay : public std::enable_shared_from_this<Relay> {
 public:
  Relay(EventLoop& owner_loop, NetworkThread thread) : owner_loop_(owner_loop), thread_(thread) {}

  // The public methods run on the owner's thread.
  void start_connection(std::string address, Connection::Handlers handlers) {
    handlers_ = std::make_shared<Connection::Handlers>(std::move(handlers));
    thread_.loop.post([self = shared_from_this(), address = std::move(address)] {
      self->open_transport(address);
    });
  }
  void close_connection() {
    handlers_.reset();
    // The payloads return to the owner's thread once the network thread can no longer read them.
    thread_.loop.post(
        [self = shared_from_this(), payloads = std::exchange(payloads_, {})]() mutable {
          self->close_transport();
          self->owner_loop_.post([payloads = std::move(payloads)] {});
        });
  }
  void queue_output(std::span<const std::byte> bytes) {
    schedule_output(bytes.size());
    output_.bytes.insert(output_.bytes.end(), bytes.begin(), bytes.end());
  }
  void queue_payload(Buffer payload) {
    schedule_output(payload.size());
    output_.payloads.push_back({output_.bytes.size(), payload.get_bytes()});
    payloads_.push_back({queued_offset_, std::move(payload)});
  }
  size_t get_queued_bytes() const { return queued_offset_ - sent_offset_ + transport_bytes_; }
  bool is_closed_by_peer() const { return is_closed_by_peer_; }

 private:
  using Bytes = std::vector<std::byte>;

  // Of one iteration.
  struct Output {
    struct Payload {
      size_t offset;  // It belongs before this byte of `Output::bytes`.
      std::span<const std::byte> bytes;
    };
    Bytes bytes;
    std::vector<Payload> payloads;
  };
  struct HeldPayload {
    uint64_t end_offset;  // In the stream.
    Buffer buffer;
  };

  void schedule_output(size_t size) {
    if (output_.bytes.empty() && output_.payloads.empty()) {
      owner_loop_.defer([self = shared_from_this()] { self->post_output(); });
    }
    queued_offset_ += size;
  }
  void post_output() {
    release_sent_payloads();
    thread_.loop.post([self = shared_from_this(), output = std::exchange(output_, {}),
                       end_offset = queued_offset_] {
      self->send_output(output);
      self->sent_offset_ = end_offset;
    });
  }
  void release_sent_payloads() {
    while (!payloads_.empty() && payloads_.front().end_offset <= sent_offset_) {
      payloads_.pop_front();
    }
  }
  void deliver_input(const Bytes& bytes) {
    release_sent_payloads();
    if (const auto handlers = handlers_) {
      handlers->on_data(bytes);
    }
  }
  void deliver_close(const Error& error) {
    is_closed_by_peer_ = true;
    if (const auto handlers = std::exchange(handlers_, nullptr)) {
      handlers->on_close(error);
    }
  }

  // The remaining methods run on the network thread.
  void open_transport(const std::string& address) {
    transport_ = thread_.network.connect(address);
    transport_->start({.on_data = [this](std::span<const std::byte> bytes) { queue_input(bytes); },
                       .on_close = [this](const Error& error) { post_close(error); },
                       .on_drain = [this] { transport_bytes_ = 0; }});
  }
  void close_transport() { transport_.reset(); }
  void send_output(const Output& output) {
    if (!transport_) {
      return;
    }
    size_t offset = 0;
    for (const Output::Payload& payload : output.payloads) {
      transport_->send(std::span(output.bytes).subspan(offset, payload.offset - offset));
      transport_->send(payload.bytes);
      offset = payload.offset;
    }
    transport_->send_at_once(std::span(output.bytes).subspan(offset));
    transport_bytes_ = transport_->get_queued_bytes();
  }
  void queue_input(std::span<const std::byte> bytes) {
    if (input_.empty()) {
      thread_.loop.defer([self = shared_from_this()] { self->post_input(); });
    }
    input_.insert(input_.end(), bytes.begin(), bytes.end());
  }
  void post_input() {
    if (!input_.empty()) {
      owner_loop_.post([self = shared_from_this(), bytes = std::exchange(input_, {})] {
        self->deliver_input(bytes);
      });
    }
  }
  void post_close(const Error& error) {
    post_input();
    owner_loop_.post([self = shared_from_this(), error] { self->deliver_close(error); });
  }

  EventLoop& owner_loop_;
  NetworkThread thread_;
  std::atomic<uint64_t> sent_offset_ = 0;  // The transport has copied the stream up to here.
  std::atomic<size_t> transport_bytes_ = 0;

  // Of the owner's thread. A running handler shares `handlers_`, since it may close the connection.
  alignas(64) std::shared_ptr<Connection::Handlers> handlers_;
  Output output_;
  uint64_t queued_offset_ = 0;
  std::deque<HeldPayload> payloads_;
  bool is_closed_by_peer_ = false;

  // Of the network thread.
  alignas(64) std::unique_ptr<Connection> transport_;
  Bytes input_;
};

class ThreadedConnection final : public Connection {
 public:
  ThreadedConnection(std::shared_ptr<Relay> relay, std::string address)
      : relay_(std::move(relay)), address_(std::move(address)) {}
  ~ThreadedConnection() override { relay_->close_connection(); }

  void start(Handlers handlers) override {
    relay_->start_connection(address_, std::move(handlers));
  }
  void send(std::span<const std::byte> bytes) override { relay_->queue_output(bytes); }
  void send(Buffer buffer) override { relay_->queue_payload(std::move(buffer)); }
  size_t get_queued_bytes() const override { return relay_->get_queued_bytes(); }
  void set_receiving_paused(bool is_paused) override {
    STEADYDISK_CHECK(!is_paused, "the threaded connection to address={} cannot pause", address_);
  }
  bool is_closed_by_peer() const override { return relay_->is_closed_by_peer(); }

 private:
  std::shared_ptr<Relay> relay_;
  std::string address_;
};

}  // namespace

std::unique_ptr<Connection> ThreadedNetwork::connect(const std::string& address) {
  return std::make_unique<ThreadedConnection>(
      std::make_shared<Relay>(loop_, threads_[connection_count_++ % threads_.size()]), address);
}

bool ThreadedNetwork::should_offload() {
  ++window_request_count_;
  update_offloading();
  return is_offloading_ || is_byte_rate_high_;
}

bool ThreadedNetwork::should_offload_replies() {
  update_offloading();
  return is_offloading_replies_;
}

void ThreadedNetwork::update_offloading() {
  const StallDetector& detector = loop_.get_stall_detector();
  if (const Duration elapsed = detector.get_last_end_time() - window_start_time_;
      elapsed >= kUtilizationWindow ||
      (window_request_count_ >= kMaxWindowRequestCount && elapsed > 0s)) {
    const Duration busy_time = detector.get_busy_time() - window_start_busy_time_;
    const bool is_saturated = busy_time >= elapsed * thresholds_.start_utilization;
    const auto min_busy_time = elapsed * thresholds_.stop_utilization;
    if (is_offloading_replies_) {
      // Only an almost idle loop takes back both kinds of work at once.
      is_offloading_replies_ = busy_time >= min_busy_time;
      is_offloading_ = busy_time >= min_busy_time / 2;
    } else if (is_offloading_) {
      is_offloading_ = busy_time >= min_busy_time;
      is_offloading_replies_ = is_offloading_ && is_saturated;
    } else {
      is_offloading_ = is_saturated;
      is_offloading_replies_ = is_saturated && is_byte_rate_high_;
    }
    is_byte_rate_high_ = static_cast<double>(std::exchange(window_bytes_, 0)) / (elapsed / 1.0s) >=
                         thresholds_.start_bytes_per_second / (is_byte_rate_high_ ? 2 : 1);
    window_start_time_ += elapsed;
    window_start_busy_time_ += busy_time;
    window_request_count_ = 0;
  }
}

}  // namespace steadydisk
