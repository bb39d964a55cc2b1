#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "base/result.h"
#include "base/time.h"
#include "posix/descriptor.h"

namespace steadydisk::csi {

// The attributes of a netlink request.
class NetlinkAttributes {
 public:
  template <typename Integer>
  NetlinkAttributes& add_integer(uint16_t type, Integer value) {
    return add_bytes(type, std::as_bytes(std::span(&value, 1)));
  }
  NetlinkAttributes& add_text(uint16_t type, const std::string& text) {
    return add_bytes(type, std::as_bytes(std::span(text.c_str(), text.size() + 1)));
  }
  NetlinkAttributes& add_nested(uint16_t type, const NetlinkAttributes& attributes);
  std::span<const std::byte> get_bytes() const { return bytes_; }

 private:
  NetlinkAttributes& add_bytes(uint16_t type, std::span<const std::byte> payload);

  std::vector<std::byte> bytes_;
};

// A generic netlink socket for Linux's NBD driver. It works only in the initial network namespace.
// Every method blocks.
class NbdNetlink {
 public:
  static Result<NbdNetlink> open_socket();

  // `command` is an NBD_CMD_ value. Returns the NBD_ATTR_INDEX of the reply, or zero without one.
  Result<uint32_t> send_command(uint8_t command, const NetlinkAttributes& attributes) const;

  // Afterwards, call only wait_for_dead_links().
  Result<> subscribe_to_dead_links() const;
  // Returns the indexes of the devices that have lost their connection, or none after `timeout`.
  // After a failure, notifications may have been lost.
  Result<std::vector<uint32_t>> wait_for_dead_links(Duration timeout) const;

 private:
  explicit NbdNetlink(FileDescriptor socket) : socket_(std::move(socket)) {}

  // Returns the attributes of the reply that precedes the acknowledgement.
  Result<std::vector<std::byte>> exchange_messages(uint16_t family_id, uint8_t command,
                                                   const NetlinkAttributes& attributes) const;

  FileDescriptor socket_;
  uint16_t family_id_ = 0;
  uint32_t multicast_group_id_ = 0;
};

}  // namespace steadydisk::csi
