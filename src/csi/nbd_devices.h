#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <utility>

#include "csi/nbd_netlink.h"

namespace steadydisk::csi {

struct NbdDevice {
  uint32_t index = 0;
  std::string export_name;  // VOLUME:TOKEN.

  std::string get_path() const { return fmt::format("/dev/nbd{}", index); }
};

// The block devices of Linux's NBD driver that are connected to the local gateway. The kernel owns
// each connection and stores its export's name, so I/O does not pass through this process, and
// a new process finds all devices again. Each method blocks, and is thread-safe.
class NbdDevices {
 public:
  // A device without a connection fails its requests after `reconnect_timeout`.
  NbdDevices(std::filesystem::path gateway_socket, Duration reconnect_timeout)
      : gateway_socket_(std::move(gateway_socket)), reconnect_timeout_(reconnect_timeout) {}

  static std::optional<NbdDevice> find_device(const std::string& volume);
  Result<NbdDevice> connect_device(const std::string& export_name) const;
  // Fails while the device is mounted or open.
  static Result<> disconnect_device(const NbdDevice& device);
  // Fails with kFailedPrecondition if the gateway no longer serves the device's attachment.
  Result<> check_export(const NbdDevice& device) const;
  // Gives the device its volume's present size, and returns that.
  Result<uint64_t> update_size(const NbdDevice& device) const;

  // Replaces each lost connection, for the life of the process. `events` has subscribed to them.
  // A device keeps its token, so it never continues in a later attachment with its old cache.
  [[noreturn]] void run_reconnections(const NbdNetlink& events) const;

 private:
  Result<> reconnect_device(const NbdDevice& device) const;

  std::filesystem::path gateway_socket_;
  Duration reconnect_timeout_;
};

}  // namespace steadydisk::csi
