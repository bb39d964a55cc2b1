#pragma once

#include <list>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "io/network.h"
#include "simio/simulated_network.h"

namespace steadydisk {

// The operating system's state for one end of a connection. It outlives the Connection until its
// accepted bytes and its close have reached the peer. Internal to SimulatedNetwork.
class SimulatedSocket : public std::enable_shared_from_this<SimulatedSocket> {
 public:
  SimulatedSocket(SimulatedNetwork& network, SimulatedProcess& process);

  static void join_sockets(const std::shared_ptr<SimulatedSocket>& client,
                           const std::shared_ptr<SimulatedSocket>& server);
  // Returns the owner's handle, whose destruction closes the socket.
  std::unique_ptr<Connection> create_connection();

  const std::string& get_host() const { return host_; }
  const std::string& get_peer_host() const { return peer_host_; }
  bool is_owned_by(const SimulatedProcess& process) const { return process_ == &process; }
  bool is_accepted() const { return is_accepted_; }
  bool is_closed() const { return process_ == nullptr; }
  // Whether nothing can happen to this socket any more.
  bool is_finished() const;

  // A silent close tells the peer nothing until the peer sends.
  void close(bool is_silent);
  void discard_bytes_in_flight();
  // Reports `error` through on_close, after the bytes that have already arrived.
  void fail(Error error);
  void reset_both_ends();
  // Applies to both ends.
  void set_black_hole(bool is_black_hole);
  // Continues after a link was unblocked.
  void retransmit();

 private:
  class Handle;
  using Bytes = std::vector<std::byte>;
  struct Segment {
    Duration arrival_time;
    Bytes bytes;                     // Empty for a close.
    bool awaits_later_data = false;  // It is lost, and a later segment would reveal that.
  };

  void send(std::span<const std::byte> bytes);
  void schedule_transmission();
  void transmit_queued_bytes();
  void transmit_segment(Bytes bytes);
  void apply_packet_loss(Segment& segment, Duration latency);
  void schedule_arrival(Duration arrival_time);
  void move_arrived_segments();
  void receive_segment(Bytes bytes);
  void schedule_delivery(Duration delay = 0ns);
  void deliver_received_bytes();

  SimulatedNetwork& network_;
  SimulatedWorld& world_;
  SimulatedProcess* process_;  // Null once closed.
  std::string host_;
  std::string peer_host_;
  bool is_accepted_ = false;
  bool is_black_hole_ = false;
  std::optional<PeerIdentity> peer_identity_;
  std::weak_ptr<SimulatedSocket> peer_;
  std::shared_ptr<Connection::Handlers> handlers_;

  Bytes queued_;
  std::list<Segment> in_flight_;
  size_t unconsumed_bytes_ = 0;  // Transmitted, and not yet passed to the peer's on_data.
  bool is_transmission_scheduled_ = false;
  bool is_close_sent_ = false;

  Bytes received_;
  std::optional<Error> error_;
  bool is_receiving_paused_ = false;
  bool is_delivery_scheduled_ = false;
};

}  // namespace steadydisk
