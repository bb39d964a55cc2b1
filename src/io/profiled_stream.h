#pragma once

#include <deque>
#include <optional>

#include "base/buffer.h"
#include "base/random.h"
#include "io/network_profile.h"

namespace steadydisk {

// One direction of a host's link.
struct ProfiledLink {
  NetworkProfile profile;
  Instant idle_time;  // When the link has transmitted everything that it has accepted.
};

// Models when TCP delivers one direction of a connection over a ProfiledLink. It reads no clock.
//
// A lost packet blocks the bytes behind it until a fast retransmit, which needs three later
// packets, or until the retransmission timeout of 200 ms. On a link with a limited rate, each
// stream keeps four packets in the link's FIFO queue.
class ProfiledStream {
 public:
  ProfiledStream(ProfiledLink& link, Random& random) : link_(link), random_(random) {}

  // `burst` is the argument of one send call. Its packets carry no bytes of another burst.
  void add_burst(Buffer burst);
  // Returns the next bytes if they have arrived at `now`.
  std::optional<Buffer> take_arrived_bytes(Instant now);
  // When take_arrived_bytes() can next make progress. Instant::max() if the stream is empty.
  Instant get_next_event_time() const;

  size_t get_unsent_bytes() const { return unsent_bytes_; }
  bool is_empty() const { return unsent_bursts_.empty() && segments_.empty(); }
  // True if the next packet exceeds max_packet_bytes.
  bool is_blocked() const;
  // True if new bytes may bypass the model.
  bool is_transparent() const { return is_empty() && link_.profile == NetworkProfile(); }

 private:
  struct Segment {
    Buffer bytes;
    Instant arrival_time;
    uint32_t missing_duplicate_count = 0;  // Of acknowledgements, until the fast retransmit.
  };

  void transmit_segment(Instant now);
  void transmit_packet(bool is_lost);

  ProfiledLink& link_;
  Random& random_;
  std::deque<Buffer> unsent_bursts_;
  size_t unsent_bytes_ = 0;
  Instant next_transmit_time_;
  std::deque<Segment> segments_;  // In flight.
};

}  // namespace steadydisk
