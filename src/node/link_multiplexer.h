#pragma once

#include <optional>
#include <vector>

#include "control/manager_link.h"
#include "io/mailbox.h"

namespace steadydisk {

class ShardLink;

// A node's one connection to the manager, which its shards use through their ShardLinks. It
// connects once all of them exist.
//
// Each registration starts an epoch. A shard's message is dropped unless it is of the current one,
// as ManagerLink drops what was sent on an earlier connection.
class LinkMultiplexer {
 public:
  LinkMultiplexer(Runtime runtime, std::vector<std::string> manager_addresses, size_t shard_count);

  Mailbox<LinkMultiplexer> get_mailbox() const { return registration_.get_mailbox(); }

 private:
  friend class ShardLink;

  struct ShardState {
    std::optional<Mailbox<ShardLink>> link;
    std::optional<proto::RegisterNode> registration;  // Until all shards have one.
  };

  void add_link(uint32_t shard_index, Mailbox<ShardLink> link);
  void start_epoch();
  void send_message(uint32_t shard_index, uint64_t epoch, proto::ToManager message, bool may_wait);
  void send_registration();
  void send_batch();
  void route_message(const proto::FromManager& message);

  Runtime runtime_;
  std::vector<std::string> manager_addresses_;
  std::vector<ShardState> shards_;
  uint64_t epoch_ = 0;
  proto::ToManager batch_;
  Timer batch_timer_{runtime_.loop};
  std::optional<ManagerLink> link_;
  Mailbox<LinkMultiplexer>::Registration registration_{runtime_.loop, *this};
};

// A shard's end of the connection, on the shard's thread. The handlers are as in ManagerLink.
class ShardLink {
 public:
  ShardLink(EventLoop& loop, Mailbox<LinkMultiplexer> multiplexer, uint32_t shard_index,
            ManagerLink::Handlers handlers);

  // A registration is sent once every shard has answered `on_connect` with its own.
  void send(proto::ToManager message) { post_message(std::move(message), /*may_wait=*/false); }
  // The heartbeat waits a few milliseconds for those of the other shards.
  void send_periodic_heartbeat(proto::ToManager message) {
    post_message(std::move(message), /*may_wait=*/true);
  }
  // Has `on_connect` called again in all shards, if there is a connection.
  void restart_registration();
  // Calls `on_silent` later, unless a leading manager has sent anything within `duration`.
  void check_leader_silence(Duration duration, Callback<> on_silent);

 private:
  friend class LinkMultiplexer;

  void post_message(proto::ToManager message, bool may_wait);

  Mailbox<LinkMultiplexer> multiplexer_;
  uint32_t shard_index_;
  ManagerLink::Handlers handlers_;
  Callback<> on_leader_silent_;
  uint64_t epoch_ = 0;
  Mailbox<ShardLink>::Registration registration_;
};

}  // namespace steadydisk
