#pragma once

#include <optional>
#include <string>

#include "io/runtime.h"
#include "wire/channel.h"

namespace steadydisk {

// An outgoing channel to one node. It connects on demand, sends `hello` first, and after a failure
// waits for a bounded, growing delay before it connects again. An idle dialer has no timer.
// Handlers must not destroy the dialer.
class Dialer {
 public:
  // `on_close` is called for every lost connection and failed attempt.
  // A request is preceded by those of its group's `tickets` that the connection has not carried.
  // `tickets` may be null, and otherwise outlives the dialer.
  Dialer(Runtime runtime, Hello hello, Channel::Handlers handlers,
         const TicketTable* tickets = nullptr);
  ~Dialer();

  // Each later connection carries `message` directly after the hello.
  void set_introduction(Message message) { introduction_ = std::move(message); }
  // A different address closes the connection and clears the delay.
  void set_address(const std::string& address);

  // Does nothing if connected. Returns false while there is no address or the delay is running.
  bool open_connection();
  // Returns false, and drops the message, if open_connection() fails.
  bool send(const Message& message);
  size_t get_queued_bytes() const;
  size_t get_partial_frame_bytes() const {
    return channel_ ? channel_->get_partial_frame_bytes() : 0;
  }
  // Starts loading the state that send() uses into the cache.
  void prefetch_connection() const;
  // The version of the next frame. A new connection starts at the cluster version again.
  FormatVersion get_version() const {
    return channel_ ? channel_->get_version()
                    : std::max(kMinServingVersion, runtime_.versions.get_cluster_version());
  }

  // Closes the connection without calling on_close. The next send connects at once. Use it when a
  // peer has been silent for seconds, because TCP retransmits only rarely after a partition.
  void reset_connection();

 private:
  void open_channel();
  void present_tickets(const Message& message);
  void handle_message(Message&& message);
  void handle_close(const Error& error);

  Runtime runtime_;
  Hello hello_;
  std::optional<Message> introduction_;
  Channel::Handlers handlers_;
  const TicketTable* tickets_;
  absl::flat_hash_map<GroupId, uint64_t> presented_revisions_;  // On this connection.
  std::string address_;
  uint32_t failure_count_ = 0;
  Instant connect_time_;
  Instant next_connect_time_ = Instant::min();
  std::unique_ptr<Channel> channel_;
  // A copy of the connection's, from its first reply on.
  std::optional<PrefetchList> prefetch_list_;
};

}  // namespace steadydisk
