#include "sim/history/integrity_checker.h"

#include <fmt/format.h>

namespace steadydisk::sim {

Violation check_integrity(const History& history) {
  ViolationLog log;
  visit_all_reads(history, [&](const ReadRecord& read) {
    visit_sectors(read, [&](SectorAddress sector, WriteId value) {
      if (value >= history.writes.size() || !history.writes[value].covers(sector)) {
        log.report(fmt::format("integrity: {} returned corrupt data at {}", format_read(read),
                               format_sector(sector)));
      }
    });
  });
  return log.get_first();
}

}  // namespace steadydisk::sim
