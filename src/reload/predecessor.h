#pragma once

#include <cstdint>
#include <deque>
#include <functional>

#include "reload/participants.h"
#include "reload/peer_channel.h"

namespace steadydisk::reload {

// The running gateway's side of one reload.
class Predecessor {
 public:
  // None may destroy the predecessor.
  struct Handlers {
    Callback<Offer&, DescriptorList&> fill_offer;
    // True while a write runs that must precede the offer. May be null.
    std::function<bool()> is_saving;
    // The successor has every client. It is told so after this call.
    Callback<uint32_t /*successor_process_id*/> on_transferred;
    // The process must exit.
    Callback<> on_finished;
    // This process serves every volume again.
    Callback<const Error&> on_failed;
  };

  Predecessor(UringEventLoop& loop, FileDescriptor socket, Participants participants,
              Handlers handlers);

 private:
  enum class State : uint8_t {
    kAwaitingHello,
    kSuspending,
    kAwaitingReady,
    kDraining,
    kFinishing,
    kAwaitingExit,
    kEnded
  };

  // A consistency group. Its last two fields belong to its long drain.
  struct Unit {
    VolumeIds volume_ids;
    // Its TCP clients can reconnect only after the reload, so its first drain is only a trial.
    bool is_deferrable = false;
    bool are_readers_drained = false;
    Instant deadline = Instant::max();
  };

  void handle_message(const Message& message, DescriptorList& descriptors);
  void handle_hello(const proto::reload::Hello& hello, DescriptorList& descriptors);
  void wait_for_volumes(Instant deadline);
  void wait_for_listeners(Instant deadline);
  void wait_for_save(Instant deadline);
  void start_drain();
  void poll_short_drain(Instant deadline);
  void poll_long_drains();
  // Returns false if there is none.
  bool send_output_parts();
  // Returns the selected volumes that have not drained.
  VolumeIds drain_volumes(const DrainSelection& selection);
  void finish_drain(const std::deque<Unit>::iterator& unit);
  void send_transfer(const std::deque<Unit>::iterator& unit);
  void send_finish();
  void wait_until_sent();
  void send_refusal(const Error& error);
  void kill_successor(const Error& error);
  void resume_serving();

  UringEventLoop& loop_;
  Participants participants_;
  Handlers handlers_;
  State state_ = State::kAwaitingHello;
  uint32_t successor_process_id_ = 0;
  Message offer_message_;
  DescriptorList offer_descriptors_;
  std::deque<Unit> units_;  // That this process still owns, in the order of their attempts.
  std::deque<Unit> deferred_units_;     // These follow once `units_` is empty.
  size_t remaining_attempt_count_ = 0;  // Of short drains.
  VolumeIds copying_volume_ids_;        // Of the last send_output_parts().
  bool can_move_output_ = false;
  bool has_queued_last_unit_ = false;
  Error failure_{ErrorCode::kUnavailable, "the successor has exited"};
  Timer timer_{loop_};
  PeerChannel channel_;
};

}  // namespace steadydisk::reload
