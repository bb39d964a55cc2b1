#include "node/link_multiplexer.h"

#include <algorithm>

namespace steadydisk {
namespace {

// The shards' timers are aligned, so only a stalled thread is later than this.
constexpr Duration kMaxBatchDelay = 5ms;

}  // namespace

LinkMultiplexer::LinkMultiplexer(Runtime runtime, std::vector<std::string> manager_addresses,
                                 size_t shard_count)
    : runtime_(runtime), manager_addresses_(std::move(manager_addresses)), shards_(shard_count) {}

void LinkMultiplexer::add_link(uint32_t shard_index, Mailbox<ShardLink> link) {
  shards_[shard_index].link = std::move(link);
  if (std::ranges::all_of(shards_,
                          [](const ShardState& shard) { return shard.link.has_value(); })) {
    link_.emplace(runtime_, manager_addresses_,
                  ManagerLink::Handlers{[this] { start_epoch(); },
                                        [this](const auto& message) { route_message(message); }});
  }
}

void LinkMultiplexer::start_epoch() {
  ++epoch_;
  batch_.Clear();
  batch_timer_.cancel();
  for (ShardState& shard : shards_) {
    shard.registration.reset();
    shard.link->post([epoch = epoch_](ShardLink& link) {
      link.epoch_ = epoch;
      link.handlers_.on_connect();
    });
  }
}

void LinkMultiplexer::send_message(uint32_t shard_index, uint64_t epoch, proto::ToManager message,
                                   bool may_wait) {
  if (epoch != epoch_) {
    return;
  }
  if (shards_.size() == 1) {
    link_->send(message);
    return;
  }
  if (message.has_register_node()) {
    shards_[shard_index].registration = std::move(*message.mutable_register_node());
    send_registration();
    return;
  }
  message.set_shard_index(shard_index);
  auto& messages = *batch_.mutable_shard_messages()->mutable_messages();
  messages.Add(std::move(message));
  if (!may_wait || std::ssize(messages) >= std::ssize(shards_)) {
    send_batch();
  } else if (!batch_timer_.is_pending()) {
    batch_timer_.start(kMaxBatchDelay, [this] { send_batch(); });
  }
}

void LinkMultiplexer::send_registration() {
  if (std::ranges::any_of(shards_, [](const ShardState& shard) { return !shard.registration; })) {
    return;
  }
  proto::ToManager message;
  for (ShardState& shard : shards_) {
    proto::RegisterNode& entry = message.has_register_node()
                                     ? *message.mutable_register_node()->add_other_shards()
                                     : *message.mutable_register_node();
    entry = *std::exchange(shard.registration, std::nullopt);
  }
  link_->send(message);
}

void LinkMultiplexer::send_batch() {
  batch_timer_.cancel();
  link_->send(std::exchange(batch_, {}));
}

void LinkMultiplexer::route_message(const proto::FromManager& message) {
  const bool is_for_all = message.has_registration_failure() || message.has_directory_update();
  const auto shared_message = std::make_shared<const proto::FromManager>(message);
  for (uint32_t index = 0; index < shards_.size(); ++index) {
    if (is_for_all || index == message.shard_index()) {
      shards_[index].link->post(
          [shared_message](ShardLink& link) { link.handlers_.on_message(*shared_message); });
    }
  }
}

ShardLink::ShardLink(EventLoop& loop, Mailbox<LinkMultiplexer> multiplexer, uint32_t shard_index,
                     ManagerLink::Handlers handlers)
    : multiplexer_(std::move(multiplexer)),
      shard_index_(shard_index),
      handlers_(std::move(handlers)),
      registration_(loop, *this) {
  multiplexer_.post([shard_index, link = registration_.get_mailbox()](LinkMultiplexer& target) {
    target.add_link(shard_index, link);
  });
}

void ShardLink::post_message(proto::ToManager message, bool may_wait) {
  multiplexer_.post([shard_index = shard_index_, epoch = epoch_, message = std::move(message),
                     may_wait](LinkMultiplexer& target) mutable {
    target.send_message(shard_index, epoch, std::move(message), may_wait);
  });
}

void ShardLink::restart_registration() {
  multiplexer_.post([epoch = epoch_](LinkMultiplexer& target) {
    if (epoch == target.epoch_ && target.link_ && target.link_->is_connected()) {
      target.start_epoch();
    }
  });
}

void ShardLink::check_leader_silence(Duration duration, Callback<> on_silent) {
  on_leader_silent_ = std::move(on_silent);
  multiplexer_.post([duration, self = registration_.get_mailbox()](LinkMultiplexer& target) {
    if (!target.link_ ||
        target.link_->get_last_leader_time() <= target.runtime_.loop.get_time() - duration) {
      self.post([](ShardLink& link) { link.on_leader_silent_(); });
    }
  });
}

}  // namespace steadydisk
