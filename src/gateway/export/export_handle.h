#pragma once

#include <memory>

#include "gateway/export/export_users.h"
#include "gateway/export/plain_name_table.h"
#include "gateway/export/volume_session.h"

namespace steadydisk {

struct ExportHandleOptions {
  // These two must outlive the handle.
  PlainNameTable& plain_names;
  ExportUsers& users;
  ExportToken token = 0;  // Of the export.
  bool has_plain_name = false;
};

// Returns one client connection's handle on `session`.
std::unique_ptr<Volume> open_export_handle(std::shared_ptr<VolumeSession> session,
                                           const ExportHandleOptions& options);

}  // namespace steadydisk
