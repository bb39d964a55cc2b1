#include "io/thread_relay.h"

#include <atomic>
#include <deque>
#include <list>
#include <vector>

#include "base/check.h"
#include "base/knob.h"
#include "base/prefetch.h"
#include "io/frozen_clock.h"

namespace steadydisk {
namespace {

using Bytes = std::vector<std::byte>;

// The state of one connection. Each thread's part has its own cache lines.
struct Stream {
  struct Payload {
    size_t prefix_size;   // It follows this much of the iteration's `unposted_bytes`.
    uint64_t end_offset;  // In the stream.
    Buffer buffer;
  };

  // Of the owner's thread. A running handler shares `handlers`, since it may close the connection.
  std::shared_ptr<Connection::Handlers> handlers;
  Bytes unposted_bytes;
  std::deque<Payload> payloads;  // Held until the transport has copied them.
  size_t unposted_payload_count = 0;
  uint64_t queued_offset = 0;
  bool has_unposted_output = false;
  bool is_closed_by_peer = false;

  // Written by the network thread.
  alignas(64) std::atomic<uint64_t> sent_offset = 0;  // The transport has copied up to here.
  std::atomic<size_t> transport_bytes = 0;

  // Of the network thread.
  alignas(64) std::unique_ptr<Connection> transport;
  decltype(Connection::Handlers::decode_input) decode_input;
};
using StreamIterator = std::list<Stream>::iterator;

struct OutputBatch {
  // The next `size` of `bytes`, followed by `payload`. A stream's last segment has no payload.
  struct Segment {
    Stream* stream;
    size_t size;
    std::span<const std::byte> payload;
    uint64_t end_offset;
  };

  Bytes bytes;
  std::vector<Segment> segments;
};

struct Delivery {
  Stream* stream;
  Callback<> callback;
};

}  // namespace

// Every posted callback shares the relay. A closed stream is destroyed after a round trip between
// the threads, which follows every batch that names it.
class ThreadRelay : public std::enable_shared_from_this<ThreadRelay> {
 public:
  ThreadRelay(EventLoop& owner_loop, NetworkThread thread)
      : owner_loop_(owner_loop), thread_(thread) {}

  // The public methods run on the owner's thread.
  StreamIterator add_stream() { return streams_.emplace(streams_.end()); }
  void start_stream(Stream& stream, std::string address, Connection::Handlers handlers) {
    stream.decode_input = std::move(handlers.decode_input);
    stream.handlers = std::make_shared<Connection::Handlers>(std::move(handlers));
    thread_.loop.post([self = shared_from_this(), &stream, address = std::move(address)] {
      self->open_transport(stream, address);
    });
  }
  void close_stream(StreamIterator stream) {
    stream->handlers.reset();
    std::erase(unposted_streams_, &*stream);
    // The relay's last owner may be the network thread, which must release no payload.
    thread_.loop.post([self = shared_from_this(), stream, &closed = *stream,
                       payloads = std::exchange(stream->payloads, {})]() mutable {
      closed.transport.reset();
      closed.decode_input = nullptr;
      self->post_input();
      self->owner_loop_.post(
          [self, stream, payloads = std::move(payloads)] { self->streams_.erase(stream); });
    });
  }
  void queue_bytes(Stream& stream, std::span<const std::byte> bytes) {
    schedule_output(stream, bytes.size());
    stream.unposted_bytes.insert(stream.unposted_bytes.end(), bytes.begin(), bytes.end());
  }
  void queue_payload(Stream& stream, Buffer payload) {
    if (!payload.empty()) {
      schedule_output(stream, payload.size());
      stream.payloads.push_back(
          {stream.unposted_bytes.size(), stream.queued_offset, std::move(payload)});
      ++stream.unposted_payload_count;
    }
  }

 private:
  void schedule_output(Stream& stream, size_t size) {
    stream.queued_offset += size;
    if (std::exchange(stream.has_unposted_output, true)) {
      return;
    }
    if (unposted_streams_.empty()) {
      owner_loop_.defer([self = shared_from_this()] { self->post_output(); });
    }
    unposted_streams_.push_back(&stream);
  }
  void post_output() {
    if (knob('p') > 0 && unposted_streams_.size() > 1) { for (Stream* s : std::exchange(unposted_streams_, {})) { unposted_streams_ = {s}; post_output(); } return; } //TEMP
    size_t byte_count = 0;
    size_t segment_count = 0;
    for (const Stream* stream : unposted_streams_) {
      byte_count += stream->unposted_bytes.size();
      segment_count += stream->unposted_payload_count + 1;
    }
    OutputBatch batch;
    batch.bytes.reserve(byte_count);
    batch.segments.reserve(segment_count);
    for (Stream* stream : unposted_streams_) {
      take_output(*stream, batch);
    }
    unposted_streams_.clear();
    thread_.loop.post([self = shared_from_this(), batch = std::move(batch)] { send_batch(batch); });
  }
  static void take_output(Stream& stream, OutputBatch& batch) {
    size_t offset = 0;
    for (auto payload = stream.payloads.end() - std::exchange(stream.unposted_payload_count, 0);
         payload != stream.payloads.end(); ++payload) {
      batch.segments.push_back(
          {&stream, payload->prefix_size - offset, payload->buffer.get_bytes()});
      offset = payload->prefix_size;
    }
    Bytes& bytes = stream.unposted_bytes;
    batch.segments.push_back({&stream, bytes.size() - offset, {}, stream.queued_offset});
    batch.bytes.insert(batch.bytes.end(), bytes.begin(), bytes.end());
    bytes.clear();
    stream.has_unposted_output = false;
    release_sent_payloads(stream);
  }
  static void release_sent_payloads(Stream& stream) {
    while (!stream.payloads.empty() && stream.payloads.front().end_offset <= stream.sent_offset) {
      stream.payloads.pop_front();
    }
  }
  void deliver_input(std::vector<Delivery>& deliveries) {
    prefetch_bytes(reinterpret_cast<uintptr_t>(deliveries.data()),
                   deliveries.size() * sizeof(Delivery));
    for (auto& [stream, callback] : deliveries) {
      if (const auto handlers = stream->handlers) {
        const FrozenClock frozen_clock(owner_loop_);
        release_sent_payloads(*stream);
        callback();
      }
    }
  }
  static void deliver_close(Stream& stream, const Error& error) {
    stream.is_closed_by_peer = true;
    std::exchange(stream.handlers, nullptr)->on_close(error);
  }

  // The remaining methods run on the network thread.
  void open_transport(Stream& stream, const std::string& address) {
    stream.transport = thread_.network.connect(address);
    stream.transport->start(
        {.on_data = [this, &stream](std::span<const std::byte> bytes) { decode_input(stream, bytes); },
         .on_close =
             [this, &stream](const Error& error) {
               queue_delivery(stream, [&stream, error] { deliver_close(stream, error); });
             },
         .on_drain = [&stream] { stream.transport_bytes = 0; }});
  }
  static void send_batch(const OutputBatch& batch) {
    std::span<const std::byte> bytes = batch.bytes;
    for (const auto& [stream, size, payload, end_offset] : batch.segments) {
      const auto prefix = bytes.first(size);
      bytes = bytes.subspan(size);
      if (!stream->transport) {
        continue;  // The connection was never started.
      }
      if (!payload.empty()) {
        stream->transport->send(prefix);
        stream->transport->send(payload);
        continue;
      }
      stream->transport->send_at_once(prefix);
      stream->transport_bytes.store(stream->transport->get_queued_bytes(), std::memory_order_relaxed);
      stream->sent_offset.store(end_offset, std::memory_order_release);
    }
  }
  void decode_input(Stream& stream, std::span<const std::byte> bytes) {
    if (!stream.decode_input) {
      queue_delivery(stream, [&stream, copy = Bytes(bytes.begin(), bytes.end())] {
        stream.handlers->on_data(copy);
      });
    } else if (Callback<> callback = stream.decode_input(bytes)) {
      queue_delivery(stream, std::move(callback));
    }
  }
  void queue_delivery(Stream& stream, Callback<> callback) {
    if (knob('p') > 0 && !deliveries_.empty() && deliveries_.back().stream != &stream) post_input(); //TEMP
    if (deliveries_.empty()) {
      deliveries_.reserve(kTypicalDeliveryCount);
      thread_.loop.defer([self = shared_from_this()] { self->post_input(); });
    }
    deliveries_.push_back({&stream, std::move(callback)});
  }
  void post_input() {
    if (!deliveries_.empty()) {
      owner_loop_.post(
          [self = shared_from_this(), deliveries = std::exchange(deliveries_, {})]() mutable {
            self->deliver_input(deliveries);
          });
    }
  }

  static constexpr size_t kTypicalDeliveryCount = 8;

  alignas(64) EventLoop& owner_loop_;
  NetworkThread thread_;
  // Of the owner's thread.
  alignas(64) std::list<Stream> streams_;
  std::vector<Stream*> unposted_streams_;
  // Of the network thread.
  alignas(64) std::vector<Delivery> deliveries_;
};

namespace {

class ThreadedConnection final : public Connection {
 public:
  ThreadedConnection(std::shared_ptr<ThreadRelay> relay, std::string address)
      : relay_(std::move(relay)), address_(std::move(address)) {}
  ~ThreadedConnection() override { relay_->close_stream(stream_); }

  void start(Handlers handlers) override {
    relay_->start_stream(*stream_, address_, std::move(handlers));
  }
  void send(std::span<const std::byte> bytes) override { relay_->queue_bytes(*stream_, bytes); }
  void send(Buffer buffer) override { relay_->queue_payload(*stream_, std::move(buffer)); }
  size_t get_queued_bytes() const override {
    return stream_->queued_offset - stream_->sent_offset + stream_->transport_bytes;
  }
  void set_receiving_paused(bool is_paused) override {
    STEADYDISK_CHECK(!is_paused, "the threaded connection to address={} cannot pause", address_);
  }
  bool is_closed_by_peer() const override { return stream_->is_closed_by_peer; }

 private:
  std::shared_ptr<ThreadRelay> relay_;
  StreamIterator stream_ = relay_->add_stream();
  std::string address_;
};

}  // namespace

std::shared_ptr<ThreadRelay> make_thread_relay(EventLoop& owner_loop, NetworkThread thread) {
  return std::make_shared<ThreadRelay>(owner_loop, thread);
}

std::unique_ptr<Connection> connect_through_relay(std::shared_ptr<ThreadRelay> relay,
                                                  std::string address) {
  return std::make_unique<ThreadedConnection>(std::move(relay), std::move(address));
}

}  // namespace steadydisk
