#include "base/version.h"

#include "base/check.h"

namespace steadydisk {

std::string_view get_release() { return STEADYDISK_RELEASE; }

void VersionState::raise_cluster_version(FormatVersion version) {
  if (version <= cluster_version_) {
    return;
  }
  STEADYDISK_CHECK(version <= supported_version_, "version={} supported_version={}", version,
                   supported_version_);
  cluster_version_ = version;
  // A copy, because a subscriber may add another.
  for (const auto& subscriber : std::vector(subscribers_)) {
    if (const auto on_rise = subscriber.lock()) {
      (*on_rise)();
    }
  }
}

std::shared_ptr<void> VersionState::subscribe_to_rise(Callback<> on_rise) {
  std::erase_if(subscribers_, [](const auto& subscriber) { return subscriber.expired(); });
  auto handle = std::make_shared<Callback<>>(std::move(on_rise));
  subscribers_.push_back(handle);
  return handle;
}

}  // namespace steadydisk
