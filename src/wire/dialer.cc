#include "wire/dialer.h"

#include "base/backoff.h"
#include "base/check.h"

namespace steadydisk {
namespace {

constexpr Duration kMinRetryDelay = 5ms;
constexpr Duration kMaxRetryDelay = 250ms;
// A connection that lasted this long was a success, even if the peer never sent on it.
constexpr Duration kStableConnectionAge = 1s;

}  // namespace

Dialer::Dialer(Runtime runtime, Hello hello, Channel::Handlers handlers, const TicketTable* tickets)
    : runtime_(runtime), hello_(hello), handlers_(std::move(handlers)), tickets_(tickets) {}

Dialer::Dialer(Dialer& other, Channel::Handlers handlers)
    : Dialer(other.runtime_, other.hello_, std::move(handlers), other.tickets_) {
  introduction_ = other.introduction_;
  partner_ = &other;
  other.partner_ = this;
}

Dialer::~Dialer() = default;

void Dialer::set_address(const std::string& address) {
  if (address != address_) {
    address_ = address;
    reset_connection();
  }
}

bool Dialer::open_connection() {
  if (!channel_ && !address_.empty() && runtime_.loop.get_time() >= next_connect_time_) {
    open_channel();
  }
  return channel_ != nullptr;
}

bool Dialer::send(const Message& message) {
  if (!open_connection()) {
    return false;
  }
  present_tickets(message);
  channel_->send(message);
  return true;
}

void Dialer::present_tickets(const Message& message) {
  const RequestHeader* header = tickets_ != nullptr ? find_request_header(message) : nullptr;
  const auto* group = header != nullptr ? tickets_->find_tickets(header->group_id) : nullptr;
  if (group != nullptr &&
      std::exchange(presented_revisions_[header->group_id], group->revision) != group->revision) {
    for (const auto& [volume_id, ticket] : group->tickets) {
      channel_->send(ticket);
    }
  }
}

size_t Dialer::get_queued_bytes() const { return channel_ ? channel_->get_queued_bytes() : 0; }

void Dialer::prefetch_connection() const {
  if (prefetch_list_) {
    prefetch_list_->prefetch_all();
  }
}

void Dialer::reset_connection() {
  channel_.reset();
  failure_count_ = 0;
  next_connect_time_ = Instant::min();
}

void Dialer::swap_connection(Dialer& other) {
  STEADYDISK_CHECK(partner_ == &other && address_ == other.address_, "address={} other_address={}",
                   address_, other.address_);
  std::swap(channel_, other.channel_);
  std::swap(presented_revisions_, other.presented_revisions_);
  std::swap(connect_time_, other.connect_time_);
  std::swap(has_received_message_, other.has_received_message_);
  std::swap(prefetch_list_, other.prefetch_list_);
  is_swapped_ = other.is_swapped_ = !is_swapped_;
}

void Dialer::open_channel() {
  has_received_message_ = false;
  connect_time_ = runtime_.loop.get_time();
  presented_revisions_.clear();
  prefetch_list_.reset();
  channel_ = std::make_unique<Channel>(
      runtime_.network.connect(address_),
      Channel::Handlers{
          .on_message =
              [this, was_swapped = is_swapped_](Message&& message) {
                get_owner(was_swapped).handle_message(std::move(message));
              },
          .on_close = [this, was_swapped = is_swapped_](
                          const Error& error) { get_owner(was_swapped).handle_close(error); }},
      runtime_.versions);
  channel_->send(hello_);
  if (introduction_) {
    channel_->send(*introduction_);
  }
}

// A node answers only after it has checked the cluster_id in `hello_`.
void Dialer::handle_message(Message&& message) {
  failure_count_ = 0;
  has_received_message_ = true;
  if (PrefetchList* list = prefetch_list_ ? nullptr : channel_->get_prefetch_list()) {
    prefetch_list_ = *list;
    list->add_object(*this);
  }
  runtime_.versions.raise_cluster_version(channel_->get_peer_cluster_version());
  handlers_.on_message(std::move(message));
}

void Dialer::handle_close(const Error& error) {
  const Instant now = runtime_.loop.get_time();
  if (now - connect_time_ >= kStableConnectionAge) {
    failure_count_ = 0;
  }
  next_connect_time_ = now + compute_backoff(kMinRetryDelay, failure_count_++, kMaxRetryDelay);
  channel_.reset();
  handlers_.on_close(error);
}

}  // namespace steadydisk
