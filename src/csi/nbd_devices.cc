#include "csi/nbd_devices.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <fcntl.h>
#include <linux/nbd-netlink.h>
#include <spdlog/spdlog.h>

#include <cerrno>
#include <iterator>
#include <map>
#include <vector>

#include "base/export_token.h"
#include "cluster/socket_probe.h"
#include "posix/files.h"

namespace steadydisk::csi {
namespace {

// The kernel stores this prefix and the export's name as a device's backend identifier.
constexpr std::string_view kBackendPrefix = "steadydisk:";
// A virtual machine's partitions and direct I/O count in sectors.
constexpr uint64_t kBlockSizeBytes = 512;
// The kernel resends a request of a lost connection only at this timeout. It also closes a
// connection that has stalled for this long, and the gateway then cancels its requests.
constexpr uint64_t kRequestTimeoutSeconds = 5;
constexpr Duration kRetryInterval = 100ms;
constexpr Duration kIdleInterval = 1h;

// Empty unless the device is configured, and for this driver.
std::optional<NbdDevice> read_device(uint32_t index) {
  const std::string backend =
      read_file(fmt::format("/sys/block/nbd{}/backend", index)).value_or("");
  if (!backend.starts_with(kBackendPrefix)) {
    return std::nullopt;
  }
  return NbdDevice{
      index,
      std::string(absl::StripTrailingAsciiWhitespace(backend.substr(kBackendPrefix.size())))};
}

std::vector<NbdDevice> list_devices() {
  std::vector<NbdDevice> devices;
  for (const auto& entry : std::filesystem::directory_iterator("/sys/block")) {
    const std::string name = entry.path().filename();
    if (uint32_t index = 0; name.starts_with("nbd") && absl::SimpleAtoi(name.substr(3), &index)) {
      if (std::optional<NbdDevice> device = read_device(index)) {
        devices.push_back(std::move(*device));
      }
    }
  }
  return devices;
}

// The kernel refuses a change with another identifier, so a reused index does no harm.
NetlinkAttributes make_attributes(const std::string& export_name) {
  return NetlinkAttributes().add_text(NBD_ATTR_BACKEND_IDENTIFIER,
                                      std::string(kBackendPrefix) + export_name);
}

NetlinkAttributes make_socket_list(const FileDescriptor& socket) {
  return NetlinkAttributes().add_nested(
      NBD_SOCK_ITEM, NetlinkAttributes().add_integer<uint32_t>(NBD_SOCK_FD, socket.get()));
}

Result<uint32_t> send_command(uint8_t command, const NetlinkAttributes& attributes) {
  return NbdNetlink::open_socket().and_then(
      [&](const NbdNetlink& netlink) { return netlink.send_command(command, attributes); });
}

bool is_released(const NbdDevice& device) {
  const std::optional<NbdDevice> current = read_device(device.index);
  return !current || current->export_name != device.export_name;
}

// The kernel compares no identifier for this command, but it reuses no index while that is open.
Result<> send_disconnection(const NbdDevice& device) {
  // A mount in any namespace holds the device exclusively.
  const FileDescriptor file(open(device.get_path().c_str(), O_RDONLY | O_EXCL | O_CLOEXEC));
  if (!file.is_valid() && errno == EBUSY) {
    return make_error(ErrorCode::kFailedPrecondition, "{} is still in use", device.get_path());
  }
  if (!file.is_valid()) {
    return make_system_error(errno, "open", device.get_path());
  }
  if (is_released(device)) {
    return {};
  }
  // Only the last close writes the page cache. A fenced device fails this, and is disconnected too.
  sync_file_range(file.get(), 0, 0, SYNC_FILE_RANGE_WRITE_AND_WAIT);
  return send_command(NBD_CMD_DISCONNECT,
                      NetlinkAttributes().add_integer(NBD_ATTR_INDEX, device.index))
      .map([](uint32_t) {});
}

}  // namespace

std::optional<NbdDevice> NbdDevices::find_device(const std::string& volume) {
  for (NbdDevice& device : list_devices()) {
    if (get_plain_name(device.export_name) == volume) {
      return std::move(device);
    }
  }
  return std::nullopt;
}

Result<NbdDevice> NbdDevices::connect_device(const std::string& export_name) const {
  return connect_nbd_export(gateway_socket_, export_name)
      .and_then([&](const NbdConnection& connection) {
        return send_command(
            NBD_CMD_CONNECT,
            make_attributes(export_name)
                .add_integer<uint64_t>(NBD_ATTR_SIZE_BYTES, connection.size_bytes)
                .add_integer<uint64_t>(NBD_ATTR_BLOCK_SIZE_BYTES, kBlockSizeBytes)
                .add_integer<uint64_t>(NBD_ATTR_SERVER_FLAGS, connection.flags)
                .add_integer<uint64_t>(NBD_ATTR_TIMEOUT, kRequestTimeoutSeconds)
                .add_integer<uint64_t>(NBD_ATTR_DEAD_CONN_TIMEOUT, reconnect_timeout_ / 1s)
                .add_nested(NBD_ATTR_SOCKETS, make_socket_list(connection.socket)));
      })
      .and_then([&](uint32_t index) -> Result<NbdDevice> {
        if (std::optional<NbdDevice> device = read_device(index)) {
          return *device;
        }
        (void)send_command(NBD_CMD_DISCONNECT,
                           NetlinkAttributes().add_integer(NBD_ATTR_INDEX, index));
        return make_error(ErrorCode::kFailedPrecondition,
                          "/sys/block/nbd{}/backend is missing; it needs Linux 5.14 or later",
                          index);
      });
}

Result<> NbdDevices::disconnect_device(const NbdDevice& device) {
  return send_disconnection(device).and_then([&]() -> Result<> {
    if (!retry_until_released([&] { return is_released(device); })) {
      return make_error(ErrorCode::kUnavailable, "{} is disconnected, but a process has it open",
                        device.get_path());
    }
    return {};
  });
}

Result<> NbdDevices::check_export(const NbdDevice& device) const {
  return connect_nbd_export(gateway_socket_, device.export_name)
      .map([](const NbdConnection&) {})
      .map_error([](Error error) {
        if (error.code == ErrorCode::kNotFound) {
          error.code = ErrorCode::kFailedPrecondition;
        }
        return error;
      });
}

Result<uint64_t> NbdDevices::update_size(const NbdDevice& device) const {
  return connect_nbd_export(gateway_socket_, device.export_name)
      .and_then([&](const NbdConnection& connection) {
        return send_command(NBD_CMD_RECONFIGURE,
                            make_attributes(device.export_name)
                                .add_integer(NBD_ATTR_INDEX, device.index)
                                .add_integer<uint64_t>(NBD_ATTR_SIZE_BYTES, connection.size_bytes))
            .map([&](uint32_t) { return connection.size_bytes; });
      });
}

// The kernel ignores the new connection if the device still has one.
Result<> NbdDevices::reconnect_device(const NbdDevice& device) const {
  return connect_nbd_export(gateway_socket_, device.export_name)
      .and_then([&](const NbdConnection& connection) {
        return send_command(NBD_CMD_RECONFIGURE,
                            make_attributes(device.export_name)
                                .add_integer(NBD_ATTR_INDEX, device.index)
                                .add_nested(NBD_ATTR_SOCKETS, make_socket_list(connection.socket)));
      })
      .map([](uint32_t) {});
}

void NbdDevices::run_reconnections(const NbdNetlink& events) const {
  std::map<uint32_t, std::string> last_errors;  // By the index of each device to reconnect.
  // The kernel does not tell which connections it has lost while no process listened.
  Result<std::vector<uint32_t>> indexes = make_error(ErrorCode::kUnavailable, "not listening");
  for (;;) {
    if (indexes) {
      for (const uint32_t index : *indexes) {
        last_errors.try_emplace(index);
      }
    } else {
      for (const NbdDevice& device : list_devices()) {
        last_errors.try_emplace(device.index);
      }
    }
    for (auto entry = last_errors.begin(); entry != last_errors.end();) {
      const std::optional<NbdDevice> device = read_device(entry->first);
      const Result<> result = device ? reconnect_device(*device) : Result<>();
      if (result && device) {
        spdlog::info("{} is connected to {}", device->get_path(), device->export_name);
      } else if (!result && entry->second != result.error().message) {
        entry->second = result.error().message;
        spdlog::warn("cannot reconnect {}: {}", device->get_path(), entry->second);
      }
      entry = result ? last_errors.erase(entry) : std::next(entry);
    }
    indexes = events.wait_for_dead_links(last_errors.empty() ? kIdleInterval : kRetryInterval);
  }
}

}  // namespace steadydisk::csi
