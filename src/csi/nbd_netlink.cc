#include "csi/nbd_netlink.h"

#include <linux/genetlink.h>
#include <linux/nbd-netlink.h>
#include <poll.h>
#include <sys/socket.h>

#include <algorithm>
#include <cerrno>
#include <iterator>
#include <utility>

namespace steadydisk::csi {
namespace {

using Bytes = std::span<const std::byte>;

constexpr size_t kMaxMessageBytes = 8192;
constexpr size_t kAttributesOffset = sizeof(nlmsghdr) + sizeof(genlmsghdr);

// The bytes that `bytes` lacks are zero.
template <typename Value>
Value read_value(Bytes bytes) {
  Value value{};
  std::ranges::copy(bytes.first(std::min(bytes.size(), sizeof(value))),
                    reinterpret_cast<std::byte*>(&value));
  return value;
}

void append_value(std::vector<std::byte>& bytes, const auto& value) {
  const auto* first = reinterpret_cast<const std::byte*>(&value);
  std::copy_n(first, sizeof(value), std::back_inserter(bytes));
}

Bytes skip_bytes(Bytes bytes, size_t count) { return bytes.subspan(std::min(count, bytes.size())); }

// The payload of the attribute, or nothing.
Bytes find_attribute(Bytes attributes, uint16_t type) {
  for (;;) {
    const auto header = read_value<nlattr>(attributes);
    if (header.nla_len < sizeof(header) || header.nla_len > attributes.size()) {
      return {};
    }
    if ((header.nla_type & NLA_TYPE_MASK) == type) {
      return attributes.first(header.nla_len).subspan(sizeof(header));
    }
    attributes = skip_bytes(attributes, NLA_ALIGN(header.nla_len));
  }
}

// Without a dump request, each datagram has one message.
Result<std::vector<std::byte>> receive_message(const FileDescriptor& socket) {
  std::vector<std::byte> message(kMaxMessageBytes);
  const ssize_t size = TEMP_FAILURE_RETRY(recv(socket.get(), message.data(), message.size(), 0));
  if (size < 0) {
    return make_system_error(errno, "receive", "a netlink message");
  }
  message.resize(size);
  return message;
}

}  // namespace

NetlinkAttributes& NetlinkAttributes::add_nested(uint16_t type,
                                                 const NetlinkAttributes& attributes) {
  return add_bytes(type | NLA_F_NESTED, attributes.bytes_);
}

NetlinkAttributes& NetlinkAttributes::add_bytes(uint16_t type, Bytes payload) {
  append_value(bytes_, nlattr{static_cast<uint16_t>(sizeof(nlattr) + payload.size()), type});
  std::ranges::copy(payload, std::back_inserter(bytes_));
  bytes_.resize(NLA_ALIGN(bytes_.size()));
  return *this;
}

Result<NbdNetlink> NbdNetlink::open_socket() {
  NbdNetlink netlink(FileDescriptor(socket(AF_NETLINK, SOCK_RAW | SOCK_CLOEXEC, NETLINK_GENERIC)));
  const auto family = netlink.exchange_messages(
      GENL_ID_CTRL, CTRL_CMD_GETFAMILY,
      NetlinkAttributes().add_text(CTRL_ATTR_FAMILY_NAME, NBD_GENL_FAMILY_NAME));
  if (!family) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "cannot reach Linux's NBD driver; run `modprobe nbd`, and use the host's "
                      "network namespace: {}",
                      family.error().message);
  }
  netlink.family_id_ = read_value<uint16_t>(find_attribute(*family, CTRL_ATTR_FAMILY_ID));
  // The groups are numbered from 1, and the driver has one.
  const Bytes group = find_attribute(find_attribute(*family, CTRL_ATTR_MCAST_GROUPS), 1);
  netlink.multicast_group_id_ = read_value<uint32_t>(find_attribute(group, CTRL_ATTR_MCAST_GRP_ID));
  return netlink;
}

Result<std::vector<std::byte>> NbdNetlink::exchange_messages(
    uint16_t family_id, uint8_t command, const NetlinkAttributes& attributes) const {
  const Bytes payload = attributes.get_bytes();
  std::vector<std::byte> request;
  append_value(request,
               nlmsghdr{.nlmsg_len = static_cast<uint32_t>(kAttributesOffset + payload.size()),
                        .nlmsg_type = family_id,
                        .nlmsg_flags = NLM_F_REQUEST | NLM_F_ACK});
  append_value(request, genlmsghdr{.cmd = command, .version = NBD_GENL_VERSION});
  std::ranges::copy(payload, std::back_inserter(request));
  if (TEMP_FAILURE_RETRY(send(socket_.get(), request.data(), request.size(), 0)) < 0) {
    return make_system_error(errno, "send", "a netlink message");
  }
  std::vector<std::byte> reply;
  for (;;) {
    auto message = receive_message(socket_);
    if (!message) {
      return message;
    }
    if (read_value<nlmsghdr>(*message).nlmsg_type != NLMSG_ERROR) {
      const Bytes reply_attributes = skip_bytes(*message, kAttributesOffset);
      reply.assign(reply_attributes.begin(), reply_attributes.end());
    } else if (const int error = read_value<int>(skip_bytes(*message, sizeof(nlmsghdr)))) {
      return make_system_error(-error, "run", fmt::format("netlink command {}", command));
    } else {
      return reply;
    }
  }
}

Result<uint32_t> NbdNetlink::send_command(uint8_t command,
                                          const NetlinkAttributes& attributes) const {
  return exchange_messages(family_id_, command, attributes).map([](const auto& reply) {
    return read_value<uint32_t>(find_attribute(reply, NBD_ATTR_INDEX));
  });
}

Result<> NbdNetlink::subscribe_to_dead_links() const {
  if (setsockopt(socket_.get(), SOL_NETLINK, NETLINK_ADD_MEMBERSHIP, &multicast_group_id_,
                 sizeof(multicast_group_id_)) != 0) {
    return make_system_error(errno, "join", "the NBD driver's multicast group");
  }
  return {};
}

Result<std::vector<uint32_t>> NbdNetlink::wait_for_dead_links(Duration timeout) const {
  std::vector<uint32_t> indexes;
  pollfd request{.fd = socket_.get(), .events = POLLIN};
  while (poll(&request, 1, indexes.empty() ? static_cast<int>(timeout / 1ms) : 0) > 0) {
    const auto message = receive_message(socket_);
    if (!message) {
      return tl::unexpected(message.error());
    }
    indexes.push_back(read_value<uint32_t>(
        find_attribute(skip_bytes(*message, kAttributesOffset), NBD_ATTR_INDEX)));
  }
  return indexes;
}

}  // namespace steadydisk::csi
