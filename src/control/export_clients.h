#pragma once

#include <string_view>

#include "control/control.pb.h"

// The records of NBD clients, of which a gateway and the manager each have a copy.
namespace steadydisk {

// False for a TCP client, and for a record that stands for any process.
inline bool is_known_process(const proto::ExportClient& client) {
  return client.process_id() != 0 || client.process_inode() != 0;
}
// True if the record stands for the clients that a lost state file may have had.
inline bool is_unreported_client(const proto::ExportClient& client) {
  return !is_known_process(client) && client.max_start_time() != 0;
}

uint32_t hash_export_name(std::string_view name);
// Replaces the records of each volume's ended snapshots, except those of known processes, with one
// that has their `name_hashes`.
void compact_ended_clients(proto::ExportClients& copy);

}  // namespace steadydisk
