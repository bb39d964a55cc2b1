#include "gateway/export/attachment_publisher.h"

#include <utility>

namespace steadydisk {

std::shared_ptr<void> AttachmentPublisher::add_subscriber(Handler on_change) {
  std::erase_if(subscribers_, [](const auto& subscriber) { return subscriber.expired(); });
  auto subscriber = std::make_shared<Handler>(std::move(on_change));
  subscribers_.push_back(subscriber);
  for (const auto& [volume_id, attachment] : attachments_) {
    notify_subscriber(subscriber, attachment.name, attachment.token);
  }
  return subscriber;
}

void AttachmentPublisher::set_attachment(uint64_t volume_id,
                                         const std::optional<NamedExport>& attachment) {
  const auto previous = attachments_.extract(volume_id);
  if (attachment) {
    attachments_.emplace(volume_id, *attachment);
  }
  if (previous && previous.mapped() == attachment) {
    return;
  }
  for (const std::weak_ptr<Handler>& subscriber : subscribers_) {
    if (previous) {
      notify_subscriber(subscriber, previous.mapped().name, std::nullopt);
    }
    if (attachment) {
      notify_subscriber(subscriber, attachment->name, attachment->token);
    }
  }
}

void AttachmentPublisher::notify_subscriber(const std::weak_ptr<Handler>& subscriber,
                                            const std::string& volume_name,
                                            std::optional<ExportToken> token) {
  loop_.defer([subscriber, volume_name, token] {
    if (const std::shared_ptr<Handler> on_change = subscriber.lock()) {
      (*on_change)(volume_name, token);
    }
  });
}

}  // namespace steadydisk
