#include "reload/lease_transfer.h"

#include <vector>

#include "reload/participants.h"

namespace steadydisk::reload {

uint64_t find_volume_id(const ExportLease* lease) {
  const auto uses = lease != nullptr ? lease->list_uses() : std::vector<ExportUse>();
  return uses.empty() ? kNoVolumeId : uses.front().volume_id;
}

std::vector<ExportToken> list_plain_name_tokens(const ExportLease& lease) {
  std::vector<ExportToken> tokens = lease.list_ended_base_tokens();
  for (const ExportUse& use : lease.list_uses()) {
    if (use.has_plain_name) {
      tokens.push_back(use.token);
    }
  }
  return tokens;
}

proto::reload::Lease export_lease(ExportLease& lease) {
  const std::vector<ExportUse> uses = lease.list_uses();
  const ExportUse& own = uses.at(0);
  proto::reload::Lease exported;
  exported.set_export_name(own.has_plain_name ? own.plain_name
                                              : append_export_token(own.plain_name, own.token));
  for (const ExportUse& use : uses) {
    exported.add_tokens(use.token);
  }
  for (const ExportToken token : lease.list_ended_base_tokens()) {
    exported.add_tokens(token);
  }
  lease.record_clean_end();
  return exported;
}

Result<> import_lease(const proto::reload::Lease& exported, ExportLease& lease) {
  if (exported.tokens().empty() || exported.tokens(0) != lease.get_token()) {
    return make_error(ErrorCode::kNotFound, "export={} has another token", exported.export_name());
  }
  lease.retain_bases({exported.tokens().begin() + 1, exported.tokens().end()});
  lease.readmit_client();
  return {};
}

}  // namespace steadydisk::reload
