#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/client_address.h"
#include "volume/block_device.h"
#include "volume/change_source.h"
#include "volume/export_lease.h"
#include "volume/writer_order.h"

// The interface between the gateway and its front ends, such as NBD.
namespace steadydisk {

struct PeerIdentity;

// One client connection's handle on a volume or snapshot.
class Volume : public BlockDevice, public ChangeSource, public ExportLease {
 public:
  // Common to all handles of the export, and valid as long as this one.
  virtual WriterOrder& get_writer_order() = 0;
};

class VolumeDirectory {
 public:
  struct AttachmentChange {
    std::string export_name;  // "VOLUME:TOKEN", which opens the export.
    bool is_attached = false;
    // While a copy exists, the manager is not told that the attachment is ready.
    std::shared_ptr<void> reference;
  };
  using AttachmentHandler = std::function<void(const AttachmentChange&)>;

  virtual ~VolumeDirectory() = default;

  // "VOLUME" and "VOLUME@SNAPSHOT", with ":TOKEN" where the plain name is refused.
  virtual std::vector<std::string> list_names() const = 0;
  // `name` may have a token. Fails with kNotFound. The handle must not outlive the directory.
  virtual Result<std::unique_ptr<Volume>> open_volume(const std::string& name) = 0;
  // For the audit log. A front end calls it for each client that it admits. `peer` may be null.
  virtual void record_open(const char* /*action*/, const std::string& /*name*/,
                           const ClientAddress& /*client*/, const PeerIdentity* /*peer*/) {}
  // Reports the present attachments, standbys included, and then each change, until the result is
  // destroyed. `on_change` runs from the event loop, so a later change may have happened already.
  virtual std::shared_ptr<void> subscribe_to_attachments(AttachmentHandler on_change) = 0;
  // Calls `on_saved` from the event loop, once the directory has tried to store its present users.
  // Returns false instead if it stores none.
  virtual bool save_users(Callback<> /*on_saved*/) { return false; }

  // A reload moves a connection that has used the plain names of these exports, and whose own has
  // ended. The predecessor calls the first, and records a clean end. The successor calls the
  // second, whose result is as in ExportLease::defer_clean_end().
  virtual void export_ended_uses(const std::vector<ExportToken>& /*tokens*/) {}
  virtual Callback<> import_ended_uses(const std::vector<ExportToken>& /*tokens*/) {
    return nullptr;
  }
};

}  // namespace steadydisk
