#include "control/export_clients.h"

#include <map>
#include <set>

#include "base/checksum.h"
#include "base/export_name.h"

namespace steadydisk {

uint32_t hash_export_name(std::string_view name) {
  return static_cast<uint32_t>(compute_hash(std::as_bytes(std::span(name))));
}

void compact_ended_clients(proto::ExportClients& copy) {
  std::map<std::string, std::set<uint32_t>> hashes;  // By volume name.
  google::protobuf::RepeatedPtrField<proto::ExportClient> others;
  for (proto::ExportClient& client : *copy.mutable_clients()) {
    const ExportName name = split_export_name(client.export_name());
    if (!client.name_hashes().empty()) {
      hashes[name.volume].insert(client.name_hashes().begin(), client.name_hashes().end());
    } else if (name.snapshot && client.has_export_ended() && !is_known_process(client)) {
      hashes[name.volume].insert(hash_export_name(client.export_name()));
    } else {
      *others.Add() = std::move(client);
    }
  }
  copy.mutable_clients()->Swap(&others);
  for (const auto& [volume_name, name_hashes] : hashes) {
    proto::ExportClient& client = *copy.add_clients();
    client.set_export_name(volume_name + "@");
    client.set_has_export_ended(true);
    client.mutable_name_hashes()->Add(name_hashes.begin(), name_hashes.end());
  }
}

}  // namespace steadydisk
