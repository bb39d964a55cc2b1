#pragma once

#include <cstdint>
#include <optional>

#include "reload/participants.h"
#include "reload/peer_channel.h"

namespace steadydisk::reload {

// The new process's side of a reload.
class Successor {
 public:
  // None may destroy the successor.
  struct Handlers {
    // This process is the whole gateway. The error means that its predecessor has failed meanwhile.
    Callback<const Result<>&> on_finished;
    // The process must exit.
    Callback<const Error&> on_fatal_error;
  };

  // `socket` is connected to the predecessor. Destroy the successor only once its loop has stopped,
  // or it has finished: the predecessor takes that for the exit of this process.
  Successor(UringEventLoop& loop, FileDescriptor socket);

  // Runs the loop until the predecessor has suspended itself.
  Result<> request_offer();
  const Offer& get_offer() const { return offer_; }
  DescriptorList& get_offered_descriptors() { return offered_descriptors_; }

  // Call before the loop runs again.
  void start_takeover(Participants participants, Handlers handlers);

 private:
  void handle_message(const Message& message, DescriptorList& descriptors);
  void handle_offer(const Offer& offer, DescriptorList& descriptors);
  void handle_timeout();
  void handle_close();
  void report_error(const Error& error);
  void wait_for_nodes(Instant start_time);
  void send_ready();
  void finish_takeover(const Result<>& result);

  UringEventLoop& loop_;
  Participants participants_;
  Handlers handlers_;
  Offer offer_;
  DescriptorList offered_descriptors_;
  std::optional<Error> failure_;
  bool has_offer_ = false;
  bool has_predecessor_exited_ = false;
  bool has_finished_ = false;
  bool has_closed_connection_ = false;
  Timer timer_{loop_};
  PeerChannel channel_;
};

}  // namespace steadydisk::reload
