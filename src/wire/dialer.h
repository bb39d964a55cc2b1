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
  // The partner of `other` in swap_connection(), with its hello, introduction and tickets, but no
  // address. The two must be destroyed together.
  Dialer(Dialer& other, Channel::Handlers handlers);
  ~Dialer();

  // Each later connection carries `message` directly after the hello.
  void set_introduction(Message message) { introduction_ = std::move(message); }
  // A different address closes the connection and clears the delay.
  void set_address(const std::string& address);
  const std::string& get_address() const { return address_; }

  // Also while it is connecting.
  bool is_open() const { return channel_ != nullptr; }
  // On the present connection.
  bool has_received_message() const { return has_received_message_; }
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
  // Exchanges the connections of two partners, but not their handlers. No handler may be running.
  void swap_connection(Dialer& other);

 private:
  // Of a connection that this dialer opened while `is_swapped_` was `was_swapped`.
  Dialer& get_owner(bool was_swapped) { return was_swapped == is_swapped_ ? *this : *partner_; }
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
  Dialer* partner_ = nullptr;
  bool is_swapped_ = false;
  bool has_received_message_ = false;
  std::unique_ptr<Channel> channel_;
  // A copy of the connection's, from its first reply on.
  std::optional<PrefetchList> prefetch_list_;
};

}  // namespace steadydisk
