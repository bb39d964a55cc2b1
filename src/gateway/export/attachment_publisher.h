#pragma once

#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "control/export_marks.h"
#include "io/event_loop.h"
#include "volume/volume.h"

namespace steadydisk {

// Implements VolumeDirectory::subscribe_to_attachments().
class AttachmentPublisher {
 public:
  using Handler = VolumeDirectory::AttachmentHandler;

  explicit AttachmentPublisher(EventLoop& loop) : loop_(loop) {}

  std::shared_ptr<void> add_subscriber(Handler on_change);
  // `attachment` is empty if the volume has none. A repeated value is not reported.
  void set_attachment(uint64_t volume_id, const std::optional<NamedExport>& attachment,
                      const std::shared_ptr<void>& reference);

 private:
  void notify_subscriber(const std::weak_ptr<Handler>& subscriber, const NamedExport& attachment,
                         bool is_attached, const std::shared_ptr<void>& reference = nullptr);

  EventLoop& loop_;
  std::map<uint64_t, NamedExport> attachments_;  // By volume_id.
  std::vector<std::weak_ptr<Handler>> subscribers_;
};

}  // namespace steadydisk
