#pragma once

#include <cstdint>

#include "base/random.h"
#include "io/network.h"
#include "wire/message.h"

namespace steadydisk::sim {

// The index of an alternative of Message.
using MessageType = uint8_t;

template <typename T>
MessageType get_message_type() {
  return Message(T{}).index();
}

// True for the messages that concern a replica group, and not a connection or the control plane.
bool is_group_message(MessageType type);

// Wraps a process's network to observe its frames, and to deliver some again.
class FrameTap final : public Network {
 public:
  // `network` and `random` must outlive the tap, and the tap its connections.
  FrameTap(Network& network, Random& random, Callback<MessageType> on_message)
      : network_(network), random_(random), on_message_(std::move(on_message)) {}

  // The chance that a group message is delivered a second time, after any number of later ones.
  void set_duplication_probability(double probability) { duplication_probability_ = probability; }
  // Reports the data of each received CommitRequest, AppendRequest, SpareOffer and PartialEntry.
  void set_write_observer(Callback<MessageType, std::span<const std::byte>> observer) {
    on_write_ = std::move(observer);
  }
  // Reports each received CommitRequest that has data, before the write observer does.
  void set_commit_observer(Callback<const CommitRequest&> observer) {
    on_commit_ = std::move(observer);
  }
  // Reports each vote, append and reply to one that the process sends, unless it has a payload.
  void set_election_observer(Callback<const Message&> observer) {
    on_election_message_ = std::move(observer);
  }

  std::unique_ptr<Connection> connect(const std::string& address) override;
  Result<std::unique_ptr<Listener>> listen(
      const std::string& address, Callback<std::unique_ptr<Connection>> on_accept) override;
  // Returns another thread's `network`, with this tap's observers and settings.
  std::unique_ptr<Network> wrap_network(Network& network);

 private:
  class TappedConnection;
  class TappedNetwork;

  Network& network_;
  Random& random_;
  Callback<MessageType> on_message_;
  Callback<MessageType, std::span<const std::byte>> on_write_;
  Callback<const CommitRequest&> on_commit_;
  Callback<const Message&> on_election_message_;
  double duplication_probability_ = 0;
};

}  // namespace steadydisk::sim
