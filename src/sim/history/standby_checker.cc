#include "sim/history/standby_checker.h"

#include <fmt/format.h>

namespace steadydisk::sim {

Violation check_standby_reads(const History& history, const WriteIndex& index) {
  ViolationLog log;
  for (const ReadRecord& read : history.standby_reads) {
    visit_sectors(read, [&](SectorAddress sector, WriteId value) {
      const std::vector<WriteId> sources = index.list_sources(sector, value, read.completed);
      for (const WriteId id : index.list_writes(sector)) {
        const WriteRecord& write = history.writes[id];
        if (write.acknowledged < read.issued && std::ranges::all_of(sources, [&](WriteId source) {
              return history.writes[source].precedes(write);
            })) {
          log.report(fmt::format("standby: {} returned {} at {} and missed {}", format_read(read),
                                 format_value(history, value), format_sector(sector),
                                 format_write(history, id)));
        }
      }
    });
  }
  return log.get_first();
}

}  // namespace steadydisk::sim
