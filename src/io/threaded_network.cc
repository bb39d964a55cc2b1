#include "io/threaded_network.h"

#include <atomic>

#include "base/check.h"

namespace steadydisk {
namespace {

constexpr Duration kUtilizationWindow = 10ms;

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
    thread_.loop.post([self = shared_from_this()] { self->close_transport(); });
  }
  void queue_output(std::span<const std::byte> bytes) {
    if (output_.empty()) {
      owner_loop_.defer([self = shared_from_this()] { self->post_output(); });
    }
    output_.insert(output_.end(), bytes.begin(), bytes.end());
  }
  size_t get_queued_bytes() const { return output_.size() + posted_bytes_ + transport_bytes_; }
  bool is_closed_by_peer() const { return is_closed_by_peer_; }

 private:
  using Bytes = std::vector<std::byte>;

  void post_output() {
    posted_bytes_ += output_.size();
    thread_.loop.post([self = shared_from_this(), bytes = std::exchange(output_, {})] {
      self->send_output(bytes);
    });
  }
  void deliver_input(const Bytes& bytes) {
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
  void send_output(const Bytes& bytes) {
    if (transport_) {
      transport_->send_at_once(bytes);
      transport_bytes_ = transport_->get_queued_bytes();
    }
    posted_bytes_ -= bytes.size();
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
  std::atomic<size_t> posted_bytes_ = 0;
  std::atomic<size_t> transport_bytes_ = 0;

  // Of the owner's thread. A running handler shares `handlers_`, since it may close the connection.
  std::shared_ptr<Connection::Handlers> handlers_;
  Bytes output_;
  bool is_closed_by_peer_ = false;

  // Of the network thread.
  std::unique_ptr<Connection> transport_;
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
  void send(Buffer buffer) override { relay_->queue_output(buffer.get_bytes()); }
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
  const StallDetector& detector = loop_.get_stall_detector();
  if (const Duration elapsed = detector.get_last_end_time() - window_start_time_;
      elapsed >= kUtilizationWindow) {
    const Duration busy_time = detector.get_busy_time() - window_start_busy_time_;
    is_offloading_ = busy_time >= elapsed * (is_offloading_ ? thresholds_.stop_utilization
                                                            : thresholds_.start_utilization);
    window_start_time_ += elapsed;
    window_start_busy_time_ += busy_time;
  }
  return is_offloading_;
}

}  // namespace steadydisk
