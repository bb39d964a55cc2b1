#include "manager/volume/stored_migration.h"

#include <fmt/format.h>

#include <algorithm>
#include <optional>
#include <span>
#include <string>

#include "base/checksum.h"
#include "manager/volume/attachment.h"

namespace steadydisk {
namespace {

using Migration = proto::MigrationRecord;

// Release 0.2.1 compares three grants instead:
// - abort_grant is the source's first grant after the last abort.
// - late_abort_grant equals abort_grant if the destination had taken over.
// - grant_without_handover equals `grant` unless the last migration was handed over.
void write_version_2_outcome(proto::VolumeRecord& record) {
  const Migration::Outcome outcome = get_outcome_for_abort(record.migration());
  const bool is_late = outcome == Migration::ABORTED_LATE;
  if (is_late || outcome == Migration::ABORTING || outcome == Migration::ABORTED) {
    record.set_abort_grant(record.last_standby_grant() + 1);
    record.set_late_abort_grant(is_late ? record.abort_grant() : 0);
  }
  if (!has_migration_outcome(record, Migration::HANDED_OVER)) {
    record.set_grant_without_handover(record.grant());
  }
}

std::optional<Migration::Outcome> read_version_2_outcome(const proto::VolumeRecord& record) {
  const bool lacks_handover = record.grant_without_handover() == record.grant();
  if (record.abort_grant() == record.grant() ||
      (lacks_handover &&
       record.abort_grant() > std::max(record.first_grant(), record.handover_grant()))) {
    if (record.late_abort_grant() == record.abort_grant()) {
      return Migration::ABORTED_LATE;
    }
    return record.is_renewal_pending() && !record.former_gateways().empty() ? Migration::ABORTING
                                                                            : Migration::ABORTED;
  }
  if (lacks_handover && record.handover_grant() > record.first_grant()) {
    return Migration::UNKNOWN;
  }
  return std::nullopt;
}

// None if the grants show no migration.
std::optional<Migration::Outcome> infer_outcome(const proto::VolumeRecord& record) {
  if (record.gateway().empty()) {
    return std::nullopt;
  }
  if (!record.standby_gateway().empty()) {
    return Migration::STARTED;
  }
  if (const auto outcome = read_version_2_outcome(record)) {
    return outcome;
  }
  if (record.handover_grant() <= record.first_grant()) {
    return std::nullopt;
  }
  // A later grant may be that of an abort.
  return record.grant() == record.handover_grant() ? Migration::HANDED_OVER : Migration::UNKNOWN;
}

void reconstruct_migration(proto::VolumeRecord& record) {
  record.clear_migration();
  if (const auto outcome = infer_outcome(record)) {
    record.mutable_migration()->set_outcome(*outcome);
  }
  if (has_migration_outcome(record, Migration::STARTED)) {
    record.mutable_migration()->set_destination(record.standby_gateway());
    record.set_last_standby_grant(get_standby_grant(record));
  } else if (record.abort_grant() > record.last_standby_grant()) {
    record.set_last_standby_grant(record.abort_grant() - 1);
  }
}

// `grant` never falls, so a changed attachment does not return to an earlier digest.
uint64_t compute_attachment_digest(const proto::VolumeRecord& record) {
  const std::string text =
      fmt::format("{} {} {} {} {} {} {}", record.grant(), record.gateway(),
                  record.standby_gateway(), record.is_renewal_pending(), record.abort_grant(),
                  record.late_abort_grant(), record.grant_without_handover());
  return compute_hash(std::as_bytes(std::span(text))) | 1;
}

}  // namespace

void store_migration(proto::VolumeRecord& record, FormatVersion cluster_version) {
  record.clear_abort_grant();
  record.clear_late_abort_grant();
  record.clear_grant_without_handover();
  if (cluster_version <= kRelease02Version) {
    write_version_2_outcome(record);
  }
  record.set_attachment_digest(compute_attachment_digest(record));
}

void load_migration(proto::VolumeRecord& record) {
  if (record.attachment_digest() != compute_attachment_digest(record)) {
    reconstruct_migration(record);
  } else if (has_migration_outcome(record, Migration::PENDING)) {
    record.mutable_migration()->set_outcome(Migration::CANCELLED);
  }
}

}  // namespace steadydisk
