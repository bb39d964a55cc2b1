#include <spdlog/spdlog.h>

#include "frontend/nbd/memory_directory.h"
#include "frontend/nbd/scripted_client.h"
#include "frontend/nbd/server.h"

namespace steadydisk::nbd {
namespace {

// Supplies the magic numbers and plausible fields that mutation alone rarely finds.
void send_next_message(PacketReader& input, ScriptedClient& client) {
  const auto kind = input.read_field<uint8_t>();
  if (kind % 4 == 0) {
    client.send_packet(Packet(input.read_bytes(input.read_field<uint8_t>())));
  } else if (kind % 4 == 1) {
    const Packet prefix = kind < 128 ? Packet() : ScriptedClient::encode_string("disk");
    const Option option{input.read_field<uint8_t>() % 12U};
    client.send_packet(ScriptedClient::encode_option(
        option, Packet(prefix, input.read_bytes(input.read_field<uint8_t>()))));
  } else {
    const uint32_t unit = kind < 32 ? 1 : kSectorSize;
    client.send_request({.flags = static_cast<uint16_t>(input.read_field<uint8_t>() >> 3),
                         .command = static_cast<Command>(input.read_field<uint8_t>() % 9),
                         .offset = input.read_field<uint8_t>() * unit,
                         .size = input.read_field<uint8_t>() * unit});
  }
}

// Whatever one client sends, another is served, and closing both releases everything.
void run_clients(PacketReader input) {
  const auto mode = input.read_field<uint8_t>();
  SimulatedWorld world(/*seed=*/mode);
  SimulatedProcess process(world, "host");
  MemoryDirectory directory(process, /*size=*/64 << 10);
  const NbdLimits limits{.memory = {.max_connection_request_count = 4,
                                    .max_connection_bytes = 16384,
                                    .max_server_bytes = 32768,
                                    .reserved_connection_bytes = 4096}};
  const auto server = NbdServer::start_server(process, process, directory, "unix:nbd", limits);
  {
    ScriptedClient client(process, "unix:nbd");
    const std::string_view name = (mode & 1) != 0 ? "disk" : "disk@snapshot";
    if ((mode & 6) != 0) {
      client.start_handshake();
    }
    if ((mode & 2) != 0) {
      client.select_allocation_context(name);
    }
    if ((mode & 4) != 0) {
      client.open_export(name);
    }
    client.get_connection().set_receiving_paused((mode & 8) != 0);
    for (int index = 0; index < 32 && !input.is_truncated(); ++index) {
      send_next_message(input, client);
    }

    ScriptedClient other_client(process, "unix:nbd");
    other_client.start_handshake();
    STEADYDISK_CHECK(other_client.open_export("disk"));
    STEADYDISK_CHECK(other_client.execute_request({.size = 32768}).payload.size() == 32768);
  }
  world.run_for(limits.handshake_timeout);
  STEADYDISK_CHECK(server.value()->get_connection_count() == 0);
  STEADYDISK_CHECK(directory.get_state().handle_count == 0);
}

}  // namespace
}  // namespace steadydisk::nbd

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  spdlog::set_level(spdlog::level::off);
  steadydisk::nbd::run_clients(steadydisk::nbd::PacketReader(std::as_bytes(std::span(data, size))));
  return 0;
}
