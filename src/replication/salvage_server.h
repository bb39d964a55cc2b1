#pragma once

#include "replication/member/member_context.h"

namespace steadydisk {

// Answers the salvage kinds of ReadRequest from whatever the member holds, its uncommitted entries
// included. It needs no other member and changes nothing.
class SalvageServer {
 public:
  explicit SalvageServer(MemberContext& context) : context_(context) {}

  // The caller has validated `request`.
  void handle_request(ChannelId channel, const ReadRequest& request);

 private:
  void send_data(ChannelId channel, BlockRange blocks, ReadReply reply);

  MemberContext& context_;
  Lifetime lifetime_;
};

}  // namespace steadydisk
