#pragma once

#include <algorithm>
#include <map>
#include <utility>

#include "control/control.pb.h"
#include "wire/message.h"

namespace steadydisk {

// The manager's LinkProbes that a gateway or node has yet to report: the latest for each node.
class LinkProbeTable {
 public:
  // Returns the message to send to the probe's node.
  Echo start_probe(const proto::LinkProbe& probe) {
    pending_tokens_[probe.node_id()] = probe.token();
    return {probe.token(), Buffer::allocate_zeroed(kPaddingBytes)};
  }

  // Returns false unless `token` is that of a pending probe.
  bool record_echo(uint64_t token) {
    const auto entry = std::ranges::find(pending_tokens_, token, &Tokens::value_type::second);
    if (entry == pending_tokens_.end()) {
      return false;
    }
    answered_tokens_[entry->first] = token;
    pending_tokens_.erase(entry);
    return true;
  }

  void take_answers(google::protobuf::RepeatedPtrField<proto::LinkProbe>& destination) {
    for (const auto& [node_id, token] : std::exchange(answered_tokens_, {})) {
      proto::LinkProbe& probe = *destination.Add();
      probe.set_node_id(node_id);
      probe.set_token(token);
    }
  }

 private:
  using Tokens = std::map<NodeId, uint64_t>;

  // Exceeds a jumbo frame, so that a link which drops large packets fails the probe.
  static constexpr size_t kPaddingBytes = 12 << 10;

  Tokens pending_tokens_;
  Tokens answered_tokens_;
};

}  // namespace steadydisk
