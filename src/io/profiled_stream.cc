#include "io/profiled_stream.h"

#include <algorithm>

namespace steadydisk {
namespace {

constexpr size_t kHeaderBytes = 52;  // IPv4, and TCP with timestamps.
constexpr size_t kPacketPayloadBytes = 1500 - kHeaderBytes;
constexpr size_t kCongestedWindowBytes = 4 * kPacketPayloadBytes;
constexpr uint32_t kDuplicateThreshold = 3;
constexpr Duration kRetransmissionTimeout = 200ms;  // Linux's minimum.
constexpr Duration kLocalRoundTrip = 200us;

}  // namespace

void ProfiledStream::add_burst(Buffer burst) {
  unsent_bytes_ += burst.size();
  unsent_bursts_.push_back(std::move(burst));
}

bool ProfiledStream::is_blocked() const {
  return link_.profile.max_packet_bytes != 0 && !unsent_bursts_.empty() &&
         unsent_bursts_.front().size() + kHeaderBytes > link_.profile.max_packet_bytes;
}

std::optional<Buffer> ProfiledStream::take_arrived_bytes(Instant now) {
  while (!unsent_bursts_.empty() && next_transmit_time_ <= now) {
    if (is_blocked()) {
      next_transmit_time_ = now + kRetransmissionTimeout;
    } else {
      transmit_segment(now);
    }
  }
  if (segments_.empty() || segments_.front().arrival_time > now) {
    return std::nullopt;
  }
  Buffer bytes = std::move(segments_.front().bytes);
  segments_.pop_front();
  return bytes;
}

Instant ProfiledStream::get_next_event_time() const {
  return std::min(unsent_bursts_.empty() ? Instant::max() : next_transmit_time_,
                  segments_.empty() ? Instant::max() : segments_.front().arrival_time);
}

void ProfiledStream::transmit_segment(Instant now) {
  const NetworkProfile& profile = link_.profile;
  Buffer& burst = unsent_bursts_.front();
  size_t size = burst.size();
  next_transmit_time_ = now;
  if (profile.bits_per_second != 0) {
    size = std::min(size, kCongestedWindowBytes);
    const Duration duration(size * 8 * std::nano::den / profile.bits_per_second);
    next_transmit_time_ = link_.idle_time = std::max(now, link_.idle_time) + duration;
  }
  segments_.push_back({burst.get_slice(0, size), next_transmit_time_ + profile.delay});
  unsent_bytes_ -= size;
  if (size == burst.size()) {
    unsent_bursts_.pop_front();
  } else {
    burst = burst.get_slice(size, burst.size() - size);
  }
  if (profile.loss_probability > 0) {
    for (size_t offset = 0; offset < size; offset += kPacketPayloadBytes) {
      transmit_packet(random_.draw_chance(profile.loss_probability));
    }
  }
}

void ProfiledStream::transmit_packet(bool is_lost) {
  const Instant arrival_time = next_transmit_time_ + link_.profile.delay;
  if (is_lost) {
    segments_.back().arrival_time = arrival_time + kRetransmissionTimeout;
    segments_.back().missing_duplicate_count = kDuplicateThreshold;
    return;
  }
  for (Segment& segment : segments_) {
    if (segment.missing_duplicate_count > 0 && --segment.missing_duplicate_count == 0) {
      segment.arrival_time =
          std::min(segment.arrival_time, arrival_time + link_.profile.delay + kLocalRoundTrip);
    }
  }
}

}  // namespace steadydisk
