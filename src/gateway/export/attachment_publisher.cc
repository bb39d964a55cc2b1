#include "gateway/export/attachment_publisher.h"

#include <utility>

namespace steadydisk {

std::shared_ptr<void> AttachmentPublisher::add_subscriber(Handler on_change) {
  std::erase_if(subscribers_, [](const auto& subscriber) { return subscriber.expired(); });
  auto subscriber = std::make_shared<Handler>(std::move(on_change));
  subscribers_.push_back(subscriber);
  for (const auto& [volume_id, attachment] : attachments_) {
    notify_subscriber(subscriber, attachment, /*is_attached=*/true);
  }
  return subscriber;
}

void AttachmentPublisher::set_attachment(uint64_t volume_id,
                                         const std::optional<NamedExport>& attachment,
                                         const std::shared_ptr<void>& reference) {
  const auto previous = attachments_.extract(volume_id);
  if (attachment) {
    attachments_.emplace(volume_id, *attachment);
  }
  if (previous && previous.mapped() == attachment) {
    return;
  }
  for (const std::weak_ptr<Handler>& subscriber : subscribers_) {
    if (previous) {
      notify_subscriber(subscriber, previous.mapped(), /*is_attached=*/false);
    }
    if (attachment) {
      notify_subscriber(subscriber, *attachment, /*is_attached=*/true, reference);
    }
  }
}

void AttachmentPublisher::notify_subscriber(const std::weak_ptr<Handler>& subscriber,
                                            const NamedExport& attachment, bool is_attached,
                                            const std::shared_ptr<void>& reference) {
  VolumeDirectory::AttachmentChange change{append_export_token(attachment.name, attachment.token),
                                           is_attached, reference};
  loop_.defer([subscriber, change = std::move(change)] {
    if (const std::shared_ptr<Handler> on_change = subscriber.lock()) {
      (*on_change)(change);
    }
  });
}

}  // namespace steadydisk
