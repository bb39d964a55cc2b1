#include "sim/history/fencing_checker.h"

#include <fmt/format.h>

namespace steadydisk::sim {

Violation check_fencing(const History& history) {
  const auto is_forbidden = [&](WriteId id) {
    return history.writes[id].fenced <= history.writes[id].issued;
  };
  ViolationLog log;
  for (WriteId id = 0; id < history.writes.size(); ++id) {
    if (is_forbidden(id) && history.writes[id].acknowledged != kNever) {
      log.report(fmt::format("fencing: {} succeeded", format_write(history, id)));
    }
  }
  visit_all_reads(history, [&](const ReadRecord& read) {
    if (read.is_fenced) {
      log.report(fmt::format("fencing: {} of a fenced attachment succeeded", format_read(read)));
    }
    visit_sectors(read, [&](SectorAddress, WriteId value) {
      if (is_forbidden(value)) {
        log.report(fmt::format("fencing: {} returned {}", format_read(read),
                               format_write(history, value)));
      }
    });
  });
  return log.get_first();
}

}  // namespace steadydisk::sim
