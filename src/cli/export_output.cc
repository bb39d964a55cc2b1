#include "cli/export_output.h"

#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include "cli/output.h"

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

Result<> print_libvirt_xml(const proto::VolumeInfo& volume, bool is_json) {
  if (volume.vhost_user_socket().empty()) {
    return make_error(
        ErrorCode::kFailedPrecondition, "volume '{}' has no vhost-user socket: {}", volume.name(),
        volume.gateway().empty()      ? "run `volume attach` first"
        : volume.nbd_export().empty() ? "run `upgrade finalize` first"
                                      : "its gateway is down, or has logged why it serves none");
  }
  std::string path = volume.plain_vhost_user_socket();
  if (path.empty()) {
    path = volume.vhost_user_socket();
    fmt::print(stderr,
               "warning: this path is valid only for the present attachment, because the plain "
               "path is too long, or needs `volume attach --forget-clients`\n");
  }
  const std::string xml = fmt::format(
      "<disk type='vhostuser' device='disk' snapshot='no'>\n"
      "  <driver name='qemu' type='raw'/>\n"
      "  <source type='unix' path='{}'>\n"
      "    <reconnect enabled='yes' timeout='1'/>\n"
      "  </source>\n"
      "  <target dev='vda' bus='virtio'/>\n"
      "</disk>\n",
      absl::StrReplaceAll(path, {{"&", "&amp;"}, {"<", "&lt;"}, {"'", "&apos;"}}));
  is_json ? print_json({{"libvirt_xml", xml}}) : fmt::print("{}", xml);
  return {};
}

}  // namespace steadydisk
