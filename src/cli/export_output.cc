#include "cli/export_output.h"

#include <fmt/format.h>

namespace steadydisk {

void print_plain_name_warnings(const proto::AdminReply& reply) {
  for (const proto::ExportInfo& info : reply.exports()) {
    if (info.is_plain_name_refused()) {
      fmt::print(stderr,
                 "warning: the gateway refuses the plain name '{}', because a client of an "
                 "earlier export may still run; use the export {}, or end that client and repeat "
                 "the command with --forget-clients\n",
                 info.name(), info.nbd_export());
    }
  }
}

}  // namespace steadydisk
