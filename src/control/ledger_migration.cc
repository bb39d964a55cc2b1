#include "control/ledger_migration.h"

#include <map>
#include <set>
#include <string>

#include "base/export_name.h"
#include "control/export_marks.h"

namespace steadydisk {

void add_ledger_marks(const google::protobuf::RepeatedPtrField<proto::ExportClient>& clients,
                      proto::ExportMarks& marks) {
  // By volume name, and by whether they name its snapshots, which need a separate mark.
  std::map<std::pair<std::string, bool>, std::set<uint32_t>> name_hashes;
  for (const proto::ExportClient& client : clients) {
    if (!client.has_export_ended()) {
      continue;  // The export gets an ordinary mark when it ends.
    }
    const ExportName name = split_export_name(client.export_name());
    std::set<uint32_t>& hashes = name_hashes[{name.volume, name.snapshot.has_value()}];
    if (client.name_hashes().empty()) {
      hashes.insert(hash_export_name(client.export_name()));
    }
    hashes.insert(client.name_hashes().begin(), client.name_hashes().end());
  }
  for (const auto& [key, hashes] : name_hashes) {
    proto::ExportMark& mark = *marks.add_marks();
    mark.set_volume_name(key.first);
    mark.mutable_name_hashes()->Add(hashes.begin(), hashes.end());
  }
}

}  // namespace steadydisk
